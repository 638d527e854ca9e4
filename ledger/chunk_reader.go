package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

const readBufferBytes = 256 << 10

// ChunkReader reads one chunk sequentially, in memory bounded by the largest
// record and the index. It verifies the header, each frame's checksum and
// version, the size limit, and every byte of the footer. The caller checks
// what needs the neighbouring chunks or the records' content.
//
// Errors of the source are returned wrapped; all others wrap ErrTruncated,
// ErrCorrupt, ErrUnsupportedFormat or ErrForeignLedger.
type ChunkReader struct {
	source    io.Reader
	buffer    []byte
	unread    []byte // A suffix of the valid part of buffer.
	builder   *ChunkBuilder
	offset    int64
	hasFooter bool
}

// NewChunkReader reads the header of the chunk that starts at version first.
func NewChunkReader(genesis *Genesis, first Version, source io.Reader) (*ChunkReader, error) {
	bufferBytes := min(readBufferBytes, genesis.ChunkSizeBytes)
	reader := &ChunkReader{source: source, buffer: make([]byte, bufferBytes)}
	if err := reader.fillBuffer(MaxChunkHeaderBytes); err != nil {
		return nil, err
	}
	header, err := genesis.ParseChunkHeader(reader.unread, first)
	if err != nil {
		return nil, err
	}
	reader.builder = NewChunkBuilder(genesis, &header)
	reader.consumeBytes(GetChunkHeaderSize(first))
	return reader, nil
}

// ReadFrame returns the next frame, which is valid until the next call. It
// returns io.EOF if the source ends after a whole frame or a valid footer.
// The reader must not be read again after any error.
func (r *ChunkReader) ReadFrame() ([]byte, error) {
	if err := r.fillBuffer(FrameHeaderBytes); err != nil {
		return nil, err
	}
	if len(r.unread) == 0 {
		return nil, io.EOF
	}
	if bytes.HasPrefix(r.unread, []byte(FooterMagic)) {
		return nil, r.readFooter()
	}
	frameBytes, err := GetFrameSize(r.unread)
	if err != nil {
		return nil, err
	}
	if err := r.fillBuffer(frameBytes); err != nil {
		return nil, err
	}
	frame, _, err := CutFrame(r.unread)
	if err != nil {
		return nil, err
	}
	if err := r.builder.AddFrame(frame); err != nil {
		return nil, err
	}
	r.consumeBytes(frameBytes)
	return frame, nil
}

// readFooter returns io.EOF if the rest of the source is the expected footer.
func (r *ChunkReader) readFooter() error {
	if r.builder.IsEmpty() {
		return fmt.Errorf("%w: chunk has a footer and no record", ErrCorrupt)
	}
	expected := r.builder.AppendFooter(nil)
	if err := r.fillBuffer(len(expected) + 1); err != nil {
		return err
	}
	for index, expectedByte := range expected {
		if len(r.unread) == 0 {
			return fmt.Errorf("%w: footer has %d of %d bytes", ErrTruncated, index, len(expected))
		}
		if r.unread[0] != expectedByte {
			return fmt.Errorf("%w: footer byte %d is %#02x, computed %#02x from the records", ErrCorrupt, index, r.unread[0], expectedByte)
		}
		r.consumeBytes(1)
	}
	if len(r.unread) > 0 {
		return fmt.Errorf("%w: data follows the footer", ErrCorrupt)
	}
	r.hasFooter = true
	return io.EOF
}

// GetBuilder returns the state after the last valid frame, also after an error.
func (r *ChunkReader) GetBuilder() *ChunkBuilder {
	return r.builder
}

// GetOffset returns the offset of the next frame or, after an error, of the
// invalid frame or footer byte.
func (r *ChunkReader) GetOffset() int64 {
	return r.offset
}

// HasFooter reports whether the source ended with a valid footer.
func (r *ChunkReader) HasFooter() bool {
	return r.hasFooter
}

func (r *ChunkReader) consumeBytes(count int) {
	r.unread = r.unread[count:]
	r.offset += int64(count)
}

// fillBuffer makes sizeBytes unread bytes available, or all that the source has.
func (r *ChunkReader) fillBuffer(sizeBytes int) error {
	if len(r.unread) >= sizeBytes {
		return nil
	}
	if sizeBytes > len(r.buffer) {
		r.buffer = make([]byte, max(sizeBytes, 2*len(r.buffer)))
	}
	r.unread = r.buffer[:copy(r.buffer, r.unread)]
	for len(r.unread) < sizeBytes {
		count, err := r.source.Read(r.buffer[len(r.unread):])
		r.unread = r.buffer[:len(r.unread)+count]
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("read chunk at offset %d: %w", r.offset+int64(len(r.unread)), err)
		}
	}
	return nil
}
