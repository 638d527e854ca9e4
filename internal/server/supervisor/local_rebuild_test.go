package supervisor

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/internal/testkit/testconfig"
)

// newSupervisorWithLog returns a supervisor whose WAL has one entry.
func newSupervisorWithLog(t *testing.T) *Supervisor {
	s := newUnstartedSupervisor(t.TempDir())
	s.Config.NodeID, s.Config.Genesis = 2, testconfig.New(t).Genesis
	log, _, err := wal.Open(wal.Options{FS: vfs.Default, Directory: s.Disk.GetPath(datadir.WALDirectoryName)})
	require.NoError(t, err)
	entry := &raftpb.Entry{Term: new(uint64(2)), Index: new(uint64(cluster.GenesisPosition.Index + 1))}
	_, err = log.Append([]wal.Update{{Entries: []*raftpb.Entry{entry}}})
	require.NoError(t, errors.Join(err, log.Close()))
	return s
}

func TestLocalRebuildDoesNotReadTheLogWhileTheResponderMayWriteIt(t *testing.T) {
	s := newSupervisorWithLog(t)
	s.recordStoreDamage(store.ErrDamaged)
	s.Disk.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if s.Health.GetState().IsClosedForRepair && filepath.Dir(operation.Path) == s.Disk.GetPath(datadir.WALDirectoryName) {
			return wal.ErrCorrupt
		}
		return nil
	}))
	require.NoError(t, s.repairFiles(t.Context(), store.ErrDamaged))
	require.False(t, s.Health.NeedsRebuild())
}

func TestFailedLocalRebuildIsRepeated(t *testing.T) {
	s := newSupervisorWithLog(t)
	require.NoError(t, vfs.Default.RemoveAll(s.Disk.GetPath(datadir.WALDirectoryName)))
	synctest.Test(t, func(t *testing.T) {
		require.ErrorIs(t, s.rebuildLocally(t.Context()), store.ErrDamaged)
		require.False(t, s.Health.GetState().IsLocalRebuildDue(time.Now()))
		time.Sleep(repair.MinLocalRebuildDelay + time.Second)
		require.True(t, s.Health.GetState().IsLocalRebuildDue(time.Now()))
	})
}

func TestSuspectStateIsNotRebuiltFromItsOwnDeltas(t *testing.T) {
	openFailure := fmt.Errorf("open the store: %w", store.ErrDamaged)
	for _, earlierDamage := range []error{nil, &store.DigestMismatchError{}, errors.New("the voters have another state")} {
		s := newUnstartedSupervisor(t.TempDir())
		if earlierDamage != nil {
			s.recordStoreDamage(earlierDamage)
		}
		s.recordStoreDamage(openFailure)
		require.Equal(t, earlierDamage == nil, s.canFallBackToLocalRebuild(openFailure), "%v", earlierDamage)
	}
}

func TestOnlyAChecksumMismatchOfAnOpenStoreIsRepairedLocally(t *testing.T) {
	checksumMismatch := fmt.Errorf("%w: %w", store.ErrDamaged, &engine.RejectedBlockError{Err: errors.New("block has a wrong checksum")})
	for _, earlierDamage := range []error{nil, &store.DigestMismatchError{}, errors.New("the voters have another state")} {
		s := newUnstartedSupervisor(t.TempDir())
		if earlierDamage != nil {
			s.recordStoreDamage(earlierDamage)
		}
		s.recordStoreDamage(checksumMismatch)
		s.Replicas.HasOpened.Store(true)
		for _, cause := range []error{repair.ErrRebuildDue, checksumMismatch, fmt.Errorf("read another table: %w", checksumMismatch)} {
			require.Equal(t, earlierDamage == nil, s.canFallBackToLocalRebuild(cause), "the local rebuild after earlier_damage=%v and cause=%v", earlierDamage, cause)
		}
		require.False(t, s.canFallBackToLocalRebuild(fmt.Errorf("%w: rows are out of order", store.ErrDamaged)), "the local rebuild after another kind of damage")
	}
}

func TestLocalRebuildFollowsARejectedBlock(t *testing.T) {
	alteredBlock := fmt.Errorf("%w: offset 0: %w", store.ErrDamaged, &engine.RejectedBlockError{Err: errors.New("block contradicts the table's hash tree")})
	s := newUnstartedSupervisor(t.TempDir())
	s.Replicas.HasOpened.Store(true)
	s.recordStoreDamage(alteredBlock)
	require.True(t, s.canFallBackToLocalRebuild(alteredBlock))
	require.True(t, s.canFallBackToLocalRebuild(repair.ErrRebuildDue))
	otherTableError := &engine.TableError{Path: "000001.sst", Err: fmt.Errorf("%w: bad magic number", store.ErrDamaged)}
	require.False(t, s.canFallBackToLocalRebuild(otherTableError))

	s.Replicas.HasOpened.Store(false)
	require.True(t, s.canFallBackToLocalRebuild(otherTableError))
}
