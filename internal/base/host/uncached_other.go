//go:build !linux

package host

import "github.com/cockroachdb/pebble/v2/vfs"

// BypassPageCache returns fs.
func BypassPageCache(fs vfs.FS) vfs.FS { return fs }

// ReadWithoutCaching reports false.
func ReadWithoutCaching(uintptr, []byte, int64) bool { return false }

// PrefetchPages does nothing.
func PrefetchPages(uintptr, int64, int64) {}
