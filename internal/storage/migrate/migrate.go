// Package migrate opens the stores that releases before 0.2.0 have left, and those of 0.2.0 at cluster version 1.
//
// At cluster version 1 those releases keep the store and each base as a Pebble database. Its tables are sstables,
// which the engine reads like its own, so only the list of tables needs a conversion. Neither Pebble's manifest
// nor that of 0.2.0-dev has a hash of the tables, so their files are checked against their positions instead.
// The store also verifies its state digest, which covers the live keys but no request row, term or tombstone.
//
// Invariants:
//  1. No function modifies a file. The engine commits a conversion by writing its own manifest, and removes Pebble's
//     files only afterwards, so a crash leaves a complete directory of either format.
//  2. Pebble is opened read-only, and only to list tables. It serves no read and runs no compaction.
package migrate

// Migrator implements engine.Migrator.
type Migrator struct {
	// DecodeSequence returns a number from a value of SequenceKey that no later write of that key lowers.
	DecodeSequence func(value []byte) (sequence uint64, isValid bool)
	SequenceKey    []byte
	// Deterministic runs all work in the calling goroutine.
	Deterministic bool
}
