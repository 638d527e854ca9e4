package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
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
	frames    *FrameReader
	builder   *ChunkBuilder
	hasFooter bool
}

// NewChunkReader reads the header of the chunk that starts at version first.
func NewChunkReader(genesis *Genesis, first Version, source io.Reader) (*ChunkReader, error) {
	frames := NewFrameReader(source, int(min(readBufferBytes, genesis.ChunkSizeBytes)))
	if err := frames.fillBuffer(MaxChunkHeaderBytes); err != nil {
		return nil, err
	}
	header, err := genesis.ParseChunkHeader(frames.unread, first)
	if err != nil {
		return nil, err
	}
	frames.consumeBytes(GetChunkHeaderSize(first))
	return &ChunkReader{frames: frames, builder: NewChunkBuilder(genesis, &header)}, nil
}

// SkipToBlock takes the hashes of all but the last of blocks, which start the chunk's
// index, in place of their frames. It then reads the first frame of the last block
// from source, which starts at that block's offset and replaces the reader's source.
// It must precede ReadFrame, and blocks must not be empty.
func (r *ChunkReader) SkipToBlock(blocks []BlockEntry, source io.Reader) error {
	builder, skipped := r.builder, blocks[:len(blocks)-1]
	for _, block := range skipped {
		builder.nextHeader.Tree.CompleteBlock(block.Hash)
	}
	builder.blocks, builder.sizeBytes = slices.Clone(skipped), int64(blocks[len(skipped)].Offset)
	r.frames = NewFrameReader(source, int(min(readBufferBytes, builder.chunkSizeBytes)))
	r.frames.offset = builder.sizeBytes
	// Only a frame supplies the term and the time of the builder's next header.
	_, err := r.ReadFrame()
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: block %d has no frame", ErrTruncated, len(skipped))
	}
	return err
}

// ReadFrame returns the next frame, which is valid until the next call. It
// returns io.EOF if the source ends after a whole frame or a valid footer.
// The reader must not be read again after any error.
func (r *ChunkReader) ReadFrame() ([]byte, error) {
	if err := r.frames.fillBuffer(len(FooterMagic)); err != nil {
		return nil, err
	}
	if bytes.HasPrefix(r.frames.unread, []byte(FooterMagic)) {
		return nil, r.readFooter()
	}
	frame, err := r.frames.peekFrame()
	if err != nil {
		return nil, err
	}
	if err := r.builder.AddFrame(frame); err != nil {
		return nil, err
	}
	r.frames.consumeBytes(len(frame))
	return frame, nil
}

// readFooter returns io.EOF if the rest of the source is the expected footer.
func (r *ChunkReader) readFooter() error {
	if r.builder.IsEmpty() {
		return fmt.Errorf("%w: chunk has a footer and no record", ErrCorrupt)
	}
	expected := r.builder.AppendFooter(nil)
	if err := r.frames.fillBuffer(len(expected) + 1); err != nil {
		return err
	}
	for index, expectedByte := range expected {
		if len(r.frames.unread) == 0 {
			return fmt.Errorf("%w: footer has %d of %d bytes", ErrTruncated, index, len(expected))
		}
		if r.frames.unread[0] != expectedByte {
			return fmt.Errorf("%w: footer byte %d is %#02x, computed %#02x from the records", ErrCorrupt, index, r.frames.unread[0], expectedByte)
		}
		r.frames.consumeBytes(1)
	}
	if len(r.frames.unread) > 0 {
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
	return r.frames.offset
}

// HasFooter reports whether the source ended with a valid footer.
func (r *ChunkReader) HasFooter() bool {
	return r.hasFooter
}
