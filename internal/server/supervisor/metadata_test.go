package supervisor

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// newSupervisorWithCorruptInode has no peer. The fault follows the file at name when its directory is renamed.
func newSupervisorWithCorruptInode(t *testing.T, name string) (s *Supervisor, corruptPath, intactPath string) {
	return newSupervisorWithFailingInode(t, name, syscall.EBADMSG)
}

func newSupervisorWithFailingInode(t *testing.T, name string, errno syscall.Errno) (s *Supervisor, corruptPath, intactPath string) {
	s = newSupervisorWithLog(t)
	corruptPath, intactPath = s.Disk.GetPath(name), s.Disk.GetPath(name+".intact")
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(corruptPath), 0o700), os.WriteFile(corruptPath, nil, 0o600), os.WriteFile(intactPath, nil, 0o600)))
	corruptInfo, err := os.Stat(corruptPath)
	require.NoError(t, err)
	s.Disk.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if info, err := os.Stat(operation.Path); err == nil && os.SameFile(info, corruptInfo) {
			return &fs.PathError{Op: "stat", Path: operation.Path, Err: errno}
		}
		return nil
	}))
	return s, corruptPath, intactPath
}

func handleFailureWithTimeout(t *testing.T, s *Supervisor, cause error) (err error) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*repair.UnreadableTimeout)
		defer cancel()
		err = s.handleFailure(ctx, cause)
	})
	return err
}

func TestCorruptSnapshotInodeBecomesAMissingFile(t *testing.T) {
	for _, name := range []string{"snapshots/1.manifest", "snapshots/base-1/MANIFEST", "catchup/downloads/1.delta"} {
		s, corruptPath, intactPath := newSupervisorWithCorruptInode(t, name)
		cause := &fs.PathError{Op: "unlinkat", Path: corruptPath, Err: syscall.EBADMSG}
		failedSync := &fs.PathError{Op: "sync", Path: intactPath, Err: syscall.EBADMSG}
		require.Error(t, handleFailureWithTimeout(t, s, errors.Join(cause, failedSync)), "a failed sync is ignored")
		require.NoError(t, handleFailureWithTimeout(t, s, cause))
		require.NoFileExists(t, corruptPath)
		require.FileExists(t, intactPath)
	}
}

func TestCorruptInodeDiscardsItsTemporaryDirectory(t *testing.T) {
	s, corruptPath, _ := newSupervisorWithCorruptInode(t, "scrub.tmp/1.sst")
	require.NoError(t, handleFailureWithTimeout(t, s, &fs.PathError{Op: "unlinkat", Path: corruptPath, Err: syscall.EBADMSG}))
	require.NoDirExists(t, filepath.Dir(corruptPath))
}

func TestCorruptChunkInodeWaitsForAPeer(t *testing.T) {
	s, corruptPath, intactPath := newSupervisorWithCorruptInode(t, "ledger/1-2.chunk")
	require.NoError(t, handleFailureWithTimeout(t, s, &os.LinkError{Op: "rename", Old: intactPath, New: corruptPath, Err: syscall.EBADMSG}))
	require.FileExists(t, corruptPath, "the ledger changed without a peer")
}

func TestUnlistableDirectoryDoesNotEndTheProcess(t *testing.T) {
	for _, name := range []string{"ledger", "snapshots"} {
		s := newSupervisorWithLog(t)
		cause := &fs.PathError{Op: "readdirent", Path: s.Disk.GetPath(name), Err: syscall.EBADMSG}
		require.NoError(t, os.Mkdir(cause.Path, 0o700))
		s.Disk.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpList && operation.Path == cause.Path {
				return cause
			}
			return nil
		}))
		require.NoError(t, handleFailureWithTimeout(t, s, cause))
	}
}

func TestUnreadableChunkInodeStaysWithoutAVerifiedCopy(t *testing.T) {
	name := ledger.ChunkName{FirstVersion: 1, LastVersion: 2}
	s, unreadablePath, intactPath := newSupervisorWithFailingInode(t, "ledger/"+name.String(), syscall.EIO)
	require.NoError(t, handleFailureWithTimeout(t, s, &os.LinkError{Op: "rename", Old: intactPath, New: unreadablePath, Err: syscall.EIO}))
	require.FileExists(t, unreadablePath)
	require.ErrorContains(t, s.checkChunkCopies(t.Context(), []ledger.ChunkName{name}), "no peer has verified")
	require.Error(t, handleFailureWithTimeout(t, s, &fs.PathError{Op: "remove", Path: intactPath, Err: syscall.EIO}), "a failed write is ignored")
}

func TestUnreadableSnapshotInodeOfTheOnlyVoterBecomesAMissingFile(t *testing.T) {
	s, unreadablePath, _ := newSupervisorWithFailingInode(t, "snapshots/1.manifest", syscall.EIO)
	require.NoError(t, handleFailureWithTimeout(t, s, &fs.PathError{Op: "unlinkat", Path: unreadablePath, Err: syscall.EIO}))
	require.NoFileExists(t, unreadablePath)
}

