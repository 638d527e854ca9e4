package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// deltaGroupCount deltas are staged at a time.
	deltaGroupCount = 40
	// Of workerCount tasks, downloadCount receive a file while the others verify theirs, or wait for a voter.
	workerCount   = 10
	downloadCount = 4
	// maxReplayedFlushes is a distance that the leader's write-ahead log covers: a
	// flush spans at most 64 MiB of log, and the default retention is twice this many.
	maxReplayedFlushes = 16
	// LeaseInterval separates a source's calls of ExpireLeases, so a lease ends after one to two without a renewal.
	LeaseInterval = time.Minute
	// leaseRenewalInterval leaves time to repeat a renewal that fails.
	leaseRenewalInterval = LeaseInterval / 4
)

// Options configures Run.
type Options struct {
	// Store also names the file system, the data directory and the genesis record.
	Store store.Options
	// NodeID names the receiver's leases.
	NodeID ledger.NodeID
	// Peers is in order of preference.
	Peers []Peer
	// IsReplaced is that of FileSources.
	IsReplaced func(id ledger.NodeID) bool
	// Confirmer, unless nil, compares each base and delta with those of the other voters.
	Confirmer Confirmer
	// RequiredIndex is the log index that the store must reach.
	RequiredIndex cluster.LogIndex
	// HasArchive lets the ledger defer the chunks that a peer has found in the archive.
	HasArchive bool
	// Archive, unless nil, supplies a damaged chunk of which no peer has a file.
	Archive ChunkSource
	// MinChunkHolderCount, unless 0, lets a new ledger without an archive leave its old
	// chunks to CopyDeferredChunk, if that many peers have not deferred them.
	MinChunkHolderCount int
	// OnLedgerOpened, unless nil, precedes every other use of the ledger.
	OnLedgerOpened func(chunks *chunkstore.Store)
	// DeclareFiles, unless nil, precedes the first copy of records into chunks.
	DeclareFiles func(ctx context.Context, chunks *chunkstore.Store) error
	// StoreDamaged rebuilds the store and the snapshot files, even if they open.
	StoreDamaged bool
	// DamagedChunk, unless nil, is replaced if it is sealed and still damaged.
	DamagedChunk *chunkstore.DamageError
	Throttle     pacing.Throttle
	// VerificationThrottle, unless nil, receives the bytes that the verification of a base reads.
	VerificationThrottle pacing.Throttle
	// WaitForPeer, unless nil, is called after each failure of a peer, with the
	// verified bytes that another peer would have to send again, the time that those downloads have taken,
	// and the number of failures since the last progress. It returns true to try that peer again.
	WaitForPeer func(stagedBytes int64, copyDuration time.Duration, failureCount int) bool
	// SelectLedgerPeer, unless nil, returns a peer that can send records while source sends deltas, over another link, or nil.
	SelectLedgerPeer func(source Peer) Peer
	// HoldLog, unless nil, asks the peers to keep their write-ahead logs after index for a LeaseInterval, and reports whether they can.
	HoldLog func(index cluster.LogIndex) bool
	// OnProgress, unless nil, is called for each amount received or verified.
	OnProgress func(Progress)
}

// Progress describes a Run.
type Progress struct {
	// Step says what is being copied or verified.
	Step string
	// ReceivedBytes counts all steps so far.
	ReceivedBytes int64
}

// receiver is the state of one Run.
type receiver struct {
	Options
	chunks *chunkstore.Store
	// committed is nil until a damaged store is rebuilt.
	committed     *store.Store
	staging       stagingArea
	downloadSlots chan struct{}
	// unservedVersion starts the last copy of frames that failed. mustDefer is set once no peer has supplied that version.
	unservedVersion ledger.Version
	mustDefer       bool
	hasLaggingPeer  bool
	hasDeclared     bool
	// startedWithNewStore is set if the store had no flush point when the Run began.
	startedWithNewStore bool
	// formerSources has each slow source that was left, and each faster peer that could not replace one.
	// While watchSourceRate runs, nothing else uses it.
	formerSources map[ledger.NodeID]formerSource

	// mutex guards progress and the lease fields of a session, and serializes the callbacks of Options.
	mutex    sync.Mutex
	progress Progress
}

func newReceiver(options Options) *receiver {
	options.Store.FS = cmp.Or(options.Store.FS, vfs.Default)
	return &receiver{Options: options, staging: newStagingArea(options.Store), downloadSlots: make(chan struct{}, downloadCount), formerSources: map[ledger.NodeID]formerSource{}}
}

