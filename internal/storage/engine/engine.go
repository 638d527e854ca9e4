// Package engine keeps sorted rows in immutable tables. It receives whole tables,
// and has no log or memtable: the store above it has both.
//
// Tables form sorted runs, and runs form tiers. Each tier has a cursor that sweeps
// the key space in a circle. A compaction step merges the few megabytes at the cursor
// from all runs of the tier into one table of the next tier, so a row is rewritten
// once per tier. The last tier is merged into the bottom run. journal/decisions/80 has the figures.
//
// Invariants:
//  1. For every key, an earlier run of layout.listRuns holds a newer write than a later one.
//  2. The manifest names only durable tables, and a table is removed only after a
//     durable manifest has ceased to name it.
//  3. A View never changes, and stays readable after its tables have been removed.
package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/fingerprint"
)

const directoryMode = 0o750

// Options configure an Engine.
type Options struct {
	FS vfs.FS
	// UnpacedFS is FS without a limit on writeback. Compactions use it while they
	// are far behind: slower WAL syncs cost less than a write stall.
	UnpacedFS vfs.FS
	// Governor gives the rate at which compactions reduce a backlog. It may be nil.
	Governor *pacing.Governor
	// MemoryBytes bounds the filters and indexes in memory, and then the fingerprints. The newest tables get each first.
	MemoryBytes int64
	// ReserveMemory, unless nil, receives the memory that all of them need, and returns a bound that replaces MemoryBytes.
	ReserveMemory func(neededBytes int64) int64
	// TailGate, unless nil, delays the loading of filters and indexes, and the compaction of a backlog, until it is closed. Deterministic ignores it.
	TailGate <-chan struct{}
	// FingerprintFiles, unless nil, keeps the fingerprints across restarts. The Engine is its only user until Close.
	FingerprintFiles *fingerprint.Directory
	Shape            Shape
	// ShortLivedKeysEnd bounds the keys that are few, and soon deleted. Steps merge them directly into
	// the bottom run, so that a scan of them passes no deleted rows beyond those of the first tier.
	ShortLivedKeysEnd []byte
	// Migrator, unless nil, lets Open and OpenView accept the directories of earlier releases.
	Migrator Migrator
	// VerifyUnhashedRows, unless nil, judges the rows if the manifest has no hash or a table has no hash tree. Open stores
	// the hash only after it has succeeded, so an interrupted call is repeated. It does not release the view.
	VerifyUnhashedRows func(view *View, isManifestHashed bool) error
	// Deterministic runs all work in the calling goroutine, without pacing.
	Deterministic bool
	Logger        *slog.Logger
}

// Engine is one directory of tables. One goroutine at a time changes it, and any number read.
type Engine struct {
	options   Options
	directory string
	current   atomic.Pointer[View]
	counters  counters
	rowFilter atomic.Pointer[RowFilter]

	fingerprints   fingerprintState
	unclaimedHints unclaimedHints
	width          widthSelector

	damage, writeFailure firstError

	// background ends at Close, which waits for workers, and for the servers that run until then.
	background       context.Context
	stopBackground   context.CancelFunc
	workers, servers sync.WaitGroup
	// tailMutex serializes balanceTails.
	tailMutex sync.Mutex
	// initialTailBytes counts down during the first call of loadTails.
	initialTailBytes atomic.Pointer[atomic.Int64]

	// mutex serializes changes of the layout, and guards the fields below.
	mutex      sync.Mutex
	lastNumber uint64
	sweeps     [maxTierCount]sweep
	// ingestInterval ended at ingestedAt. Both serve only to pace steps.
	ingestedAt     time.Time
	ingestInterval time.Duration
}

func newEngine(options Options, directory string) *Engine {
	options.UnpacedFS, options.Shape = cmp.Or(options.UnpacedFS, options.FS), cmp.Or(options.Shape, DefaultShape)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	e := &Engine{options: options, directory: directory}
	e.background, e.stopBackground = context.WithCancel(context.Background())
	e.fingerprints.requests, e.fingerprints.key = make(chan struct{}, 1), options.FingerprintFiles.GetHashKey()
	e.fingerprints.fileLimiter = newFingerprintFileLimiter()
	e.width.initialize(options.Shape)
	e.current.Store(e.newView(layout{}))
	return e
}

