package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Until an upgrade from release 0.1.0 is finalized, the directory must stay a Pebble
// database. Pebble then keeps the manifest and compacts, and all reads use a View of its tables.

const (
	databaseFormat       = pebble.FormatValueSeparation
	walSuffix            = ".log"
	ingestLinkSuffix     = ".ingest"
	manifestPrefix       = "MANIFEST-"
	manifestMarkerPrefix = "marker.manifest."
)

// pebbleDatabase is Pebble with its failures recorded, where its defaults would exit the process.
type pebbleDatabase struct {
	*pebble.DB
	engine *Engine
	// isClosing aborts the running compactions, which Close would wait for.
	isClosing       atomic.Bool
	isRefreshQueued atomic.Bool
}

func (e *Engine) openPebble(isReadOnly, mustExist bool) (_ *pebbleDatabase, err error) {
	opened := &pebbleDatabase{engine: e}
	options := newPebbleOptions(e.options.Deterministic || isReadOnly)
	// The threshold must stay below the run count at which GetIngestDelay delays writes.
	options.L0CompactionThreshold = options.L0CompactionThreshold * e.options.Shape.RunsPerTier / DefaultShape.RunsPerTier
	options.LBaseMaxBytes = e.scaleToShape(options.LBaseMaxBytes)
	for level, targetBytes := range options.TargetFileSizes {
		options.TargetFileSizes[level] = e.scaleToShape(targetBytes)
	}
	options.FS = &guardedFS{FS: e.options.FS, unpaced: e.options.UnpacedFS, database: opened, isReadOnly: isReadOnly}
	// Without its MANIFEST marker, Pebble would start empty and delete the tables.
	options.Logger, options.ReadOnly, options.ErrorIfNotExists = opened, isReadOnly, mustExist
	options.Experimental.CompactionScheduler = newCompactionScheduler()
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			e.RecordFailure(MarkDamage(fmt.Errorf("%s: %w", info.Path, info.Details)))
		},
		BackgroundError: e.RecordFailure,
		TableDeleted:    func(pebble.TableDeleteInfo) { opened.queueRefresh() },
	}
	opened.DB, err = pebble.Open(e.directory, options)
	return opened, err
}

func (e *Engine) scaleToShape(sizeBytes int64) int64 {
	return sizeBytes * e.options.Shape.StepBytes / DefaultShape.StepBytes
}

func (e *Engine) startPebble(names []string, hasTables bool) error {
	// Pebble creates empty WAL files even without a WAL. Replaying one makes Open
	// flush, and Open repeats a failed flush forever, as on a full disk.
	for _, name := range names {
		if strings.HasSuffix(name, walSuffix) || strings.HasSuffix(name, ingestLinkSuffix) {
			if err := e.options.FS.Remove(e.options.FS.PathJoin(e.directory, name)); err != nil {
				return err
			}
		}
	}
	opened, err := e.openPebble(false, hasTables)
	if err != nil {
		return err
	}
	e.pebble = opened
	// A checkpoint is valid only after this process has written a MANIFEST. Excising
	// a span outside every keyspace writes one, and unlike a flush it can fail.
	if err := opened.Excise(context.Background(), pebble.KeyRange{Start: []byte{0}, End: []byte{0, 0}}); err != nil {
		return err
	}
	return e.refreshFromPebble()
}

func (e *Engine) stopPebble() error {
	stopped := e.pebble
	if e.pebble = nil; stopped == nil {
		return nil
	}
	stopped.isClosing.Store(true)
	return stopped.Close()
}

func (e *Engine) ingestIntoPebble(paths []string) error {
	// Pebble removes its input, so it gets second links.
	linkPaths := make([]string, len(paths))
	for index, path := range paths {
		linkPaths[index] = e.options.FS.PathJoin(e.directory, fmt.Sprint(index, ingestLinkSuffix))
		// Pebble only logs a failure of that removal, so the name may still exist.
		if err := e.options.FS.RemoveAll(linkPaths[index]); err != nil {
			return err
		}
		if err := vfs.LinkOrCopy(e.options.FS, path, linkPaths[index]); err != nil {
			return err
		}
	}
	if err := e.pebble.Ingest(context.Background(), linkPaths); err != nil {
		return err
	}
	return e.refreshFromPebble()
}

