package history

import (
	"fmt"
	"sync"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// indexBudget accounts for the undo indexes of a Scanner.
type indexBudget struct {
	options                ScannerOptions
	memoryBytes, fileBytes atomic.Int64
	// redoBytes is the part of memoryBytes in redo states, which cannot spill.
	redoBytes atomic.Int64
	// closings counts the files that are being closed.
	closings sync.WaitGroup
}

// needsSpill lets one buffer take a quarter of the memory. While all of it is used,
// a buffer may still reach its equal share, so that no run is tiny.
func (b *indexBudget) needsSpill(bufferBytes int64) bool {
	limits := &b.options.Limits
	return bufferBytes > limits.IndexMemoryBytes/4 ||
		bufferBytes > limits.IndexMemoryBytes/int64(limits.SessionCount) && b.memoryBytes.Load() > limits.IndexMemoryBytes
}

// reserveFileBytes adds sizeBytes to a file that has usedBytes.
func (b *indexBudget) reserveFileBytes(usedBytes, sizeBytes int64) error {
	maxBytes := b.options.Limits.IndexFileBytes
	if usedBytes+sizeBytes > maxBytes {
		return fmt.Errorf("%w: the keys that changed since as_of exceed the limit of %d bytes; use a later as_of or a longer prefix",
			cluster.ErrHistoryUnavailable, maxBytes)
	}
	if b.fileBytes.Add(sizeBytes) > maxBytes {
		b.fileBytes.Add(-sizeBytes)
		return fmt.Errorf("%w: scans with as_of use all %d bytes of its temporary space", cluster.ErrUnavailable, maxBytes)
	}
	return nil
}
