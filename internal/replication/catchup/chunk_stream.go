package catchup

import (
	"bufio"
	"context"
	"errors"
	"io"
	"iter"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// chunkStream verifies a chunk while it is read, because a verification in advance can outlast the receiver's
// stall timeout. Its last piece follows the verification, so no receiver gets all of a damaged chunk.
type chunkStream struct {
	readPiece func() ([]byte, error, bool)
	stop      func()
	unread    []byte
	err       error
}

// pieceWriter passes each write to the reader of a chunkStream.
type pieceWriter func([]byte, error) bool

func (yield pieceWriter) Write(piece []byte) (int, error) {
	if !yield(piece, nil) {
		return 0, io.ErrClosedPipe
	}
	return len(piece), nil
}

// holdingWriter hides that a write exceeds the buffer, which would let it pass at once.
type holdingWriter struct{ *bufio.Writer }

func (w holdingWriter) Write(data []byte) (count int, err error) {
	for count < len(data) && err == nil {
		var written int
		written, err = w.Writer.Write(data[count:min(count+w.Size(), len(data))])
		count += written
	}
	return count, err
}

// openChunkStream fails for any error that precedes the first piece.
func openChunkStream(ctx context.Context, chunks *chunkstore.Store, first ledger.Version) (io.ReadCloser, error) {
	stream := &chunkStream{}
	stream.readPiece, stream.stop = iter.Pull2(func(yield func([]byte, error) bool) {
		defer chunks.EvictChunk(first)
		output := holdingWriter{bufio.NewWriterSize(pieceWriter(yield), transferBytes)}
		err := chunks.CopyVerifiedChunk(first, output, func(int) error { return ctx.Err() })
		if err == nil {
			err = output.Flush()
		}
		if err != nil && !errors.Is(err, io.ErrClosedPipe) {
			yield(nil, err)
		}
	})
	if _, err := stream.Read(nil); err != nil {
		stream.stop()
		return nil, err
	}
	return stream, nil
}

func (s *chunkStream) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 && s.err == nil {
		var hasPiece bool
		if s.unread, s.err, hasPiece = s.readPiece(); !hasPiece {
			s.err = io.EOF
		}
	}
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, s.err
}

func (s *chunkStream) Close() error {
	s.stop()
	return nil
}
