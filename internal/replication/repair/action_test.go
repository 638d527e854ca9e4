package repair

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

func TestEachFaultHasItsAction(t *testing.T) {
	failedRead, failedWrite := &fs.PathError{Op: "read", Path: "file", Err: syscall.EIO}, &fs.PathError{Op: "sync", Path: "file", Err: syscall.EIO}
	altered, mismatch := &chunkstore.AlteredRecordError{}, &store.DigestMismatchError{}
	for index, scenario := range []struct {
		causes          []error
		earlierKind     DamageKind
		hasFailedToOpen bool
		expectedAction  Action
		expectedKind    DamageKind
	}{
		{causes: []error{errors.New("unknown")}, expectedAction: ActionExit},
		{causes: []error{consensus.ErrRemoved, failedWrite}, expectedAction: ActionRefuseAfterRemoval},
		{causes: []error{altered, failedWrite}, expectedAction: ActionExitAfterIOError},
		{causes: []error{altered, replica.ErrDiverged}, expectedAction: ActionDiscardAlteredRecords},
		{causes: []error{replica.ErrDiverged, syscall.ENOSPC}, expectedAction: ActionRefuseAfterDivergence},
		{causes: []error{store.ErrDamaged, syscall.ENOSPC}, expectedAction: ActionWaitForDiskSpace, expectedKind: KindUnclassified},
		{causes: []error{&consensus.BehindError{}, failedWrite}, expectedAction: ActionHandleFailedWrite},
		{causes: []error{store.ErrDamaged, failedRead}, expectedAction: ActionHandleUnreadableFile},
		{causes: []error{ErrStoreConfirmed}, earlierKind: KindDigestMismatch, expectedAction: ActionTrustStore, expectedKind: KindDigestMismatch},
		{causes: []error{ErrStoreConfirmed, store.ErrDamaged}, earlierKind: KindDigestMismatch, expectedAction: ActionRepairFiles, expectedKind: KindSuspectState},
		{causes: []error{mismatch}, expectedAction: ActionCompareWithVoters, expectedKind: KindDigestMismatch},
		{causes: []error{mismatch}, earlierKind: KindRejectedBlock, expectedAction: ActionRepairFiles, expectedKind: KindRejectedBlock},
		{causes: []error{&consensus.BehindError{}}, expectedAction: ActionRepairFiles},
		{causes: []error{ErrRebuildDue}, earlierKind: KindDigestMismatch, expectedAction: ActionRepairFiles, expectedKind: KindDigestMismatch},
		{causes: []error{ledger.ErrCorrupt}, expectedAction: ActionRepairFiles},
		{causes: []error{consensus.ErrSuperseded}, expectedAction: ActionRejoin},
		{causes: []error{wal.ErrCorrupt}, expectedAction: ActionRejoin},
		{causes: []error{syscall.EMFILE}, hasFailedToOpen: true, expectedAction: ActionReopenAfterDelay},
		{causes: []error{fs.ErrNotExist}, expectedAction: ActionReopenIfVolumeExists},
		{causes: []error{fs.ErrNotExist}, hasFailedToOpen: true, expectedAction: ActionExit},
	} {
		var state State
		if scenario.earlierKind != "" {
			state.Damage = &Damage{Kind: scenario.earlierKind}
		}
		fault := ClassifyFault(errors.Join(scenario.causes...), !scenario.hasFailedToOpen)
		if damage := DecideDamage(state, fault); damage != nil && fault.MustRecordDamage() {
			state.Damage = damage
		}
		var actualKind DamageKind
		if state.Damage != nil {
			actualKind = state.Damage.Kind
		}
		require.Equal(t, scenario.expectedKind, actualKind, "the damage of scenario %d", index)
		require.Equal(t, scenario.expectedAction, DecideAction(state, fault), "the action of scenario %d", index)
	}
}

func TestEachFailedRepairHasItsAction(t *testing.T) {
	failedRead, failedWrite := &fs.PathError{Op: "read", Path: "file", Err: syscall.EIO}, &fs.PathError{Op: "sync", Path: "file", Err: syscall.EIO}
	for index, scenario := range []struct {
		causes          []error
		hasFailedLookup bool
		expectedAction  Action
	}{
		{causes: []error{errors.New("unknown")}, expectedAction: ActionExit},
		{causes: []error{failedWrite}, expectedAction: ActionExit},
		{causes: []error{failedWrite, catchup.ErrNoSource}, hasFailedLookup: true, expectedAction: ActionHandleFailedWrite},
		{causes: []error{failedRead, catchup.ErrNoSource}, expectedAction: ActionHandleUnreadableFile},
		{causes: []error{failedRead, store.ErrDamaged}, expectedAction: ActionReopenWithoutRepair},
		{causes: []error{catchup.ErrNoSource}, expectedAction: ActionReopenWithoutRepair},
		{causes: []error{replica.ErrDiverged}, expectedAction: ActionDecideAgain},
		{causes: []error{syscall.ENOSPC}, expectedAction: ActionDecideAgain},
		{causes: []error{syscall.EMFILE}, expectedAction: ActionDecideAgain},
	} {
		fault := ClassifyFault(errors.Join(scenario.causes...), true)
		fault.HasFailedLookup = scenario.hasFailedLookup
		require.Equal(t, scenario.expectedAction, DecideAfterRepair(fault), "the action of scenario %d", index)
	}
}
