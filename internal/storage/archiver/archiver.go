// Package archiver is the background work with which one node keeps its ledger's sealed chunks and periodic snapshots
// in the archive: it uploads, attests, inspects and scrubs them, and prunes the local chunks. Package archive has the format.
//
// Invariants:
//  1. Only chunks that a majority-signed checkpoint covers are archived, so a
//     diverged replica cannot claim a name.
//  2. A local chunk is deleted only just after this node has read its archived copy, and
//     found the content that its own attestation describes.
//  3. A byte read for the node is used only after the chunk store has authenticated it.
//  4. No commit, start or shutdown waits for the archive. Its lag only lowers the rate of bulk writes.
//  5. A node adds only to an archive that ends with its own history, and prunes
//     only while its listings show every earlier record.
//  6. Work is scheduled by the monotonic clock. A stored wall time can make it
//     early, and never late by more than one interval.
//  7. A new chunk appears only after its predecessor.
package archiver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/lru"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	defaultPollInterval = time.Second
	// The other delays are multiples of the poll interval.
	maxRetryPolls   = 16
	alarmRetryPolls = 30
	takeoverPolls   = 15
	// ticksPerPoll divides the poll interval for the tasks on which the lag depends.
	ticksPerPoll = 5

	// maxAlarmCount stops the work that would raise more.
	maxAlarmCount = 100
)

// Options configures an Archiver.
type Options struct {
	Bucket objectstore.Bucket
	// Location names Bucket in the status and in the progress file.
	Location string
	// Endpoint is the URL of Bucket's server for the progress file, and empty for a directory.
	Endpoint      string
	FS            vfs.FS
	DataDirectory string
	Genesis       *ledger.Genesis
	Signer        *ledger.Signer
	// RetentionBytes of sealed chunks stay local, rounded up to whole chunks.
	RetentionBytes int64
	// IsDiskLow, unless nil, suspends the retention while it returns true.
	IsDiskLow        func() bool
	SnapshotInterval time.Duration
	// SnapshotCount is the number of archived snapshots to keep, at least 2.
	SnapshotCount int
	// MaxLag is the time within which a committed record and its checkpoint are archived.
	MaxLag time.Duration
	// LimitBulkWrites, unless nil, receives the rate of bulk writes at which MaxLag holds. It may be +Inf.
	LimitBulkWrites func(bytesPerSecond float64)
	// UploadMemoryBytes bounds the buffers of concurrent uploads of chunks. One upload is always allowed.
	UploadMemoryBytes int64
	// AcceptedLossVersion ends the records that the archive need not hold.
	AcceptedLossVersion ledger.Version
	// SetScrubRate receives the rate of TransferScrub at which the pass ends within scrubInterval.
	SetScrubRate func(bytesPerSecond float64)
	// NewThrottle returns a Throttle, for one goroutine, that fails when ctx ends.
	NewThrottle func(ctx context.Context, transfer Transfer) pacing.Throttle
	// PollInterval is the time between checks for work. The default is 1 s.
	PollInterval time.Duration
	Logger       *slog.Logger
}

// Transfer is a kind of traffic.
type Transfer string

// The kinds of traffic.
const (
	TransferChunk       Transfer = "chunk"
	TransferAttestation Transfer = "attestation"
	TransferIncrement   Transfer = "increment"
	TransferSnapshot    Transfer = "snapshot"
	TransferPrune       Transfer = "prune"
	TransferScrub       Transfer = "scrub"
)

// Store is the part of *store.Store that an Archiver uses.
type Store interface {
	GetLastPrunableVersion() ledger.Version
	PinSnapshots() *store.Pin
}

// Replica is what an Archiver needs of an open replica.
type Replica struct {
	Chunks *chunkstore.Store
	Store  Store
	// GetCheckpointVersion returns the size of the newest majority-signed checkpoint that matched Chunks.
	GetCheckpointVersion func() ledger.Version
	// GetLastTransaction returns the version of the last committed transaction.
	GetLastTransaction func() ledger.Version
	GetClusterVersion  func() ledger.ClusterVersion
	// WaitUntilCurrent returns once Chunks holds every record that the cluster
	// committed before the call. It is nil for a closed replica.
	WaitUntilCurrent func(context.Context) error
	// GetChain returns the ledger's handovers.
	GetChain func() []ledger.Handover
	// CollectStatement returns the voters' signed statement of the state that node holderID has at a log index.
	CollectStatement func(ctx context.Context, index cluster.LogIndex, holderID ledger.NodeID) ([]byte, error)
	// ListLiveMembers returns this node and the members that it is connected to, in ascending order.
	ListLiveMembers func() []ledger.NodeID
	// GetExemptLeader, unless nil, returns the member that should do no bulk work, or 0.
	GetExemptLeader func() ledger.NodeID
	// ReportDamage starts the repair of a local chunk, if err calls for one.
	ReportDamage func(err error)
}