// Open opens the tables in directory, or creates it. It converts the directory of an earlier release, without rewriting a table.
// Corrupt or missing files give an error that wraps ErrDamaged.
func Open(options Options, directory string) (*Engine, error) {
	e := newEngine(options, directory)
	e.mutex.Lock()
	err := e.recoverDirectory()
	e.mutex.Unlock()
	if err = cmp.Or(e.GetWriteFailure(), err); err != nil {
		return nil, fmt.Errorf("open database %s: %w", directory, errors.Join(e.CheckError(err), e.Close()))
	}
	if !options.Deterministic {
		e.workers.Go(e.resumeBacklog)
		e.servers.Go(e.serveFingerprintRequests)
		e.servers.Go(e.serveWidthRequests)
	}
	return e, nil
}

// resumeBacklog continues the compactions that the previous process left, which an idle store would otherwise never do.
func (e *Engine) resumeBacklog() {
	e.waitForTailGate()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.startSteps()
}

func (e *Engine) recoverDirectory() error {
	isMigrated, err := e.loadLayout()
	if err != nil {
		return ClassifyParseError(err)
	}
	view := e.current.Load()
	needsHash := len(view.tables) > 0 && !view.layout.hasTablesHash()
	lacksHashTree := slices.ContainsFunc(view.tables, func(listed *table) bool { return listed.hashTree.root.BlockCount == 0 })
	if (needsHash || lacksHashTree) && e.options.VerifyUnhashedRows != nil {
		// This error may be a cancellation, which is no damage.
		if err := e.options.VerifyUnhashedRows(view, !needsHash); err != nil {
			return err
		}
	}
	if isMigrated || needsHash {
		// A store must open on a full disk to free space. Its old manifest stays valid, unlike a converted directory without one.
		if err := writeManifest(e.options.FS, e.directory, view.layout, e.lastNumber); err != nil && (isMigrated || !durable.IsDiskFull(err)) {
			return ClassifyParseError(err)
		}
	}
	if err := e.removeUnlistedFiles(); err != nil {
		return ClassifyParseError(err)
	}
	return nil
}

// loadLayout opens the stored tables and makes them the current view.
func (e *Engine) loadLayout() (isMigrated bool, err error) {
	fs := e.options.FS
	if err := durable.CreateDirectory(fs, e.directory, directoryMode); err != nil {
		return false, err
	}
	names, err := fs.List(e.directory)
	if err != nil {
		return false, err
	}
	hasTables := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, TableSuffix) })
	stored, lastNumber, isMigrated, err := e.readLayout()
	switch {
	case errors.Is(err, os.ErrNotExist) && !isMigrated && !hasTables:
		err = writeManifest(fs, e.directory, layout{}, 0)
	case err == nil:
		// A killed process may have left the manifest's directory entry unsynced.
		err = durable.SyncDirectory(fs, e.directory)
	}
	if err == nil && !stored.hasTablesHash() && e.options.Migrator != nil {
		err = e.options.Migrator.VerifyInventory(fs, e.directory, stored.describeInventory())
	}
	if err == nil {
		err = e.openTables(stored)
	}
	if err != nil {
		return false, err
	}
	if isMigrated {
		stored.measureRuns()
	}
	e.lastNumber = lastNumber
	e.width.resumeLayout(e.options.Shape, &stored)
	e.publishLayout(stored)
	return isMigrated, nil
}

// removeUnlistedFiles removes what a crash or a conversion has left. No step may be running.
func (e *Engine) removeUnlistedFiles() error {
	isListed := map[string]bool{ManifestName: true}
	for _, listed := range e.current.Load().tables {
		isListed[FormatTableName(listed.number)] = true
	}
	names, err := e.options.FS.List(e.directory)
	slices.Sort(names)
	for _, name := range names {
		if err == nil && !isListed[name] {
			err = e.options.FS.RemoveAll(e.options.FS.PathJoin(e.directory, name))
		}
	}
	return err
}

