package chunkstore

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"hubbard.example/ledgerkv/ledger"
)

// BenchmarkLookups reads a ledger of 1 GB in chunks of the default size. A page
// is 100 records spread over all of it, as in the history of a rarely written key.
func BenchmarkLookups(b *testing.B) {
	const recordCount, pageEntries = 2_500_000, 100
	directory, genesis := filepath.Join(b.TempDir(), "ledger"), newGenesis(b, 1, ledger.DefaultChunkSizeBytes)
	store, err := Open(vfs.Default, directory, genesis)
	require.NoError(b, err)
	defer func() { require.NoError(b, store.Close()) }()
	var frame []byte
	for value, version := make([]byte, 380), store.GetLastID().Version+1; version <= recordCount; version++ {
		frame = appendFrame(frame[:0], ledger.TransactionID{Term: 2, Version: version}, value)
		require.NoError(b, store.AppendFrames(frame))
	}
	require.NoError(b, store.Sync())

	random := rand.New(rand.NewPCG(1, 1))
	readPage := func() {
		reader := store.NewRecordReader()
		defer reader.Close()
		for index := pageEntries - 1; index >= 0; index-- {
			version := ledger.Version(index*recordCount/pageEntries + 1 + random.IntN(recordCount/pageEntries))
			require.NoError(b, reader.VisitBodies(version, version, func([]byte) error { return nil }))
		}
	}
	b.Run("page", func(b *testing.B) {
		for b.Loop() {
			readPage()
		}
	})
	b.Run("inclusion proof", func(b *testing.B) {
		for b.Loop() {
			_, err := store.ProveInclusion(ledger.Version(1+random.IntN(recordCount)), recordCount)
			require.NoError(b, err)
		}
	})
	b.Run("page from disk", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			evictPageCache(b, directory)
			b.StartTimer()
			readPage()
		}
	})
}

// BenchmarkLookupBesideLargeRecords reads the last record of a block in which some others have 1 MiB.
func BenchmarkLookupBesideLargeRecords(b *testing.B) {
	for _, largeCount := range []ledger.Version{0, 1, 62} {
		directory, genesis := filepath.Join(b.TempDir(), "ledger"), newGenesis(b, 1, ledger.DefaultChunkSizeBytes)
		store, err := Open(vfs.Default, directory, genesis)
		require.NoError(b, err)
		for version := ledger.Version(2); version <= ledger.BlockVersions; version++ {
			value := make([]byte, 380)
			if version < 2+largeCount {
				value = make([]byte, 1<<20)
			}
			require.NoError(b, store.AppendFrames(appendFrame(nil, ledger.TransactionID{Term: 2, Version: version}, value)))
		}
		for _, isRepeated := range []bool{false, true} {
			b.Run(fmt.Sprintf("large=%d/repeated=%t", largeCount, isRepeated), func(b *testing.B) {
				for b.Loop() {
					if !isRepeated {
						_ = store.fs.Remove(store.directory + leafCacheSuffix)
					}
					reader := store.NewRecordReader()
					require.NoError(b, reader.VisitBodies(ledger.BlockVersions, ledger.BlockVersions, func([]byte) error { return nil }))
					reader.Close()
				}
			})
		}
		require.NoError(b, store.Close())
	}
}

func evictPageCache(b *testing.B, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, file.Close())
	}
}
