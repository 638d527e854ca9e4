package store

import (
	"slices"

	"hubbard.example/ledgerkv/internal/storage/engine"
)

const (
	// partitionCount ranges of about equal size keep the workers of RunTasks busy.
	partitionCount = 32
	// minPartitionBytes is far above the error of an estimate.
	minPartitionBytes = 64 << 20
	// maxBoundaryBytes bounds the search within rows that share a long prefix.
	maxBoundaryBytes = 128
)

// partitionLiveRows returns ascending keys that divide the live keyspace into
// ranges of at least minBytes on disk. It bisects the keyspace and reads index
// blocks only. The bounds of tables would not do: after a bulk load most rows
// are in deltas, each of which spans every keyspace.
func partitionLiveRows(view *engine.View, minBytes uint64) (boundaries [][]byte, err error) {
	start := keyspaceLive.encodeKey(nil)
	totalBytes, err := view.EstimateBytes(engine.KeyRange{Start: start, End: (keyspaceLive + 1).encodeKey(nil)})
	rangeBytes := max(totalBytes/partitionCount, minBytes)
	nextOffset := rangeBytes

	// bisect covers the keys with prefix whose next byte is from low up to high.
	// An offset is the size of the live rows before a key.
	var bisect func(prefix []byte, low, high int, lowOffset, highOffset uint64)
	bisect = func(prefix []byte, low, high int, lowOffset, highOffset uint64) {
		if err != nil || highOffset <= lowOffset+rangeBytes/2 || len(prefix) >= maxBoundaryBytes {
			return
		}
		middle := (low + high) / 2
		key := append(slices.Clip(prefix), byte(middle))
		if middle == low {
			bisect(key, 0, 256, lowOffset, highOffset)
			return
		}
		var offset uint64
		offset, err = view.EstimateBytes(engine.KeyRange{Start: start, End: key})
		bisect(prefix, low, middle, lowOffset, offset)
		if offset >= nextOffset {
			boundaries, nextOffset = append(boundaries, key), offset+rangeBytes
		}
		bisect(prefix, middle, high, offset, highOffset)
	}
	bisect(start, 0, 256, 0, totalBytes)
	return boundaries, err
}
