package archive

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

func TestUploadBeyondItsBufferStoresTheSameBytes(t *testing.T) {
	bucket := openTestBucket(t, t.TempDir())
	archived := New(bucket, "id")
	content := make([]byte, 3*UploadPageBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content[UploadPageBytes:])
	for _, isCompressed := range []bool{false, true} {
		var objects [][]byte
		for _, pageCount := range []int{1, MaxUploadPageCount} {
			readCount := 0
			upload := ObjectUpload{isCompressed: isCompressed, maxPageCount: pageCount, source: func(output io.Writer) (objectstore.Digest, error) {
				readCount++
				return newMemorySource(content)(output)
			}}
			digest, err := upload.createObject(t.Context(), bucket, "object", nil)
			require.NoError(t, err)
			require.Equal(t, pageCount > 1, readCount == 1)
			require.NoError(t, archived.CopyVerifiedContent(t.Context(), "object", digest, io.Discard, nil))
			require.ErrorIs(t, archived.copyContent(t.Context(), "object", digest.SizeBytes-1, io.Discard, nil), ErrDamaged)
			stored, err := objectstore.ReadSmallObject(t.Context(), bucket, "object", 4*UploadPageBytes)
			require.NoError(t, err)
			objects = append(objects, stored)
			require.NoError(t, bucket.DeleteObject(t.Context(), "object"))
		}
		require.True(t, slices.Equal(objects[0], objects[1]))
	}
}
