//go:build !linux

package host

import "errors"

// ReadCached needs Linux.
func ReadCached(uintptr, []byte, int64) error { return errors.ErrUnsupported }
