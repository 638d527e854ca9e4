package backup

import (
	"context"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

// maxPendingChunkBytes bounds the sealed chunks in memory, unless there is only one.
const maxPendingChunkBytes = 192 << 20

// chunkWriter builds one chunk in memory, and stores it in the background when the next frame does not fit.
//
// Invariant: chunks are compressed concurrently, but each is created only after its
// predecessor was stored and read back. An interrupted run therefore leaves no gap.
type chunkWriter struct {
	destination     archive.Destination
	genesis         *ledger.Genesis
	maxPendingCount int
	// isWritten is valid once waitForWrites has succeeded.
	isWritten map[ledger.ChunkName]bool
	builder   *ledger.ChunkBuilder
	content   []byte
	// pending is in ascending order.
	pending []*chunkWrite
}

// chunkWrite ends after its predecessor, and fails if that did.
type chunkWrite struct {
	content []byte
	done    chan struct{}
	err     error
}

// waitForResult returns nil for a nil chunkWrite.
func (w *chunkWrite) waitForResult() error {
	if w == nil {
		return nil
	}
	<-w.done
	return w.err
}

func (w *chunkWriter) startChunk(header *ledger.ChunkHeader) {
	w.builder, w.content = ledger.NewChunkBuilder(w.genesis, header), header.AppendEncoding(w.content[:0], w.genesis)
}

func (w *chunkWriter) addFrame(ctx context.Context, frame []byte) error {
	if !w.builder.HasCapacity(len(frame)) {
		if err := w.sealChunk(ctx); err != nil {
			return err
		}
		w.startChunk(w.builder.GetNextHeader())
	}
	w.content = append(w.content, frame...)
	return w.builder.AddFrame(frame)
}

// sealChunk starts the write of w.content, and replaces that with an unused buffer.
func (w *chunkWriter) sealChunk(ctx context.Context) error {
	name := ledger.ChunkName{FirstVersion: w.builder.GetHeader().GetFirstVersion(), LastVersion: w.builder.GetLastID().Version}
	previous, write := w.getLastWrite(), &chunkWrite{content: w.builder.AppendFooter(w.content), done: make(chan struct{})}
	go func() {
		defer close(write.done)
		write.err = w.destination.RepairChunk(ctx, name, write.content, previous.waitForResult)
		if err := previous.waitForResult(); err != nil {
			write.err = err
		}
	}()
	w.pending, w.isWritten[name] = append(w.pending, write), true
	if count := len(w.pending); count == 1 || count <= w.maxPendingCount && len(write.content) <= maxPendingChunkBytes/count {
		w.content = make([]byte, 0, cap(write.content))
		return nil
	}
	oldest := w.pending[0]
	w.pending, w.content = w.pending[1:], oldest.content
	return oldest.waitForResult()
}

func (w *chunkWriter) getLastWrite() *chunkWrite {
	if len(w.pending) == 0 {
		return nil
	}
	return w.pending[len(w.pending)-1]
}

// waitForWrites returns the first failure, after every write has ended.
func (w *chunkWriter) waitForWrites() error {
	return w.getLastWrite().waitForResult()
}
