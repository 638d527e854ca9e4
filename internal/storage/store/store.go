// Package store holds the committed state of one replica: keys, the request
// table and the terms of committed versions.
//
// Committed batches go into a memtable. At a flush point the memtable is frozen,
// sorted, written as one table (the delta), and ingested into the engine, which
// receives no other write.
//
// Invariants:
//  1. Flush points depend only on the log, which also selects the cluster version and its parameters.
//  2. The on-disk store is always exactly at a flush point. After a restart the
//     caller replays the log from GetPosition.
//  3. A frozen memtable stays readable until its delta has been ingested.
//  4. Readers see a batch's keys, decisions and position atomically.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/filehashes"
	"hubbard.example/ledgerkv/internal/storage/fingerprint"
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/internal/storage/migrate"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

const lockFileName = "store.lock"

const defaultCacheBytes = 512 << 20

// Options configure a store. DataDirectory and Genesis are required.
type Options struct {
	FS            vfs.FS
	DataDirectory string
	Genesis       *ledger.Genesis
	// NextGenesis, unless nil, continues the ledger of Genesis. Open discards the delta of a StartLedger for it that a crash
	// interrupted, which neither genesis could open. The caller repeats that call.
	NextGenesis *ledger.Genesis
	// CacheBytes bounds the tables' indexes and Bloom filters in memory.
	// Zero selects 512 MiB.
	CacheBytes int64
	// ReserveCache, if set, replaces CacheBytes; see engine.Options.ReserveMemory.
	ReserveCache func(neededBytes int64) int64
	// Secret, if set, lets the store keep its fingerprints across restarts. It must not be stored in DataDirectory.
	Secret []byte
	// FlushBytes overrides the cluster version's parameter in a test. It must be equal on all replicas.
	FlushBytes int
	// SpareDeltaBytes bounds the deltas that are kept from before the oldest base.
	// Zero selects a share of a large store.
	SpareDeltaBytes int64
	// RequestLimits is an override like FlushBytes.
	RequestLimits requesttable.Limits
	Logger        *slog.Logger
	// OmitsRequestTable leaves the request table on disk, since it is otherwise
	// loaded at Open and after each ApplyDeltas. ApplyEntry, GetOutcome
	// and GetMetrics must then not be called.
	OmitsRequestTable bool
	// HasVerifiedDeltas is set if the caller of ApplyDeltas or Rebuild has called VerifyDelta for each file.
	HasVerifiedDeltas bool
	// CheckCancellation, if set, is called before each delta and while it waits for compactions. Its error ends the work.
	CheckCancellation func() error
	// OpenThrottle, if set, is called while Open verifies a store whose tables have no hash. Its error ends Open.
	OpenThrottle pacing.Throttle
	// OnUnhashedTables, if set, is called before that verification, after which Open hashes the tables as they are. Its error ends Open.
	OnUnhashedTables func() error
	// IsDigestMismatchRecorded lets Open accept such a store although it would fail with a DigestMismatchError.
	// The caller has recorded that error, and serves no row until the voters have confirmed the state.
	IsDigestMismatchRecorded bool
	// WorkerCount bounds the concurrent calls of RunTasks. Zero selects a count for a node that serves.
	WorkerCount int
	// Deterministic compacts within each flush, without goroutines or pacing, for the simulator.
	Deterministic bool
	// DatabaseFS, if set, is the view of FS that the engine uses.
	DatabaseFS vfs.FS
	// UnpacedFS, if set, is DatabaseFS without a limit on writeback. Compactions
	// use it while they are far behind: slower WAL syncs cost less than a write stall.
	UnpacedFS vfs.FS
	// Governor, if set, limits the rate at which compactions reduce a backlog.
	Governor *pacing.Governor
	// SystemObserver, if set, is called by Open and by ApplyEntry.
	SystemObserver SystemObserver
	// Shape, if set, lets a test or a benchmark give a small store the tiers of a large one.
	Shape engine.Shape

	// hasVerifiedBase is set while a rebuild opens its links to a base, which its caller has verified.
	hasVerifiedBase bool
}

