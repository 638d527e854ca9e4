package archive

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConcurrentReadsNeverSeeAReusedSegment(t *testing.T) {
	c := newTestCluster(t, 4096, 1)
	content := make([]byte, 20*segmentBytes+5)
	_, _ = c.random.Read(content)
	upload := objectUpload{source: newMemorySource(content), isCompressed: true, maxPageCount: maxUploadPageCount}
	_, err := upload.createObject(t.Context(), c.bucket, "object", nil)
	require.NoError(t, err)
	object, err := c.nodes[0].archive.openContent(t.Context(), "object", 0)
	require.NoError(t, err)
	object.segments.maxCount = 6
	var readers sync.WaitGroup
	for seed := range uint64(4) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 200 {
				actual := make([]byte, 1+random.IntN(3*segmentBytes))
				offset := random.IntN(len(content) - len(actual) + 1)
				_, err := object.ReadAt(actual, int64(offset))
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(content[offset:][:len(actual)], actual))
			}
		})
	}
	readers.Wait()
}
