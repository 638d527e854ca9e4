//go:build !linux

package trash

import (
	"errors"
	"os"
)

// checkOnlyOpenHandle cannot tell without leases, so files are removed whole.
func checkOnlyOpenHandle(*os.File) error {
	return errors.ErrUnsupported
}
