package objectstore

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeDirectoryIsListedInWindows(t *testing.T) {
	bucket, random := newDirectoryBucket(t.TempDir()), rand.New(rand.NewPCG(1, 0))
	bucket.lister.windowNameCount = 7
	var names []string
	addFile := func(name string) {
		path := filepath.Join(bucket.path, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		names = append(names, name)
	}
	for index := range 60 {
		for _, suffix := range [][]string{{""}, {"/a", "/b"}}[random.IntN(2)] {
			addFile(fmt.Sprintf("large/%03d%s", index, suffix))
		}
	}
	for round := range 300 {
		if round%50 == 0 {
			addFile(fmt.Sprintf("large/%03d", 100+round))
			require.NoError(t, os.Chtimes(filepath.Join(bucket.path, "large"), time.Time{}, time.Unix(int64(1+round), 0)))
		} else if round%20 == 0 {
			index := random.IntN(len(names))
			require.NoError(t, bucket.DeleteObject(t.Context(), names[index]))
			names = slices.Delete(names, index, index+1)
		}
		start, limit := random.IntN(len(names)), 1+random.IntN(30)
		objects, err := bucket.ListObjects(t.Context(), "large", names[start], limit)
		require.NoError(t, err)
		actual := []string{}
		for _, object := range objects {
			actual = append(actual, object.Name)
		}
		require.Equal(t, names[start+1:min(start+1+limit, len(names))], actual)
	}
	require.Len(t, bucket.lister.windows, cachedWindowCount)
}
