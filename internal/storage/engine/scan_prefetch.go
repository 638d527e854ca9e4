package engine

import (
	"bytes"
	"context"
	"time"

	"hubbard.example/ledgerkv/internal/base/host"
)

// A seek that takes minUncachedSeekTime has probably waited for the disk.
const minUncachedSeekTime = 50 * time.Microsecond

// addRunsOfScan seeks in every run. Once a seek has waited for the disk, it requests the blocks of the others together.
func (i *Iterator) addRunsOfScan(runs []spanList, keys KeyRange) {
	firstKey := keys.Start
	if i.isReverse {
		firstKey = keys.End
	}
	startTime, previousTime, hasPrefetched := time.Now(), time.Duration(0), false
	for age, spans := range runs {
		if i.addRun(age, spans, keys); hasPrefetched {
			continue
		}
		elapsed := time.Since(startTime)
		if hasPrefetched, previousTime = elapsed-previousTime >= minUncachedSeekTime, elapsed; hasPrefetched {
			for _, later := range runs[age+1:] {
				later.prefetchBlock(firstKey)
			}
		}
	}
}

// prefetchBlock starts to read the data block at key into the page cache, if its table's index is in memory. The later read reports any error.
func (l spanList) prefetchBlock(key []byte) {
	if l = l.skipBefore(key); len(l) == 0 || bytes.Compare(key, l[0].Start) < 0 {
		return
	}
	listed := l[0].table
	reader, isPaged := listed.reader.(*pagedReader)
	if !isPaged || listed.direct == nil || listed.tail.Load() == nil {
		return
	}
	cursor := reader.newCursor(context.Background(), KeyRange{Start: key})
	if block, found, _ := cursor.findNextBlock(); found && block.SizeBytes <= maxSharedBlockBytes {
		host.PrefetchPages(listed.descriptor, block.Offset, block.SizeBytes+blockTagBytes)
	}
	_ = cursor.closeCursor() // The cursor is only read.
}
