package chunkzip

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func drawBytes(random *rand.Rand, count int) []byte {
	content := make([]byte, count)
	for index := range content {
		content[index] = byte(random.Uint32())
	}
	return content
}

func drawJSON(random *rand.Rand) []byte {
	return fmt.Appendf(nil, `{"event_id":"%016x","type":"gate_in","location":{"port":"NLRTM","block":%d},"released_by":"terminal-%d","status":"laden","gross_weight_kg":%d}`,
		random.Uint64(), random.IntN(60), random.IntN(400), random.IntN(30_000))
}

// buildChunk returns a header and recordCount frames.
func buildChunk(t testing.TB, random *rand.Rand, recordCount int, drawValue func(*rand.Rand) []byte) []byte {
	genesis, _, err := ledger.NewGenesis("test", 1<<20, 10, []ledger.NodeID{1}, 1, rand.NewChaCha8([32]byte{}))
	require.NoError(t, err)
	header := genesis.GetFirstChunkHeader()
	content := header.AppendEncoding(nil, genesis)
	for index := range recordCount {
		record := ledger.Record{
			Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: ledger.Term(1 + index/100), Version: ledger.Version(index + 1)}, Time: ledger.Timestamp(1<<50 + 30*index),
			Salt: random.Uint64(), Principal: fmt.Appendf(nil, "gate-%d", random.IntN(100)), RequestNumber: uint64(index), Payload: []byte("payload"),
			Writes: []ledger.Write{
				{Key: fmt.Appendf(nil, "event/%d", index), Value: drawValue(random)},
				{Key: []byte("container"), Value: drawValue(random), Delete: index%7 == 0, Replaces: index%3 == 0, ReplacedHash: ledger.Hash(drawBytes(random, 32)), PreviousVersion: 1},
			},
		}
		if index%50 == 49 {
			record.Kind = ledger.KindCheckpoint
		}
		content = record.AppendFrame(content)
	}
	return content
}

func compressContent(t testing.TB, content []byte, writeBytes int) []byte {
	var segments bytes.Buffer
	compressor := NewCompressor(&segments)
	for part := range slices.Chunk(content, writeBytes) {
		_, err := compressor.Write(part)
		require.NoError(t, err)
	}
	index, err := compressor.FinishIndex(sha256.Sum256(content))
	require.NoError(t, err)
	return append(index.EncodeIndex(), segments.Bytes()...)
}

func decompressObject(object []byte, writeBytes int) ([]byte, error) {
	var content bytes.Buffer
	decompressor := NewDecompressor(&content)
	for part := range slices.Chunk(object, writeBytes) {
		if _, err := decompressor.Write(part); err != nil {
			return nil, err
		}
	}
	err := decompressor.Close()
	return content.Bytes(), err
}

func requireRoundTrip(t testing.TB, content []byte, writeBytes int) []byte {
	object := compressContent(t, content, writeBytes)
	actual, err := decompressObject(object, writeBytes)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, actual))
	return object
}

// Text makes a column select methodDigits for the following segments. With a few percent of zeros those
// resemble an image: isCompressible accepts them, Zstandard saves nothing, and each digit costs four more bits.
func TestBinaryContentAfterTextStaysWithinTheSegmentLimit(t *testing.T) {
	for zeroPercent := range 16 {
		random := rand.New(rand.NewPCG(uint64(zeroPercent), 0))
		var text []byte
		for len(text) < SegmentBytes {
			text = append(text, drawJSON(random)...)
		}
		image := drawBytes(random, 3*SegmentBytes)
		for range len(image) * zeroPercent / 100 {
			image[random.IntN(len(image))] = 0
		}
		requireRoundTrip(t, append(text, image...), SegmentBytes)
	}
}

