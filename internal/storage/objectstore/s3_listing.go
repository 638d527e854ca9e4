package objectstore

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// Some servers, such as SeaweedFS 4.18, examine only about max-keys entries of each directory, including delete markers and
// empty directories, and then report the end of that directory. In a versioned bucket they also repeat the key of start-after.
//
// Invariant: a listing of a versioned bucket ends only where the listing of its versions, which shows the markers, has no further object.
const (
	// probeName is requested to confirm the end of a listing. No object has it.
	probeName = ".probe"
	// widePageKeys is the largest max-keys that SeaweedFS accepts, less the two entries that it adds. Other servers lower it to 1,000.
	widePageKeys = 1<<16 - 3
	// versionPageKeys is small, because a wide page passes delete markers 50 times as fast as a listing of versions.
	versionPageKeys = 32
	// traitsLifetime bounds the time in which a bucket's versioning is enabled unnoticed.
	traitsLifetime = time.Minute
)

// ErrNonconformingListing is an error only under WithStrictListings.
var ErrNonconformingListing = errors.New("the server's listings do not conform to S3")

type strictListingKey struct{}

// WithStrictListings makes ListObjects fail with ErrNonconformingListing, in place of correcting a listing of a versioned bucket.
// The time of that correction grows with the number of objects that were ever deleted.
func WithStrictListings(ctx context.Context) context.Context {
	return context.WithValue(ctx, strictListingKey{}, true)
}

// serverTraits says how the end of a listing is confirmed.
type serverTraits struct {
	mayHaveDeleteMarkers, hasEmptyDirectories bool
	// requiresVersions is set if the server is known to hide objects. Elsewhere, credentials that may not list versions keep working.
	requiresVersions bool
	expiresAt        time.Time
}

// isUnsupported reports whether the server does not implement a request, or does not permit it.
func isUnsupported(err error) bool {
	status := minio.ToErrorResponse(err).StatusCode
	return status == http.StatusNotImplemented || status >= http.StatusBadRequest && status <= http.StatusMethodNotAllowed ||
		errors.As(err, new(xml.UnmarshalError))
}

func (b *s3Bucket) getTraits(ctx context.Context) (*serverTraits, error) {
	earlier := b.traits.Load()
	if earlier != nil && time.Now().Before(earlier.expiresAt) {
		return earlier, nil
	}
	var serverName string
	versioning, err := b.client.GetBucketVersioning(context.WithValue(ctx, serverNameKey{}, &serverName), b.bucket)
	if err != nil && !isUnsupported(err) {
		return nil, translateS3Error(err)
	}
	isVersioned := versioning.Status != "" || minio.ToErrorResponse(err).StatusCode == http.StatusForbidden
	isSeaweedFS := strings.HasPrefix(serverName, "SeaweedFS")
	return &serverTraits{
		// Amazon defines the protocol, and charges for each listing.
		mayHaveDeleteMarkers: isVersioned && serverName != "AmazonS3",
		hasEmptyDirectories:  isSeaweedFS,
		requiresVersions:     isSeaweedFS && versioning.Status != "",
		expiresAt:            time.Now().Add(traitsLifetime),
	}, nil
}

// s3Listing is one call of ListObjects.
type s3Listing struct {
	*s3Bucket
	traits    *serverTraits
	directory string
	limit     int
	isStrict  bool
	// position is the key through which objects is complete.
	position string
	objects  []Object
}

func (b *s3Bucket) ListObjects(ctx context.Context, directory, startAfter string, limit int) ([]Object, error) {
	traits, err := b.getTraits(ctx)
	if err != nil {
		return nil, err
	}
	listing := s3Listing{s3Bucket: b, traits: traits, directory: directory, limit: limit, isStrict: ctx.Value(strictListingKey{}) != nil}
	if startAfter != "" {
		listing.position = listing.getKeyPrefix() + startAfter
	}
	if err := listing.appendAllObjects(ctx); err != nil {
		return nil, err
	}
	if !listing.isFull() {
		// A server whose metadata service is down may end a listing early with status 200, but fails a GET.
		if err := b.ReadObject(ctx, path.Join(directory, probeName), 0, 1, io.Discard); err != nil && !errors.Is(err, ErrNotFound) {
			return nil, fmt.Errorf("confirm the end of the listing: %w", err)
		}
	}
	// The traits of a server that fails a listing may be those of a proxy's error page.
	b.traits.Store(traits)
	return listing.objects, nil
}

func (l *s3Listing) isFull() bool {
	return len(l.objects) >= l.limit
}

func (l *s3Listing) getKeyPrefix() string {
	return strings.TrimPrefix(l.prefix+"/", "/")
}

