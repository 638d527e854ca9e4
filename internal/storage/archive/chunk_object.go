package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/storage/chunkzip"
	"hubbard.example/ledgerkv/ledger"
)

const (
	SegmentBytes = chunkzip.SegmentBytes
	// ReadAheadSegments are fetched in one request once as many were read sequentially.
	ReadAheadSegments = 32
	// A shorter run than minSequentialSegments may be one record, and starts no read-ahead.
	minSequentialSegments = 8
)

var (
	segmentBuffers  = sync.Pool{New: func() any { return new([SegmentBytes]byte) }}
	responseBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

type segment struct {
	chunk ledger.ChunkName
	index int
	// runLength counts the segments through this one that were fetched in sequence.
	runLength int
	// content is reused after its eviction, so it is read only within useItem.
	content []byte
}

// ChunkObject is an io.ReaderAt over the uncompressed content of an object.
type ChunkObject struct {
	ctx     context.Context
	archive *Archive
	name    ledger.ChunkName
	// tailName is the name of any object other than a sealed chunk, and otherwise empty.
	tailName  string
	SizeBytes int64
	segments  *recentItems[segment]
	// encodings is nil if the stored bytes are read, whatever they start with.
	encodings *recentItems[cachedEncoding]
	onError   func(error)
}

type cachedEncoding struct {
	chunk ledger.ChunkName
	objectEncoding
}

// OpenContent returns the unverified content of a chunk, a tail or an increment of storedBytes.
func (a *Archive) OpenContent(ctx context.Context, objectName string, storedBytes int64) (*ChunkObject, error) {
	object := &ChunkObject{
		ctx: ctx, archive: a, tailName: objectName, SizeBytes: storedBytes,
		segments: &recentItems[segment]{maxCount: ReadAheadSegments + 2}, encodings: &recentItems[cachedEncoding]{maxCount: 1},
	}
	encoding, err := object.getEncoding()
	if encoding.index != nil {
		object.SizeBytes = encoding.index.ContentBytes
	}
	return object, err
}

// OpenRetryingContent is OpenContent for long work. It repeats failed requests.
func (a *Archive) OpenRetryingContent(ctx context.Context, objectName string, storedBytes int64) (content *io.SectionReader, err error) {
	err = RetryRequest(ctx, func() error {
		object, err := a.OpenContent(ctx, objectName, storedBytes)
		content = io.NewSectionReader(retryingObject{object}, 0, object.SizeBytes)
		return err
	})
	return content, err
}

// ReadContentEnd returns the last lengthBytes of the content of an object; fewer if it is shorter.
func (a *Archive) ReadContentEnd(ctx context.Context, objectName string, storedBytes int64, lengthBytes int) ([]byte, error) {
	object, err := a.OpenContent(ctx, objectName, storedBytes)
	if err != nil {
		return nil, err
	}
	end := make([]byte, min(int64(lengthBytes), object.SizeBytes))
	_, err = object.ReadAt(end, object.SizeBytes-int64(len(end)))
	return end, err
}

func (c *ChunkObject) ReadAt(buffer []byte, offset int64) (count int, err error) {
	lastIndex := int((offset + int64(len(buffer)) - 1) / SegmentBytes)
	for count < len(buffer) {
		position := offset + int64(count)
		if position >= c.SizeBytes {
			return count, io.EOF
		}
		copiedBytes, err := c.copySegment(buffer[count:], position, lastIndex)
		if count += copiedBytes; err != nil {
			if c.onError != nil {
				c.onError(err)
			}
			return count, err
		}
	}
	return count, nil
}

func (c *ChunkObject) useCachedSegment(index int, use func(segment)) bool {
	return c.segments.useItem(func(cached segment) bool { return cached.index == index && cached.chunk == c.name }, use)
}

func (c *ChunkObject) isOwnEncoding(cached cachedEncoding) bool {
	return cached.chunk == c.name
}

func (c *ChunkObject) getEncoding() (encoding objectEncoding, err error) {
	if c.encodings == nil {
		return objectEncoding{objectName: c.tailName}, nil
	} else if cached, found := c.encodings.findItem(c.isOwnEncoding); found {
		return cached.objectEncoding, nil
	}
	if c.tailName != "" {
		encoding, err = c.archive.readEncoding(c.ctx, c.tailName)
	} else {
		encoding, err = c.archive.readChunkEncoding(c.ctx, c.name)
	}
	if err == nil {
		c.encodings.addItem(cachedEncoding{c.name, encoding})
	}
	return encoding, err
}

// copySegment copies from position to the end of its segment. It also fetches the
// segments through lastIndex, and more the longer the reads have been sequential.
func (c *ChunkObject) copySegment(buffer []byte, position int64, lastIndex int) (copiedBytes int, _ error) {
	index, offset := int(position/SegmentBytes), position%SegmentBytes
	if c.useCachedSegment(index, func(cached segment) { copiedBytes = copy(buffer, cached.content[offset:]) }) {
		return copiedBytes, nil
	}
	count, runLength := lastIndex-index+1, 0
	if c.useCachedSegment(index-1, func(previous segment) { runLength = previous.runLength }) && runLength >= minSequentialSegments {
		count = max(count, runLength)
	}
	count = min(count, ReadAheadSegments)
	contents, err := c.fetchSegments(index, count)
	if len(contents) == 0 && isConfirmedUnreadable(err) {
		return c.copyReadableBytes(buffer[:min(int64(len(buffer)), SegmentBytes-offset, c.SizeBytes-position)], position, err)
	}
	if len(contents) == 0 && errors.Is(err, ErrDamaged) && c.encodings != nil {
		// A repair may have stored the same content in another encoding.
		c.encodings.removeItems(c.isOwnEncoding)
		contents, err = c.fetchSegments(index, count)
	}
	if len(contents) == 0 {
		return 0, err
	}
	copiedBytes = copy(buffer, contents[0][offset:])
	for step, content := range contents {
		if evicted := c.segments.addItem(segment{chunk: c.name, index: index + step, runLength: runLength + step + 1, content: content}); cap(evicted.content) == SegmentBytes {
			segmentBuffers.Put((*[SegmentBytes]byte)(evicted.content[:SegmentBytes]))
		}
	}
	return copiedBytes, nil
}

// copyReadableBytes reads a part of a segment whose fetch failed with cause. Only the blocks of an uncompressed one are independent.
func (c *ChunkObject) copyReadableBytes(buffer []byte, position int64, cause error) (int, error) {
	encoding, err := c.getEncoding()
	if err != nil || encoding.index != nil || encoding.firstBlockErr != nil && position < iofault.BlockBytes {
		return 0, cause
	}
	var received bytes.Buffer
	err = c.archive.Bucket.ReadObject(c.ctx, encoding.objectName, position, int64(len(buffer)), &received)
	if err == nil && received.Len() < len(buffer) {
		err = cause
	}
	return copy(buffer, received.Bytes()), MarkMissingAsDamage(err)
}

// fetchSegments returns, with an error, the segments before the damaged one.
func (c *ChunkObject) fetchSegments(first, count int) (contents [][]byte, _ error) {
	encoding, err := c.getEncoding()
	if err != nil {
		return nil, MarkMissingAsDamage(err)
	} else if first == 0 && encoding.firstBlockErr != nil {
		return nil, encoding.firstBlockErr
	}
	start, end := int64(first)*SegmentBytes, min(int64(first+count)*SegmentBytes, c.SizeBytes)
	storedStart, storedEnd := start, end
	if index := encoding.index; index != nil && index.ContentBytes != c.SizeBytes {
		return nil, fmt.Errorf("%w: object %q holds %d bytes, expected %d", ErrDamaged, encoding.objectName, index.ContentBytes, c.SizeBytes)
	} else if index != nil {
		storedStart, storedEnd = index.GetSegmentOffset(first), index.GetSegmentOffset(first+count)
	}
	received := responseBuffers.Get().(*bytes.Buffer)
	defer responseBuffers.Put(received)
	received.Reset()
	received.Grow(int(storedEnd - storedStart))
	readErr := c.archive.Bucket.ReadObject(c.ctx, encoding.objectName, storedStart, storedEnd-storedStart, received)
	if readErr != nil && !isConfirmedUnreadable(readErr) {
		return nil, MarkMissingAsDamage(readErr)
	}
	for stored := received.Bytes(); start < end; start += SegmentBytes {
		content := segmentBuffers.Get().(*[SegmentBytes]byte)[:min(SegmentBytes, end-start)]
		switch {
		case encoding.index != nil:
			if content, stored, err = encoding.index.CutSegment(content, int(start/SegmentBytes), stored); err != nil {
				return contents, cmp.Or(readErr, markCorruptAsDamage(encoding.objectName, err))
			}
		case len(stored) < len(content):
			return contents, cmp.Or(readErr, fmt.Errorf("%w: object %q ends before offset %d, expected %d bytes", ErrDamaged, encoding.objectName, end, c.SizeBytes))
		default:
			stored = stored[copy(content, stored):]
		}
		contents = append(contents, content)
	}
	return contents, nil
}

type retryingObject struct {
	object *ChunkObject
}

func (r retryingObject) ReadAt(buffer []byte, offset int64) (count int, err error) {
	// The section reader never reads past the end, so every error is a failure.
	err = RetryRequest(r.object.ctx, func() (err error) {
		count, err = r.object.ReadAt(buffer, offset)
		return err
	})
	return count, err
}
