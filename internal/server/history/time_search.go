package history

import (
	"errors"
	"slices"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// maxInnerProbeCount bounds the reads between damaged records, all of which fail for a time in a lost chunk.
const maxInnerProbeCount = 32

// FindLastID returns the ID of the last record of versions first through last whose time is at most
// limit, or zero. Record times never decrease, so it reads a logarithmic number of records.
// A damaged record excludes no version, so a result always rests on the records on both sides of limit.
// It fails with ledger.ErrTimeUncertain if that record can have been written well after limit.
func FindLastID(source Source, first, last ledger.Version, limit ledger.Timestamp) (ledger.TransactionID, error) {
	var found ledger.Record
	// damaged holds the versions from first through last whose read failed, in ascending order.
	var damaged []ledger.Version
	var damageErr error
	for innerProbeCount := 0; first <= last; {
		probe, isInner := selectProbe(first, last, damaged)
		if isInner {
			if innerProbeCount++; probe == 0 || innerProbeCount > maxInnerProbeCount {
				return ledger.TransactionID{}, damageErr
			}
		}
		err := source(probe, probe, func(body []byte) error {
			var record ledger.Record
			err := record.DecodePrefix(body)
			if record.Time <= limit {
				found, first = record, probe+1
			} else {
				last = probe - 1
			}
			return err
		})
		if errors.Is(err, chunkstore.ErrArchivedChunkDamaged) {
			damaged, damageErr = append(damaged, probe), err
			slices.Sort(damaged)
		} else if err != nil {
			return ledger.TransactionID{}, err
		}
		damaged = slices.DeleteFunc(damaged, func(version ledger.Version) bool { return version < first || version > last })
	}
	return found.ID, found.CheckWrittenBy(limit)
}

// selectProbe returns the middle of the versions after damaged, or else of those before it.
// If there are none, isInner is set, and probe is the middle of the widest gap in damaged, or 0.
func selectProbe(first, last ledger.Version, damaged []ledger.Version) (probe ledger.Version, isInner bool) {
	switch {
	case len(damaged) == 0:
	case damaged[len(damaged)-1] < last:
		first = damaged[len(damaged)-1] + 1
	case first < damaged[0]:
		last = damaged[0] - 1
	default:
		maxDistance := ledger.Version(1)
		for index, version := range damaged[1:] {
			if distance := version - damaged[index]; distance > maxDistance {
				probe, maxDistance = version-distance/2, distance
			}
		}
		return probe, true
	}
	return first + (last-first)/2, false
}
