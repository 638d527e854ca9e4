package restore

import (
	"cmp"
	"context"
	"sync"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/ledger"
)

// chunkSource is an untrusted set of one ledger's chunks.
type chunkSource struct {
	// listFrom returns at least the chunks from that of version on. A source is contacted only once a chunk is sought in it.
	listFrom func(version ledger.Version) (*ledgercopy.Reader, error)
}

func newArchivedChunkSource(ctx context.Context, source *archive.Archive, genesis *ledger.Genesis) chunkSource {
	stored := &ledgercopy.Listing{Reader: ledgercopy.Reader{Genesis: genesis}, Archive: source}
	listEnd, listed := sync.OnceValue(func() error { return stored.ListLastChunks(ctx) }), newListedChunkSource(ctx, stored)
	return chunkSource{func(version ledger.Version) (*ledgercopy.Reader, error) {
		if err := listEnd(); err != nil {
			return nil, err
		}
		return listed.listFrom(version)
	}}
}

// newListedChunkSource extends stored. It is safe for concurrent use.
func newListedChunkSource(ctx context.Context, stored *ledgercopy.Listing) chunkSource {
	var mutex sync.Mutex
	return chunkSource{func(version ledger.Version) (*ledgercopy.Reader, error) {
		mutex.Lock()
		defer mutex.Unlock()
		err := stored.ListFrom(ctx, version)
		return new(stored.Reader), err
	}}
}

func newDirectoryChunkSource(directory string, genesis *ledger.Genesis) chunkSource {
	listAll := sync.OnceValues(func() (*ledgercopy.Reader, error) {
		copies, err := ledgercopy.ListFileCopies(directory)
		return &ledgercopy.Reader{Genesis: genesis, Copies: copies}, err
	})
	return chunkSource{func(ledger.Version) (*ledgercopy.Reader, error) { return listAll() }}
}

// findChunk returns the chunk that can hold version.
func (s chunkSource) findChunk(version ledger.Version) (ledger.ChunkName, error) {
	listed, err := s.listFrom(version)
	if err != nil {
		return ledger.ChunkName{}, err
	}
	if count := listed.CountThrough(version); count > 0 {
		if name := listed.Copies[count-1].Name; !name.IsSealed() || name.LastVersion >= version {
			return name, nil
		}
	}
	return ledger.ChunkName{}, ledgercopy.ErrChunkMissing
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
func (s chunkSource) readSealedChunk(ctx context.Context, genesis *ledger.Genesis, last ledger.Version) (*sealedChunk, error) {
	name, err := s.findChunk(last)
	if err != nil {
		return nil, err
	}
	listed, err := s.listFrom(last)
	if err != nil {
		return nil, err
	}
	header, err := listed.FindHeader(ctx, name.FirstVersion)
	if err != nil {
		return nil, err
	}
	chunk := &sealedChunk{content: header.AppendEncoding(make([]byte, 0, genesis.GetGenesisAt(last).ChunkSizeBytes), genesis)}
	end, err := listed.ReadChunk(ctx, &header, last, func(frame []byte, _ *ledger.ChunkHeader) error {
		chunk.content, chunk.firstFrameBytes = append(chunk.content, frame...), cmp.Or(chunk.firstFrameBytes, len(frame))
		return nil
	})
	if chunk.ChunkBuilder = end.Builder; err == nil && chunk.GetLastID().Version < last {
		err = cmp.Or(end.Damage, ledgercopy.NewGapError(chunk.GetLastID().Version+1))
	}
	if err != nil {
		return nil, err
	}
	chunk.content = chunk.AppendFooter(chunk.content)
	return chunk, nil
}
