package engine

import (
	"hubbard.example/ledgerkv/internal/base/diskread"
	"hubbard.example/ledgerkv/internal/base/host"
)

// ReadBatch lets several lookups wait for the disk together, and without a thread. A seek in a batch fails with
// host.ErrNotCached where it would wait. Its caller then calls Start, and repeats the seek after the completion.
// The repeated seek verifies the bytes like those of any other read. The caller holds the View until the completion.
type ReadBatch struct {
	// A ReadBatch is the context of its seeks.
	*readCounter
	diskread.Batch
}

func (b *ReadBatch) readRange(f *tableFile, buffer []byte, offset int64) error {
	isCopied, isListed := b.CopyRange(f.direct, buffer, offset)
	switch {
	case isCopied:
		return nil
	case isListed:
	case f.direct.IsCached(offset, len(buffer)):
		return f.readBlocking(buffer, offset)
	default:
		host.PageCacheMissCount.Add(1)
		b.AddRange(f.direct, offset, len(buffer))
	}
	return host.ErrNotCached
}
