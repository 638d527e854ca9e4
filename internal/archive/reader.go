package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"hubbard.example/ledgerkv/ledger"
)

const (
	segmentBytes = ledger.AttestedSegmentBytes
	// readAheadSegments are fetched in one request once a chunk is read sequentially.
	readAheadSegments      = 8
	cachedSegmentCount     = 32
	cachedAttestationCount = 32
)

// recentItems is a cache of a few items that evicts the least recently used.
type recentItems[Item any] struct {
	maxCount int
	mutex    sync.Mutex
	items    []Item
}

func (c *recentItems[Item]) findItem(matches func(Item) bool) (item Item, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.items, matches)
	if index < 0 {
		return item, false
	}
	item = c.items[index]
	c.items = append(slices.Delete(c.items, index, index+1), item)
	return item, true
}

func (c *recentItems[Item]) addItem(item Item) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items = append(slices.Delete(c.items, 0, max(len(c.items)+1-c.maxCount, 0)), item)
}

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
	// verifySegment is nil if the caller verifies the content.
	verifySegment func(index int, content []byte) error
	onError       func(error)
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
	objectName := c.getObjectName()
	received := bytes.NewBuffer(make([]byte, 0, lengthBytes))
	if err := c.archive.bucket.ReadObject(c.ctx, objectName, offset, lengthBytes, received); err != nil {
		return nil, markMissingAsDamage(err)
	}
	if int64(received.Len()) < lengthBytes {
		return nil, fmt.Errorf("%w: object %q ends before offset %d, expected %d bytes", ErrDamaged, objectName, offset+lengthBytes, c.sizeBytes)
	}
	first := received.Bytes()[:min(segmentBytes, lengthBytes)]
	for next := index; received.Len() > 0; next++ {
		content := received.Next(segmentBytes)
		if c.verifySegment != nil {
			if err := c.verifySegment(next, content); err != nil && next == index {
				return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
			} else if err != nil {
				break // The read that needs this segment reports it.
			}
		}
		// The copy keeps one cached segment from holding the whole response.
		c.segments.addItem(segment{chunk: c.name, index: next, content: bytes.Clone(content)})
	}
	return first, nil
}

// Reader supplies authenticated chunks. It implements chunkstore.Archive.
type Reader struct {
	ctx         context.Context
	archive     *Archive
	getVerifier func() (*ledger.Verifier, error)
	// onDamage, unless nil, receives each ErrDamaged with a version that it affects.
	onDamage func(ledger.Version, error)

	attestations recentItems[*ledger.ChunkAttestation]
	segments     recentItems[segment]
}

// NewReader returns a Reader whose calls fail once ctx ends.
func (a *Archive) NewReader(ctx context.Context, getVerifier func() (*ledger.Verifier, error)) *Reader {
	reader := &Reader{ctx: ctx, archive: a, getVerifier: getVerifier}
	reader.attestations.maxCount, reader.segments.maxCount = cachedAttestationCount, cachedSegmentCount
	return reader
}

// OpenChunk returns the chunk that holds version.
func (r *Reader) OpenChunk(version ledger.Version) (ledger.ChunkName, *io.SectionReader, error) {
	attestation, err := r.getAttestation(version)
	if err != nil {
		r.reportDamage(version, err)
		return ledger.ChunkName{}, nil, err
	}
	object := &chunkObject{
		ctx: r.ctx, archive: r.archive, name: attestation.Name, sizeBytes: attestation.SizeBytes, segments: &r.segments,
		verifySegment: attestation.VerifySegment,
		onError:       func(err error) { r.reportDamage(attestation.Name.FirstVersion, err) },
	}
	return attestation.Name, io.NewSectionReader(object, 0, object.sizeBytes), nil
}

func (r *Reader) reportDamage(version ledger.Version, err error) {
	if r.onDamage != nil && errors.Is(err, ErrDamaged) {
		r.onDamage(version, err)
	}
}

func (r *Reader) getAttestation(version ledger.Version) (*ledger.ChunkAttestation, error) {
	attestation, found := r.attestations.findItem(func(cached *ledger.ChunkAttestation) bool {
		return cached.Name.FirstVersion <= version && version <= cached.Name.LastVersion
	})
	if found {
		return attestation, nil
	}
	verifier, err := r.getVerifier()
	if err != nil {
		return nil, err
	}
	if attestation, err = r.archive.findAttestation(r.ctx, verifier, version); err != nil {
		return nil, err
	}
	if err := checkAttestationCovers(attestation, version); err != nil {
		return nil, err
	}
	r.attestations.addItem(attestation)
	return attestation, nil
}

// checkAttestationCovers takes the result of findAttestation.
func checkAttestationCovers(attestation *ledger.ChunkAttestation, version ledger.Version) error {
	if attestation == nil || attestation.Name.FirstVersion > version || attestation.Name.LastVersion < version {
		return fmt.Errorf("%w: no valid attestation covers version %d", ErrDamaged, version)
	}
	return nil
}
