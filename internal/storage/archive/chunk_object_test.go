package archive

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

func TestConcurrentReadsNeverSeeAReusedSegment(t *testing.T) {
	bucket := openTestBucket(t, t.TempDir())
	archived := New(bucket, "id")
	content := make([]byte, 20*SegmentBytes+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	upload := ObjectUpload{source: newMemorySource(content), isCompressed: true, maxPageCount: MaxUploadPageCount}
	_, err := upload.createObject(t.Context(), bucket, "object", nil)
	require.NoError(t, err)
	object, err := archived.OpenContent(t.Context(), "object", 0)
	require.NoError(t, err)
	object.segments.maxCount = 6
	var readers sync.WaitGroup
	for seed := range uint64(4) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 200 {
				actual := make([]byte, 1+random.IntN(3*SegmentBytes))
				offset := random.IntN(len(content) - len(actual) + 1)
				_, err := object.ReadAt(actual, int64(offset))
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(content[offset:][:len(actual)], actual))
			}
		})
	}
	readers.Wait()
}

func openTestBucket(t *testing.T, directory string) objectstore.Bucket {
	bucket, err := objectstore.Open(objectstore.Location{Directory: directory}, objectstore.Options{})
	require.NoError(t, err)
	return bucket
}
