package engine

import (
	"sync/atomic"
	"time"
)

// readCounter is the context of a read, which Pebble passes on to tableFile.ReadAt.
type readCounter struct {
	readBytes atomic.Uint64
}

func (*readCounter) Deadline() (time.Time, bool) { return time.Time{}, false }
func (*readCounter) Done() <-chan struct{}       { return nil }
func (*readCounter) Err() error                  { return nil }
func (*readCounter) Value(any) any               { return nil }

// finalRead is the context of a read of rows that are about to be replaced. It adds nothing to the page cache.
type finalRead struct{ *readCounter }

func (c *readCounter) countBytes(count int) { c.readBytes.Add(uint64(count)) }

type counters struct {
	lookups, scans, compactions readCounter
	seekCount, shortLivedBytes  atomic.Uint64
	tierBytes                   [maxTierCount]atomic.Uint64
	obsoleteBytes               atomic.Int64
	savedFingerprintBytes       atomic.Uint64
}

// Metrics are an Engine's gauges, and its counters since Open.
type Metrics struct {
	TableCount, RunCount, FirstTierRunCount int
	// NormalFirstTierRunCount is the most that FirstTierRunCount reaches while compactions keep up.
	NormalFirstTierRunCount int
	DiskBytes               uint64
	// ObsoleteBytes is the size of the removed tables that an earlier View keeps open.
	ObsoleteBytes uint64
	// UnmergedBytes is the size of the tables above the bottom run.
	UnmergedBytes uint64
	// TailBytes is the size of all indexes and filters, and ResidentTailBytes that of those in memory.
	TailBytes, ResidentTailBytes uint64
	// FingerprintBytes is the memory of the fingerprints. SavedFingerprintBytes counts what was written to their files.
	FingerprintBytes, SavedFingerprintBytes uint64
	// SeekCount is the number of tables that have answered a lookup, from a data block or a fingerprint.
	SeekCount uint64
	// The read bytes include those from the page cache.
	LookupReadBytes, ScanReadBytes, CompactionReadBytes uint64
	// CompactionBytes is the sum of what the steps of each tier have written, and those of the short-lived keys.
	CompactionBytes, ShortLivedCompactionBytes uint64
	TierCompactionBytes                        [maxTierCount]uint64
}

// GetMetrics never blocks.
func (e *Engine) GetMetrics() Metrics {
	view := e.current.Load()
	metrics := Metrics{
		TableCount: len(view.tables), RunCount: len(view.runs), FirstTierRunCount: view.layout.countFirstTierRuns(),
		NormalFirstTierRunCount: e.getNormalFirstTierRunCount(), SeekCount: e.counters.seekCount.Load(), ShortLivedCompactionBytes: e.counters.shortLivedBytes.Load(),
		LookupReadBytes: e.counters.lookups.readBytes.Load(), ScanReadBytes: e.counters.scans.readBytes.Load(),
		CompactionReadBytes: e.counters.compactions.readBytes.Load(), ObsoleteBytes: uint64(e.counters.obsoleteBytes.Load()),
		SavedFingerprintBytes: e.counters.savedFingerprintBytes.Load(),
	}
	metrics.CompactionBytes = metrics.ShortLivedCompactionBytes
	for tierIndex := range maxTierCount {
		metrics.TierCompactionBytes[tierIndex] = e.counters.tierBytes[tierIndex].Load()
		metrics.CompactionBytes += metrics.TierCompactionBytes[tierIndex]
	}
	bottomCount := len((&layout{bottom: view.layout.bottom}).listTables())
	for index, listed := range view.tables {
		metrics.DiskBytes += uint64(listed.fileBytes)
		metrics.TailBytes += uint64(listed.getTailBytes())
		metrics.FingerprintBytes += uint64(listed.fingerprints.Load().GetSizeBytes())
		if listed.tail.Load() != nil {
			metrics.ResidentTailBytes += uint64(listed.getTailBytes())
		}
		if index < len(view.tables)-bottomCount {
			metrics.UnmergedBytes += uint64(listed.fileBytes)
		}
	}
	return metrics
}

// CountDescriptors returns the number of files that the current tables keep open.
func (e *Engine) CountDescriptors() int {
	return len(e.current.Load().tables)
}
