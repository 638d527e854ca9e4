package iofault

import (
	"io/fs"
	"slices"
	"syscall"
)

// contentErrors can follow from a file name or an offset in damaged data.
var contentErrors = []syscall.Errno{syscall.ENOENT, syscall.ENOTDIR, syscall.EISDIR, syscall.EEXIST, syscall.ENOTEMPTY, syscall.ENAMETOOLONG, syscall.EINVAL}

// IsEnvironmentError reports whether err wraps an error of the operating system that invalid data cannot cause.
func IsEnvironmentError(err error) (isFound bool) {
	visitCauses(err, nil, func(cause error, _ *fs.PathError) {
		errno, isSystemError := cause.(syscall.Errno) //nolint:errorlint // visitCauses does the unwrapping.
		isFound = isFound || isSystemError && !slices.Contains(contentErrors, errno)
	})
	return isFound
}
