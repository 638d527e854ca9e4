package engine

import (
	"slices"
)

const (
	// PartitionCount ranges of about equal size keep several workers busy.
	PartitionCount = 32
	// maxBoundaryBytes bounds the search within rows that share a long prefix.
	maxBoundaryBytes = 128
)

// PartitionKeyspace returns ascending keys that divide the keys with firstByte, which is below 255, into
// ranges of at least minBytes on disk. It bisects the keyspace and reads index
// blocks only. The bounds of tables would not do: after a bulk load most rows
// are in deltas, each of which spans every keyspace. onProgress precedes each step of the search.
func (v *View) PartitionKeyspace(firstByte byte, minBytes uint64, onProgress func()) (boundaries [][]byte, err error) {
	start := []byte{firstByte}
	totalBytes, err := v.EstimateBytes(KeyRange{Start: start, End: []byte{firstByte + 1}})
	rangeBytes := max(totalBytes/PartitionCount, minBytes)
	nextOffset := rangeBytes

	// bisect covers the keys with prefix whose next byte is from low up to high.
	// An offset is the size of the rows before a key.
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
		onProgress()
		var offset uint64
		offset, err = v.EstimateBytes(KeyRange{Start: start, End: key})
		bisect(prefix, low, middle, lowOffset, offset)
		if offset >= nextOffset {
			boundaries, nextOffset = append(boundaries, key), offset+rangeBytes
		}
		bisect(prefix, middle, high, offset, highOffset)
	}
	bisect(start, 0, 256, 0, totalBytes)
	return boundaries, err
}
