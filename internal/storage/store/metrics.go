package store

import "time"

// Metrics are a store's gauges, and its counters since Open.
type Metrics struct {
	DiskBytes       uint64 // of the database, without snapshot files
	L0Sublevels     int
	FlushCount      uint64
	FlushDuration   time.Duration
	FlushBytes      uint64
	CompactionBytes uint64
}

// GetMetrics returns the current metrics, or zeros after Close.
func (s *Store) GetMetrics() Metrics {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if s.isClosed.Load() {
		return Metrics{}
	}
	database := s.database.Metrics()
	return Metrics{
		DiskBytes:       database.DiskSpaceUsage(),
		L0Sublevels:     int(database.Levels[0].Sublevels),
		FlushCount:      s.flushCount.Load(),
		FlushDuration:   time.Duration(s.flushDuration.Load()),
		FlushBytes:      s.deltaBytes.Load(),
		CompactionBytes: database.Total().TableBytesCompacted,
	}
}
