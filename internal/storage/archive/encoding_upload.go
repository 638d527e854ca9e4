package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"sync"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/chunkzip"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	UploadPageBytes = 256 << 10
	// MaxUploadPageCount pages hold a chunk of the default size that does not compress.
	MaxUploadPageCount = 260
)

var uploadPages = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, UploadPageBytes)) }}

// ContentSource writes the same content at each call, and returns its digest.
type ContentSource func(output io.Writer) (objectstore.Digest, error)

func newMemorySource(content []byte) ContentSource {
	digest := objectstore.Digest{SizeBytes: int64(len(content)), SHA256: sha256.Sum256(content)}
	return func(output io.Writer) (objectstore.Digest, error) {
		_, err := output.Write(content)
		return digest, err
	}
}

// ObjectUpload encodes content for a bucket, which needs the digest of the stored bytes before
// the first of them. It reads its source once if they fit into maxPageCount pages, and otherwise again for each use.
type ObjectUpload struct {
	source       ContentSource
	isCompressed bool
	maxPageCount int
	// BeforeLastByte delays the appearance of the object, and its error prevents it.
	BeforeLastByte UploadBarrier

	pages         []*bytes.Buffer
	hasOverflowed bool
}

// CreateContent stores the records from version first, and returns the digest of the content, also with objectstore.ErrExists.
func (a *Archive) CreateContent(ctx context.Context, objectName string, first ledger.Version, source ContentSource, throttle pacing.Throttle) (objectstore.Digest, error) {
	return a.NewUpload(first, source).createObject(ctx, a.Bucket, objectName, throttle)
}

func (a *Archive) NewUpload(first ledger.Version, source ContentSource) *ObjectUpload {
	return &ObjectUpload{source: source, isCompressed: a.shouldCompress(first), maxPageCount: MaxUploadPageCount}
}

// UploadBarrier is an empty io.Reader that blocks until the function returns. A nil barrier does not block.
type UploadBarrier func() error

func (b UploadBarrier) Read([]byte) (int, error) {
	if b == nil {
		return 0, io.EOF
	}
	return 0, cmp.Or(b(), io.EOF)
}

func (u *ObjectUpload) createObject(ctx context.Context, bucket objectstore.Bucket, objectName string, throttle pacing.Throttle) (objectstore.Digest, error) {
	defer u.releasePages()
	content, index, err := u.encodeContent(u)
	stored := content
	if err == nil && u.isCompressed {
		digest := objectstore.NewDigestWriter()
		err = u.copyObject(index, digest, false)
		stored = digest.GetDigest()
	}
	if err != nil {
		return content, err
	}
	reader, writer := io.Pipe()
	var producer sync.WaitGroup
	producer.Go(func() { writer.CloseWithError(u.copyObject(index, io.MultiWriter(throttle, writer), true)) })
	defer producer.Wait()
	defer reader.CloseWithError(nil)
	return content, bucket.CreateObject(ctx, objectName, io.MultiReader(io.LimitReader(reader, stored.SizeBytes-1), u.BeforeLastByte, reader), stored)
}

// encodeContent writes what follows the index, which is empty for an uncompressed object.
func (u *ObjectUpload) encodeContent(output io.Writer) (content objectstore.Digest, encodedIndex []byte, err error) {
	if !u.isCompressed {
		content, err = u.source(output)
		return content, nil, err
	}
	compressor := chunkzip.NewCompressor(output)
	if content, err = u.source(compressor); err != nil {
		return content, nil, err
	}
	index, err := compressor.FinishIndex(content.SHA256)
	if err != nil {
		return content, nil, err
	}
	return content, index.EncodeIndex(), nil
}

// copyObject releases each page that it has written if isLastUse, so that the next upload fills it while this one is sent.
func (u *ObjectUpload) copyObject(encodedIndex []byte, output io.Writer, isLastUse bool) (err error) {
	if u.isCompressed {
		_, err = output.Write(encodedIndex)
	}
	if err == nil && u.hasOverflowed {
		_, _, err = u.encodeContent(output)
	}
	for index := 0; err == nil && index < len(u.pages); index++ {
		if _, err = output.Write(u.pages[index].Bytes()); isLastUse {
			u.releasePage(index)
		}
	}
	return err
}

// Write keeps data in the pages until they overflow.
func (u *ObjectUpload) Write(data []byte) (int, error) {
	for remainder := data; len(remainder) > 0 && !u.hasOverflowed; {
		switch count := len(u.pages); {
		case count > 0 && u.pages[count-1].Available() > 0:
			page := u.pages[count-1]
			writtenBytes, _ := page.Write(remainder[:min(len(remainder), page.Available())])
			remainder = remainder[writtenBytes:]
		case count < u.maxPageCount:
			u.pages = append(u.pages, uploadPages.Get().(*bytes.Buffer))
		default:
			u.releasePages()
			u.hasOverflowed = true
		}
	}
	return len(data), nil
}

func (u *ObjectUpload) releasePages() {
	for index := range u.pages {
		u.releasePage(index)
	}
	u.pages = nil
}

func (u *ObjectUpload) releasePage(index int) {
	if page := u.pages[index]; page != nil {
		page.Reset()
		uploadPages.Put(page)
		u.pages[index] = nil
	}
}
