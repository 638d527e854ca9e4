package iofault

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

func exchangeDirectories(path, siblingPath string) error {
	err := unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, siblingPath, unix.RENAME_EXCHANGE)
	if errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return exchangeByRenames(path, siblingPath)
	} else if err != nil {
		return fmt.Errorf("exchange %s and %s: %w", path, siblingPath, err)
	}
	return nil
}
