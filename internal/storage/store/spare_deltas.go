package store

import (
	"slices"
	"sync"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// Spare deltas precede the oldest base. No snapshot needs them: they save a
// peer that was down for longer than the WAL covers from copying the whole store.

const (
	// The spare deltas of a large store may take a sixteenth of its size.
	spareShareDivisor = 16
	// A store smaller than spareThresholdBytes is copied in seconds, and has none.
	spareThresholdBytes = 1 << 30
)

func (s *Store) getSpareDeltaBytes() int64 {
	if s.options.SpareDeltaBytes != 0 {
		return s.options.SpareDeltaBytes
	}
	return max(int64(s.database.GetMetrics().DiskBytes)-spareThresholdBytes, 0) / spareShareDivisor
}

// spareDeltaCache saves each listing from reading a thousand files.
type spareDeltaCache struct {
	mutex  sync.Mutex
	deltas map[cluster.LogIndex]DeltaFile
}

// listSpareDeltas returns the longest chain of indexes that is readable and ends at baseIndex.
func (p *Pin) listSpareDeltas(indexes []cluster.LogIndex, baseIndex cluster.LogIndex) (chain []DeltaFile) {
	cache := &p.store.spareDeltas
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	described := map[cluster.LogIndex]DeltaFile{}
	for _, index := range slices.Backward(indexes) {
		delta, err := cache.deltas[index], error(nil)
		if delta.Name == "" {
			delta, err = p.describeDelta(index)
		}
		if err != nil || index != baseIndex {
			break
		}
		chain, described[index], baseIndex = append(chain, delta), delta, delta.PreviousIndex
	}
	cache.deltas = described
	slices.Reverse(chain)
	return chain
}

// RemoveSpareDeltas removes the spare deltas, even pinned ones, since one may be damaged.
func (s *Store) RemoveSpareDeltas() error {
	return s.snapshots.RemoveSpareDeltas()
}
