package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"hubbard.example/ledgerkv/ledger"
)

func encodeFrame(version ledger.Version, valueBytes int) []byte {
	record := ledger.Record{
		Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: version}, Time: ledger.Timestamp(version),
		Writes: []ledger.Write{{Key: []byte("key"), Value: make([]byte, valueBytes)}},
	}
	return record.AppendFrame(nil)
}

// encodeChunk returns a sealed chunk of versions 61 through 130, which overlaps three blocks.
func encodeChunk(t testing.TB) (*ledger.Genesis, []byte) {
	t.Helper()
	genesis, _ := newGenesis(t, 1, 4096)
	header := ledger.ChunkHeader{PreviousTerm: 2, PreviousTime: 60}
	for version := ledger.Version(1); version <= 60; version++ {
		header.Tree.AppendLeaf(encodeFrame(version, 1)[ledger.FrameHeaderBytes:])
	}
	builder, encoded := ledger.NewChunkBuilder(genesis, &header), header.AppendEncoding(nil, genesis)
	for version := ledger.Version(61); version <= 130; version++ {
		require.NoError(t, builder.AddFrame(encodeFrame(version, 1)))
		encoded = append(encoded, encodeFrame(version, 1)...)
	}
	return genesis, builder.AppendFooter(encoded)
}

// reencodeChunk reads a chunk and returns the encoding of what it read.
func reencodeChunk(genesis *ledger.Genesis, first ledger.Version, source io.Reader) (encoded []byte, hasFooter bool, err error) {
	reader, err := ledger.NewChunkReader(genesis, first, source)
	if err != nil {
		return nil, false, err
	}
	encoded = reader.GetBuilder().GetHeader().AppendEncoding(nil, genesis)
	for {
		frame, err := reader.ReadFrame()
		switch {
		case err == nil:
			encoded = append(encoded, frame...)
		case !errors.Is(err, io.EOF):
			return nil, false, err
		case reader.HasFooter():
			return reader.GetBuilder().AppendFooter(encoded), true, nil
		default:
			return encoded, false, nil
		}
	}
}

func TestChunkBytesAreStable(t *testing.T) {
	_, encoded := encodeChunk(t)
	require.Equal(t, "c4b1985f6dd97237b0f389e11d005ab44eeaf1997786aa945bc22df27634bac6", ledger.Hash(sha256.Sum256(encoded)).String(),
		"a change to the chunk bytes requires a new format version")
}

func TestChunksAreMaximalAndIndexed(t *testing.T) {
	for _, chunkSizeBytes := range []int64{1024, 3000, 20_000} {
		genesis, _ := newGenesis(t, 1, chunkSizeBytes)
		random := rand.New(rand.NewPCG(1, uint64(chunkSizeBytes)))
		builder := ledger.NewChunkBuilder(genesis, &ledger.ChunkHeader{})
		encoded := builder.GetHeader().AppendEncoding(nil, genesis)
		var reference referenceTree
		for version := ledger.Version(1); version <= 3000; version++ {
			valueBytes := random.IntN(40)
			if random.IntN(300) == 0 {
				valueBytes = int(chunkSizeBytes)
			}
			frame := encodeFrame(version, valueBytes)
			if !builder.HasCapacity(len(frame)) {
				require.ErrorContains(t, builder.AddFrame(frame), "past the chunk boundary")
				encoded = builder.AppendFooter(encoded)
				first, growthBytes := builder.GetHeader().GetFirstVersion(), len(frame)
				if version%ledger.BlockVersions == 1 {
					growthBytes += ledger.BlockEntryBytes
				}
				require.Greater(t, int64(len(encoded)+growthBytes), chunkSizeBytes)
				require.True(t, int64(len(encoded)) <= chunkSizeBytes || first == version-1)
				checkFooter(t, encoded, first, version-1, &reference)
				reencoded, hasFooter, err := reencodeChunk(genesis, first, iotest.HalfReader(bytes.NewReader(encoded)))
				require.NoError(t, err)
				require.True(t, hasFooter)
				require.Equal(t, encoded, reencoded)
				builder = ledger.NewChunkBuilder(genesis, builder.GetNextHeader())
				encoded = builder.GetHeader().AppendEncoding(nil, genesis)
			}
			require.NoError(t, builder.AddFrame(frame))
			encoded = append(encoded, frame...)
			reference.appendLeaf(t, frame[ledger.FrameHeaderBytes:])
		}
	}
}

