package objectstore

import (
	"fmt"
	"io/fs"
	"syscall"
)

// getFileRevision uses the times of creation and of modification, since a FileInfo has no inode and no change time.
func getFileRevision(info fs.FileInfo) string {
	attributes := info.Sys().(*syscall.Win32FileAttributeData)
	return fmt.Sprintf("%d-%d", attributes.CreationTime.Nanoseconds(), attributes.LastWriteTime.Nanoseconds())
}
