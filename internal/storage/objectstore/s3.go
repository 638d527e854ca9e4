package objectstore

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
)

const defaultEndpoint = "https://s3.amazonaws.com"

// s3Bucket writes each object with one PUT, which limits it to 5 GiB.
type s3Bucket struct {
	client         *minio.Core
	bucket, prefix string
	// traits is nil until a listing has succeeded.
	traits atomic.Pointer[serverTraits]
}

// ResolveEndpoint returns the URL of the server that this process uses for the bucket, or an empty string for a directory.
func (l Location) ResolveEndpoint() string {
	if l.Directory != "" {
		return ""
	}
	return strings.TrimSuffix(cmp.Or(l.Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint), "/")
}

func newS3Bucket(location Location, credentialsFile string) (*s3Bucket, error) {
	endpoint, err := parseEndpoint(location.ResolveEndpoint())
	if err != nil {
		return nil, err
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:      newCredentials(credentialsFile),
		Transport:  checkedTransport{transport},
		Secure:     isSecure,
		Region:     cmp.Or(location.Region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		MaxRetries: 1, // The library counts the first attempt.
	})
	return &s3Bucket{client: client, bucket: location.Bucket, prefix: location.Prefix}, err
}

func (b *s3Bucket) getKey(name string) string {
	return path.Join(b.prefix, name)
}

func translateS3Error(err error) error {
	response, isResponse := errors.AsType[minio.ErrorResponse](err)
	switch {
	case !isResponse:
		return err
	case response.Code == minio.NoSuchKey:
		return ErrNotFound
	case response.StatusCode == http.StatusPreconditionFailed:
		return ErrExists
	case response.StatusCode == http.StatusMovedPermanently && response.Region != "":
		return fmt.Errorf("HTTP status 301: the bucket's region is %.64q; set the parameter region of the location", response.Region)
	default:
		return fmt.Errorf("HTTP status %d, code %.64q: %.256q", response.StatusCode, response.Code, response.Message)
	}
}

// CreateObject checks for the name first, because some servers ignore
// If-None-Match, and because that saves the transfer.
func (b *s3Bucket) CreateObject(ctx context.Context, name string, content io.Reader, digest Digest) error {
	if _, err := b.requestSize(ctx, name); !errors.Is(err, ErrNotFound) {
		return cmp.Or(err, ErrExists)
	}
	// The option turns off chunked signing; the request is signed with the digest instead.
	options := minio.PutObjectOptions{DisableContentSha256: true}
	// A bucket with Object Lock requires a checksum header. The library passes this name on unchanged.
	options.UserMetadata = map[string]string{minio.ChecksumSHA256.Key(): base64.StdEncoding.EncodeToString(digest.SHA256[:])}
	options.SetMatchETagExcept("*")
	_, err := b.client.PutObject(ctx, b.bucket, b.getKey(name), content, digest.SizeBytes, "", hex.EncodeToString(digest.SHA256[:]), options)
	return translateS3Error(err)
}

func (b *s3Bucket) ReadObject(ctx context.Context, name string, offset, lengthBytes int64, output io.Writer) error {
	var options minio.GetObjectOptions
	if lengthBytes != ToEnd {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+lengthBytes-1))
	} else if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, _, header, err := b.client.GetObject(ctx, b.bucket, b.getKey(name), options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil
	} else if err != nil {
		return translateS3Error(err)
	}
	defer body.Close()
	if actual := header.Get("Content-Range"); offset > 0 && !strings.HasPrefix(actual, fmt.Sprintf("bytes %d-", offset)) {
		return fmt.Errorf("response has Content-Range %.64q, expected a range from offset %d", actual, offset)
	}
	var source io.Reader = body
	if lengthBytes != ToEnd {
		source = io.LimitReader(body, lengthBytes)
	}
	_, err = io.CopyBuffer(output, source, make([]byte, copyBufferBytes))
	return err
}

// GetObjectSize confirms a 404 with a GET. The response to HEAD has no body, so it is
// the same for a missing object, a missing bucket and a proxy without a backend.
func (b *s3Bucket) GetObjectSize(ctx context.Context, name string) (int64, error) {
	sizeBytes, err := b.requestSize(ctx, name)
	if !errors.Is(err, ErrNotFound) {
		return sizeBytes, err
	}
	if err := b.ReadObject(ctx, name, 0, 1, io.Discard); err != nil {
		return 0, err
	}
	if sizeBytes, err = b.requestSize(ctx, name); errors.Is(err, ErrNotFound) {
		return 0, errors.New("HEAD has HTTP status 404, although GET finds the object")
	}
	return sizeBytes, err
}

func (b *s3Bucket) requestSize(ctx context.Context, name string) (int64, error) {
	info, err := b.client.StatObject(ctx, b.bucket, b.getKey(name), minio.StatObjectOptions{})
	return info.Size, translateS3Error(err)
}

func (b *s3Bucket) MoveObject(context.Context, string, string) error {
	return errors.ErrUnsupported
}

func (b *s3Bucket) DeleteObject(ctx context.Context, name string) error {
	err := translateS3Error(b.client.RemoveObject(ctx, b.bucket, b.getKey(name), minio.RemoveObjectOptions{}))
	if errors.Is(err, ErrNotFound) {
		return nil // Amazon answers 204 for a missing object, but not every server does.
	}
	return err
}
