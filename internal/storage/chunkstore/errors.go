package chunkstore

import (
	"errors"
	"fmt"
	"io/fs"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/ledger"
)

var (
	// ErrClosed reports use of a Store after Close.
	ErrClosed = errors.New("chunk store is closed")
	// ErrVersionGap reports an appended record that does not follow the last version.
	ErrVersionGap = errors.New("gap in ledger versions")
	// ErrDiverged reports a replayed record that differs from the ledger's record of that version.
	ErrDiverged = errors.New("record differs from the ledger")
	// ErrInvalidCopy reports a copy of a chunk that is not this ledger's. It never counts as local damage.
	ErrInvalidCopy = errors.New("invalid copy")
	// ErrNotReplaceable reports a chunk whose inode is inaccessible, so that no copy can be renamed to its path.
	ErrNotReplaceable = errors.New("the local file cannot be replaced")
	// ErrNotFound reports a version past the end, or one at which no sealed chunk starts.
	ErrNotFound = errors.New("not in the ledger")
)

// DamageError reports a local chunk that is missing, unreadable or invalid.
// It matches ledger.ErrCorrupt.
type DamageError struct {
	FileName string
	// FirstVersion identifies the chunk to ReplaceChunk.
	FirstVersion ledger.Version
	Offset       int64
	Err          error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("chunk %s is damaged at offset %d: %v", e.FileName, e.Offset, e.Err)
}

// Unwrap returns the cause and ledger.ErrCorrupt.
func (e *DamageError) Unwrap() []error {
	return []error{e.Err, ledger.ErrCorrupt}
}

// wrapChunkError returns a *DamageError if another copy of the chunk would correct
// err. Other errors, such as exhausted file descriptors, must not start a repair.
func wrapChunkError(name ledger.ChunkName, offset int64, err error) error {
	for _, cause := range []error{
		ledger.ErrCorrupt, ledger.ErrTruncated, ledger.ErrForeignLedger, fs.ErrNotExist,
	} {
		if errors.Is(err, cause) || iofault.IsDeviceError(err) {
			return &DamageError{FileName: name.String(), FirstVersion: name.FirstVersion, Offset: offset, Err: err}
		}
	}
	return fmt.Errorf("read chunk %s: %w", name, err)
}

func isDamage(err error) bool {
	var damage *DamageError
	return errors.As(err, &damage)
}

// isInvalid is isDamage, except for a failed read. That file may be intact, so Open changes nothing because of it.
func isInvalid(err error) bool {
	return isDamage(err) && !iofault.IsDeviceError(err)
}

// ignoreInvalid returns err unless isInvalid holds.
func ignoreInvalid(err error) error {
	if isInvalid(err) {
		return nil
	}
	return err
}

// ignoreDamage returns err unless it is a *DamageError.
func ignoreDamage(err error) error {
	if isDamage(err) {
		return nil
	}
	return err
}

// getMissingVersion returns the first version of the missing file that err reports, or 0.
func getMissingVersion(err error) ledger.Version {
	if damage, isDamaged := errors.AsType[*DamageError](err); isDamaged && errors.Is(damage.Err, fs.ErrNotExist) {
		return damage.FirstVersion
	}
	return 0
}
