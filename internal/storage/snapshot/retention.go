package snapshot

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// The Cadence of cluster versions 1 and 2.
const (
	BaseIntervalFlushes = 32
	BaseOverlapFlushes  = 8
)

// Cadence decides which flush points are bases. It must be equal on all replicas.
type Cadence struct {
	// IntervalFlushes is the number of flushes from one base to the next.
	IntervalFlushes uint64
	// OverlapFlushes is the number of flushes for which the previous base
	// is retained after a new one. At least that many deltas always exist.
	OverlapFlushes uint64
}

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
func (r Retention) AddFlush(point Point, cadence Cadence) Retention {
	r.FlushOrdinal++
	switch r.FlushOrdinal % cadence.IntervalFlushes {
	case 0:
		r.NewestBase = point
	case cadence.OverlapFlushes:
		r.OldestBase = r.NewestBase
	}
	return r
}

func (r Retention) retainsBase(index cluster.LogIndex) bool {
	return index == r.OldestBase.Index || index == r.NewestBase.Index
}

// Retained describes the files that ApplyRetention has left.
type Retained struct {
	Retention
	// FirstDelta is the index from which deltas are kept. Those through OldestBase are spare.
	FirstDelta cluster.LogIndex
}

// Pin keeps the files that are retained now, and all later deltas and
// manifests, until release is called. Later bases expire as usual: together
// they would hold everything that compactions write. release is idempotent, and
// reports whether retention has advanced, so that RemoveUnpinnedFiles has work.
func (d *Directory) Pin() (pinned Retained, release func() (isOutdated bool)) {
	d.retentionMutex.Lock()
	defer d.retentionMutex.Unlock()
	return d.retained, d.addPinLocked(new(d.retained))
}

// PinIncludingBase is Pin, but if only another pin still keeps the base at index, it keeps the files of that pin.
func (d *Directory) PinIncludingBase(index cluster.LogIndex) (pinned Retained, release func() (isOutdated bool)) {
	d.retentionMutex.Lock()
	defer d.retentionMutex.Unlock()
	pinned = d.retained
	for pin := range d.pins {
		if index < pinned.OldestBase.Index && pin.retainsBase(index) {
			pinned = *pin
		}
	}
	return pinned, d.addPinLocked(new(pinned))
}

// RestorePin is Pin for the result of an earlier process's call. It precedes ApplyRetention.
func (d *Directory) RestorePin(pinned Retained) (release func() (isOutdated bool)) {
	d.retentionMutex.Lock()
	defer d.retentionMutex.Unlock()
	return d.addPinLocked(&pinned)
}

func (d *Directory) addPinLocked(pin *Retained) (release func() (isOutdated bool)) {
	d.pins[pin] = true
	return func() bool {
		d.retentionMutex.Lock()
		defer d.retentionMutex.Unlock()
		wasPinned := d.pins[pin]
		delete(d.pins, pin)
		return wasPinned && (pin.OldestBase != d.retained.OldestBase || pin.FirstDelta != d.retained.FirstDelta)
	}
}

// ListPinned lists the files that a pin keeps.
func (d *Directory) ListPinned(pinned Retained) (Contents, error) {
	d.retentionMutex.Lock()
	defer d.retentionMutex.Unlock()
	contents, err := d.ListContents()
	return Contents{
		Bases:     slices.DeleteFunc(contents.Bases, func(index cluster.LogIndex) bool { return !pinned.retainsBase(index) }),
		Deltas:    contents.Deltas[countBelow(contents.Deltas, pinned.FirstDelta):],
		Manifests: contents.Manifests[d.countManifestsBefore(contents.Manifests, pinned.OldestBase):],
	}, err
}

func countBelow(indexes []cluster.LogIndex, limit cluster.LogIndex) int {
	count, _ := slices.BinarySearch(indexes, limit)
	return count
}

func (d *Directory) countManifestsBefore(versions []ledger.Version, base Point) int {
	count, found := slices.BinarySearch(versions, base.Version)
	if found && d.isManifestBefore(base.Version, base.Index) {
		count++
	}
	return count
}

// findFirstDelta returns the index from which the deltas through baseIndex fit into spareBytes.
func (d *Directory) findFirstDelta(deltas []cluster.LogIndex, baseIndex cluster.LogIndex, spareBytes int64) cluster.LogIndex {
	first := baseIndex + 1
	for position := countBelow(deltas, first) - 1; position >= 0 && spareBytes > 0; position-- {
		info, err := d.fs.Stat(d.GetPath(FormatDeltaName(deltas[position])))
		if err != nil || info.Size() > spareBytes {
			break
		}
		first, spareBytes = deltas[position], spareBytes-info.Size()
	}
	return first
}