func TestUnreadableDeltaOrBaseStaysWithoutAVerifiedCopy(t *testing.T) {
	for _, name := range []string{snapshot.FormatDeltaName(7), snapshot.FormatBaseName(7) + "/MANIFEST"} {
		s, unreadablePath, _ := newSupervisorWithFailingInode(t, "snapshots/"+name, syscall.EIO)
		require.NoError(t, handleFailureWithTimeout(t, s, &fs.PathError{Op: "stat", Path: unreadablePath, Err: syscall.EIO}))
		require.FileExists(t, unreadablePath, "a transient error discards a snapshot file")
	}
}

func TestCorruptInodeOfAnyEntryDoesNotEndTheProcess(t *testing.T) {
	for _, name := range []string{"store-damaged", "ledger.detached", "ledger.detached/1-2.chunk", "ledger.damaged/1-2.chunk"} {
		s, corruptPath, intactPath := newSupervisorWithCorruptInode(t, name)
		require.NoError(t, handleFailureWithTimeout(t, s, &os.LinkError{Op: "rename", Old: intactPath, New: corruptPath, Err: syscall.EBADMSG}))
		require.FileExists(t, corruptPath)
	}
}

func TestUnreadableMarkerKeepsTheReplicaClosed(t *testing.T) {
	// A read at offset 0 of this file fails with EIO.
	const unreadablePath = "/proc/self/mem"
	if _, err := os.ReadFile(unreadablePath); !errors.Is(err, syscall.EIO) {
		t.Skipf("a read of %s gives %v, expected EIO", unreadablePath, err)
	}
	for _, name := range []string{datadir.DivergedFileName, datadir.DamageFileName, datadir.UnconfirmedFileName} {
		s := newSupervisorWithLog(t)
		require.NoError(t, os.Symlink(unreadablePath, s.Disk.GetPath(name)))
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*repair.UnreadableTimeout)
			defer cancel()
			require.NoError(t, s.Run(ctx))
			require.Error(t, ctx.Err(), "the node has stopped waiting")
		})
		require.NoDirExists(t, s.Disk.GetPath(datadir.StoreDirectoryName))
	}
}

func TestUnreadableInodeOfAPrunedChunkNeedsNoCopy(t *testing.T) {
	for name, test := range map[string]struct {
		directory, markerTag     string
		lastVersion              ledger.Version
		isIncomplete, isReplaced bool
	}{
		"pruned":            {directory: "ledger", lastVersion: 2, isReplaced: true},
		"after the marker":  {directory: "ledger", lastVersion: 3},
		"detached":          {directory: "ledger.detached", lastVersion: 2},
		"deferred tag":      {directory: "ledger", lastVersion: 2, markerTag: "deferred v1\n"},
		"incomplete marker": {directory: "ledger", lastVersion: 2, isIncomplete: true},
	} {
		t.Run(name, func(t *testing.T) {
			chunk := ledger.ChunkName{FirstVersion: test.lastVersion, LastVersion: test.lastVersion}
			s, unreadablePath, intactPath := newSupervisorWithFailingInode(t, filepath.Join(test.directory, chunk.String()), syscall.EIO)
			var start ledger.ChunkHeader
			start.Tree.AppendLeaf(nil)
			start.Tree.AppendLeaf(nil)
			marker := append(start.AppendEncoding(nil, s.Config.Genesis), test.markerTag...)
			require.NoError(t, os.WriteFile(s.Disk.GetPath("ledger"+ledger.PrunedMarkerSuffix), marker, 0o600))
			if test.isIncomplete {
				require.NoError(t, os.WriteFile(s.Disk.GetPath("ledger"+ledger.IncompleteMarkerSuffix), marker, 0o600))
			}
			require.NoError(t, handleFailureWithTimeout(t, s, &fs.PathError{Op: "stat", Path: unreadablePath, Err: syscall.EIO}))
			_, err := os.Stat(unreadablePath)
			require.Equal(t, test.isReplaced, errors.Is(err, fs.ErrNotExist), "replacement of the directory")
			require.FileExists(t, intactPath)
		})
	}
}

func TestReplicaReopensWhileNoPeerCanReplaceADamagedInode(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EBADMSG} {
		s, damagedPath, _ := newSupervisorWithFailingInode(t, "ledger/"+ledger.ChunkName{FirstVersion: 1, LastVersion: 2}.String(), errno)
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*repair.UnreadableTimeout)
			defer cancel()
			require.NoError(t, s.handleFailure(ctx, &fs.PathError{Op: "stat", Path: damagedPath, Err: errno}))
			require.NoError(t, ctx.Err(), "the replica stays closed")
		})
		require.FileExists(t, damagedPath)
	}
}

func TestOnlyAnExpiredBaseIsGivenUpWithoutACopy(t *testing.T) {
	for expiredIndex, isReplaced := range map[cluster.LogIndex]bool{7: true, 6: false} {
		s, unreadablePath, _ := newSupervisorWithFailingInode(t, "snapshots/"+snapshot.FormatBaseName(7)+"/MANIFEST", syscall.EIO)
		failedRemoval := &fs.PathError{Op: "unlinkat", Path: unreadablePath, Err: syscall.EIO}
		require.NoError(t, handleFailureWithTimeout(t, s, &snapshot.ExpiryError{Names: []string{snapshot.FormatBaseName(expiredIndex)}, Err: failedRemoval}))
		_, err := os.Stat(unreadablePath)
		require.Equal(t, isReplaced, errors.Is(err, fs.ErrNotExist), "replacement of the directory with expired base %d", expiredIndex)
	}
}
