package ledger

import (
	"errors"
	"fmt"
	"io"
)

// FrameReader reads consecutive frames from a stream and verifies their
// checksums. Its memory is bounded by the largest record.
type FrameReader struct {
	source io.Reader
	buffer []byte
	unread []byte // A suffix of the valid part of buffer.
	offset int64
}

// NewFrameReader returns a reader that reads bufferBytes at a time, or more for a larger frame.
func NewFrameReader(source io.Reader, bufferBytes int) *FrameReader {
	return &FrameReader{source: source, buffer: make([]byte, bufferBytes)}
}

// ReadFrame returns the next frame, which is valid until the next call. It
// returns io.EOF if the source ends after a whole frame.
func (r *FrameReader) ReadFrame() ([]byte, error) {
	frame, err := r.peekFrame()
	r.consumeBytes(len(frame))
	return frame, err
}

// GetOffset returns the offset of the next frame in the source.
func (r *FrameReader) GetOffset() int64 {
	return r.offset
}

func (r *FrameReader) peekFrame() ([]byte, error) {
	if err := r.fillBuffer(FrameHeaderBytes); err != nil {
		return nil, err
	}
	if len(r.unread) == 0 {
		return nil, io.EOF
	}
	frameBytes, err := GetFrameSize(r.unread)
	if err != nil {
		return nil, err
	}
	if err := r.fillBuffer(frameBytes); err != nil {
		return nil, err
	}
	frame, _, err := CutFrame(r.unread)
	return frame, err
}

func (r *FrameReader) consumeBytes(count int) {
	r.unread = r.unread[count:]
	r.offset += int64(count)
}

// fillBuffer makes sizeBytes unread bytes available, or all that the source has.
func (r *FrameReader) fillBuffer(sizeBytes int) error {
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
			return fmt.Errorf("read ledger data after %d bytes: %w", r.offset+int64(len(r.unread)), err)
		}
	}
	return nil
}
