package host

import (
	"errors"
	"sync/atomic"
)

// ErrNotCached reports a read that would have to wait for the disk.
var ErrNotCached = errors.New("data is not in the page cache")

// PageCacheHitCount and PageCacheMissCount count the block reads of this process's commits. They stay 0 except on Linux.
var PageCacheHitCount, PageCacheMissCount atomic.Uint64
