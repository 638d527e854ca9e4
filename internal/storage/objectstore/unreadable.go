package objectstore

import (
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/iofault"
)

// ErrUnreadable reports stored bytes that the device fails to read. It is no request failure.
var ErrUnreadable = errors.New("stored bytes are unreadable")

// MarkUnreadable replaces a device error with ErrUnreadable, so that it differs from a failure of the caller's own disk.
func MarkUnreadable(err error) error {
	if !iofault.IsDeviceError(err) {
		return err
	}
	return fmt.Errorf("%w: %s", ErrUnreadable, err.Error())
}