// Status describes an Archiver.
type Status struct {
	// ArchivedVersion ends the chunks that this node has found in the archive and attested.
	ArchivedVersion ledger.Version
	// RestorableVersion ends the archived chunks and increments. It is 0 while the archive lacks earlier records.
	RestorableVersion ledger.Version
	// CoveredVersion is at most RestorableVersion. An archived checkpoint signs every transaction through it.
	CoveredVersion ledger.Version
	// Lag is how long the oldest record after RestorableVersion has been committed.
	Lag time.Duration
	// IsUnreachable is set once the location has been unreadable for longer than Options.MaxLag.
	IsUnreachable bool
	// ScrubbedVersion of ScrubEndVersion is verified in the current pass; both are 0 between passes.
	ScrubbedVersion, ScrubEndVersion ledger.Version
	// ScrubAge is the time since this node's last complete pass or, before that, its first use of the location.
	ScrubAge time.Duration
	// SnapshotVersion and SnapshotTime are those of the newest archived snapshot that this node knows of.
	SnapshotVersion ledger.Version
	SnapshotTime    time.Time
	// Failure is why work is being retried, or empty.
	Failure string
	// Alarms describes the objects that differ or are missing.
	Alarms []string
}

// Archiver archives, prunes and scrubs for one node. It outlives that node's replicas.
type Archiver struct {
	options Options
	archive *archive.Archive

	// saved is the content of the progress file. Only runTasks uses it.
	saved progress

	lag lagMeter
	// cancelSnapshot is nil until the first upload of a snapshot.
	cancelSnapshot atomic.Pointer[context.CancelFunc]
	// uploadCount chunks are being uploaded.
	uploadCount atomic.Int32
	// uploadedChunks saves the attester a second read of the local chunks that this process has uploaded.
	uploadedChunks *lru.Cache[ledger.ChunkName, *ledger.ChunkAttestation]
	// hasInspected is set by this process's first inspection, hasListedFirst by one that
	// starts a pass, and hasListedAll by the end of such a pass.
	hasInspected, hasListedFirst, hasListedAll atomic.Bool
	// damagedFiles holds the cause of each alarmSnapshotContent. Only the scrubber uses it.
	damagedFiles map[ledger.Version]archive.SnapshotFile
	reports      damageReports
	// hasOtherHistory is set while the location is known to hold one.
	hasOtherHistory atomic.Bool

	mutex    sync.Mutex
	progress progress
	alarms   map[alarmKey]string
	// failures holds the last error of each task that is failing.
	failures map[string]error
	// snapshotVersion is the newest archived snapshot. snapshotAt and scrubbedAt have monotonic readings.
	snapshotVersion        ledger.Version
	snapshotAt, scrubbedAt time.Time
	// unreachableSince is zero unless the last checkLocation failed to read the location.
	unreachableSince time.Time
	// lossCount counts the calls of recordLostEnd. hasUnlistedLoss lasts from each until the end of the next whole inspection.
	lossCount       int
	hasUnlistedLoss bool
	// newestSnapshot has no files, and snapshotBytes is their size.
	newestSnapshot archive.Snapshot
	snapshotBytes  int64
}

// NewArchiver reads the node's progress file, and does not contact the archive.
func NewArchiver(options Options) *Archiver {
	if options.PollInterval == 0 {
		options.PollInterval = defaultPollInterval
	}
	bucket := archive.NewProbingBucket(options.Bucket, options.Genesis.LedgerID)
	a := &Archiver{options: options, archive: archive.NewWithAncestors(bucket, options.Genesis), alarms: map[alarmKey]string{}, failures: map[string]error{}}
	a.damagedFiles = map[ledger.Version]archive.SnapshotFile{}
	a.uploadedChunks, a.lag.maxLag = lru.New[ledger.ChunkName, *ledger.ChunkAttestation](maxUnattestedUploadCount), options.MaxLag
	a.archive.IsOwn = true
	a.loadProgress()
	return a
}

