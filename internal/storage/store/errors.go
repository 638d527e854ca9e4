package store

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

var (
	// ErrDamaged reports corrupt or missing files. Rebuild repairs the store.
	ErrDamaged = errors.New("store is damaged")
	// ErrDiverged reports a committed entry that does not follow from the applied state.
	ErrDiverged = errors.New("entry contradicts the applied state")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("store is closed")
	// ErrIncompatible reports intact files of another ledger or format version.
	ErrIncompatible = errors.New("incompatible store")
)

// firstError retains the first error that it is given.
type firstError struct {
	pointer atomic.Pointer[error]
}

// setError reports whether err is the first.
func (f *firstError) setError(err error) bool {
	return f.pointer.CompareAndSwap(nil, &err)
}

func (f *firstError) getError() error {
	if err := f.pointer.Load(); err != nil {
		return *err
	}
	return nil
}

// markDamage wraps a non-nil err in ErrDamaged, once.
func markDamage(err error) error {
	if err == nil || errors.Is(err, ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// classifyError marks Pebble's corruption errors and missing files as damage.
func classifyError(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) {
		return markDamage(err)
	}
	return err
}

// classifyParseError is for calls that parse whole files, where Pebble does not
// mark every corruption: any error but one from the operating system is damage.
func classifyParseError(err error) error {
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError || errors.Is(err, ErrIncompatible) {
		return classifyError(err)
	}
	return markDamage(err)
}