func (o Options) applyDefaults() Options {
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.DatabaseFS = cmp.Or(o.DatabaseFS, o.FS)
	o.UnpacedFS = cmp.Or(o.UnpacedFS, o.DatabaseFS)
	o.CacheBytes = cmp.Or(o.CacheBytes, defaultCacheBytes)
	o.Shape = cmp.Or(o.Shape, engine.DefaultShape)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	return o
}

func (o Options) getEngineOptions() engine.Options {
	return engine.Options{
		FS: o.DatabaseFS, UnpacedFS: o.UnpacedFS, MemoryBytes: o.CacheBytes, Shape: o.Shape, Deterministic: o.Deterministic, Logger: o.Logger,
		ReserveMemory: o.ReserveCache, Governor: o.Governor, ShortLivedKeysEnd: (keyspacePages + 1).encodeKey(nil),
		Migrator: migrate.Migrator{SequenceKey: keyspaceMetadata.encodeKey(nil), DecodeSequence: o.decodeLogIndex, Deterministic: o.Deterministic},
	}
}

// decodeLogIndex implements migrate.Migrator.DecodeSequence for the metadata row.
func (o Options) decodeLogIndex(value []byte) (index uint64, isValid bool) {
	point, err := decodeMetadata(value, o.Genesis.LedgerID)
	return uint64(point.Log.Index), err == nil
}

func (o Options) getPath(name string) string {
	return o.FS.PathJoin(o.DataDirectory, name)
}

// Store is the committed state. One goroutine applies entries, one writes
// flushes, and any number read. Byte slices that it returns must not be modified.
type Store struct {
	// rules is the result of GetRules.
	rules atomic.Pointer[[]byte]

	options       Options
	directoryLock io.Closer
	snapshots     *snapshot.Directory
	database      *engine.Engine
	scanner       *liverows.Scanner
	largeRows     liverows.LargeRowIndex
	spareDeltas   spareDeltaCache

	// Lock order: scrubMutex or exportMutex, databaseMutex, fileHashesMutex, that of scanner, mutex.
	scrubMutex, exportMutex sync.Mutex
	// databaseMutex is held shared while database is used, and exclusively to
	// close it or to move it past the applied position.
	databaseMutex sync.RWMutex
	isClosed      atomic.Bool
	isStopping    atomic.Bool
	// flushCount and flushDuration, in nanoseconds, are those of WriteFlush.
	deltaBytes, flushCount, flushDuration atomic.Uint64
	// flushLoad and lastDeltaAt belong to the goroutine that adds deltas.
	flushLoad   flushLoad
	lastDeltaAt time.Time
	// removals counts the goroutines that remove expired bases.
	removals     sync.WaitGroup
	restoredPins atomic.Pointer[map[string]*Pin]
	// readerCount numbers the directories of state readers and of rekeyings.
	readerCount atomic.Uint64
	// scanStateBytes counts each open scan state as a copy of the store, since its tables outlast their links.
	scanStateBytes atomic.Int64
	// scrubbed is the result of the last VerifyDigest that succeeded, or nil.
	scrubbed atomic.Pointer[HashedState]

	// fileHashesMutex guards fileHashes and areFileHashesStored, which is true if both copies hold them.
	fileHashesMutex     sync.Mutex
	fileHashes          filehashes.List
	areFileHashesStored bool

	// mutex is never held during I/O. Only the apply goroutine modifies applied,
	// active and requests, so it reads them without the lock.
	mutex         sync.RWMutex
	applied       progress
	active        *memtable.Table
	frozen        []*memtable.Table // oldest first
	requests      *requesttable.Table
	durable       metadata
	systemVersion atomic.Uint64
	// refusalIndex is nil except around the calls of ExportRefusals. It is read and replaced under mutex.
	refusalIndex *refusalIndex
	// visible is replaced under mutex, and read without it.
	visible atomic.Pointer[visibleState]
	// rekeying is nil except around the upgrade to cluster version 3. It is replaced while mutex is held, also for reading.
	rekeying atomic.Pointer[rekeying]

	// Owned by the apply goroutine.
	lastFlush      metadata
	unflushedBytes int
	staged         stagedBatch
}