// Run brings the ledger and the store of a closed replica near enough to a peer
// for log replication to do the rest, and at least to RequiredIndex. It returns
// ErrNoSource if no peer can help, and replica.ErrDiverged if the local ledger
// contradicts a flush point. Any other error is that of ctx, of Throttle or of
// the local file system.
func Run(ctx context.Context, options Options) (err error) {
	options.Store.OmitsRequestTable, options.Store.HasVerifiedDeltas, options.Store.WorkerCount = true, true, workerCount
	options.Store.CheckCancellation = ctx.Err
	r := newReceiver(options)
	if r.chunks, err = chunkstore.Open(r.Store.FS, r.Store.FS.PathJoin(r.Store.DataDirectory, datadir.LedgerDirectoryName), r.Store.Genesis); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.closeStore(), r.chunks.Close()) }()
	if r.OnLedgerOpened != nil {
		r.OnLedgerOpened(r.chunks)
	}
	if err := r.openStore(); err != nil {
		return err
	}
	if r.committed != nil {
		_, _, hasRoot := r.committed.GetDurableRoot()
		r.startedWithNewStore = !hasRoot
	}
	if options.DamagedChunk != nil {
		repairErr := r.repairChunk(ctx, options.DamagedChunk)
		if errors.Is(repairErr, ErrNoSource) && !r.HasArchive && r.committed != nil {
			// The replica needs the chunk only for a root near its flush point, so a later store lets it open.
			r.RequiredIndex = max(r.RequiredIndex, r.committed.GetDurableIndex()+1)
			defer func() {
				if errors.Is(err, ErrNoSource) {
					err = repairErr
				}
			}()
		} else if repairErr != nil {
			return repairErr
		}
	}
	copyState := func(peer Peer) error { return r.copyStateFromFastest(ctx, peer) }
	err = tryPeers(ctx, r.orderPeers(ctx), copyState)
	if errors.Is(err, ErrNoSource) && r.HasArchive && r.unservedVersion > r.chunks.GetLastID().Version {
		r.mustDefer = true
		err = tryPeers(ctx, r.orderPeers(ctx), copyState)
	}
	for errors.Is(err, ErrNoSource) && !r.HasArchive && r.unservedVersion != 0 {
		if copyErr := r.passUnservedChunk(ctx); errors.Is(copyErr, ErrNoSource) {
			err = fmt.Errorf("%w; cannot skip the chunk: %s", err, copyErr.Error())
			break
		} else if copyErr != nil {
			return copyErr
		}
		r.unservedVersion = 0
		err = tryPeers(ctx, r.orderPeers(ctx), copyState)
	}
	if errors.Is(err, ErrNoSource) && r.hasLaggingPeer {
		return fmt.Errorf("%w; %w", err, ErrLaggingPeer)
	} else if err != nil {
		return err
	}
	return r.staging.removeAll()
}

// HasSource reports whether a peer's store is at requiredIndex or later, so that
// a replica is not closed for a Run that cannot succeed.
func HasSource(ctx context.Context, peers []Peer, nodeID ledger.NodeID, requiredIndex cluster.LogIndex) bool {
	return ReplacementCheck{nodeID, peers, requiredIndex}.hasPeer(ctx, func(Peer, Inventory) bool { return true })
}

func (r *receiver) openStore() (err error) {
	if r.committed, err = store.Open(r.Store); errors.Is(err, store.ErrDamaged) {
		return nil
	} else if err == nil && r.StoreDamaged {
		return r.closeStore()
	}
	return err
}

// closeStore raises RequiredIndex to the store's index: the write-ahead log may
// start there, so a replacement must not be older.
func (r *receiver) closeStore() error {
	closing := r.committed
	if closing == nil {
		return nil
	}
	r.committed, r.RequiredIndex = nil, max(r.RequiredIndex, closing.GetDurableIndex())
	return closing.Close()
}

// repairChunk may leave the start of a missing range, which only an archive has. A caller that needs it gets a shorter damage report.
func (r *receiver) repairChunk(ctx context.Context, damage *chunkstore.DamageError) error {
	r.startStep("replacing chunk %s", damage.FileName)
	sources := ChunkSources{Peers: r.Peers, Archive: r.Archive}
	if isSplit, err := RepairHeldSuffix(ctx, r.chunks, damage, sources, r.recordReceivedBytes); isSplit || err != nil {
		return err
	}
	return RepairChunk(ctx, r.chunks, damage, sources, r.recordReceivedBytes)
}

