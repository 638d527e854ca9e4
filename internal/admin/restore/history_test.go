package restore

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func TestHistoryReaderAcceptsOnlyAuthenticChunks(t *testing.T) {
	genesis, _ := ledgerfixture.NewGenesis(t, 1000)
	writeChunks := func(salt uint64) (string, ledger.Checkpoint) {
		directory := filepath.Join(t.TempDir(), "ledger")
		chunks, err := chunkstore.Open(vfs.Default, directory, genesis)
		require.NoError(t, err)
		for version := ledger.Version(2); version <= 100; version++ {
			record := ledger.Record{
				Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: version}, Time: 1, Salt: salt, Writes: []ledger.Write{{Value: make([]byte, 800)}},
			}
			require.NoError(t, chunks.AppendFrames(record.AppendFrame(nil)))
		}
		root, err := chunks.GetRootHash(100)
		require.NoError(t, errors.Join(err, chunks.Sync(), chunks.Close()))
		return directory, ledger.Checkpoint{Version: 100, Root: root}
	}
	directory, end := writeChunks(1)
	forgedDirectory, _ := writeChunks(2)
	intact := newDirectoryChunkSource(directory, genesis)
	name, err := intact.findChunk(10)
	require.NoError(t, err)
	original, err := os.ReadFile(filepath.Join(directory, name.String()))
	require.NoError(t, err)
	forged, err := os.ReadFile(filepath.Join(forgedDirectory, name.String()))
	require.NoError(t, err)
	replaceChunk := func(content []byte, err error) chunkSource {
		copies, listErr := ledgercopy.ListFileCopies(directory)
		index := slices.IndexFunc(copies, func(listed ledgercopy.Chunk) bool { return listed.Name == name })
		copies[index] = ledgercopy.NewStoredCopy(name, name.LastVersion, "replaced", func() (*io.SectionReader, error) {
			return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), err
		})
		return chunkSource{func(ledger.Version) (*ledgercopy.Reader, error) {
			return &ledgercopy.Reader{Genesis: genesis, Copies: copies}, listErr
		}}
	}
	readHistory := func(sources ...chunkSource) (first ledger.Version, err error) {
		reader := &historyReader{genesis: genesis, sources: sources, end: end}
		loss, err := reader.visitChunks(t.Context(), func(chunk *sealedChunk) (bool, error) {
			first = chunk.getName().FirstVersion
			if first == name.FirstVersion {
				require.Equal(t, original, chunk.content)
			}
			return true, nil
		})
		require.Equal(t, err == nil && first > 1, loss != nil)
		return first, err
	}

	header, err := genesis.ParseChunkHeader(original, name.FirstVersion)
	require.NoError(t, err)
	header.PreviousTime++
	headerBytes := ledger.GetChunkHeaderSize(name.FirstVersion)
	for description, testCase := range map[string]struct {
		sources  []chunkSource
		expected ledger.Version
	}{
		"forged":               {[]chunkSource{replaceChunk(forged, nil)}, name.LastVersion + 1},
		"truncated":            {[]chunkSource{replaceChunk(original[:len(original)/2], nil)}, name.LastVersion + 1},
		"forged in one source": {[]chunkSource{replaceChunk(forged, nil), intact}, 1},
		"damaged footer":       {[]chunkSource{replaceChunk(original[:len(original)-1], nil)}, 1},
		"wrong time in header": {[]chunkSource{replaceChunk(append(header.AppendEncoding(nil, genesis), original[headerBytes:]...), nil)}, 1},
	} {
		first, err := readHistory(testCase.sources...)
		require.NoError(t, err, description)
		require.Equal(t, testCase.expected, first, description)
	}
	_, err = readHistory(replaceChunk(nil, os.ErrDeadlineExceeded), replaceChunk(forged, nil))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "a source that is unreachable has not lost the chunk")
}

func TestMissingHistoryLocationIsNoLostChunk(t *testing.T) {
	location := ledgerfixture.NewLocation(ledgerfixture.New(t).ExtendLedger(14, 'a'))
	chunk := location.Chunks[1]
	location.ReplaceChunk(chunk.Name, nil)
	unmounted := archive.New(ledgerfixture.OpenBucket(t, filepath.Join(t.TempDir(), "unmounted")), location.Genesis.LedgerID)
	_, err := unmounted.ListSnapshots(t.Context())
	reader := &historyReader{
		genesis: location.Genesis, end: ledger.Checkpoint{Version: chunk.Name.LastVersion, Root: location.ComputeRoot(chunk.Name.LastVersion)},
		sources: []chunkSource{{func(ledger.Version) (*ledgercopy.Reader, error) { return nil, err }}},
	}
	_, err = reader.readPreviousChunk(t.Context())
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.False(t, ledgercopy.IsChunkLost(err))
}
