package store

import (
	"errors"

	"hubbard.example/ledgerkv/internal/storage/engine"
)

var (
	// ErrDamaged reports corrupt or missing files. Rebuild repairs the store.
	ErrDamaged = engine.ErrDamaged
	// ErrDiverged reports a committed entry that does not follow from the applied state.
	ErrDiverged = errors.New("entry contradicts the applied state")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("store is closed")
	// ErrIncompatible reports intact files of another ledger or format version.
	ErrIncompatible = engine.ErrIncompatible
)

// reportIfInvalid records the error of a row decoder as damage.
func (s *Store) reportIfInvalid(err error) error {
	return s.database.CheckError(engine.MarkDamage(err))
}
