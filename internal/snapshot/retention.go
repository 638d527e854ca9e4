package snapshot

import (
	"errors"
	"fmt"
	"os"
	"slices"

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

func (r Retention) retainsBase(index cluster.LogIndex) bool {
	return index == r.OldestBase.Index || index == r.NewestBase.Index
}

// Pin keeps the files of the retention that was last applied, and all later
// deltas and manifests, until release is called. Later bases expire as usual:
// together they would hold everything that compactions write. release is idempotent.
func (d *Directory) Pin() (pinned Retention, release func()) {
	d.retentionMutex.Lock()
	defer d.retentionMutex.Unlock()
	pin := new(d.retention)
	d.pins[pin] = true
	return *pin, func() {
		d.retentionMutex.Lock()
		defer d.retentionMutex.Unlock()
		delete(d.pins, pin)
	}
}

// ListRetained lists the files that a pin of retention keeps.
func (d *Directory) ListRetained(retention Retention) (Contents, error) {
	d.retentionMutex.Lock()
	defer d.retentionMutex.Unlock()
	contents, err := d.ListContents()
	deltaCount, manifestCount := d.countFilesBefore(contents, retention.OldestBase)
	return Contents{
		Bases:     slices.DeleteFunc(contents.Bases, func(index cluster.LogIndex) bool { return !retention.retainsBase(index) }),
		Deltas:    contents.Deltas[deltaCount:],
		Manifests: contents.Manifests[manifestCount:],
	}, err
}

// countFilesBefore counts the files that are not needed from base on.
func (d *Directory) countFilesBefore(contents Contents, base Point) (deltaCount, manifestCount int) {
	deltaCount, _ = slices.BinarySearch(contents.Deltas, base.Index+1)
	manifestCount, found := slices.BinarySearch(contents.Manifests, base.Version)
	if found && d.isManifestBefore(base.Version, base.Index) {
		manifestCount++
	}
	return deltaCount, manifestCount
}

// ApplyRetention removes the files that neither retention nor a pin keeps. It
// only renames a base, and reports whether RemoveExpiredBases has work. Nothing
// is synced: the next call repeats what a crash undoes.
func (d *Directory) ApplyRetention(retention Retention) (hasExpiredBases bool, err error) {
	d.retentionMutex.Lock()
	defer d.retentionMutex.Unlock()
	d.retention = retention
	contents, err := d.ListContents()
	if err != nil {
		return false, err
	}
	oldestBase := retention.OldestBase
	expiredBases := slices.DeleteFunc(contents.Bases, func(index cluster.LogIndex) bool { return index >= oldestBase.Index })
	for pin := range d.pins {
		expiredBases = slices.DeleteFunc(expiredBases, pin.retainsBase)
		if pin.OldestBase.Index < oldestBase.Index {
			oldestBase = pin.OldestBase
		}
	}
	deltaCount, manifestCount := d.countFilesBefore(contents, oldestBase)
	var names []string
	for _, version := range contents.Manifests[:manifestCount] {
		names = append(names, FormatManifestName(version))
	}
	for _, index := range contents.Deltas[:deltaCount] {
		names = append(names, FormatDeltaName(index))
	}
	if err := d.removeFiles(names); err != nil {
		return false, err
	}
	for _, index := range expiredBases {
		path := d.GetPath(FormatBaseName(index))
		if err := d.fs.Rename(path, path+expiredSuffix); err != nil {
			return false, fmt.Errorf("expire base %s: %w", path, err)
		}
	}
	return len(expiredBases)+len(contents.expiredNames) > 0, nil
}

// RemoveExpiredBases frees the bases that ApplyRetention has renamed, unless another call is doing so.
func (d *Directory) RemoveExpiredBases() error {
	if !d.removalMutex.TryLock() {
		return nil
	}
	defer d.removalMutex.Unlock()
	contents, err := d.ListContents()
	if err != nil {
		return err
	}
	return d.removeFiles(contents.expiredNames)
}

// isManifestBefore distinguishes a snapshot point from a later flush point of
// the same version, which a run of refusals produces.
func (d *Directory) isManifestBefore(version ledger.Version, index cluster.LogIndex) bool {
	manifest, err := d.ReadManifest(version)
	return err == nil && manifest.LogIndex < index
}

// ReplaceBase replaces the base at index with the directory that create makes,
// or removes it if create is nil. It adds no base that has expired.
func (d *Directory) ReplaceBase(index cluster.LogIndex, create func(temporaryPath string) error) error {
	name := FormatBaseName(index)
	added, removed := name+".new"+TemporarySuffix, name+".old"+TemporarySuffix
	err := d.removeFiles([]string{added, removed})
	if err == nil && create != nil {
		err = create(d.GetPath(added))
	}
	if err == nil {
		d.retentionMutex.Lock()
		if err = d.fs.Rename(d.GetPath(name), d.GetPath(removed)); errors.Is(err, os.ErrNotExist) {
			err = nil
		}
		if err == nil && create != nil && d.retention.retainsBase(index) {
			err = d.fs.Rename(d.GetPath(added), d.GetPath(name))
		}
		d.retentionMutex.Unlock()
	}
	if err = errors.Join(err, d.Sync(), d.removeFiles([]string{added, removed})); err != nil {
		return fmt.Errorf("replace base %s: %w", d.GetPath(name), err)
	}
	return nil
}
