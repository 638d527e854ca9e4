package host

import (
	"errors"
	"sync/atomic"
)

// ErrNotCached reports a read that would have to wait for the disk.
var ErrNotCached = errors.New("data is not in the page cache")

// PageCacheMissCount counts the lookups of this process that waited for the disk. It stays 0 except on Linux.
var PageCacheMissCount atomic.Uint64
