package chunkstore

import (
	"fmt"
	"io"

	"hubbard.example/ledgerkv/ledger"
)

// OpenChunkFile returns the bytes of the sealed chunk that starts at first, local
// or archived. Each is authenticated before it is returned. The caller closes the stream.
func (s *Store) OpenChunkFile(first ledger.Version) (io.ReadCloser, error) {
	reader := s.NewRecordReader()
	err := reader.selectChunk(first)
	if err == nil && (!reader.view.name.IsSealed() || reader.view.name.FirstVersion != first) {
		err = fmt.Errorf("sealed chunk with first version %d is %w", first, ErrNotFound)
	}
	var header ledger.ChunkHeader
	if err == nil {
		header, err = reader.view.authenticateHeader()
	}
	if err != nil {
		reader.Close()
		return nil, err
	}
	return &chunkStream{reader: reader, builder: ledger.NewChunkBuilder(s.genesis, &header), unread: s.EncodeChunkHeader(&header)}, nil
}

// chunkStream encodes a chunk again from its authenticated header and frames.
type chunkStream struct {
	reader *RecordReader
	// builder is nil once unread holds the footer.
	builder *ledger.ChunkBuilder
	unread  []byte
}

func (c *chunkStream) Read(buffer []byte) (count int, err error) {
	for count < len(buffer) && err == nil {
		if len(c.unread) == 0 {
			err = c.encodeNextPart()
		}
		copied := copy(buffer[count:], c.unread)
		count, c.unread = count+copied, c.unread[copied:]
	}
	return count, err
}

func (c *chunkStream) encodeNextPart() error {
	if c.builder == nil {
		return io.EOF
	}
	next := c.builder.GetLastID().Version + 1
	if next > c.reader.view.lastVersion {
		c.unread, c.builder = c.builder.AppendFooter(nil), nil
		return nil
	}
	return c.reader.visitFrames(next, next, func(frame []byte) error {
		c.unread = frame
		return c.builder.AddFrame(frame)
	})
}

// Close leaves the buffer to the collector, because an HTTP transport may still call Read.
func (c *chunkStream) Close() error {
	return c.reader.view.file.Close()
}
