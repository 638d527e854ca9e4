package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

var errChunkMissing = errors.New("no source has its chunk")

// chunkSource is an untrusted set of one ledger's chunks.
type chunkSource struct {
	// list returns the names in ascending order. A source is contacted only once a chunk is sought in it.
	list func() ([]ledger.ChunkName, error)
	open func(ledger.ChunkName) (io.ReadCloser, error)
}

func newArchivedChunkSource(ctx context.Context, stored *archive.Archive) chunkSource {
	chunks := stored.NewAuditSource(ctx, "")
	return chunkSource{
		list: sync.OnceValues(func() ([]ledger.ChunkName, error) { return chunks.ListChunks(ledger.GenesisID.Version) }),
		open: func(name ledger.ChunkName) (io.ReadCloser, error) {
			content, err := chunks.OpenChunk(name)
			return io.NopCloser(content), err
		},
	}
}

func newDirectoryChunkSource(directory string) chunkSource {
	return chunkSource{
		list: sync.OnceValues(func() (names []ledger.ChunkName, err error) {
			entries, err := os.ReadDir(directory)
			for _, entry := range entries {
				if name, isChunk := ledger.ParseChunkName(entry.Name()); isChunk {
					names = append(names, name)
				}
			}
			return names, err
		}),
		open: func(name ledger.ChunkName) (io.ReadCloser, error) {
			return os.Open(filepath.Join(directory, name.String()))
		},
	}
}

// findChunk returns the chunk that can hold version.
func (s chunkSource) findChunk(version ledger.Version) (ledger.ChunkName, error) {
	names, err := s.list()
	if err != nil {
		return ledger.ChunkName{}, err
	}
	count, _ := slices.BinarySearchFunc(names, version+1, func(name ledger.ChunkName, first ledger.Version) int { return cmp.Compare(name.FirstVersion, first) })
	if count == 0 || names[count-1].IsSealed() && names[count-1].LastVersion < version {
		return ledger.ChunkName{}, errChunkMissing
	}
	return names[count-1], nil
}

// sealedChunk is a chunk in memory.
type sealedChunk struct {
	*ledger.ChunkBuilder
	content         []byte
	firstFrameBytes int
}

func (c *sealedChunk) getName() ledger.ChunkName {
	return ledger.ChunkName{FirstVersion: c.GetHeader().GetFirstVersion(), LastVersion: c.GetLastID().Version}
}

func (c *sealedChunk) getEncodedHeader() []byte {
	return c.content[:ledger.GetChunkHeaderSize(c.GetHeader().GetFirstVersion())]
}

// readSealedChunk reads the chunk that holds version last, and seals it after that record.
func (s chunkSource) readSealedChunk(genesis *ledger.Genesis, last ledger.Version) (*sealedChunk, error) {
	name, err := s.findChunk(last)
	if err != nil {
		return nil, err
	}
	file, err := s.open(name)
	if err != nil {
		return nil, fmt.Errorf("chunk %s: %w", name, err)
	}
	defer file.Close()
	reader, err := ledger.NewChunkReader(genesis, name.FirstVersion, file)
	if err != nil {
		return nil, fmt.Errorf("chunk %s: %w", name, err)
	}
	chunk := &sealedChunk{ChunkBuilder: reader.GetBuilder()}
	chunk.content = chunk.GetHeader().AppendEncoding(make([]byte, 0, genesis.GetGenesisAt(last).ChunkSizeBytes), genesis)
	for chunk.GetLastID().Version < last {
		frame, err := reader.ReadFrame()
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a broken connection.
			err = fmt.Errorf("%w: it ends after version %d", ledger.ErrTruncated, chunk.GetLastID().Version)
		}
		if err != nil {
			return nil, fmt.Errorf("chunk %s: %w", name, err)
		}
		chunk.content, chunk.firstFrameBytes = append(chunk.content, frame...), cmp.Or(chunk.firstFrameBytes, len(frame))
	}
	chunk.content = chunk.AppendFooter(chunk.content)
	return chunk, nil
}

// isChunkLost reports whether err describes the stored chunk, and not a failure that another attempt may not have.
func isChunkLost(err error) bool {
	return slices.ContainsFunc([]error{
		errChunkMissing, errNotAuthentic, ledger.ErrCorrupt, ledger.ErrTruncated, ledger.ErrForeignLedger, ledger.ErrUnsupportedFormat,
		objectstore.ErrNotFound, fs.ErrNotExist, syscall.EIO,
	}, func(cause error) bool { return errors.Is(err, cause) })
}
