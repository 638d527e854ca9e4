package engine

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/iofault"
)

var (
	// ErrDamaged reports corrupt or missing files.
	ErrDamaged = errors.New("store is damaged")
	// ErrIncompatible reports intact files of another ledger or format version.
	ErrIncompatible = errors.New("incompatible store")

	errRowOrder          = errors.New("rows are out of order")
	errCompactionAborted = errors.New("compaction aborted by Close")
)

// TableError is the failure of a read of one table.
type TableError struct {
	Path string
	Err  error
}

func (e *TableError) Error() string {
	return fmt.Sprintf("read table %s: %v", e.Path, e.Err)
}

// Unwrap returns the cause.
func (e *TableError) Unwrap() error {
	return e.Err
}

// RejectedBlockError is the failure of a check that precedes every use of a block: the checksum of
// either table format, the tag, the hash tree or the length of the read. The block has supplied no row.
type RejectedBlockError struct {
	Err error
}

func (e *RejectedBlockError) Error() string {
	return e.Err.Error()
}

// Unwrap returns the cause.
func (e *RejectedBlockError) Unwrap() error {
	return e.Err
}

// IsRejectedBlock reports whether the final cause of err is a RejectedBlockError.
// Unlike errors.As, it is false if another error has been joined after that one.
func IsRejectedBlock(err error) bool {
	switch wrapper := err.(type) { //nolint:errorlint // Each level of the chain is examined in turn.
	case *RejectedBlockError:
		return true
	case interface{ Unwrap() []error }:
		causes := wrapper.Unwrap()
		return len(causes) > 0 && IsRejectedBlock(causes[len(causes)-1])
	default:
		return err != nil && IsRejectedBlock(errors.Unwrap(err))
	}
}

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

// MarkDamage wraps a non-nil err in ErrDamaged, once.
func MarkDamage(err error) error {
	if err == nil || errors.Is(err, ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// ClassifyError marks Pebble's corruption errors, and missing or unreadable files, as damage.
func ClassifyError(err error) error {
	if class := iofault.Classify(err); pebble.IsCorruptionError(err) || class == iofault.Absent || class == iofault.Unreadable {
		return MarkDamage(err)
	}
	return err
}

// ClassifyParseError is for calls that parse whole files, where Pebble does not
// mark every corruption: any error but one from the operating system is damage.
func ClassifyParseError(err error) error {
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError || errors.Is(err, ErrIncompatible) {
		return ClassifyError(err)
	}
	return MarkDamage(err)
}

// GetDamage returns the first damage that CheckError has seen, or nil.
func (e *Engine) GetDamage() error {
	return e.damage.getError()
}

// GetWriteFailure returns the first failed write, or nil. No change succeeds after one.
func (e *Engine) GetWriteFailure() error {
	return e.writeFailure.getError()
}

// CheckError classifies the error of a read, and records it if it is damage.
func (e *Engine) CheckError(err error) error {
	if err == nil || errors.Is(err, host.ErrNotCached) {
		return err
	}
	if err = ClassifyError(err); errors.Is(err, ErrDamaged) && e.damage.setError(err) {
		e.options.Logger.Error("store is damaged", "error", err.Error())
	}
	return err
}

// RecordFailure takes the error of a change or of background work, which may be nil.
func (e *Engine) RecordFailure(err error) {
	if err == nil || errors.Is(err, errCompactionAborted) {
		return
	}
	if err = e.CheckError(err); !errors.Is(err, ErrDamaged) && e.writeFailure.setError(err) {
		e.options.Logger.Error("store write failed", "error", err.Error())
	}
}