func (r *receiver) startStep(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.progress.Step = fmt.Sprintf(format, arguments...)
	r.reportProgress()
}

func (r *receiver) reportProgress() {
	if r.OnProgress != nil {
		r.OnProgress(r.progress)
	}
}

func (r *receiver) recordReceivedBytes(bytes int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.progress.ReceivedBytes += int64(bytes)
	r.reportProgress()
	if r.Throttle == nil {
		return nil
	}
	return r.Throttle(bytes)
}

// session is the part of a Run that uses one peer.
type session struct {
	*receiver
	peer           Peer
	holdsLease     bool
	leaseRenewedAt time.Time
	// newestDelta is the last one of the present round's inventory, if that has any.
	newestDelta Delta
	// previousDeltaCount is the number of deltas that the previous round applied.
	previousDeltaCount int
	// heldIndex is where that round or the present one ends, if the peers' write-ahead logs are held from there, and otherwise 0.
	heldIndex cluster.LogIndex
	// stagedBytes counts the verified downloads that the store does not yet hold.
	stagedBytes atomic.Int64
	// plannedBytes is the size of all files of a rebuild in progress, or 0.
	plannedBytes atomic.Int64
	meter        transferMeter
	// fasterPeer, unless nil, ends the session at its next transfer.
	fasterPeer atomic.Pointer[Client]
	// verifiedPaths holds the downloads that a retry need not verify again.
	verifiedPaths sync.Map
	// invalidPaths holds the downloads that have failed a verification. A second failure of one sets hasInvalidSource.
	invalidPaths     sync.Map
	hasInvalidSource atomic.Bool
	// prefetchedFiles are deltas after newestDelta that may be among the downloads.
	prefetchedFiles []File
	// checkProgress, unless nil, can end a transfer or a verification.
	checkProgress func() error
	// cancelPeerLeases is nil unless holdPeerLeases is in effect.
	cancelPeerLeases func()
}

// copyState runs rounds until the store is current. A round copies what the peer
// wrote during the previous one.
func (s *session) copyState(ctx context.Context) error {
	for {
		stopWait := s.meter.startWait()
		inventory, err := s.getInventory(ctx)
		if stopWait(); err != nil {
			return err
		}
		isCurrent, err := s.runRound(ctx, inventory)
		if errors.Is(err, store.ErrDamaged) && s.committed != nil {
			// The damage may be in a download that was verified long ago.
			s.verifiedPaths.Clear()
			err = s.closeStore()
		}
		if err != nil {
			// The lease stays until it expires, for a retry to resume under.
			return err
		}
		if isCurrent {
			s.releaseLease(ctx)
			return nil
		}
	}
}

func (s *session) runRound(ctx context.Context, inventory Inventory) (isCurrent bool, err error) {
	if peerIndex := inventory.GetDurableIndex(); peerIndex < s.RequiredIndex {
		return false, s.refuseLaggingPeer(ctx, "its store is at log index %d, expected at least %d", peerIndex, s.RequiredIndex)
	}
	if peerVersion := inventory.getDurableVersion(); s.committed == nil && s.chunks.IsRootPruned(peerVersion) {
		// No replica opens with such a store, and the rebuild would delete the local snapshot files.
		return false, s.refuseLaggingPeer(ctx, "its store is at version %d, and this node has pruned through version %d", peerVersion, s.chunks.GetFirstLocalVersion()-1)
	}
	if count := len(inventory.Deltas); count > 0 {
		s.newestDelta = inventory.Deltas[count-1]
	}
	if deltas := inventory.Deltas; len(deltas) > 0 && s.chunks.GetLastID().Version < deltas[0].Version && !s.canApplyDeltas(inventory) {
		// Copying a long ledger can take hours, and needs no retained snapshot files.
		s.releaseLease(ctx)
		// The records of the later deltas are copied beside those.
		first := inventory.selectDeltasAfter(inventory.BaseIndex)[0]
		return false, s.extendLedger(ctx, first.Version, first.Root)
	}
	s.holdPeerLeases(ctx)
	if s.committed == nil {
		return false, s.rebuildStore(ctx, inventory)
	}
	if version, root, found := s.committed.GetDurableRoot(); found {
		if err := s.extendLedger(ctx, version, root); err != nil {
			return false, err
		}
	}
	deltas := inventory.selectDeltasAfter(s.committed.GetDurableIndex())
	if len(deltas) == 0 && s.committed.GetDurableIndex() < s.RequiredIndex {
		return false, s.rebuildStore(ctx, inventory)
	}
	if s.prefersLog(deltas) && s.HoldLog(s.heldIndex) {
		return true, nil
	}
	if s.heldIndex = 0; len(deltas) > 0 && s.HoldLog != nil && s.HoldLog(deltas[len(deltas)-1].Index) {
		s.heldIndex = deltas[len(deltas)-1].Index
	}
	if err := s.applyDeltas(ctx, deltas); err != nil {
		return false, err
	}
	isCurrent, s.previousDeltaCount = s.isLastRound(deltas), len(deltas)
	return isCurrent, nil
}

