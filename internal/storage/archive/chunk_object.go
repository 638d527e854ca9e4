package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/ledger"
)

const (
	segmentBytes = ledger.AttestedSegmentBytes
	// readAheadSegments are fetched in one request once a chunk is read sequentially.
	readAheadSegments = 8
)

type segment struct {
	chunk   ledger.ChunkName
	index   int
	content []byte
}

// chunkObject is an io.ReaderAt over an archived chunk.
type chunkObject struct {
	ctx     context.Context
	archive *Archive
	name    ledger.ChunkName
	// tailName is the object of an open chunk, and otherwise empty.
	tailName  string
	sizeBytes int64
	segments  *recentItems[segment]
	onError   func(error)
}

func (c *chunkObject) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		position := offset + int64(count)
		if position >= c.sizeBytes {
			return count, io.EOF
		}
		content, err := c.getSegment(int(position / segmentBytes))
		if err != nil {
			if c.onError != nil {
				c.onError(err)
			}
			return count, err
		}
		count += copy(buffer[count:], content[position%segmentBytes:])
	}
	return count, nil
}

func (c *chunkObject) findCachedSegment(index int) (segment, bool) {
	return c.segments.findItem(func(cached segment) bool { return cached.chunk == c.name && cached.index == index })
}

func (c *chunkObject) getSegment(index int) ([]byte, error) {
	if cached, found := c.findCachedSegment(index); found {
		return cached.content, nil
	}
	offset, lengthBytes := int64(index)*segmentBytes, int64(segmentBytes)
	if _, isSequential := c.findCachedSegment(index - 1); isSequential {
		lengthBytes *= readAheadSegments
	}
	lengthBytes = min(lengthBytes, c.sizeBytes-offset)
	received := bytes.NewBuffer(make([]byte, 0, lengthBytes))
	if err := c.readRange(offset, lengthBytes, received); err != nil {
		return nil, markMissingAsDamage(err)
	}
	if int64(received.Len()) < lengthBytes {
		return nil, fmt.Errorf("%w: chunk %s ends before offset %d, expected %d bytes", ErrDamaged, c.name, offset+lengthBytes, c.sizeBytes)
	}
	first := received.Bytes()[:min(segmentBytes, lengthBytes)]
	for next := index; received.Len() > 0; next++ {
		content := received.Next(segmentBytes)
		// The copy keeps one cached segment from holding the whole response.
		c.segments.addItem(segment{chunk: c.name, index: next, content: bytes.Clone(content)})
	}
	return first, nil
}

func (c *chunkObject) readRange(offset, lengthBytes int64, output io.Writer) error {
	if c.tailName != "" {
		return c.archive.bucket.ReadObject(c.ctx, c.tailName, offset, lengthBytes, output)
	}
	return c.archive.readChunk(c.ctx, c.name, offset, lengthBytes, output)
}
