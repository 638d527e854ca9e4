//go:build !linux

package host

import "github.com/cockroachdb/pebble/v2/vfs"

// NewFileSystem returns the operating system's file system.
func NewFileSystem() vfs.FS {
	return vfs.Default
}

func adviseHugePages(int64) {}

func allowHugePages(bool) {}
