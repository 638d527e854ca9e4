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
	uploadPageBytes = 256 << 10
	// maxUploadPageCount pages hold a chunk of the default size that does not compress.
	maxUploadPageCount = 260
)

var uploadPages = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, uploadPageBytes)) }}

// contentSource writes the same content at each call, and returns its digest.
type contentSource func(output io.Writer) (objectstore.Digest, error)

func newMemorySource(content []byte) contentSource {
	digest := objectstore.Digest{SizeBytes: int64(len(content)), SHA256: sha256.Sum256(content)}
	return func(output io.Writer) (objectstore.Digest, error) {
		_, err := output.Write(content)
		return digest, err
	}
}

// objectUpload encodes content for a bucket, which needs the digest of the stored bytes before
// the first of them. It reads its source once if they fit into maxPageCount pages, and otherwise again for each use.
type objectUpload struct {
	source       contentSource
	isCompressed bool
	maxPageCount int
	// beforeLastByte delays the appearance of the object, and its error prevents it.
	beforeLastByte barrier

	pages         []*bytes.Buffer
	hasOverflowed bool
}

// createContent stores the records from version first, and returns the digest of the content, also with objectstore.ErrExists.
func (a *Archive) createContent(ctx context.Context, objectName string, first ledger.Version, source contentSource, throttle pacing.Throttle) (objectstore.Digest, error) {
	return a.newUpload(first, source).createObject(ctx, a.bucket, objectName, throttle)
}

func (a *Archive) newUpload(first ledger.Version, source contentSource) *objectUpload {
	return &objectUpload{source: source, isCompressed: a.shouldCompress(first), maxPageCount: maxUploadPageCount}
}

// barrier is an empty io.Reader that blocks until the function returns. A nil barrier does not block.
type barrier func() error

func (b barrier) Read([]byte) (int, error) {
	if b == nil {
		return 0, io.EOF
	}
	return 0, cmp.Or(b(), io.EOF)
}

func (u *objectUpload) createObject(ctx context.Context, bucket objectstore.Bucket, objectName string, throttle pacing.Throttle) (objectstore.Digest, error) {
	defer u.releasePages()
	content, index, err := u.encodeContent(u)
	stored := content
	if err == nil && u.isCompressed {
		digest := objectstore.NewDigestWriter()
		err = u.copyObject(index, digest)
		stored = digest.GetDigest()
	}
	if err != nil {
		return content, err
	}
	reader, writer := io.Pipe()
	var producer sync.WaitGroup
	producer.Go(func() { writer.CloseWithError(u.copyObject(index, io.MultiWriter(throttle, writer))) })
	defer producer.Wait()
	defer reader.CloseWithError(nil)
	return content, bucket.CreateObject(ctx, objectName, io.MultiReader(io.LimitReader(reader, stored.SizeBytes-1), u.beforeLastByte, reader), stored)
}

// encodeContent writes what follows the index, which is empty for an uncompressed object.
func (u *objectUpload) encodeContent(output io.Writer) (content objectstore.Digest, encodedIndex []byte, err error) {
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

func (u *objectUpload) copyObject(encodedIndex []byte, output io.Writer) (err error) {
	if u.isCompressed {
		_, err = output.Write(encodedIndex)
	}
	if err == nil && u.hasOverflowed {
		_, _, err = u.encodeContent(output)
	}
	for index := 0; err == nil && index < len(u.pages); index++ {
		_, err = output.Write(u.pages[index].Bytes())
	}
	return err
}

// Write keeps data in the pages until they overflow.
func (u *objectUpload) Write(data []byte) (int, error) {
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

func (u *objectUpload) releasePages() {
	for _, page := range u.pages {
		page.Reset()
		uploadPages.Put(page)
	}
	u.pages = nil
}