func (s *session) refuseLaggingPeer(ctx context.Context, format string, arguments ...any) error {
	s.releaseLease(ctx)
	s.hasLaggingPeer = true
	s.meter.resetDuration()
	return newPeerError(format, arguments...)
}

// prefersLog reports whether the rounds shrink so slowly that the held log, which has
// fewer bytes per transaction, gains faster. On a narrow link the rounds would even grow.
func (s *session) prefersLog(deltas []Delta) bool {
	const minDeltaCount, maxRoundRatio = 4, 0.7
	if s.heldIndex == 0 || s.heldIndex != s.committed.GetDurableIndex() || len(deltas) < minDeltaCount {
		return false
	}
	version, _, _ := s.committed.GetDurableRoot()
	return float64(len(deltas)) > maxRoundRatio*float64(s.previousDeltaCount) && !s.chunks.IsRootPruned(version)
}

// isLastRound reports whether a round after the one that applied deltas would not
// reduce the distance to the peer. A round has a fixed cost, so under load that
// distance has a lower bound, which can be several flushes.
func (s *session) isLastRound(deltas []Delta) bool {
	if len(deltas) == 0 {
		return true
	}
	isAtLowerBound := len(deltas) == 1 || s.previousDeltaCount > 0 && len(deltas) >= s.previousDeltaCount
	return isAtLowerBound && len(deltas) <= maxReplayedFlushes && !s.chunks.IsRootPruned(deltas[len(deltas)-1].Version)
}

func (s *session) canApplyDeltas(inventory Inventory) bool {
	return s.committed != nil && len(inventory.selectDeltasAfter(s.committed.GetDurableIndex())) > 0
}

func (s *session) getInventory(ctx context.Context) (Inventory, error) {
	inventory, err := s.peer.GetInventory(ctx, s.NodeID)
	s.leaseRenewedAt = time.Now()
	if err != nil {
		return Inventory{}, newPeerError("%v", err)
	}
	s.holdsLease = true
	return inventory, nil
}

// renewLease follows each step of work, and renews the lease if that is due. A
// failed renewal does not stop local work; the next request to the peer reports it.
func (s *session) renewLease(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reportProgress()
	if s.holdsLease && time.Since(s.leaseRenewedAt) >= leaseRenewalInterval {
		if _, _ = s.getInventory(ctx); s.heldIndex != 0 {
			s.HoldLog(s.heldIndex)
		}
	}
	if s.checkProgress != nil {
		return cmp.Or(ctx.Err(), s.checkProgress())
	}
	return ctx.Err()
}

// noteLeaseRenewal saves the inventory of a renewal, which lists every table of the base.
func (s *session) noteLeaseRenewal() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaseRenewedAt = time.Now()
}

// releaseLease ignores a failure, because the lease also expires.
func (s *session) releaseLease(ctx context.Context) {
	s.stopPeerLeases()
	s.holdsLease = false
	_ = s.peer.ReleaseLease(ctx, s.NodeID)
}

func (s *session) newTransferThrottle(ctx context.Context) pacing.Throttle {
	return func(bytes int) error {
		if faster := s.fasterPeer.Load(); faster != nil {
			return newPeerError("%v sends at least %d times as fast", faster, minSpeedup)
		}
		return cmp.Or(s.recordReceivedBytes(bytes), s.renewLease(ctx))
	}
}

// resetStagedBytes follows the use or the removal of the downloads.
func (s *session) resetStagedBytes() {
	s.stagedBytes.Store(0)
	s.meter.resetDuration()
}
