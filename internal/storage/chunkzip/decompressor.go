package chunkzip

import (
	"fmt"
	"io"
)

// Decompressor writes the content of the object that is written to it. An object that is not compressed is its own content.
type Decompressor struct {
	output io.Writer
	// pending collects the preamble, then the whole index, and then each segment, of neededBytes.
	pending, content []byte
	neededBytes      int
	isUncompressed   bool
	index            *Index
	segmentIndex     int
}

// NewDecompressor returns a Decompressor, whose caller ends the object with Close.
func NewDecompressor(output io.Writer) *Decompressor {
	return &Decompressor{output: output, neededBytes: PreambleBytes}
}

func (d *Decompressor) Write(data []byte) (count int, err error) {
	for count < len(data) && err == nil {
		if d.isUncompressed {
			writtenBytes, err := d.output.Write(data[count:])
			return count + writtenBytes, err
		} else if d.neededBytes == 0 {
			return count, fmt.Errorf("%w: bytes follow the last segment at offset %d", ErrCorrupt, d.index.GetObjectSize())
		}
		end := min(len(data), count+d.neededBytes-len(d.pending))
		if d.pending, count = append(d.pending, data[count:end]...), end; len(d.pending) == d.neededBytes {
			err = d.consumePending()
		}
	}
	return count, err
}

func (d *Decompressor) consumePending() (err error) {
	switch {
	case d.index != nil:
		if d.content, _, err = d.index.CutSegment(d.content, d.segmentIndex, d.pending); err == nil {
			d.segmentIndex++
			_, err = d.output.Write(d.content)
		}
	case !IsCompressed(d.pending):
		d.isUncompressed = true
		_, err = d.output.Write(d.pending)
		return err
	case d.neededBytes == PreambleBytes:
		d.neededBytes, err = ParseIndexSize(d.pending)
		return err
	default:
		d.index, err = ParseIndex(d.pending)
	}
	if err == nil {
		d.pending, d.neededBytes = d.pending[:0], d.index.getStoredSize(d.segmentIndex)
	}
	return err
}

// Close fails with ErrCorrupt if a compressed object is truncated. No call may follow a failed one.
func (d *Decompressor) Close() error {
	if d.isUncompressed || d.neededBytes == 0 {
		return nil
	}
	return d.consumePending()
}
