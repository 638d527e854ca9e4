// Package iofault classifies the errors of the operating system, for every kind of local file.
package iofault

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"hubbard.example/ledgerkv/internal/base/durable"
)

// Class selects the response to an error. A higher class takes precedence in a joined error.
type Class uint8

const (
	// Other is no fault of a disk. It includes invalid content, which the file's own package reports.
	Other Class = iota
	// Absent is a missing file or directory, which opening the data directory creates or repairs.
	Absent
	// Exhausted is a lack of descriptors. The operation had no effect, and is repeated.
	Exhausted
	// Unreadable is a failed read. The file may be intact, so it is kept until another copy is known to exist.
	Unreadable
	// Full is a lack of space or of quota.
	Full
	// WriteFailed is a failed write or sync, after which the page cache may differ from the disk.
	WriteFailed
)

// readOperations are the values of fs.PathError.Op that write no data.
var readOperations = []string{"read", "readdirent", "open", "stat"}

// Classify returns the highest class among the errors that err wraps.
func Classify(err error) (class Class) {
	visitCauses(err, nil, func(cause error, operation *fs.PathError) { class = max(class, classifyCause(cause, operation)) })
	return class
}

// FindUnreadablePath returns the path of the first read in err that is Unreadable, or "".
func FindUnreadablePath(err error) (path string) {
	visitCauses(err, nil, func(cause error, operation *fs.PathError) {
		if path == "" && classifyCause(cause, operation) == Unreadable {
			path = operation.Path
		}
	})
	return path
}

// IsDeviceError reports EIO and the errors of IsCorruptionError. File systems report a wrong checksum of their own as either.
func IsDeviceError(err error) bool {
	return errors.Is(err, syscall.EIO) || IsCorruptionError(err)
}

// IsCorruptionError reports that a file system has read invalid metadata. Unlike EIO, no outage causes that.
func IsCorruptionError(err error) bool {
	return slices.ContainsFunc(corruptionErrors, func(cause error) bool { return errors.Is(err, cause) })
}

func classifyCause(cause error, operation *fs.PathError) Class {
	isDeviceError := IsDeviceError(cause)
	switch {
	case isDeviceError && operation != nil && slices.Contains(readOperations, operation.Op):
		return Unreadable
	case isDeviceError:
		return WriteFailed
	case durable.IsDiskFull(cause):
		return Full
	case errors.Is(cause, syscall.EMFILE), errors.Is(cause, syscall.ENFILE):
		return Exhausted
	case errors.Is(cause, fs.ErrNotExist):
		return Absent
	}
	return Other
}

// visitCauses passes each innermost error of err to visit, with the nearest *fs.PathError around it.
// It visits the cause of an *os.LinkError once for each path.
func visitCauses(err error, operation *fs.PathError, visit func(cause error, operation *fs.PathError)) {
	switch wrapper := err.(type) { //nolint:errorlint // This function does the unwrapping.
	case nil:
	case *fs.PathError:
		if operation != nil && operation.Op == "readdirnames" {
			// Only the outer error of os.RemoveAll has the whole path.
			wrapper = &fs.PathError{Op: wrapper.Op, Path: operation.Path, Err: wrapper.Err}
		}
		visitCauses(wrapper.Err, wrapper, visit)
	case *os.LinkError:
		for _, path := range []string{wrapper.Old, wrapper.New} {
			visitCauses(&fs.PathError{Op: wrapper.Op, Path: path, Err: wrapper.Err}, nil, visit)
		}
	case interface{ Unwrap() error }:
		visitCauses(wrapper.Unwrap(), operation, visit)
	case interface{ Unwrap() []error }:
		for _, cause := range wrapper.Unwrap() {
			visitCauses(cause, operation, visit)
		}
	default:
		visit(err, operation)
	}
}
