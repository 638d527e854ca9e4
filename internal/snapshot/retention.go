package snapshot

import (
	"sync"

	"hubbard.example/ledgerkv/internal/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// BaseIntervalFlushes is the number of flushes from one base to the next.
	BaseIntervalFlushes = 32
	// BaseOverlapFlushes is the number of flushes for which the previous base
	// is retained after a new one. At least that many deltas always exist.
	BaseOverlapFlushes = 8
)

// Point is a flush point. The zero value stands for the empty store.
type Point struct {
	Index   cluster.LogIndex
	Version ledger.Version
}

// Retention names the bases to keep. It is a function of the log alone.
type Retention struct {
	FlushOrdinal uint64 // the number of flush points so far
	NewestBase   Point
	OldestBase   Point
}

// AddFlush returns the retention after the next flush point.
func (r Retention) AddFlush(point Point) Retention {
	r.FlushOrdinal++
	switch r.FlushOrdinal % BaseIntervalFlushes {
	case 0:
		r.NewestBase = point
	case BaseOverlapFlushes:
		r.OldestBase = r.NewestBase
	}
	return r
}

// Pin suspends ApplyRetention until release is called. release is idempotent.
func (d *Directory) Pin() (release func()) {
	d.addPins(1)
	return sync.OnceFunc(func() { d.addPins(-1) })
}

func (d *Directory) addPins(count int) {
	d.retentionMutex.Lock()
	defer d.retentionMutex.Unlock()
	d.pinCount += count
}

// ApplyRetention removes every file that describes a state before the oldest
// base, unless d is pinned. The removals are not synced: the next call repeats
// any that a crash undoes.
func (d *Directory) ApplyRetention(retention Retention) error {
	d.retentionMutex.Lock()
	defer d.retentionMutex.Unlock()
	if d.pinCount > 0 {
		return nil
	}
	contents, err := d.ListContents()
	if err != nil {
		return err
	}
	var names []string
	for _, version := range contents.Manifests {
		if version < retention.OldestBase.Version || version == retention.OldestBase.Version && d.isManifestBefore(version, retention.OldestBase.Index) {
			names = append(names, FormatManifestName(version))
		}
	}
	for _, index := range contents.Bases {
		if index < retention.OldestBase.Index {
			names = append(names, FormatBaseName(index))
		}
	}
	for _, index := range contents.Deltas {
		if index <= retention.OldestBase.Index {
			names = append(names, FormatDeltaName(index))
		}
	}
	return d.removeFiles(names)
}

// isManifestBefore distinguishes a snapshot point from a later flush point of
// the same version, which a run of refusals produces.
func (d *Directory) isManifestBefore(version ledger.Version, index cluster.LogIndex) bool {
	manifest, err := d.ReadManifest(version)
	return err == nil && manifest.LogIndex < index
}
