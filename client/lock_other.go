//go:build !linux && !darwin

package client

import (
	"errors"
	"os"
)

func lockFile(*os.File) error {
	return errors.New("an outbox needs Linux or macOS")
}

func unlockFile(*os.File) error { return nil }

func getInode(os.FileInfo) uint64 { return 0 }

func getChangeTime(os.FileInfo) int64 { return 0 }

func isDiskFull(error) bool { return false }