// Open opens the store in options.DataDirectory, or creates an empty one.
// Corrupt or missing files give an error that wraps ErrDamaged.
func Open(options Options) (*Store, error) {
	return openLocked(options, func(Options) error { return nil })
}

// openLocked locks the data directory, calls prepare, and opens the store.
func openLocked(options Options, prepare func(Options) error) (*Store, error) {
	options = options.applyDefaults()
	if err := durable.CreateDirectoryIfMissing(options.FS, options.DataDirectory, directoryMode); err != nil {
		return nil, err
	}
	directoryLock, err := options.FS.Lock(options.getPath(lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock store in %s (is another process using it?): %w", options.DataDirectory, err)
	}
	store := &Store{
		options:       options,
		directoryLock: directoryLock,
		snapshots:     snapshot.NewDirectory(options.FS, options.getPath(datadir.SnapshotsDirectoryName)),
	}
	store.scanner = liverows.NewScanner(scanSource{store})
	if err = finishRebuild(options); err == nil {
		err = prepare(options)
	}
	if err == nil {
		err = store.recoverFiles()
	}
	if err == nil {
		err = store.reportStoredSystemKeys()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open store in %s: %w", options.DataDirectory, err), store.Close())
	}
	return store, nil
}

// recoverFiles opens the database and completes a flush that a crash interrupted.
func (s *Store) recoverFiles() (err error) {
	if err := durable.CreateDirectoryIfMissing(s.options.FS, s.options.getPath(datadir.SnapshotsDirectoryName), directoryMode); err != nil {
		return err
	}
	if err := errors.Join(s.snapshots.RemoveTemporaryFiles(), s.restorePins(),
		s.options.FS.RemoveAll(s.options.getPath(readersDirectoryName)), s.options.FS.RemoveAll(s.options.getPath(rekeyDirectoryName))); err != nil {
		return err
	}
	// The node needs the request table to serve at all, and gigabytes of filters would slow its loading.
	engineOptions, recovered := s.options.getEngineOptions(), make(chan struct{})
	defer close(recovered)
	engineOptions.TailGate = recovered
	if len(s.options.Secret) > 0 {
		engineOptions.FingerprintFiles = fingerprint.OpenDirectory(s.options.FS, s.options.getPath(datadir.FingerprintsDirectoryName), s.options.Secret)
	}
	if !s.options.hasVerifiedBase {
		engineOptions.VerifyUnhashedRows = s.verifyUnhashedRows
	}
	if s.database, err = engine.Open(engineOptions, s.options.getPath(datadir.StoreDirectoryName)); err != nil {
		return err
	}
	view := s.database.AcquireView()
	s.durable, err = readMetadata(view, s.options.Genesis)
	if view.Release(); err != nil {
		return s.database.CheckError(err)
	}
	if err := s.loadFileHashes(); err != nil {
		return err
	}
	if err := s.maintainSnapshots(true); err != nil {
		return err
	}
	// A node must open its store to free space, and the next flush repeats this call.
	if err := s.updateFileHashes(); err != nil && !durable.IsDiskFull(err) {
		return err
	}
	if err := s.ingestPendingDelta(); err != nil {
		return err
	}
	return s.loadDurableState()
}

// ingestPendingDelta ingests a delta that was complete at the crash. Flushes
// are sequential, so a second such delta means that the database lost data.
func (s *Store) ingestPendingDelta() error {
	contents, err := s.snapshots.ListContents()
	if err != nil {
		return err
	}
	pending := selectAfter(contents.Deltas, s.durable.Log.Index)
	if len(pending) == 0 {
		return nil
	}
	path := s.snapshots.GetPath(snapshot.FormatDeltaName(pending[0]))
	delta, err := verifyDeltaFile(s.options, path, nil)
	if next := s.options; errors.Is(err, ErrIncompatible) && next.NextGenesis != nil && len(pending) == 1 {
		next.Genesis = next.NextGenesis
		if started, nextErr := verifyDeltaFile(next, path, nil); nextErr == nil && started.previousIndex == s.durable.Log.Index {
			return errors.Join(s.options.FS.Remove(path), s.snapshots.Sync())
		}
	}
	if err != nil {
		return err
	}
	if len(pending) > 1 || delta.previousIndex != s.durable.Log.Index {
		return fmt.Errorf("%w: database is at log index %d, but deltas reach log index %d", ErrDamaged, s.durable.Log.Index, pending[len(pending)-1])
	}
	return s.commitDelta(delta)
}

// loadDurableState resets everything in memory to the on-disk flush point.
func (s *Store) loadDurableState() error {
	requests, err := s.loadRequestTable()
	if err != nil {
		return fmt.Errorf("load request table: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applied, s.active, s.requests = s.durable.progress, memtable.NewTable(s.durable.LastID.Version, 0), requests
	s.publishStateLocked()
	s.lastFlush, s.unflushedBytes, s.refusalIndex = s.durable, 0, nil
	s.systemVersion.Store(uint64(s.durable.LastID.Version))
	return nil
}

// Close waits for calls in progress and releases the files. It writes nothing:
// entries after the durable index are replayed from the log.
func (s *Store) Close() (err error) {
	if s.isClosed.Swap(true) {
		return nil
	}
	// The scan of a rekeying takes databaseMutex, and a flush reads its index under that lock.
	if r := s.rekeying.Load(); r != nil {
		<-r.scanned
	}
	s.scrubMutex.Lock()
	defer s.scrubMutex.Unlock()
	s.databaseMutex.Lock()
	defer s.databaseMutex.Unlock()
	s.discardRekeying()
	s.removals.Wait()
	if s.database != nil {
		err = s.database.Close()
	}
	if err = errors.Join(err, s.directoryLock.Close()); err != nil {
		return fmt.Errorf("close store in %s: %w", s.options.DataDirectory, err)
	}
	return nil
}

// checkUsable returns the reason, if any, why the store must not answer.
func (s *Store) checkUsable() error {
	if s.isClosed.Load() {
		return ErrClosed
	}
	return s.GetDamage()
}

// GetDamage returns the first damage found in the database, or nil. After
// damage, every read and flush fails with it.
func (s *Store) GetDamage() error {
	return s.database.GetDamage()
}

// GetWriteFailure returns the first failed write of the database, or nil. It may
// be a background compaction's; the next flush fails with it.
func (s *Store) GetWriteFailure() error {
	return s.database.GetWriteFailure()
}

// GetPendingFilterBytes returns the size of the filters and indexes that the store has yet to load after Open.
func (s *Store) GetPendingFilterBytes() int64 {
	return s.database.GetPendingTailBytes()
}

// GetPosition returns the position after the last applied entry.
func (s *Store) GetPosition() Position {
	return s.visible.Load().Position
}

func (s *Store) getDurableMetadata() metadata {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.durable
}

// GetDurableIndex returns the log index through which no replay is needed.
func (s *Store) GetDurableIndex() cluster.LogIndex {
	return s.getDurableMetadata().Log.Index
}

// GetDurableRoot returns the last version and the tree root at the durable
// index. It reports false before the first flush.
func (s *Store) GetDurableRoot() (ledger.Version, ledger.Hash, bool) {
	durable := s.getDurableMetadata()
	return durable.LastID.Version, durable.root, durable.retention.FlushOrdinal > 0
}
