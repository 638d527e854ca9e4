package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

func useClusterVersion1(t *testing.T) {
	testClusterVersion = ledger.ClusterVersion1
	t.Cleanup(func() { testClusterVersion = ledger.MaxClusterVersion })
}

// At cluster version 1, the deltas are sstables.
func TestFaultsAtClusterVersion1(t *testing.T) {
	useClusterVersion1(t)
	t.Run("restarts", TestFlushTimingAndRestartsChangeNoReadOrFile)
	t.Run("crash", TestCrashAtEveryWriteRecovers)
	t.Run("readers", TestConcurrentReadersSeeOneVersion)
	t.Run("damage", TestDamagedFilesAreReportedAndRebuilt)
	t.Run("base manifest", TestScrubFindsEveryCorruptManifestRecordOfABase)
	t.Run("full disk in a flush", TestFullDiskAtEveryWriteOfAFlush)
	t.Run("full disk in Open", TestFullDiskAtEveryWriteOfOpen)
}

func TestScrubFindsEveryCorruptManifestRecordOfABase(t *testing.T) {
	states, options := generateHistory(32, 400), newTestOptions(vfs.NewMem())
	store := openTestStore(t, options)
	for baseCount := 1; baseCount <= 2; baseCount++ {
		for len(listFiles(t, store).Bases) < baseCount {
			states.applyThrough(t, store, store.GetPosition().Log.Index+1)
		}
		states.applyThrough(t, store, store.GetPosition().Log.Index+10)
		directory := store.snapshots.GetPath(snapshot.FormatBaseName(listFiles(t, store).Bases[baseCount-1].Index))
		for name, content := range readFiles(t, options.FS, directory, "") {
			if !strings.HasPrefix(name, "MANIFEST") {
				continue
			}
			path := options.FS.PathJoin(directory, name)
			for offset := len(content) - 1; offset >= 0; offset -= 199 {
				corrupt := []byte(content)
				corrupt[offset] ^= 0xff
				require.NoError(t, durable.ReplaceFile(options.FS, path, corrupt))
				require.ErrorIs(t, store.VerifySnapshotFiles(nil), ErrDamaged, "base_count=%d offset=%d size=%d", baseCount, offset, len(content))
			}
			require.NoError(t, durable.ReplaceFile(options.FS, path, []byte(content)))
		}
		require.NoError(t, store.VerifySnapshotFiles(nil))
	}
}
