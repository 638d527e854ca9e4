package store

import (
	"time"

	"hubbard.example/ledgerkv/internal/base/diskread"
	"hubbard.example/ledgerkv/internal/storage/engine"
)

// Metrics are a store's gauges, and its counters since Open.
type Metrics struct {
	engine.Metrics
	FlushCount    uint64
	FlushDuration time.Duration
	FlushBytes    uint64
}

// GetMetrics never blocks. After Close the gauges are zero.
func (s *Store) GetMetrics() Metrics {
	return Metrics{Metrics: s.database.GetMetrics(), FlushCount: s.flushCount.Load(), FlushDuration: time.Duration(s.flushDuration.Load()), FlushBytes: s.deltaBytes.Load()}
}

// CountDescriptors returns the most files that the tables keep open: one each for
// lookups, one for a reader of an earlier state, and those of direct reads. It never blocks.
func (s *Store) CountDescriptors() int {
	return 2*s.database.CountDescriptors() + diskread.CountDescriptors()
}
