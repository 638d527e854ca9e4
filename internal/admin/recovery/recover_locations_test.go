package recovery

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func newHistoryOptions(l *ledgerfixture.Location) (options Options) {
	options.HistoryBuckets = append(options.HistoryBuckets, ledgerfixture.OpenBucket(l.T, l.Directory))
	return options
}

func invertDamagedValue(content []byte) []byte {
	return ledgerfixture.InvertByte(content, bytes.Index(content, []byte("damaged")))
}

func TestUncommittedLogNeverHidesDamageOfALocation(t *testing.T) {
	shared := ledgerfixture.New(t).ExtendLedger(1, 'a')
	later := shared.StartNextTerm()
	later.AppendPut("damaged")
	later.AppendRevocation()
	later.AppendCheckpoint(map[ledger.NodeID]*ledger.Signer{1: later.Signer})
	for _, writeCount := range []int{1, 2, 3, 20} {
		survivor := writeLoggingSurvivor(shared, 0, slices.Repeat([]loggedWrite{{2, "uncommitted"}}, writeCount)...)
		location := ledgerfixture.NewLocation(later)
		options := newHistoryOptions(location)
		result, err := recoverDirectories(shared, options, survivor)
		require.NoError(t, err, "signed records replace the log")
		require.Equal(t, later.DecodeLastRecord().ID, result.Parent.TransactionID)

		location.EditTail(invertDamagedValue)
		_, err = recoverDirectories(shared, options, survivor)
		require.ErrorContains(t, err, "--accept-loss", writeCount)
		options.AcceptLoss = true
		result, err = recoverDirectories(shared, options, survivor)
		require.NoError(t, err)
		requireOneRevocation(t, result.NewLedger)

		location.EditTail(func(content []byte) []byte {
			return content[:len(shared.BuildChunks(ledgerfixture.DamageVersions())[0].Content)]
		})
		_, err = recoverDirectories(shared, newHistoryOptions(location), survivor)
		require.ErrorContains(t, err, "--accept-loss", "the tail is truncated")
	}
}

func TestUncommittedLogRepairsALocationThatSharesALaterRecord(t *testing.T) {
	shared := ledgerfixture.New(t).ExtendLedger(1, 'a')
	later := shared.ExtendLedger(0, 'a')
	later.AppendPut("damaged")
	later.AppendCheckpoint(map[ledger.NodeID]*ledger.Signer{1: later.Signer})
	location := ledgerfixture.NewLocation(later)
	location.EditTail(invertDamagedValue)
	result, err := recoverDirectories(shared, newHistoryOptions(location), writeLoggingSurvivor(shared, 0, loggedWrite{2, "damaged"}))
	require.NoError(t, err)
	require.Equal(t, later.DecodeLastRecord().ID, result.Parent.TransactionID)
}

func TestUnsignedRecordReplacesALogOnlyWithIncludeUnsigned(t *testing.T) {
	shared := ledgerfixture.New(t).ExtendLedger(1, 'a')
	for name, appendRecord := range map[string]func(*ledgerfixture.Ledger){
		"write":             func(l *ledgerfixture.Ledger) { l.AppendPut("archived") },
		"copied checkpoint": func(l *ledgerfixture.Ledger) { l.AppendRecord(l.DecodeLastRecord()) },
		"new checkpoint":    func(l *ledgerfixture.Ledger) { l.AppendCheckpoint(map[ledger.NodeID]*ledger.Signer{1: l.Signer}) },
	} {
		later := shared.StartNextTerm()
		appendRecord(later)
		options, survivor := writeHistory(later, shared), writeLoggingSurvivor(shared, 0, loggedWrite{2, "logged"})
		_, err := recoverDirectories(shared, options, survivor)
		require.ErrorIs(t, err, ledgercopy.ErrRecordUnconfirmed, name)

		options.AcceptLoss = true
		result, err := recoverDirectories(shared, options, survivor)
		require.NoError(t, err, name)
		require.Equal(t, ledger.TransactionID{Term: 2, Version: 12}, result.Parent.TransactionID, name)

		options.IncludeUnsigned = true
		for _, options.AcceptLoss = range []bool{false, true} {
			result, err = recoverDirectories(shared, options, survivor)
			require.NoError(t, err, name)
			require.Equal(t, ledger.TransactionID{Term: 3, Version: 12}, result.Parent.TransactionID, name)
			require.True(t, result.MayLoseWrites, name)
		}
	}
}

