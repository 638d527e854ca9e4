package chunkstore

import (
	"bytes"
	"cmp"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"hubbard.example/ledgerkv/ledger"
)

const testDirectory = "data/ledger"

// fixture is a ledger with the files that an uninterrupted replica writes for it.
type fixture struct {
	genesis *ledger.Genesis
	// frames[v-1] is the frame of version v.
	frames [][]byte
	tree   *testonly.Tree
	files  map[string][]byte
	sealed []ledger.ChunkName
	open   ledger.ChunkName
}

func newGenesis(t testing.TB, seed byte, chunkSizeBytes int64) *ledger.Genesis {
	t.Helper()
	genesis, _, err := ledger.NewGenesis("test", chunkSizeBytes, 1<<40, []ledger.NodeID{1}, 0, rand.NewChaCha8([32]byte{seed}))
	require.NoError(t, err)
	return genesis
}

func appendFrame(buffer []byte, id ledger.TransactionID, value []byte) []byte {
	record := ledger.Record{
		Kind: ledger.KindTransaction, ID: id, Time: ledger.Timestamp(id.Version),
		Writes: []ledger.Write{{Key: []byte("key"), Value: value}},
	}
	return record.AppendFrame(buffer)
}

// newFixture fills values with valueByte, so two fixtures can differ in content and not in sizes.
func newFixture(t *testing.T, chunkSizeBytes int64, recordCount int, valueByte byte) *fixture {
	t.Helper()
	return newFixtureWithLargeValues(t, chunkSizeBytes, recordCount, valueByte, func(version int) int {
		if version%499 == 0 {
			return int(chunkSizeBytes)
		}
		return 0
	})
}

// newFixtureWithLargeValues gives a version a small value if getLargeValueBytes returns 0.
func newFixtureWithLargeValues(t *testing.T, chunkSizeBytes int64, recordCount int, valueByte byte, getLargeValueBytes func(version int) int) *fixture {
	t.Helper()
	f := &fixture{genesis: newGenesis(t, 1, chunkSizeBytes), tree: testonly.New(rfc6962.DefaultHasher)}
	record := f.genesis.GetRecord()
	f.frames = [][]byte{record.AppendFrame(nil)}
	random := rand.New(rand.NewPCG(1, 1))
	for version := 2; version <= recordCount; version++ {
		valueBytes := cmp.Or(getLargeValueBytes(version), random.IntN(100))
		id := ledger.TransactionID{Term: ledger.Term(2 + version/50), Version: ledger.Version(version)}
		f.frames = append(f.frames, appendFrame(nil, id, bytes.Repeat([]byte{valueByte}, valueBytes)))
	}
	for _, frame := range f.frames {
		f.tree.AppendData(frame[ledger.FrameHeaderBytes:])
	}
	fs := vfs.NewMem()
	store := f.openStore(t, fs)
	require.NoError(t, store.AppendFrames(f.joinFrames(0, recordCount)))
	require.NoError(t, store.Close())
	f.files, f.sealed = readFiles(t, fs, testDirectory), store.ListSealedChunks()
	f.open = ledger.ChunkName{FirstVersion: f.sealed[len(f.sealed)-1].LastVersion + 1}
	return f
}

// joinFrames returns the frames of versions start+1 through end.
func (f *fixture) joinFrames(start, end int) []byte {
	return bytes.Join(f.frames[start:min(end, len(f.frames))], nil)
}

func (f *fixture) openStore(t *testing.T, fs vfs.FS) *Store {
	t.Helper()
	store, err := Open(fs, testDirectory, f.genesis)
	require.NoError(t, err)
	return store
}

// copyFiles returns a file system that holds the complete ledger.
func (f *fixture) copyFiles(t *testing.T) *vfs.MemFS {
	t.Helper()
	fs := vfs.NewMem()
	require.NoError(t, fs.MkdirAll(testDirectory, 0o750))
	for fileName, content := range f.files {
		writeFile(t, fs, fileName, content)
	}
	return fs
}

// completeAndCompare appends the records after the store's last one, closes it,
// and requires the files of an uninterrupted replica.
func (f *fixture) completeAndCompare(t *testing.T, store *Store) {
	t.Helper()
	require.NoError(t, store.AppendFrames(f.joinFrames(int(store.GetLastID().Version), len(f.frames))))
	require.NoError(t, store.Close())
	require.Equal(t, f.files, readFiles(t, store.fs, store.directory))
}

func (f *fixture) checkRootHash(t *testing.T, store *Store, version ledger.Version) {
	t.Helper()
	actual, err := store.GetRootHash(version)
	require.NoError(t, err)
	require.Equal(t, f.tree.HashAt(uint64(version)), actual[:], "version %d", version)
}

func readFiles(t *testing.T, fs vfs.FS, directory string) map[string][]byte {
	t.Helper()
	fileNames, err := fs.List(directory)
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, fileName := range fileNames {
		file, err := fs.Open(fs.PathJoin(directory, fileName))
		require.NoError(t, err)
		files[fileName], err = io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	return files
}

func writeFile(t *testing.T, fs vfs.FS, fileName string, content []byte) {
	t.Helper()
	file, err := fs.Create(fs.PathJoin(testDirectory, fileName), writeCategory)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(content))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func removeChunk(t *testing.T, fs vfs.FS, name ledger.ChunkName) {
	t.Helper()
	require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, name.String())))
}

func (f *fixture) getFile(name ledger.ChunkName) []byte {
	return f.files[name.String()]
}

func (f *fixture) getDamagedFile(name ledger.ChunkName, offset int) []byte {
	content := bytes.Clone(f.getFile(name))
	content[offset] ^= 0x10
	return content
}
