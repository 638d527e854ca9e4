package host

import "sync/atomic"

// PageCacheHitCount and PageCacheMissCount count this process's random reads through NewFileSystem. They stay 0 except on Linux.
var PageCacheHitCount, PageCacheMissCount atomic.Uint64
