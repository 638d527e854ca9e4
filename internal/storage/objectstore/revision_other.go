//go:build !linux && !windows

package objectstore

import (
	"fmt"
	"io/fs"
	"syscall"
)

// getFileRevision uses the inode number and the change time, which no copy can preserve.
func getFileRevision(info fs.FileInfo) string {
	stat := info.Sys().(*syscall.Stat_t)
	return fmt.Sprintf("%d-%d", stat.Ino, stat.Ctimespec.Nano())
}
