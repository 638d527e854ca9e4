package client

import (
	"os"
	"syscall"
)

// getChangeTime returns Unix nanoseconds.
func getChangeTime(info os.FileInfo) int64 {
	return info.Sys().(*syscall.Stat_t).Ctimespec.Nano()
}
