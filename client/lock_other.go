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

func setMarkerLock(*os.File, bool) error { return nil }

func isDiskFull(error) bool { return false }
