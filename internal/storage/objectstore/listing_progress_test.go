package objectstore

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/timing"
)

// emptyPageTransport lists one object after emptyPageCount pages of delete markers. Each page takes a second.
type emptyPageTransport struct{ emptyPageCount int }

func (t *emptyPageTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !timing.SleepContext(request.Context(), time.Second) {
		return nil, request.Context().Err()
	}
	page := "<Contents><Key>a/b</Key></Contents>"
	if t.emptyPageCount--; t.emptyPageCount >= 0 {
		page = fmt.Sprintf("<IsTruncated>true</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", t.emptyPageCount)
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("<ListBucketResult>" + page + "</ListBucketResult>"))}, nil
}

func TestEmptyPagesOfAListingAreProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listObjects := func(emptyPageCount int) ([]Object, error) {
			client, err := minio.NewCore("s3.invalid", &minio.Options{Transport: checkedTransport{&emptyPageTransport{emptyPageCount}}, Region: "us-east-1", MaxRetries: 1})
			require.NoError(t, err)
			return newGuardedBucket(&s3Bucket{client: client, bucket: "bucket"}, "s3://bucket", defaultStallTimeout).ListObjects(t.Context(), "a", "", 1)
		}
		objects, err := listObjects(100)
		require.NoError(t, err)
		require.Len(t, objects, 1)
		_, err = listObjects(1 << 30)
		require.ErrorContains(t, err, "no progress")
	})
}