// getOldestBaseLocked returns the oldest base that is retained or pinned.
func (d *Directory) getOldestBaseLocked() Point {
	oldest := d.retained.OldestBase
	for pin := range d.pins {
		if pin.OldestBase.Index < oldest.Index {
			oldest = pin.OldestBase
		}
	}
	return oldest
}

func (d *Directory) removeDeltasBelow(deltas []cluster.LogIndex, limit cluster.LogIndex) error {
	var names []string
	for _, index := range deltas[:countBelow(deltas, limit)] {
		names = append(names, FormatDeltaName(index))
	}
	return d.removeFiles(names)
}

// RemoveSpareDeltas removes the deltas that no retained or pinned base needs.
func (d *Directory) RemoveSpareDeltas() error {
	d.retentionMutex.Lock()
	defer d.retentionMutex.Unlock()
	contents, err := d.ListContents()
	if err != nil {
		return err
	}
	return d.removeDeltasBelow(contents.Deltas, d.getOldestBaseLocked().Index+1)
}

// ApplyRetention removes the files that neither retention nor a pin keeps, but
// for spareBytes of the newest deltas. It only renames a base, and reports whether
// RemoveExpiredBases has work. Nothing is synced: the next call repeats what a crash undoes.
func (d *Directory) ApplyRetention(retention Retention, spareBytes int64) (hasExpiredBases bool, err error) {
	d.retentionMutex.Lock()
	defer d.retentionMutex.Unlock()
	contents, err := d.ListContents()
	if err != nil {
		return false, err
	}
	d.retained = Retained{Retention: retention, FirstDelta: d.findFirstDelta(contents.Deltas, retention.OldestBase.Index, spareBytes)}
	return d.removeExpiredLocked(contents)
}

// ListExpiredNames returns the bases and the deltas that only a pin keeps.
func (d *Directory) ListExpiredNames() (names []string, err error) {
	d.retentionMutex.Lock()
	defer d.retentionMutex.Unlock()
	contents, err := d.ListContents()
	for _, index := range contents.Bases[:countBelow(contents.Bases, d.retained.OldestBase.Index)] {
		names = append(names, FormatBaseName(index))
	}
	for _, index := range contents.Deltas[:countBelow(contents.Deltas, d.retained.FirstDelta)] {
		names = append(names, FormatDeltaName(index))
	}
	return names, err
}

// RemoveUnpinnedFiles repeats the last ApplyRetention, after a pin has ended.
func (d *Directory) RemoveUnpinnedFiles() (hasExpiredBases bool, err error) {
	d.retentionMutex.Lock()
	defer d.retentionMutex.Unlock()
	contents, err := d.ListContents()
	if err != nil {
		return false, err
	}
	return d.removeExpiredLocked(contents)
}

// ExpiryError reports a failed removal of expired files. Nothing needs any of them, so they may be given up without another copy.
type ExpiryError struct {
	// Names are the entries of the directory that were due for removal.
	Names []string
	Err   error
}

func (e *ExpiryError) Error() string { return e.Err.Error() }

func (e *ExpiryError) Unwrap() error { return e.Err }

func (d *Directory) removeExpiredLocked(contents Contents) (hasExpiredBases bool, err error) {
	retention, firstDelta := d.retained.Retention, d.retained.FirstDelta
	expiredBases := contents.Bases[:countBelow(contents.Bases, retention.OldestBase.Index)]
	for pin := range d.pins {
		expiredBases, firstDelta = slices.DeleteFunc(expiredBases, pin.retainsBase), min(firstDelta, pin.FirstDelta)
	}
	var names []string
	defer func() {
		if err == nil {
			return
		}
		for _, index := range expiredBases {
			names = append(names, FormatBaseName(index))
		}
		for _, index := range contents.Deltas[:countBelow(contents.Deltas, firstDelta)] {
			names = append(names, FormatDeltaName(index))
		}
		err = &ExpiryError{Names: append(names, contents.expiredNames...), Err: err}
	}()
	for _, version := range contents.Manifests[:d.countManifestsBefore(contents.Manifests, d.getOldestBaseLocked())] {
		names = append(names, FormatManifestName(version))
	}
	if err := errors.Join(d.removeFiles(names), d.removeDeltasBelow(contents.Deltas, firstDelta)); err != nil {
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
	if err := d.removeFiles(contents.expiredNames); err != nil {
		return &ExpiryError{Names: contents.expiredNames, Err: err}
	}
	return nil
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
		if err == nil && create != nil && d.retained.retainsBase(index) {
			err = d.fs.Rename(d.GetPath(added), d.GetPath(name))
		}
		d.retentionMutex.Unlock()
	}
	if err = errors.Join(err, d.Sync(), d.removeFiles([]string{added, removed})); err != nil {
		return fmt.Errorf("replace base %s: %w", d.GetPath(name), err)
	}
	return nil
}
