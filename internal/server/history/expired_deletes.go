package history

import (
	"bytes"
	"math"

	"hubbard.example/ledgerkv/ledger"
)

// afterAllVersions takes the place of the last write of a key that the store lacks.
const afterAllVersions = ledger.Version(math.MaxUint64)

// DeleteFinder returns the last version from first through last with an expired delete of
// key, or 0. It may also return a later one that does not write key. A link of 0, or a key
// that the store lacks, means that the preceding write is such a delete or does not exist.
type DeleteFinder func(key []byte, first, last ledger.Version) (ledger.Version, error)

// DeleteFinderFactory returns a DeleteFinder that may call releaseSource, which invalidates the last body read.
type DeleteFinderFactory func(releaseSource func()) DeleteFinder

// confirmDelete repeats find until the record of its result writes key. candidate is its first result.
func confirmDelete(source Source, find DeleteFinder, key []byte, first, candidate ledger.Version) (_ ledger.Version, err error) {
	var record ledger.Record
	for isConfirmed := false; candidate != 0 && err == nil; candidate, err = find(key, first, candidate-1) {
		if err := visitAllWrites(source, &record, candidate, candidate, func(write *ledger.Write) {
			isConfirmed = isConfirmed || bytes.Equal(write.Key, key)
		}); err != nil || isConfirmed {
			return candidate, err
		}
	}
	return 0, err
}

// findExpiredDelete is find without its false results.
func findExpiredDelete(source Source, find DeleteFinder, key []byte, first, last ledger.Version) (ledger.Version, error) {
	candidate, err := find(key, first, last)
	if err != nil {
		return 0, err
	}
	return confirmDelete(source, find, key, first, candidate)
}
