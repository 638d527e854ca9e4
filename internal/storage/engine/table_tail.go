package engine

import (
	"bytes"
	"context"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/keyedhash"
	"hubbard.example/ledgerkv/internal/storage/fingerprint"
)

// A small store loads its tails in milliseconds anyway, and more workers would only fill the disk's queue.
const tablesPerTailWorker = 128

// tableTail is the part of a table after its data blocks: the index and the filter.
// With it in memory, a lookup reads at most one block from the file.
type tableTail struct {
	fileRegion
	// filter aliases content. It is empty if the table has none.
	filter bloomFilter
	// verifiedBlocks has the blocks that this process has written, or has verified with the hash tree.
	verifiedBlocks keyedhash.Set
	// verifiedIndexBlocks has a bit for each indexBlockBytes of content. It is set once the index block that starts there has been verified.
	verifiedIndexBlocks []atomic.Uint32
}

// findIndexBit returns nil unless t, which may be nil, has a bit for block. Blocks do not overlap, so no two share a bit.
// Only a table's last index block can be smaller than indexBlockBytes, and it has none.
func (t *tableTail) findIndexBit(block location) (word *atomic.Uint32, mask uint32) {
	if t == nil || len(t.verifiedIndexBlocks) == 0 || block.SizeBytes < indexBlockBytes || t.getSlice(block) == nil {
		return nil, 0
	}
	index := (block.Offset - t.offset) / indexBlockBytes
	return &t.verifiedIndexBlocks[index/32], 1 << (index % 32)
}

// getVerifiedIndexBlock returns the rows of block, or nil.
func (t *tableTail) getVerifiedIndexBlock(block location) []byte {
	if word, mask := t.findIndexBit(block); word == nil || word.Load()&mask == 0 {
		return nil
	}
	return t.getSlice(block)[:block.SizeBytes-blockTrailerBytes]
}

// addVerifiedIndexBlock takes the verified rows of block. They may be from the file, so it compares them with its own.
func (t *tableTail) addVerifiedIndexBlock(block location, rows []byte) {
	if word, mask := t.findIndexBit(block); word != nil && bytes.Equal(rows, t.getSlice(block)[:block.SizeBytes-blockTrailerBytes]) {
		word.Or(mask)
	}
}

// getTailBytes returns the memory of the table's tableTail.
func (t *table) getTailBytes() int64 {
	return t.fileBytes - t.tailOffset + keyedhash.GetSetBytes(t.hashTree.root.BlockCount)
}

// getMemoryBytes counts the tail whether it is in memory or not.
func (t *table) getMemoryBytes() int64 {
	return t.getTailBytes() + t.fingerprints.Load().GetSizeBytes()
}

// getFilter returns nil unless the filter is in memory.
func (t *table) getFilter() bloomFilter {
	if tail := t.tail.Load(); tail != nil {
		return tail.filter
	}
	return nil
}

// allocateTail returns a buffer in which no block of a paged table's filter straddles two cache lines.
func (t *table) allocateTail() []byte {
	sizeBytes, skippedBytes := t.fileBytes-t.tailOffset, int64(0)
	buffer := host.AllocateForRandomReads(sizeBytes + filterBlockBytes)
	if reader, isPaged := t.reader.(*pagedReader); isPaged {
		skippedBytes = (t.tailOffset - reader.footer.Filter.Offset - int64(uintptr(unsafe.Pointer(&buffer[0])))) & (filterBlockBytes - 1)
	}
	return buffer[skippedBytes:][:sizeBytes]
}

func (t *table) loadTail() error {
	region := fileRegion{offset: t.tailOffset, content: t.allocateTail()}
	if err := t.ReadAt(context.Background(), region.content, region.offset); err != nil {
		return t.describeError(err)
	}
	// Finding an sstable's filter reads every index block, so those are published first.
	t.tail.Store(&tableTail{fileRegion: region})
	filter, err := t.reader.findFilter(region)
	if err == nil {
		t.tail.Store(&tableTail{
			fileRegion: region, filter: filter, verifiedBlocks: keyedhash.NewSet(t.hashTree.root.BlockCount),
			verifiedIndexBlocks: make([]atomic.Uint32, len(region.content)/(32*indexBlockBytes)+1),
		})
	}
	return t.describeError(err)
}

func (e *Engine) waitForTailGate() {
	if e.options.TailGate != nil && !e.options.Deterministic {
		select {
		case <-e.options.TailGate:
		case <-e.background.Done():
		}
	}
}

// reserveMemory returns the bound on the tails and the fingerprints. It asks for those of view, and for the fingerprints of two more tables.
func (e *Engine) reserveMemory(view *View) int64 {
	if e.options.ReserveMemory == nil {
		return e.options.MemoryBytes
	}
	var maxRowCount int64
	for _, listed := range view.tables {
		maxRowCount = max(maxRowCount, listed.size.rowCount)
	}
	return e.options.ReserveMemory(e.getNeededBytes(view.measureMemory()) + 2*maxRowCount*fingerprint.EstimatedRowBytes)
}

// loadTails loads those of missing, in order. The caller holds e.tailMutex.
func (e *Engine) loadTails(missing []*table, workerCount int) {
	pendingBytes := new(atomic.Int64)
	for _, listed := range missing {
		pendingBytes.Add(listed.getTailBytes())
	}
	e.initialTailBytes.CompareAndSwap(nil, pendingBytes)
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	for _, listed := range missing {
		load := func() error {
			defer pendingBytes.Add(-listed.getTailBytes())
			if e.background.Err() != nil {
				return nil
			}
			return listed.loadTail()
		}
		if e.options.Deterministic {
			e.RecordFailure(load())
		} else {
			workers.Go(load)
		}
	}
	e.RecordFailure(workers.Wait())
}

// GetPendingTailBytes returns the size of the filters and indexes that the load after Open has yet to read. It never blocks.
func (e *Engine) GetPendingTailBytes() int64 {
	if pendingBytes := e.initialTailBytes.Load(); pendingBytes != nil {
		return pendingBytes.Load()
	}
	return 0
}

// balanceTails keeps the tails of the newest tables in memory, up to the result of reserveMemory.
// Open does not wait for it: a lookup without a tail is slower, but right.
func (e *Engine) balanceTails() {
	e.waitForTailGate()
	e.tailMutex.Lock()
	defer e.tailMutex.Unlock()
	view := e.AcquireView()
	defer view.Release()
	remainingBytes := e.reserveMemory(view)
	e.fitWidth(view.measureMemory(), remainingBytes)
	var missing []*table
	for _, listed := range view.tables {
		switch remainingBytes -= listed.getTailBytes(); {
		case remainingBytes < 0:
			listed.tail.Store(nil)
		case listed.tail.Load() == nil:
			missing = append(missing, listed)
		}
	}
	e.balanceFingerprints(view, max(remainingBytes, 0))
	// The other half of the processors replays the log meanwhile.
	e.loadTails(missing, min(1+len(view.tables)/tablesPerTailWorker, max(host.GetBusyProcessorCount()/2, 1)))
	if view.index.copyFilters(); view != e.current.Load() {
		view.index.filters.Store(nil)
	}
	if e.options.Deterministic {
		e.updateFingerprints()
	} else if e.options.FingerprintFiles != nil {
		e.fingerprints.requestUpdate()
	}
}