func checkFooter(t *testing.T, chunk []byte, first, last ledger.Version, reference *referenceTree) {
	t.Helper()
	index, hasMagic := bytes.CutPrefix(chunk[int64(len(chunk))-ledger.GetChunkFooterSize(first, last):], []byte(ledger.FooterMagic))
	require.True(t, hasMagic)
	for block := (first - 1) / 64; block <= (last-1)/64; block++ {
		entry, err := ledger.ParseBlockEntry(index)
		require.NoError(t, err)
		id, _, err := ledger.DecodeRecordPrefix(chunk[entry.Offset+ledger.FrameHeaderBytes:])
		require.NoError(t, err)
		require.Equal(t, max(first, block*64+1), id.Version)
		var expected ledger.Hash
		if block*64+64 <= last {
			expected = ledger.Hash(reference.hashes[tlog.StoredHashIndex(6, int64(block))])
		}
		require.Equal(t, expected, entry.Hash)
		index = index[ledger.BlockEntryBytes:]
	}
	end, err := ledger.ParseChunkTrailer(index)
	require.NoError(t, err)
	root, err := tlog.TreeHash(int64(last), reference)
	require.NoError(t, err)
	require.Equal(t, ledger.Checkpoint{Version: last, Root: ledger.Hash(root)}, end)
}

func TestBoundaryIsInclusive(t *testing.T) {
	genesis, _ := newGenesis(t, 1, 1024)
	builder := ledger.NewChunkBuilder(genesis, &ledger.ChunkHeader{})
	require.True(t, builder.HasCapacity(5000))
	require.NoError(t, builder.AddFrame(encodeFrame(1, 1)))
	freeBytes := 1024 - int(builder.GetSize()) - len(builder.AppendFooter(nil))
	require.True(t, builder.HasCapacity(freeBytes))
	require.False(t, builder.HasCapacity(freeBytes+1))
}

func TestAddFrameAcceptsOnlyNextVersion(t *testing.T) {
	genesis, _ := newGenesis(t, 1, 1024)
	builder := ledger.NewChunkBuilder(genesis, &ledger.ChunkHeader{})
	require.NoError(t, builder.AddFrame(encodeFrame(1, 1)))
	expected := *builder
	for _, version := range []ledger.Version{0, 1, 3} {
		require.ErrorIs(t, builder.AddFrame(encodeFrame(version, 1)), ledger.ErrCorrupt)
		require.Equal(t, expected, *builder)
	}
}

func TestChunkReaderDetectsEveryModifiedByte(t *testing.T) {
	genesis, encoded := encodeChunk(t)
	for offset := range encoded {
		damaged := slices.Clone(encoded)
		damaged[offset] ^= 1 << (offset % 8)
		_, _, err := reencodeChunk(genesis, 61, bytes.NewReader(damaged))
		require.True(t, errors.Is(err, ledger.ErrCorrupt) || errors.Is(err, ledger.ErrTruncated), "offset %d: %v", offset, err)

		_, hasFooter, err := reencodeChunk(genesis, 61, bytes.NewReader(encoded[:offset]))
		require.False(t, hasFooter)
		require.True(t, err == nil || errors.Is(err, ledger.ErrTruncated), "size %d: %v", offset, err)
	}
	_, _, err := reencodeChunk(genesis, 61, bytes.NewReader(append(encoded, 0)))
	require.ErrorContains(t, err, "data follows the footer")
}

func TestChunkHeaderOfOtherOriginIsRejected(t *testing.T) {
	genesis, encoded := encodeChunk(t)
	foreignGenesis, _ := newGenesis(t, 2, 4096)
	_, err := foreignGenesis.ParseChunkHeader(encoded, 61)
	require.ErrorIs(t, err, ledger.ErrForeignLedger)
	_, err = genesis.ParseChunkHeader(encoded, 62)
	require.ErrorContains(t, err, "first version in the header is 61, expected 62")

	encoded[8] = 2
	binary.LittleEndian.PutUint32(encoded[12:], crc32.Checksum(encoded[:12], crc32.MakeTable(crc32.Castagnoli)))
	_, err = genesis.ParseChunkHeader(encoded, 61)
	require.ErrorIs(t, err, ledger.ErrUnsupportedFormat)
}

func TestParseChunkName(t *testing.T) {
	for fileName, expected := range map[string]ledger.ChunkName{
		"00000000000000000007.open":                       {FirstVersion: 7},
		"00000000000000000007-00000000000000000007.chunk": {FirstVersion: 7, LastVersion: 7},
		"00000000000000000007-00000000000000000006.chunk": {},
		"00000000000000000007-00000000000000000008.open":  {},
		"00000000000000000007.chunk":                      {},
		"00000000000000000000.open":                       {},
		"00000000000000000007.open.tmp":                   {},
		"7.open":                                          {},
	} {
		actual, isChunk := ledger.ParseChunkName(fileName)
		require.Equal(t, expected, actual, fileName)
		require.Equal(t, expected.FirstVersion != 0, isChunk, fileName)
	}
}

func FuzzChunkReader(f *testing.F) {
	genesis, seed := encodeChunk(f)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, input []byte) {
		if reencoded, _, err := reencodeChunk(genesis, 61, bytes.NewReader(input)); err == nil {
			require.Equal(t, input, reencoded)
		}
	})
}
