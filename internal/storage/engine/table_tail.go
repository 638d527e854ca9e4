package engine

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// tableTail is the part of a table after its data blocks: the index and the filter.
// With it in memory, a lookup reads at most one block from the file.
type tableTail struct {
	fileRegion
	// filter aliases content. It is empty if the table has none.
	filter bloomFilter
}

func (t *table) getTailBytes() int64 {
	return t.fileBytes - t.tailOffset
}

func (t *table) loadTail() error {
	region := fileRegion{offset: t.tailOffset, content: make([]byte, t.getTailBytes())}
	if err := t.ReadAt(context.Background(), region.content, region.offset); err != nil {
		return t.describeError(err)
	}
	// Layout reads every index block, so those are published first.
	t.tail.Store(&tableTail{fileRegion: region})
	blocks, err := t.reader.Layout()
	if err != nil {
		return t.describeError(err)
	}
	location, hasFilter := blocks.FilterByName("fullfilter." + filterName)
	if !hasFilter {
		return nil
	}
	// Index blocks are checked whenever the reader reads them, but the filter is used in place.
	start, end := int64(location.Offset)-region.offset, int64(location.Offset+location.Length)-region.offset
	if start < 0 || end < start || end+block.TrailerLen > int64(len(region.content)) || region.content[end] != byte(block.NoCompressionIndicator) {
		return t.describeError(errors.New("the filter is compressed or outside the table's tail"))
	}
	if err := block.ValidateChecksum(t.reader.BlockReader().ChecksumType(), region.content[start:end+block.TrailerLen], location); err != nil {
		return t.describeError(err)
	}
	t.tail.Store(&tableTail{fileRegion: region, filter: region.content[start:end]})
	return nil
}

// balanceTails keeps the tails of the newest tables in memory, up to Options.MemoryBytes.
// Open does not wait for it: a lookup without a tail is slower, but right.
func (e *Engine) balanceTails() {
	e.tailMutex.Lock()
	defer e.tailMutex.Unlock()
	view := e.AcquireView()
	defer view.Release()
	remainingBytes := e.options.MemoryBytes
	for _, listed := range view.tables {
		if remainingBytes -= listed.getTailBytes(); remainingBytes < 0 {
			listed.tail.Store(nil)
		} else if listed.tail.Load() == nil && e.background.Err() == nil {
			e.RecordFailure(listed.loadTail())
		}
	}
}
