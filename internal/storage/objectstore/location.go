package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	s3Scheme            = "s3://"
	defaultStallTimeout = 15 * time.Second
)

// Location is a directory, or a prefix in an S3 bucket.
type Location struct {
	// Directory is empty for a bucket.
	Directory string

	Bucket, Prefix string
	// Endpoint and Region, if empty, come from the AWS environment variables.
	Endpoint, Region string
}

// IsURL reports whether text is written as a URL rather than as a path.
func IsURL(text string) bool {
	return strings.Contains(text, "://")
}

// ParseLocation parses a directory path or s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME].
// Its errors do not repeat a URL, which may hold a secret by mistake.
func ParseLocation(text string) (Location, error) {
	if text == "" {
		return Location{}, errors.New("location is empty, expected a directory or s3://BUCKET/PREFIX")
	}
	if !IsURL(text) {
		return Location{Directory: text}, nil
	}
	parsed, err := url.Parse(text)
	if err != nil || !strings.HasPrefix(text, s3Scheme) || parsed.Fragment != "" {
		return Location{}, errors.New("location is neither a directory nor a URL of the form s3://BUCKET/PREFIX?endpoint=URL&region=NAME")
	}
	if parsed.User != nil {
		return Location{}, errors.New("location holds credentials, expected them in a credentials file or in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	location := Location{Bucket: parsed.Host, Prefix: strings.Trim(parsed.Path, "/")}
	if err := s3utils.CheckValidBucketName(location.Bucket); err != nil {
		return Location{}, fmt.Errorf("bucket %.64q: %w", location.Bucket, err)
	}
	if s3utils.IsS3ExpressBucket(location.Bucket) {
		return Location{}, fmt.Errorf("bucket %q is a directory bucket, which cannot list from a given name; use a general purpose bucket", location.Bucket)
	}
	if location.Prefix != "" && !isValidName(location.Prefix) {
		return Location{}, fmt.Errorf("prefix %.128q has an empty, \".\" or \"..\" element, or is not UTF-8", location.Prefix)
	}
	parameters, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return Location{}, errors.New("parameters of the location are malformed, expected endpoint=URL&region=NAME")
	}
	for name, values := range parameters {
		if (name != "endpoint" && name != "region") || len(values) != 1 {
			return Location{}, fmt.Errorf("parameter %.32q is unknown or repeated, expected endpoint or region", name)
		}
	}
	location.Endpoint, location.Region = parameters.Get("endpoint"), parameters.Get("region")
	if location.Endpoint != "" {
		_, err = parseEndpoint(location.Endpoint)
	}
	return location, err
}

func parseEndpoint(text string) (*url.URL, error) {
	endpoint, err := url.Parse(strings.TrimSuffix(text, "/"))
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || endpoint.Host == "" ||
		endpoint.User != nil || endpoint.Path+endpoint.RawQuery+endpoint.Fragment != "" {
		return nil, errors.New("endpoint is not of the form https://HOST[:PORT] or http://HOST[:PORT]")
	}
	return endpoint, nil
}

func isValidName(name string) bool {
	return fs.ValidPath(name) && name != "."
}

// String names the location for messages, without its endpoint and region.
func (l Location) String() string {
	return cmp.Or(l.Directory, strings.TrimSuffix(s3Scheme+l.Bucket+"/"+l.Prefix, "/"))
}

// Options configures Open.
type Options struct {
	// CredentialsFile is in the AWS shared credentials format. If it is empty,
	// credentials come from the AWS environment variables, then from the files in
	// ~/.aws; without any, requests are anonymous. No metadata service is asked.
	CredentialsFile string
	// StallTimeout fails a call that makes no progress. The default is 15 s.
	StallTimeout time.Duration
}

// Open returns the Bucket at location. It performs no I/O, and no call creates
// the directory or the bucket itself: a missing one is an outage.
func Open(location Location, options Options) (Bucket, error) {
	var backend Bucket = newDirectoryBucket(location.Directory)
	if location.Directory == "" {
		var err error
		if backend, err = newS3Bucket(location, options.CredentialsFile); err != nil {
			return nil, fmt.Errorf("open %s: %w", location, err)
		}
	}
	return newGuardedBucket(backend, location.String(), cmp.Or(options.StallTimeout, defaultStallTimeout)), nil
}
