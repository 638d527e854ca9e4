package audit

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/testkit/tier"
	"hubbard.example/ledgerkv/ledger"
)

// generateSmallChunks returns at least three chunks, the last with several records.
func generateSmallChunks(t testing.TB) (*testLedger, []testChunk) {
	l := generateLedger(t, 1, 18)
	chunks := l.encodeChunks()
	require.GreaterOrEqual(t, len(chunks), 3)
	require.Greater(t, len(chunks[len(chunks)-1].frameOffsets), 3)
	return l, chunks
}

func TestVerifyDetectsEverySingleByteChange(t *testing.T) {
	tier.SkipUnlessFull(t)
	l, chunks := generateSmallChunks(t)
	for _, chunk := range chunks {
		t.Run(chunk.name.String(), func(t *testing.T) {
			t.Parallel()
			directory := writeChunks(t, chunks)
			verifyContent := func(content []byte) (*VerifyResult, error) {
				chunk.writeContent(t, directory, content)
				return l.verifyDirectory(directory)
			}
			// Removing a byte of the last open frame, or appending one, equals an interrupted write.
			requireDetected := func(content []byte, offset int) {
				result, err := verifyContent(content)
				if err == nil && !chunk.name.IsSealed() && offset >= chunk.frameOffsets[len(chunk.frameOffsets)-2] {
					require.Len(t, result.IncompleteTails, 1, "offset %d", offset)
					return
				}
				require.Error(t, err, "offset %d", offset)
				require.Equal(t, chunk.getPath(directory), requireCheckError(t, err, "").File)
			}
			for offset := range chunk.content {
				_, err := verifyContent(flipByte(chunk.content, offset, 1<<(offset%8)))
				require.Error(t, err, "offset %d", offset)
				failure := requireCheckError(t, err, "")
				require.Equal(t, chunk.getPath(directory), failure.File)
				require.Equal(t, chunk.getVersionAt(offset), failure.Version, "offset %d: %v", offset, err)
				require.LessOrEqual(t, failure.Offset, int64(offset))

				requireDetected(slices.Delete(bytes.Clone(chunk.content), offset, offset+1), offset)
				requireDetected(slices.Insert(bytes.Clone(chunk.content), offset+1, byte(offset)), offset+1)
			}
		})
	}
}

func TestVerifyDetectsEveryLengthFieldChange(t *testing.T) {
	l, chunks := generateSmallChunks(t)
	directory, open := writeChunks(t, chunks), chunks[len(chunks)-1]
	frameOffsets := open.frameOffsets[:len(open.frameOffsets)-1]
	requireFailure := func(content []byte, frameOffset int) {
		open.writeContent(t, directory, content)
		_, err := l.verifyDirectory(directory)
		require.EqualValues(t, frameOffset, requireCheckError(t, err, "").Offset)
	}
	for index, frameOffset := range frameOffsets {
		for bit := range 32 {
			damaged := flipByte(open.content, frameOffset+bit/8, 1<<(bit%8))
			requireFailure(damaged, frameOffset)
			requireFailure(append(damaged, open.content[frameOffsets[0]:][:12]...), frameOffset)
		}
		if index < len(frameOffsets)-1 {
			damaged := bytes.Clone(open.content)
			binary.LittleEndian.PutUint64(damaged[frameOffset:], 0x12345)
			requireFailure(damaged, frameOffset)
		}
	}
}

func TestVerifyDetectsReorderedAndRepeatedFrames(t *testing.T) {
	l, chunks := generateSmallChunks(t)
	directory, open := writeChunks(t, chunks), chunks[len(chunks)-1]
	content, offsets := open.content, open.frameOffsets
	header, first, second, rest := content[:offsets[0]], content[offsets[0]:offsets[1]], content[offsets[1]:offsets[2]], content[offsets[2]:]
	for _, parts := range [][][]byte{{header, second, first, rest}, {header, first, rest}, {content, first}, {content, first[:len(first)-1]}} {
		open.writeContent(t, directory, slices.Concat(parts...))
		_, err := l.verifyDirectory(directory)
		requireCheckError(t, err, "record has version")
	}
}