// Ingest adds the synced tables at paths as the newest run. They must be in key
// order and disjoint. The files are linked or copied, and never modified.
func (e *Engine) Ingest(paths ...string) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	err := e.GetWriteFailure()
	if err == nil {
		err = e.addRun(paths)
	}
	e.RecordFailure(err)
	return ClassifyError(err)
}

func (e *Engine) addRun(paths []string) error {
	added := run{}
	for _, path := range paths {
		number := e.allocateNumber()
		if err := vfs.LinkOrCopy(e.options.FS, path, e.getTablePath(number)); err != nil {
			return err
		}
		whole, err := e.openNewTable(number)
		if err != nil {
			return err
		}
		defer whole.table.releaseReference()
		added = added.appendSpan(whole)
	}
	next := e.current.Load().layout.cloneTiers()
	if len(next.listRuns()) == 0 {
		next.bottom = added.spans
		return e.commitLayout(next)
	}
	next.tiers[0].runs = slices.Insert(next.tiers[0].runs, 0, added)
	e.selectWidth(added.size.rowBytes)
	if err := e.commitLayout(next); err != nil {
		return err
	}
	e.ingestedAt, e.ingestInterval = time.Now(), time.Since(e.ingestedAt)
	e.grantCredit(0, added.size, &added)
	e.startSteps()
	return nil
}

func (e *Engine) allocateNumber() uint64 {
	e.lastNumber++
	return e.lastNumber
}

func (e *Engine) getTablePath(number uint64) string {
	return e.options.FS.PathJoin(e.directory, FormatTableName(number))
}

// commitLayout makes next durable and current, and removes the tables that it no longer uses.
// After an error either manifest may be durable, so the caller records a failure and removes nothing.
func (e *Engine) commitLayout(next layout) error {
	if err := durable.SyncDirectory(e.options.FS, e.directory); err != nil {
		return err
	}
	if err := writeManifest(e.options.FS, e.directory, next, e.lastNumber); err != nil {
		return err
	}
	for _, number := range e.publishLayout(next) {
		if err := e.options.FS.Remove(e.getTablePath(number)); err != nil {
			return err
		}
	}
	return nil
}

// publishLayout replaces the current view, and returns the numbers of the tables that have left it.
func (e *Engine) publishLayout(next layout) (obsoleteNumbers []uint64) {
	view := e.newView(next)
	view.index.copyFilters()
	e.updateToleratedRunCounts(&view.layout)
	previous := e.current.Swap(view)
	// A long scan may keep the previous view, which must not keep the memory of removed tails.
	previous.index.filters.Store(nil)
	defer previous.Release()
	isCurrent := make(map[*table]bool, len(view.tables))
	for _, listed := range view.tables {
		isCurrent[listed] = true
	}
	for _, listed := range previous.tables {
		if !isCurrent[listed] {
			listed.tail.Store(nil)
			listed.fingerprints.Store(nil)
			listed.isObsolete.Store(e.background.Err() == nil)
			listed.obsoleteBytes.Store(&e.counters.obsoleteBytes)
			e.counters.obsoleteBytes.Add(listed.fileBytes)
			obsoleteNumbers = append(obsoleteNumbers, listed.number)
		}
	}
	if e.options.Deterministic {
		e.balanceTails()
	} else if e.background.Err() == nil {
		e.workers.Go(e.balanceTails)
	}
	return obsoleteNumbers
}

// WriteCheckpoint creates the directory path with hard links to the current tables. Open and OpenView accept it.
func (e *Engine) WriteCheckpoint(path string) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	fs, view := e.options.FS, e.current.Load()
	err := fs.MkdirAll(path, directoryMode)
	for _, listed := range view.tables {
		if err == nil {
			err = vfs.LinkOrCopy(fs, listed.path, fs.PathJoin(path, FormatTableName(listed.number)))
		}
	}
	if err != nil {
		return e.CheckError(err)
	}
	return writeManifest(fs, path, view.layout, e.lastNumber)
}

// Close aborts the running compactions. A view that is still acquired stays readable.
func (e *Engine) Close() error {
	e.mutex.Lock()
	e.stopBackground()
	e.mutex.Unlock()
	e.servers.Wait()
	e.workers.Wait()
	e.current.Swap(e.newView(layout{})).Release()
	return nil
}