func (l *s3Listing) newOptions(maxKeys int) minio.ListObjectsOptions {
	return minio.ListObjectsOptions{Prefix: l.getKeyPrefix() + strings.TrimPrefix(l.directory+"/", "/"), Recursive: true, StartAfter: l.position, MaxKeys: maxKeys}
}

func (l *s3Listing) appendAllObjects(ctx context.Context) error {
	pageKeys := min(l.limit, listPageObjects)
	if l.traits.mayHaveDeleteMarkers && !l.isStrict {
		// A subdirectory that is cut short leaves a gap before the next one. The surplus exceeds the entries of any subdirectory.
		pageKeys += listPageObjects
	}
	if err := l.appendObjects(ctx, pageKeys); err != nil || l.isFull() {
		return err
	}
	if !l.traits.mayHaveDeleteMarkers {
		if l.traits.hasEmptyDirectories {
			return l.appendObjects(ctx, widePageKeys)
		}
		return nil
	}
	if l.isStrict && len(l.objects) == 0 {
		return l.checkEmptyPage(ctx, pageKeys)
	}
	return l.appendHiddenObjects(ctx)
}

// appendObjects continues the listing until it is full, or the server ends it.
func (l *s3Listing) appendObjects(ctx context.Context, pageKeys int) error {
	options := l.newOptions(pageKeys)
	for info := range l.client.ListObjectsIter(ctx, l.bucket, options) {
		switch {
		case info.Err != nil:
			return translateS3Error(info.Err)
		case strings.HasSuffix(info.Key, "/"):
			// Some servers and tools list a marker for each directory.
		case info.Key == options.StartAfter && l.isStrict:
			return fmt.Errorf("%w: it repeats the key of start-after", ErrNonconformingListing)
		case info.Key == options.StartAfter:
		default:
			if err := l.appendObject(info); err != nil || l.isFull() {
				return err
			}
		}
	}
	return ctx.Err() // The iterator ends silently when ctx does.
}

func (l *s3Listing) appendObject(info minio.ObjectInfo) error {
	// Lookups depend on the order. At the root, other programs' names can sort by directory first.
	if l.directory != "" && info.Key <= l.position {
		return fmt.Errorf("the server lists %.256q after %.256q, expected ascending order and support for start-after", info.Key, l.position)
	}
	l.position = info.Key
	l.objects = append(l.objects, Object{Name: strings.TrimPrefix(info.Key, l.getKeyPrefix()), SizeBytes: info.Size, ModifiedAt: info.LastModified, Revision: info.ETag})
	return nil
}

// appendHiddenObjects alternates between the versions, which always advance the position, and wide pages.
func (l *s3Listing) appendHiddenObjects(ctx context.Context) error {
	for {
		if isEnd, err := l.appendVersions(ctx); err != nil || isEnd || l.isFull() {
			return err
		}
		if err := l.appendObjects(ctx, widePageKeys); err != nil || l.isFull() {
			return err
		}
	}
}

// appendVersions passes up to versionPageKeys keys, and reports whether no further key exists.
func (l *s3Listing) appendVersions(ctx context.Context) (isEnd bool, _ error) {
	// A deleted key usually has two versions.
	options, keyCount := l.newOptions(2*versionPageKeys+1), 0
	options.WithVersions = true
	for info := range l.client.ListObjectsIter(ctx, l.bucket, options) {
		switch {
		case isUnsupported(info.Err) && !l.traits.requiresVersions:
			return true, l.appendObjects(ctx, widePageKeys)
		case info.Err != nil:
			return false, fmt.Errorf("confirm the end of the listing with the versions: %w", translateS3Error(info.Err))
		case !info.IsLatest || info.Key <= l.position:
			continue
		case info.IsDeleteMarker || strings.HasSuffix(info.Key, "/"):
			l.position = info.Key
		default:
			if err := l.appendObject(info); err != nil {
				return false, err
			}
		}
		if keyCount++; keyCount == versionPageKeys || l.isFull() {
			return false, nil
		}
	}
	return true, ctx.Err()
}

// checkEmptyPage fails if a page of pageKeys omits an object that exists both before and after the request.
func (l *s3Listing) checkEmptyPage(ctx context.Context, pageKeys int) error {
	corrected := *l
	corrected.isStrict = false
	if err := corrected.appendHiddenObjects(ctx); err != nil || len(corrected.objects) == 0 {
		return err
	}
	if err := l.appendObjects(ctx, pageKeys); err != nil || len(l.objects) > 0 {
		return err
	}
	name := corrected.objects[0].Name
	if _, err := l.requestSize(ctx, name); errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%w: it omits %.256q, which follows delete markers", ErrNonconformingListing, name)
}