// The location's later frames are at their offsets if the log's record has the size of the damaged one.
func TestRecoverEndsAtDamageIfACheckpointContradictsTheUncommittedLog(t *testing.T) {
	shared := ledgerfixture.New(t).ExtendLedger(1, 'a')
	later := shared.ExtendLedger(0, 'a')
	later.AppendPut("acknowledged")
	later = later.StartNextTerm()
	later.AppendPut("damaged")
	later.AppendRevocation()
	later.AppendCheckpoint(map[ledger.NodeID]*ledger.Signer{1: later.Signer})
	location := ledgerfixture.NewLocation(later)
	location.EditTail(invertDamagedValue)
	options, survivor := newHistoryOptions(location), writeLoggingSurvivor(shared, 0, loggedWrite{2, "acknowledged"}, loggedWrite{2, "pending"})
	_, err := recoverDirectories(shared, options, survivor)
	require.ErrorContains(t, err, "--accept-loss")
	options.AcceptLoss = true
	result, err := recoverDirectories(shared, options, survivor)
	require.NoError(t, err)
	require.Equal(t, later.ComputeRoot(12).String(), result.Parent.TreeRoot)
	requireOneRevocation(t, result.NewLedger)
}

func TestUnsignedRecordOfALaterTermConfirmsNoLoggedRecord(t *testing.T) {
	shared := ledgerfixture.New(t).ExtendLedger(1, 'a')
	later := shared.StartNextTerm()
	later.AppendPut("damaged")
	later.AppendPut("intact")
	options := writeHistory(shared, shared)
	destination := archive.Destination{Archive: archive.New(options.HistoryBuckets[0], shared.Genesis.LedgerID)}
	require.NoError(t, destination.WriteTail(t.Context(), 1, later.GetLastVersion(), invertDamagedValue(later.BuildChunks(ledgerfixture.DamageVersions())[0].Content)))
	options.IncludeUnsigned = true
	_, err := recoverDirectories(shared, options, writeLoggingSurvivor(shared, 0, loggedWrite{2, "pending"}))
	require.ErrorContains(t, err, "--accept-loss")
	_, err = recoverDirectories(shared, options, writeLoggingSurvivor(shared, 0, loggedWrite{3, "damaged"}))
	require.NoError(t, err, "one leader wrote both records")
}

func TestSecondLocationConfirmsADamagedLastRecord(t *testing.T) {
	shared := ledgerfixture.New(t).ExtendLedger(1, 'a')
	later := shared.StartNextTerm()
	later.AppendPut("archived")
	later.AppendCheckpoint(map[ledger.NodeID]*ledger.Signer{1: later.Signer})
	damaged := ledgerfixture.NewLocation(later)
	damaged.EditTail(func(content []byte) []byte { return ledgerfixture.InvertByte(content, len(content)-9) })
	options, survivor := newHistoryOptions(damaged), writeLoggingSurvivor(shared, 0)
	_, err := recoverDirectories(shared, options, survivor)
	require.ErrorContains(t, err, "--accept-loss")

	options.HistoryBuckets = append(options.HistoryBuckets, ledgerfixture.OpenBucket(t, ledgerfixture.NewLocation(later).Directory))
	for range 2 {
		result, err := recoverDirectories(shared, options, survivor)
		require.NoError(t, err)
		require.Equal(t, later.DecodeLastRecord().ID, result.Parent.TransactionID)
		slices.Reverse(options.HistoryBuckets)
	}
}

func TestSecondLocationNeverHidesDamageOfAConflictingLocation(t *testing.T) {
	shared := ledgerfixture.New(t).ExtendLedger(1, 'a')
	later, replaced := shared.StartNextTerm(), shared.ExtendLedger(0, 'a')
	later.AppendPut("damaged")
	later.AppendRevocation()
	later.AppendCheckpoint(map[ledger.NodeID]*ledger.Signer{1: later.Signer})
	for range 3 {
		replaced.AppendPut("uncommitted")
	}
	damaged := ledgerfixture.NewLocation(later)
	damaged.EditTail(invertDamagedValue)
	options := writeHistory(replaced, shared)
	options.HistoryBuckets, options.IncludeUnsigned = append(options.HistoryBuckets, ledgerfixture.OpenBucket(t, damaged.Directory)), true
	survivor := writeLoggingSurvivor(shared, 0, slices.Repeat([]loggedWrite{{2, "uncommitted"}}, 3)...)
	for range 2 {
		_, err := recoverDirectories(shared, options, survivor)
		require.ErrorContains(t, err, "are not known as committed")
		slices.Reverse(options.HistoryBuckets)
	}
}