// GetStatus does not block on I/O.
func (a *Archiver) GetStatus() Status {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	status := Status{
		ArchivedVersion: a.limitToAlarmsLocked(alarmConflict, a.progress.ArchivedVersion),
		Lag:             a.measureBacklog().lag,
		IsUnreachable:   !a.unreachableSince.IsZero() && time.Since(a.unreachableSince) > a.options.MaxLag,
		ScrubbedVersion: a.progress.Scrub.ChunkVersion,
		ScrubEndVersion: a.progress.Scrub.EndVersion,
		ScrubAge:        time.Since(a.scrubbedAt),
		SnapshotVersion: a.snapshotVersion,
		SnapshotTime:    timing.ConvertToWall(a.snapshotAt, time.Now()),
		Alarms:          slices.Sorted(maps.Values(a.alarms)),
	}
	if !a.lacksRecordsLocked() && !a.hasUnlistedLoss && len(a.listAlarmsLocked(alarmSnapshotRequired)) == 0 {
		status.RestorableVersion = a.limitToAlarmsLocked(alarmConflict, a.lag.getArchivedVersion())
		status.CoveredVersion = a.lag.getCoveredVersion(status.RestorableVersion)
	}
	if tasks := slices.Sorted(maps.Keys(a.failures)); len(tasks) > 0 {
		status.Failure = fmt.Sprintf("%s: %v", tasks[0], a.failures[tasks[0]])
	}
	return status
}

// isKnownWhole reports whether the inspections have found every required record, and no check has missed one since.
func (a *Archiver) isKnownWhole() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.hasInspected.Load() && a.progress.IsWhole && !a.lacksRecordsLocked()
}

// getPrunableArchivedVersion ends the chunks for which this node, and a peer that catches up from it, may rely on the archive.
func (a *Archiver) getPrunableArchivedVersion() ledger.Version {
	if !a.isKnownWhole() {
		return 0
	}
	return a.GetStatus().ArchivedVersion
}

// NewReader returns the source of the pruned chunks of replica. Damage that it meets raises an alarm.
func (a *Archiver) NewReader(ctx context.Context, replica Replica) *archive.Reader {
	reader := a.archive.NewReader(ctx, (&session{Archiver: a, Replica: replica}).getVerifier)
	reader.OnDamage = func(version ledger.Version, err error) {
		if version >= a.getFirstRequiredVersion() {
			_ = a.updateAlarm(alarmKey{alarmPruned, version}, err)
		}
	}
	// The voters also sign another history of this ledger, and those of an ancestor are not the verifier's.
	reader.MayUseAttestations = func(version ledger.Version) bool {
		return !a.hasOtherHistory.Load() && version >= a.options.Genesis.GetID().Version && a.hasLocalRoot(ctx, replica)
	}
	return reader
}

// HasVerifiedChunk reads the archived copy of the sealed chunk name, and reports whether it matches a voter's attestation. It needs no open replica.
func (a *Archiver) HasVerifiedChunk(ctx context.Context, name ledger.ChunkName) bool {
	verifier, err := a.archive.LoadVerifier(ctx, a.options.Genesis)
	if err != nil || a.hasOtherHistory.Load() {
		return false
	}
	attestation, err := a.archive.FindAttestation(ctx, verifier, name.FirstVersion)
	return err == nil && attestation != nil && attestation.Name == name && a.archive.VerifyChunk(ctx, attestation, a.options.NewThrottle(ctx, TransferPrune)) == nil
}

// session is the work for one open replica.
type session struct {
	*Archiver
	Replica

	// handoverCount handovers are known to be archived.
	handoverCount    atomic.Int64
	checkpointRecord atomic.Pointer[checkpointRecord]

	// locationMutex serializes checkLocation, which found lastChunk.
	locationMutex sync.Mutex
	lastChunk     ledger.ChunkName
	// checkedAt is nil before the first successful checkLocation.
	checkedAt     atomic.Pointer[time.Time]
	sealedVersion atomic.Uint64
	// skippedVersion ends the last chunk that the uploader has skipped as an accepted loss.
	skippedVersion atomic.Uint64

	role uploaderRole
}

// task is a step that repeats. It reports whether more work is ready.
type task func(context.Context) (hasMore bool, err error)

// The tasks on which the lag depends.
const (
	lagTaskName       = "measure lag"
	uploadTaskName    = "archive chunks"
	incrementTaskName = "archive increments"
)

// Run works until ctx ends.
func (a *Archiver) Run(ctx context.Context, replica Replica) {
	s := &session{Archiver: a, Replica: replica}
	replica.Chunks.EnableAttestations()
	a.runTasks(ctx, s, map[string]task{
		uploadTaskName:      newUploader(s).uploadChunks,
		"attest chunks":     newAttester(ctx, s).attestNextChunk,
		"prune chunks":      newPruner(ctx, s, replica.Store.GetLastPrunableVersion).pruneChunks,
		"report damage":     s.storeDamageReports,
		"scrub archive":     newScrubber(ctx, s).scrubNextObject,
		"inspect archive":   newInspector(ctx, s).inspectIfDue,
		lagTaskName:         s.sampleLag,
		incrementTaskName:   newIncrementWriter(ctx, s).archiveNewRecords,
		"delete increments": newIncrementWriter(ctx, s).deleteSupersededIncrements,
		"archive snapshot":  newSnapshotter(ctx, s).archiveSnapshotIfDue,
		"require snapshot":  newSnapshotChecker(ctx, s).checkRequiredSnapshot,
		"verify snapshot":   newSnapshotChecker(ctx, s).checkSnapshotState,
	})
}

