package objectstore

import (
	"fmt"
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

// A merge between two system calls of one read creates a name that the read may have passed, and deletes one that it may not have reached.
func TestCompleteListingHasAnObjectOrItsReplacement(t *testing.T) {
	bucket := newDirectoryBucket(t.TempDir())
	getPath := func(index int) string { return filepath.Join(bucket.path, fmt.Sprintf("%040d.increment", index)) }
	const olderCount = 300
	for index := range olderCount + 1 {
		require.NoError(t, os.WriteFile(getPath(index), nil, 0o600))
	}
	for newest := olderCount; newest < olderCount+64; newest++ {
		isMerged := false
		bucket.lister.readEntries = func(directory *os.File, _ int) ([]os.DirEntry, error) {
			entries, err := directory.ReadDir(olderCount / 2)
			if !isMerged {
				isMerged = true
				require.NoError(t, os.WriteFile(getPath(newest+1), nil, 0o600))
				require.NoError(t, os.Remove(getPath(newest)))
			}
			return entries, err
		}
		objects, err := bucket.ListObjects(WithCompleteListings(t.Context()), "", filepath.Base(getPath(olderCount-1)), 2)
		require.NoError(t, err)
		require.NotEmpty(t, objects, "the listing omits both increment %d and its replacement", newest)
	}
}