// queueRefresh releases the tables that a compaction has removed, without waiting for the next ingest.
func (d *pebbleDatabase) queueRefresh() {
	if d.isRefreshQueued.Swap(true) {
		return
	}
	go func() {
		d.engine.mutex.Lock()
		defer d.engine.mutex.Unlock()
		if d.isRefreshQueued.Store(false); d.engine.pebble == d {
			d.engine.RecordFailure(d.engine.refreshFromPebble())
		}
	}()
}

func (e *Engine) refreshFromPebble() error {
	for previousFailure := ""; ; {
		listed, err := e.pebble.listLayout()
		if err == nil {
			err = e.openTables(listed)
		}
		if err == nil {
			e.publishLayout(listed)
			e.counters.compactionBytes.Store(e.pebble.Metrics().Total().TableBytesCompacted)
		}
		// Pebble may remove a table after listing it. One that is listed again is missing.
		if !errors.Is(err, os.ErrNotExist) || err.Error() == previousFailure {
			return err
		}
		previousFailure = err.Error()
	}
}

// listLayout makes L0 the first tier, the last level the bottom run, and those between the second tier.
func (d *pebbleDatabase) listLayout() (listed layout, err error) {
	levels, err := d.SSTables()
	if err != nil {
		return listed, fmt.Errorf("list tables: %w", err)
	}
	openTables := map[uint64]*table{}
	for _, opened := range d.engine.current.Load().tables {
		openTables[opened.number] = opened
	}
	for levelIndex, level := range levels {
		var runs []run
		for _, info := range level {
			if info.Virtual {
				return listed, fmt.Errorf("table %s is virtual, expected a physical table", info.FileNum)
			}
			number := uint64(info.BackingSSTNum)
			whole := span{cmp.Or(openTables[number], &table{number: number}), KeyRange{info.Smallest.UserKey, slices.Concat(info.Largest.UserKey, []byte{0})}}
			// Pebble lists L0 oldest first, and the other levels in key order.
			if len(runs) == 0 || runs[0].spans[len(runs[0].spans)-1].endsAfter(whole.Start) {
				runs = slices.Insert(runs, 0, run{})
			}
			runs[0].spans = append(runs[0].spans, whole)
		}
		if levelIndex == len(levels)-1 && len(runs) == 1 {
			listed.bottom = runs[0].spans
		} else {
			listed.tiers[min(levelIndex, 1)].runs = append(listed.tiers[min(levelIndex, 1)].runs, runs...)
		}
	}
	return listed, nil
}

func (e *Engine) readPebbleLayout() (layout, error) {
	opened, err := e.openPebble(true, true)
	if err != nil {
		return layout{}, err
	}
	listed, err := opened.listLayout()
	return listed, errors.Join(err, opened.Close())
}

// ConvertFromPebble takes over Pebble's tables, if it maintains the directory. It rewrites none, and reads continue meanwhile.
func (e *Engine) ConvertFromPebble() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.pebble == nil {
		return nil
	}
	err := cmp.Or(e.stopPebble(), e.GetWriteFailure())
	if err == nil {
		err = e.adoptPebbleTables()
	}
	e.RecordFailure(err)
	return ClassifyError(err)
}

func (e *Engine) adoptPebbleTables() error {
	listed, err := e.readPebbleLayout()
	if err == nil {
		err = e.openTables(listed)
	}
	if err != nil {
		return err
	}
	for _, level := range listed.tiers {
		for index := range level.runs {
			level.runs[index].size = level.runs[index].spans.sumSizes()
		}
	}
	for _, adopted := range listed.listTables() {
		e.lastNumber = max(e.lastNumber, adopted.number)
	}
	e.publishLayout(listed)
	if err := e.commitLayout(listed); err != nil {
		return err
	}
	return e.removeUnlistedFiles()
}

// Infof implements pebble.Logger.
func (d *pebbleDatabase) Infof(format string, arguments ...any) {
	d.engine.options.Logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Errorf implements pebble.Logger.
func (d *pebbleDatabase) Errorf(format string, arguments ...any) {
	d.engine.options.Logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf implements pebble.Logger. Pebble passes an error if a MANIFEST write
// failed. Any other call is a violated invariant, after which no read is trusted.
func (d *pebbleDatabase) Fatalf(format string, arguments ...any) {
	for _, argument := range arguments {
		if err, isError := argument.(error); isError {
			d.engine.RecordFailure(err)
			return
		}
	}
	d.engine.RecordFailure(MarkDamage(fmt.Errorf(format, arguments...)))
}