func TestVerifyReportsEveryInterruptedWrite(t *testing.T) {
	l, chunks := generateSmallChunks(t)
	// Both chunks await their rename; the second is cut at every length.
	chunks = chunks[:2]
	chunks[0].name.LastVersion, chunks[1].name.LastVersion = 0, 0
	directory, last := writeChunks(t, chunks), chunks[1]
	for size := range len(last.content) + 1 {
		last.writeContent(t, directory, last.content[:size])
		result, err := l.verifyDirectory(directory)
		require.NoError(t, err, "size %d", size)

		boundaryCount, isComplete := slices.BinarySearch(last.frameOffsets, size)
		if isComplete {
			boundaryCount++
		}
		require.Equal(t, last.name.FirstVersion-1+ledger.Version(max(boundaryCount-1, 0)), result.LastVersion)
		if isComplete || size == len(last.content) {
			require.Empty(t, result.IncompleteTails)
			continue
		}
		require.Len(t, result.IncompleteTails, 1)
		require.Equal(t, last.getPath(directory), result.IncompleteTails[0].File)
		require.EqualValues(t, append([]int{0}, last.frameOffsets...)[boundaryCount], result.IncompleteTails[0].Offset)
	}

	// An open chunk with a successor may lack footer bytes, and nothing else.
	first := chunks[0]
	for size := range len(first.content) {
		first.writeContent(t, directory, first.content[:size])
		_, err := l.verifyDirectory(directory)
		require.Equal(t, size >= first.frameOffsets[len(first.frameOffsets)-1], err == nil, "size %d: %v", size, err)
	}

	first.writeContent(t, directory, first.content)
	last.writeContent(t, directory, flipByte(last.content[:50], 45, 1))
	_, err := l.verifyDirectory(directory)
	require.EqualValues(t, 45, requireCheckError(t, err, "header does not match").Offset)
}

func TestVerifyDetectsTruncatedSealedChunk(t *testing.T) {
	l, chunks := generateSmallChunks(t)
	directory, sealed := writeChunks(t, chunks[:1]), chunks[0]
	result, err := l.verifyDirectory(directory)
	require.NoError(t, err)
	require.False(t, result.HasOpenChunk)
	for size := range len(sealed.content) {
		sealed.writeContent(t, directory, sealed.content[:size])
		_, err := l.verifyDirectory(directory)
		require.Equal(t, sealed.getPath(directory), requireCheckError(t, err, "").File)
	}
}

func TestVerifyNamesMissingAndForeignFiles(t *testing.T) {
	l, chunks := generateSmallChunks(t)
	for index, missing := range chunks[:len(chunks)-1] {
		_, err := l.verifyDirectory(writeChunks(t, slices.Delete(slices.Clone(chunks), index, index+1)))
		require.Equal(t, missing.name.FirstVersion, requireCheckError(t, err, missing.name.String()).Version)
	}
	for name, expectedText := range map[string]string{
		"notes\x1b[2J.txt":                                             `notes\x1b[2J.txt`,
		ledger.ChunkName{FirstVersion: 1}.String():                     "same version",
		ledger.ChunkName{FirstVersion: 2, LastVersion: 3}.String():     "overlaps",
		ledger.ChunkName{FirstVersion: 900, LastVersion: 901}.String(): "missing",
	} {
		directory := writeChunks(t, chunks)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), chunks[0].content, 0o600))
		_, err := l.verifyDirectory(directory)
		require.Equal(t, name, filepath.Base(requireCheckError(t, err, expectedText).File))
	}

	directory := t.TempDir()
	_, err := l.verifyDirectory(directory)
	requireCheckError(t, err, "no chunk file")
	open := testChunk{name: ledger.ChunkName{FirstVersion: 1}}
	open.writeContent(t, directory, nil)
	_, err = l.verifyDirectory(directory)
	requireCheckError(t, err, "no genesis record")

	directory = t.TempDir()
	require.NoError(t, os.Mkdir(open.getPath(directory), 0o700))
	_, err = l.verifyDirectory(directory)
	requireCheckError(t, err, "expected a regular file")
}

func TestOpenChunkFollowsRename(t *testing.T) {
	_, chunks := generateSmallChunks(t)
	handle, err := openChunk(chunkFile{source: Source{Directory: writeChunks(t, chunks)}, name: ledger.ChunkName{FirstVersion: chunks[1].name.FirstVersion}})
	require.NoError(t, err)
	defer handle.closeFile()
	require.Equal(t, chunks[1].name, handle.name)
}

func TestAuditOfLiveChunkStore(t *testing.T) {
	l := generateLedger(t, 1, 500)
	reference, directory := l.writeDirectory(), filepath.Join(t.TempDir(), "ledger")
	store, err := chunkstore.Open(vfs.Default, directory, l.genesis)
	require.NoError(t, err)
	var writer errgroup.Group
	defer func() { require.NoError(t, writer.Wait()) }()
	finished := make(chan struct{})
	writer.Go(func() error {
		defer close(finished)
		for index := range l.records {
			flush := store.WriteBuffered
			if index%20 == 0 {
				flush = store.Sync
			}
			if err := store.AppendFrames(l.records[index].AppendFrame(nil)); err != nil {
				return err
			}
			if err := flush(); err != nil {
				return err
			}
		}
		return store.Close()
	})
	var result *VerifyResult
	for isWriting := true; isWriting; {
		select {
		case <-finished:
			isWriting = false
		default:
		}
		result, err = l.verifyDirectory(directory)
		require.NoError(t, err)
		_, err = Compare(t.Context(), newSources(directory, reference), 0)
		require.NoError(t, err)
	}
	require.Equal(t, l.getLastVersion(), result.LastVersion)
}
