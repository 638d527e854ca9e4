package chunkzip

import (
	"crypto/sha256"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/ledger"
)

// Compressor writes the segments of the bytes written to it. In one process, equal content gives equal segments.
type Compressor struct {
	output  io.Writer
	index   Index
	encoder segmentEncoder
	// pending holds a segment and the rest of a frame header that starts in it.
	pending, encoded []byte
	// frameOffset is that of the next frame in pending. It is negative once the frames have ended.
	frameOffset int
	storedBytes uint32
}

// NewCompressor returns a Compressor. The object is the index that FinishIndex returns, and then what output received.
func NewCompressor(output io.Writer) *Compressor {
	return &Compressor{output: output, pending: make([]byte, 0, SegmentBytes+ledger.FrameHeaderBytes)}
}

func (c *Compressor) Write(data []byte) (count int, err error) {
	for count < len(data) && err == nil {
		copied := copy(c.pending[len(c.pending):cap(c.pending)], data[count:])
		if c.pending, count = c.pending[:len(c.pending)+copied], count+copied; len(c.pending) == cap(c.pending) {
			err = c.writeSegment()
		}
	}
	return count, err
}

// FinishIndex writes the last segments.
func (c *Compressor) FinishIndex(contentSHA256 [sha256.Size]byte) (*Index, error) {
	for len(c.pending) > 0 {
		if err := c.writeSegment(); err != nil {
			return nil, err
		}
	}
	return &Index{ContentBytes: c.index.ContentBytes, ContentSHA256: contentSHA256, entries: c.index.entries}, nil
}

func (c *Compressor) writeSegment() error {
	if c.index.ContentBytes == 0 {
		if header, _, err := ledger.ParseChunkHeader(c.pending); err == nil {
			c.frameOffset = ledger.GetChunkHeaderSize(header.GetFirstVersion())
		}
	}
	content := c.pending[:min(len(c.pending), SegmentBytes)]
	if c.index.ContentBytes += int64(len(content)); c.index.ContentBytes > maxContentBytes {
		return fmt.Errorf("content exceeds the limit of %d bytes", int64(maxContentBytes))
	}
	c.encoded = c.encoder.appendSegment(c.encoded[:0], content, c.skipFrames(len(content)))
	c.storedBytes += uint32(len(c.encoded))
	c.index.entries = append(c.index.entries, indexEntry{c.storedBytes, computeChecksum(content)})
	c.pending = append(c.pending[:0], c.pending[len(content):]...)
	_, err := c.output.Write(c.encoded)
	return err
}

// skipFrames moves frameOffset to the next segment. It returns the offset of the first frame of this one, or segmentBytes.
func (c *Compressor) skipFrames(segmentBytes int) int {
	if c.frameOffset < 0 {
		return segmentBytes
	}
	firstOffset := min(c.frameOffset, segmentBytes)
	for c.frameOffset < segmentBytes {
		frameBytes, err := ledger.GetFrameSize(c.pending[c.frameOffset:])
		if err != nil {
			break
		}
		c.frameOffset += frameBytes
	}
	c.frameOffset -= segmentBytes
	return firstOffset
}
