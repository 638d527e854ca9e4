package lru

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheEvictsTheLeastRecentlyUsedByWeight(t *testing.T) {
	cache := New[string, int](10)
	listValues := func() (values []int) {
		for _, key := range []string{"a", "b", "c"} {
			if value, found := cache.Get(key); found {
				values = append(values, value)
			}
		}
		return values
	}
	cache.Put("a", 1, 4)
	cache.Put("b", 2, 4)
	cache.Get("a")
	cache.Put("c", 3, 4)
	require.Equal(t, []int{1, 3}, listValues())
	cache.Put("c", 4, 6)
	require.Equal(t, []int{1, 4}, listValues())
	cache.Remove("c")
	cache.Put("b", 5, 6)
	require.Equal(t, []int{1, 5}, listValues())
	cache.Clear()
	cache.Put("c", 6, 10)
	require.Equal(t, []int{6}, listValues())
}
