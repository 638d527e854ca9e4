package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// historyBufferBytes of chunks are read and hashed at a time, and at most maxParallelChunks.
	historyBufferBytes = 256 << 20
	maxParallelChunks  = 16
)

// historyReader reads a ledger's chunks from newest to oldest. The root at the end of
// a chunk authenticates its records and its header, which holds the root of its predecessor.
type historyReader struct {
	genesis *ledger.Genesis
	sources []chunkSource
	// end is the authenticated end of the next chunk.
	end ledger.Checkpoint
	// nextFrameBytes is the size of the frame after end, or 0 if that is unknown.
	nextFrameBytes int
	// prefetched holds unauthenticated chunks by their last version.
	prefetched map[ledger.Version]*sealedChunk
}

// visitChunks passes chunks to visit until that returns false. After the first
// chunk, one that no source has intact ends the history, and is returned as loss.
func (r *historyReader) visitChunks(ctx context.Context, visit func(*sealedChunk) (bool, error)) (loss, err error) {
	chunk, err := r.readPreviousChunk(ctx)
	for hasMore := true; err == nil && hasMore && chunk != nil; {
		var previous *sealedChunk
		if r.end.Version > 0 {
			if previous, loss = r.readPreviousChunk(ctx); loss != nil && !ledgercopy.IsChunkLost(loss) {
				return nil, loss
			}
		}
		if previous != nil {
			// No root covers the term and the time in a header.
			previous.GetNextHeader().AppendEncoding(chunk.content[:0], r.genesis)
		}
		if hasMore, err = visit(chunk); !hasMore {
			loss = nil
		}
		chunk, err = previous, cmp.Or(err, ctx.Err())
	}
	return loss, err
}

// readPreviousChunk takes the first authentic copy among the sources.
func (r *historyReader) readPreviousChunk(ctx context.Context) (*sealedChunk, error) {
	if _, exists := r.prefetched[r.end.Version]; !exists {
		r.prefetchChunks(ctx)
	}
	chunk, failure := r.prefetched[r.end.Version], ledgercopy.ErrChunkMissing
	delete(r.prefetched, r.end.Version)
	if chunk != nil && r.acceptChunk(chunk) == nil {
		return chunk, nil
	}
	for _, source := range r.sources {
		chunk, err := source.readSealedChunk(ctx, r.genesis, r.end.Version)
		if err == nil {
			err = r.acceptChunk(chunk)
		}
		if err == nil {
			return chunk, nil
		}
		if !errors.Is(err, ledgercopy.ErrChunkMissing) && ledgercopy.IsChunkLost(failure) {
			failure = err
		}
	}
	return nil, fmt.Errorf("version %d: %w", r.end.Version, failure)
}

// acceptChunk moves the reader to the start of chunk, if that has the expected end.
func (r *historyReader) acceptChunk(chunk *sealedChunk) error {
	if root := chunk.GetNextHeader().Tree.GetRootHash(); root != r.end.Root {
		return fmt.Errorf("chunk %s: %w: its root is %s, expected %s", chunk.getName(), transfer.ErrNotAuthentic, root, r.end.Root)
	}
	if r.nextFrameBytes > 0 && chunk.HasCapacity(r.nextFrameBytes) {
		return fmt.Errorf("chunk %s: %w: it ends before its boundary", chunk.getName(), ledger.ErrCorrupt)
	}
	start := &chunk.GetHeader().Tree
	r.end, r.nextFrameBytes = ledger.Checkpoint{Version: start.GetSize(), Root: start.GetRootHash()}, chunk.firstFrameBytes
	return nil
}

// prefetchChunks reads the next chunks in parallel, each from the first source that lists it. A failed read leaves nil.
func (r *historyReader) prefetchChunks(ctx context.Context) {
	r.prefetched = map[ledger.Version]*sealedChunk{}
	var reads sync.WaitGroup
	var mutex sync.Mutex
	last := r.end.Version
	for count := min(max(historyBufferBytes/r.genesis.GetGenesisAt(last).ChunkSizeBytes, 1), maxParallelChunks); count > 0 && last > 0; count-- {
		for _, source := range r.sources {
			if name, err := source.findChunk(last); err == nil {
				version := last
				reads.Go(func() {
					chunk, _ := source.readSealedChunk(ctx, r.genesis, version) // readPreviousChunk repeats a failed read.
					mutex.Lock()
					defer mutex.Unlock()
					r.prefetched[version] = chunk
				})
				last = name.FirstVersion - 1
				break
			}
		}
	}
	reads.Wait()
}
