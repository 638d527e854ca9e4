package recovery

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
)

func TestOnlyAPersistentReadErrorIsDamageOfALog(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	directory := writeLoggingSurvivor(source, 0, loggedWrite{2, "acknowledged"})
	for _, kind := range []errorfs.OpKind{errorfs.OpFileRead, errorfs.OpFileReadAt} {
		for faultDuration, isDamageExpected := range map[time.Duration]bool{3 * time.Second: false, time.Hour: true} {
			synctest.Test(t, func(t *testing.T) {
				startedAt, survivor := time.Now(), &Survivor{Directory: directory}
				require.NoError(t, survivor.readLog(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == kind && time.Since(startedAt) < faultDuration {
						return &os.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
					}
					return nil
				}))))
				require.NoError(t, survivor.log.Close())
				require.Equal(t, isDamageExpected, survivor.log.Damage != nil, "damage after EIO for %s", faultDuration)
				require.Less(t, time.Since(startedAt), 10*time.Second, "the delay is repeated for each block")
				if !isDamageExpected {
					require.EqualValues(t, 22, survivor.LastID.Version)
				}
			})
		}
	}
}

// injectTransientFault returns a file system whose operations of kind fail with EIO for the next 3 s.
func injectTransientFault(kind errorfs.OpKind) vfs.FS {
	startedAt := time.Now()
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind && time.Since(startedAt) < 3*time.Second {
			return &os.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
}

func TestTransientReadErrorHidesNoFlushedRecord(t *testing.T) {
	source, survivor := ledgerfixture.New(t), &Survivor{Directory: t.TempDir()}
	state, err := statewriter.OpenEmptyStore(survivor.Directory, source.Genesis)
	require.NoError(t, err)
	header := transaction.BatchHeader{Term: 2, FirstVersion: 2, Time: state.GetPosition().Time, RequestsFlush: true}
	flush, err := state.ApplyEntry(cluster.LogPosition{Term: 2, Index: 2}, &transaction.Batch{BatchHeader: header})
	require.NoError(t, err)
	require.NoError(t, state.WriteFlush(flush, source.ComputeRoot(1)))
	require.NoError(t, state.Close())
	for _, kind := range []errorfs.OpKind{errorfs.OpList, errorfs.OpOpen, errorfs.OpFileReadAt} {
		synctest.Test(t, func(t *testing.T) {
			flushedID, err := survivor.findLastFlushedID(injectTransientFault(kind), source.Genesis)
			require.NoError(t, err, "operation %v", kind)
			require.Equal(t, source.Genesis.GetID(), flushedID)
		})
	}
}

func TestTransientReadErrorIsNoDamageOfAChunk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "chunk")
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	synctest.Test(t, func(t *testing.T) {
		file, err := injectTransientFault(errorfs.OpFileReadAt).Open(path)
		require.NoError(t, err)
		buffer := make([]byte, len("content"))
		_, err = ledgercopy.SourceFile{File: file, Retrier: &ledgercopy.ReadRetrier{}}.ReadAt(buffer, 0)
		require.NoError(t, err)
		require.Equal(t, "content", string(buffer))
		require.NoError(t, file.Close())
	})
}

func TestTransientReadErrorIsNoDamageOfTheIdentity(t *testing.T) {
	// On Linux, a read of the unmapped address 0 fails with EIO.
	const unreadablePath = "/proc/self/mem"
	if _, err := os.ReadFile(unreadablePath); !errors.Is(err, syscall.EIO) {
		t.Skipf("read %s: %v, expected EIO", unreadablePath, err)
	}
	source := ledgerfixture.New(t)
	survivor := &Survivor{Directory: source.WriteSurvivor(nil)}
	path := filepath.Join(survivor.Directory, datadir.IdentityFileName)
	require.NoError(t, os.Rename(path, path+".intact"))
	require.NoError(t, os.Symlink(unreadablePath, path))
	synctest.Test(t, func(t *testing.T) {
		result := make(chan error, 1)
		go func() { result <- survivor.readIdentity(source.Genesis) }()
		time.Sleep(3 * time.Second)
		require.NoError(t, os.Rename(path+".intact", path))
		require.NoError(t, <-result)
		require.EqualValues(t, 1, survivor.NodeID)
	})
}