func TestAnyContentIsRestoredWholeAndBySegment(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		content := buildChunk(t, random, random.IntN(1000), func(random *rand.Rand) []byte {
			if random.IntN(500) == 0 {
				return drawBytes(random, random.IntN(3*SegmentBytes))
			}
			return [][]byte{drawJSON(random), drawBytes(random, 128), nil, bytes.Repeat([]byte("0a"), 99)}[(int(seed)+random.IntN(2))%4]
		})
		switch seed % 5 {
		case 0:
			content[random.IntN(len(content))]++
		case 1:
			content = content[:min(len(content), SegmentBytes+random.IntN(20)-10)]
		case 2:
			content = slices.Concat(content, []byte(ledger.FooterMagic), drawBytes(random, SegmentBytes))
		}
		object := requireRoundTrip(t, content, 1+random.IntN(100_000))
		require.True(t, bytes.Equal(object, compressContent(t, content, len(content))))
		index, err := ParseIndex(object)
		require.NoError(t, err)
		require.EqualValues(t, len(object), index.GetObjectSize())
		for _, segmentIndex := range random.Perm(len(index.entries)) {
			segment, _, err := index.CutSegment(nil, segmentIndex, object[index.GetSegmentOffset(segmentIndex):])
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[segmentIndex*SegmentBytes:min(len(content), (segmentIndex+1)*SegmentBytes)], segment))
		}
	}
}

func TestSizeByKindOfValue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	content := buildChunk(t, random, 3000, drawJSON)
	require.Less(t, len(requireRoundTrip(t, content, 1<<20)), len(content)/5)
	content = buildChunk(t, random, 3000, func(random *rand.Rand) []byte { return drawBytes(random, 128) })
	require.Less(t, len(requireRoundTrip(t, content, 1<<20)), len(content)*9/10)
	for sizeBytes := 1024; sizeBytes <= SegmentBytes; sizeBytes += 1024 {
		require.False(t, isCompressible(drawBytes(random, sizeBytes)))
	}
}

func TestDamageNeverYieldsOtherContent(t *testing.T) {
	content := buildChunk(t, rand.New(rand.NewPCG(1, 0)), 20, drawJSON)
	object := compressContent(t, content, len(content))
	for offset := len(magic); offset < len(object); offset++ {
		_, err := decompressObject(object[:offset], 100)
		require.ErrorIs(t, err, ErrCorrupt)
		damaged := bytes.Clone(object)
		damaged[offset] ^= 1 << (offset % 8)
		if actual, err := decompressObject(damaged, 100); !bytes.Equal(content, actual) {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	}
	_, err := decompressObject(append(object, 0), 100)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestColumnLargerThanASegmentIsRefused(t *testing.T) {
	var scratch []byte
	for _, column := range [][]byte{
		appendBlock(nil, make([]byte, 8<<20), &scratch),
		appendBlock(appendBlock([]byte{byte(methodDigits)}, bytes.Repeat([]byte("9"), SegmentBytes), &scratch), make([]byte, SegmentBytes), &scratch),
	} {
		_, err := new(segmentDecoder).decodeSegment(nil, slices.Concat([]byte{0}, column, make([]byte, 2*(columnCount-1))))
		require.Error(t, err)
	}
}

func FuzzRoundTrip(f *testing.F) {
	header := buildChunk(f, nil, 0, nil)
	f.Add(buildChunk(f, rand.New(rand.NewPCG(1, 0)), 3, drawJSON)[len(header):])
	f.Fuzz(func(t *testing.T, frames []byte) { requireRoundTrip(t, slices.Concat(header, frames), 1000) })
}

func FuzzDecompress(f *testing.F) {
	object := compressContent(f, buildChunk(f, rand.New(rand.NewPCG(1, 0)), 8, drawJSON), 1000)
	f.Add(object)
	f.Add(object[GetIndexSize(1):])
	decoder := new(segmentDecoder)
	f.Fuzz(func(t *testing.T, stored []byte) {
		if content, err := decompressObject(stored, 1000); !IsCompressed(stored) {
			require.NoError(t, err)
			require.True(t, bytes.Equal(stored, content))
		}
		// A byte of the shape column can declare a write of 36 bytes.
		content, _ := decoder.decodeSegment(nil, stored)
		require.Less(t, len(content), 40*SegmentBytes)
	})
}
