// Package objectstore stores immutable objects in a directory or an
// S3-compatible bucket.
//
// Invariants:
//   - An object appears whole, with the declared digest, or not at all, and is never replaced.
//   - Every call returns when its context ends or the storage stalls, even if a
//     system call on a network file system never does.
package objectstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"iter"
	"time"
)

// ToEnd is the length with which ReadObject reads a whole object.
const ToEnd = -1

const listPageObjects = 1000

var (
	// ErrNotFound reports that the storage is reachable and lacks the object.
	ErrNotFound = errors.New("object does not exist")
	// ErrExists reports that CreateObject found an object under the name, and left it.
	ErrExists = errors.New("object already exists")
	// ErrContentMismatch reports content that does not have its declared Digest.
	ErrContentMismatch = errors.New("content does not match its digest")
)

// requestError is a failure of the storage or of the path to it.
type requestError struct {
	error
}

func (e requestError) Unwrap() error { return e.error }

// IsRequestFailure reports whether a Bucket failed to answer. Such an error says nothing about the object.
func IsRequestFailure(err error) bool {
	return errors.As(err, new(requestError))
}

// Bucket is a set of named objects. A name is a relative path with slashes. A
// Bucket is safe for concurrent use, and does not retry.
type Bucket interface {
	// CreateObject durably stores content, which must have digest.
	CreateObject(ctx context.Context, name string, content io.Reader, digest Digest) error
	// ReadObject copies lengthBytes from offset to output; fewer if the object ends before.
	ReadObject(ctx context.Context, name string, offset, lengthBytes int64, output io.Writer) error
	GetObjectSize(ctx context.Context, name string) (int64, error)
	// ListObjects returns, in ascending order, the first limit objects under
	// directory, at any depth, whose names sort after startAfter.
	ListObjects(ctx context.Context, directory, startAfter string, limit int) ([]Object, error)
	// DeleteObject succeeds also if the object does not exist.
	DeleteObject(ctx context.Context, name string) error
	// MoveObject gives an object the unused name newName without reading it. Only a Bucket that reports ErrUnreadable supports it.
	MoveObject(ctx context.Context, name, newName string) error
}

// Object is an entry of a listing.
type Object struct {
	Name      string
	SizeBytes int64
	// ModifiedAt is on the clock of the storage.
	ModifiedAt time.Time
	// Revision distinguishes an object from a copy with other content that has the same size and ModifiedAt. A server may leave it empty.
	Revision string
	// IsDeleted is set only under WithCompleteListings. The object then has no size and no time.
	IsDeleted bool
}

// Digest identifies the content of an object.
type Digest struct {
	SizeBytes int64
	SHA256    [sha256.Size]byte
}

func (d Digest) String() string {
	return fmt.Sprintf("%d bytes with SHA-256 %x", d.SizeBytes, d.SHA256)
}

// DigestWriter computes the Digest of the bytes written to it.
type DigestWriter struct {
	hasher    hash.Hash
	sizeBytes int64
}

// NewDigestWriter returns a DigestWriter without content.
func NewDigestWriter() *DigestWriter {
	return &DigestWriter{hasher: sha256.New()}
}

func (w *DigestWriter) Write(data []byte) (int, error) {
	w.sizeBytes += int64(len(data))
	return w.hasher.Write(data)
}

// GetDigest returns the digest of the bytes so far.
func (w *DigestWriter) GetDigest() Digest {
	return Digest{SizeBytes: w.sizeBytes, SHA256: [sha256.Size]byte(w.hasher.Sum(nil))}
}

// CreateSmallObject is CreateObject for content in memory.
func CreateSmallObject(ctx context.Context, bucket Bucket, name string, content []byte) error {
	return bucket.CreateObject(ctx, name, bytes.NewReader(content), Digest{SizeBytes: int64(len(content)), SHA256: sha256.Sum256(content)})
}

// ReadSmallObject returns the content of an object of at most maxBytes.
func ReadSmallObject(ctx context.Context, bucket Bucket, name string, maxBytes int64) ([]byte, error) {
	var content bytes.Buffer
	if err := bucket.ReadObject(ctx, name, 0, maxBytes+1, &content); err != nil {
		return nil, err
	}
	if int64(content.Len()) > maxBytes {
		return nil, fmt.Errorf("object %q exceeds the limit of %d bytes", name, maxBytes)
	}
	return content.Bytes(), nil
}

// IterateObjects is ListObjects without a limit. An error is the last element.
func IterateObjects(ctx context.Context, bucket Bucket, directory, startAfter string) iter.Seq2[Object, error] {
	return IterateGrowingPages(ctx, bucket, directory, startAfter, listPageObjects)
}

// IterateGrowingPages is IterateObjects for a caller that may stop early. Its first request lists
// firstPageCount objects, and each later one pageGrowthFactor times as many, up to listPageObjects.
func IterateGrowingPages(ctx context.Context, bucket Bucket, directory, startAfter string, firstPageCount int) iter.Seq2[Object, error] {
	const pageGrowthFactor = 4
	return func(yield func(Object, error) bool) {
		for position, pageCount := startAfter, firstPageCount; ; pageCount = min(pageGrowthFactor*pageCount, listPageObjects) {
			page, err := bucket.ListObjects(ctx, directory, position, pageCount)
			if err != nil {
				yield(Object{}, err)
				return
			}
			for _, object := range page {
				if position = object.Name; !yield(object, nil) {
					return
				}
			}
			if len(page) < pageCount {
				return
			}
		}
	}
}

// verifyingReader withholds the last bytes of content that differs from its
// digest, so that no storage can complete the object.
type verifyingReader struct {
	source   io.Reader
	expected Digest
	actual   *DigestWriter
}

func (r verifyingReader) Read(buffer []byte) (int, error) {
	remainingBytes := r.expected.SizeBytes - r.actual.sizeBytes
	if remainingBytes <= 0 {
		return 0, io.EOF
	}
	count, err := r.source.Read(buffer[:min(int64(len(buffer)), remainingBytes)])
	_, _ = r.actual.Write(buffer[:count])
	if int64(count) == remainingBytes || errors.Is(err, io.EOF) {
		if actual := r.actual.GetDigest(); actual != r.expected {
			return 0, fmt.Errorf("%w: read %s, expected %s", ErrContentMismatch, actual, r.expected)
		}
	}
	return count, err
}