// ReclaimSpace is Run for a replica whose store is closed. It only archives and prunes chunks.
func (a *Archiver) ReclaimSpace(ctx context.Context, replica Replica, lastPrunable ledger.Version) {
	s := &session{Archiver: a, Replica: replica}
	_ = a.options.FS.RemoveAll(s.getStagedPath("")) // A crash may have left links to compacted tables.
	replica.Chunks.SetArchive(a.NewReader(ctx, replica))
	rechecker := newScrubber(ctx, s)
	a.runTasks(ctx, s, map[string]task{
		"recheck alarms":  func(ctx context.Context) (bool, error) { return false, rechecker.recheckScrubAlarms(ctx) },
		"inspect archive": newInspector(ctx, s).inspectIfDue,
		uploadTaskName:    newUploader(s).uploadChunks,
		"attest chunks":   newAttester(ctx, s).attestNextChunk,
		"prune chunks":    newPruner(ctx, s, func() ledger.Version { return lastPrunable }).pruneChunks,
	})
}

func (a *Archiver) runTasks(ctx context.Context, s *session, tasks map[string]task) {
	a.mutex.Lock()
	clear(a.failures)
	a.mutex.Unlock()
	var workers sync.WaitGroup
	for name, step := range tasks {
		workers.Go(func() { s.repeatTask(ctx, name, step) })
	}
	for timing.SleepContext(ctx, a.options.PollInterval) {
		s.Chunks.SetArchivedVersion(a.getPrunableArchivedVersion())
		a.recordResult("save progress", a.saveProgress())
	}
	workers.Wait()
	a.recordResult("save progress", a.saveProgress())
}

func (s *session) repeatTask(ctx context.Context, name string, step task) {
	retryPolls := 1
	for delay := s.options.PollInterval / ticksPerPoll; delay == 0 || timing.SleepContext(ctx, delay); {
		hasMore, err := step(ctx)
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, errNotCurrent) {
			hasMore, err = false, nil
		}
		s.recordResult(name, err)
		switch {
		case err != nil:
			s.ReportDamage(err)
			delay, retryPolls = time.Duration(retryPolls)*s.getInterval(name), min(2*retryPolls, maxRetryPolls)
		case hasMore:
			delay, retryPolls = 0, 1
		default:
			delay, retryPolls = s.getInterval(name), 1
		}
	}
}

// getInterval returns the time between two steps of a task that has no work ready.
func (a *Archiver) getInterval(taskName string) time.Duration {
	if taskName == lagTaskName || (taskName == uploadTaskName || taskName == incrementTaskName) && a.measureBacklog().lag > 0 {
		return a.options.PollInterval / ticksPerPoll
	}
	return a.options.PollInterval
}

func (a *Archiver) getDelay(pollCount int) time.Duration {
	return time.Duration(pollCount) * a.options.PollInterval
}

// recordResult logs the start and the end of a run of failures.
func (a *Archiver) recordResult(taskName string, err error) {
	a.mutex.Lock()
	wasFailing := a.failures[taskName] != nil
	if a.failures[taskName] = err; err == nil {
		delete(a.failures, taskName)
	}
	a.mutex.Unlock()
	if err != nil && !wasFailing {
		a.options.Logger.Warn("archive task failed and will be retried", "task", taskName, "error", err)
	} else if err == nil && wasFailing {
		a.options.Logger.Info("archive task resumed", "task", taskName)
	}
}

func (s *session) getVerifier() (*ledger.Verifier, error) {
	return ledger.NewVerifier(s.options.Genesis, s.GetChain()...)
}

func (s *session) getExemptLeader() ledger.NodeID {
	if s.GetExemptLeader == nil {
		return 0
	}
	return s.GetExemptLeader()
}

// getRank returns the number of live members whose turn to upload precedes this node's.
func (s *session) getRank() int {
	return s.computeRank(s.getExemptLeader())
}

func (s *session) computeRank(leaderID ledger.NodeID) int {
	members, ownID := s.ListLiveMembers(), s.options.Signer.GetNodeID()
	rank, isListed := slices.BinarySearch(members, ownID)
	if isListed {
		return slices.Index(cluster.OrderForBulkWork(members, leaderID), ownID)
	}
	return rank
}
