package objectstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A cached window holds names from before a deletion, as a slow read of the directory does.
func TestCompleteListingReportsAListedObjectThatIsGone(t *testing.T) {
	bucket := newDirectoryBucket(t.TempDir())
	bucket.lister.windowNameCount = 2
	require.NoError(t, os.Mkdir(filepath.Join(bucket.path, "increments"), 0o700))
	for _, name := range []string{"1", "2", "3", "4"} {
		require.NoError(t, os.WriteFile(filepath.Join(bucket.path, "increments", name), nil, 0o600))
	}
	ctx := WithCompleteListings(t.Context())
	_, err := bucket.ListObjects(ctx, "increments", "", 2)
	require.NoError(t, err)
	require.NoError(t, bucket.DeleteObject(ctx, "increments/1"))
	objects, err := bucket.ListObjects(ctx, "increments", "", 2)
	require.NoError(t, err)
	require.Equal(t, Object{Name: "increments/1", IsDeleted: true}, objects[0])
	objects, err = bucket.ListObjects(t.Context(), "increments", "", 2)
	require.NoError(t, err)
	require.Equal(t, "increments/2", objects[0].Name)
}
