package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/cosign"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// catchUpBytesPerSecond is about 18 times what a cluster at full load
	// produces, and less than half of a disk's bandwidth.
	catchUpBytesPerSecond = 384 << 20
	peerStallTimeout      = 5 * time.Second
	maxRepairDelay        = 2 * time.Second
	// repeatedCopyBytesPerSecond is a low estimate of the rate at which another source's files are copied and verified.
	repeatedCopyBytesPerSecond = 64 << 20
	// A source that fails is retried every sourceRetryDelay, for minSourceWait, which covers a restart, to maxSourceWait.
	sourceRetryDelay = 500 * time.Millisecond
	minSourceWait    = 3 * time.Second
	maxSourceWait    = 2 * time.Minute
)

// repairState is what repair remembers from one replica to the next.
type repairState struct {
	// sourceHandler is nil unless a replica is open and its store is trusted.
	sourceHandler atomic.Pointer[http.Handler]
	// state is replaced as a whole by updateState. unconfirmedMutex orders the writes of the marker of an unconfirmed copy.
	state            atomic.Pointer[repair.State]
	unconfirmedMutex sync.Mutex
	// isDiverged is set once the node refuses service because its ledger differs from the cluster's.
	isDiverged atomic.Bool
	// isClosedForRepair is unset while the replica opens, after which it may confirm a peer's copy.
	isClosedForRepair atomic.Bool
	// hasSnapshotDamage does not affect service.
	hasSnapshotDamage atomic.Bool
	metrics           repairMetrics
	hashes            stateHashes

	chunkMutex sync.Mutex
	// damagedChunks holds the sealed chunks that wait for a copy, by first version.
	damagedChunks map[ledger.Version]*chunkstore.DamageError

	// Owned by the supervisor.
	scrubs scrubProgress
	// Each is owned by one worker of the open replica.
	storeScrubDueAt, chunkScrubDueAt time.Time
}

func newRepairState() *repairState {
	state := &repairState{damagedChunks: map[ledger.Version]*chunkstore.DamageError{}}
	state.state.Store(&repair.State{})
	state.metrics = newRepairMetrics(state)
	return state
}

func (s *repairState) getState() repair.State {
	return *s.state.Load()
}

// updateState returns the previous state. It may call update several times.
func (s *repairState) updateState(update func(*repair.State)) repair.State {
	for {
		previous := s.state.Load()
		next := *previous
		if update(&next); s.state.CompareAndSwap(previous, &next) {
			return *previous
		}
	}
}

// ServeHTTP answers the peers' requests for files and state hashes.
func (s *repairState) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if service := s.hashes.service.Load(); service != nil && request.URL.Path == cosign.Path {
		service.ServeHTTP(writer, request)
	} else if request.URL.Path == cosign.Path && s.getState().UnconfirmedSourceID != nil {
		cosign.RefusalUnconfirmedCopy.WriteResponse(writer)
	} else if request.URL.Path == cosign.Path && s.isClosedForRepair.Load() {
		cosign.RefusalReplicaClosed.WriteResponse(writer)
	} else if handler := s.sourceHandler.Load(); handler != nil {
		(*handler).ServeHTTP(writer, request)
	} else {
		http.Error(writer, "replica is closed or damaged", http.StatusServiceUnavailable)
	}
}

func (s *repairState) checkStore() error {
	state := s.getState()
	if state.Damage != nil {
		return fmt.Errorf("%w: waiting for a peer to repair from: %s", cluster.ErrUnavailable, redactQuotedText(state.Damage.Reason))
	}
	if state.UnconfirmedSourceID != nil {
		return fmt.Errorf("%w: it votes, and waits for a majority of the voters to confirm the state that it copied; start the missing nodes", cluster.ErrUnavailable)
	}
	return nil
}

func (s *repairState) needsRebuild() bool {
	return s.getState().Damage != nil
}

func (s *supervisor) loadDamageMarker() error {
	content, err := s.readMarker(datadir.DamageFileName)
	var damage *repair.Damage
	if content != nil {
		damage = new(repair.DecodeMarker(*content))
	}
	s.repairs.updateState(func(state *repair.State) { state.Damage = damage })
	return err
}

func (s *supervisor) classifyFault(cause error) repair.Fault {
	return repair.ClassifyFault(cause, s.hasOpenedReplica.Load())
}

func (s *supervisor) recordStoreDamage(cause error) {
	damage := repair.DecideDamage(s.repairs.getState(), s.classifyFault(cause))
	if damage == nil {
		return
	}
	if s.repairs.updateState(func(state *repair.State) { state.Damage = damage }).Damage == nil {
		s.repairs.metrics.damageFound.WithLabelValues(kindStore).Inc()
	}
	s.logger.Error("store must be rebuilt", "cause", cause, "kind", damage.Kind)
	content, err := repair.EncodeMarker(*damage)
	if err == nil {
		err = durable.ReplaceFile(vfs.Default, s.getDataPath(datadir.DamageFileName), content)
	}
	if err != nil {
		s.logger.Error("a restart will not know of the damage", "error", err)
	}
}

func (s *supervisor) clearDamage() error {
	if err := os.Remove(s.getDataPath(datadir.DamageFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if s.repairs.needsRebuild() {
		s.repairs.updateState(func(state *repair.State) { state.Damage, state.LocalRebuildRetryAt = nil, time.Time{} })
		// The rebuild has replaced the snapshot files too.
		s.repairs.hasSnapshotDamage.Store(false)
	}
	return durable.SyncDirectory(vfs.Default, s.options.DataDirectory)
}

// runCatchUp repairs what stopped the replica, which is closed. It accepts no store before requiredIndex.
func (s *supervisor) runCatchUp(ctx context.Context, cause error, requiredIndex cluster.LogIndex) error {
	var latestProgress atomic.Pointer[catchup.Progress]
	latestProgress.Store(&catchup.Progress{Step: "asking peers for their files"})
	options := catchup.Options{
		Store:               s.getStoreOptions(),
		NodeID:              s.config.NodeID,
		RequiredIndex:       requiredIndex,
		MinChunkHolderCount: s.getMinChunkHolderCount(),
		HasArchive:          s.archive != nil,
		Archive:             s.archive.getChunkSource(),
		OnLedgerOpened:      s.noteHeldFiles,
		DeclareFiles: func(ctx context.Context, chunks *chunkstore.Store) error {
			return s.declareThroughPeer(ctx, s.findFirstHeldVersion(chunks))
		},
		StoreDamaged: s.repairs.needsRebuild(),
		Throttle:     newThrottle(ctx, newLimiter(catchUpBytesPerSecond), s.repairs.metrics.receivedBytes),
		WaitForPeer:  newSourceWait(ctx),
		HoldLog:      s.holdPeerLogs,
		OnProgress: func(progress catchup.Progress) {
			s.sites.RecordProgress()
			host.ObserveLoad(time.Now())
			latestProgress.Store(&progress)
			s.setUnavailableReason("catching up from peers: %s; %s received", progress.Step, humanize.IBytes(uint64(progress.ReceivedBytes)))
		},
	}
	var leaderID ledger.NodeID
	if behind, isBehind := errors.AsType[*consensus.BehindError](cause); isBehind {
		options.RequiredIndex, leaderID = max(requiredIndex, behind.RequiredIndex), behind.LeaderID
	}
	if options.RequiredIndex > requiredIndex || options.StoreDamaged {
		if err := s.waitForSitePeer(ctx, options.RequiredIndex); err != nil {
			return err
		}
	}
	options.Peers, options.Confirmer = s.listPeers(leaderID), s.newConfirmer(leaderID, s.recordUnconfirmedCopy)
	options.SelectLedgerPeer = func(source catchup.Peer) catchup.Peer { return s.selectLedgerPeer(options.Peers, source) }
	options.DamagedChunk, _ = errors.AsType[*chunkstore.DamageError](cause)

	s.logger.Info("catching up from peers", "cause", cause)
	startedAt := time.Now()
	options.VerificationThrottle = newVerificationThrottle(ctx, func() float64 {
		return float64(latestProgress.Load().ReceivedBytes) / time.Since(startedAt).Seconds()
	})
	logContext, stopLogging := context.WithCancel(ctx)
	defer stopLogging()
	go logCatchUpProgress(logContext, s.logger, &latestProgress)
	err := catchup.Run(ctx, options)
	s.repairs.metrics.recordRepair(getRepairKind(options), err)
	if err != nil {
		s.sites.RecordFailure()
		return err
	}
	s.logger.Info("caught up from peers", "duration", time.Since(startedAt), "received", humanize.IBytes(uint64(latestProgress.Load().ReceivedBytes)))
	return s.clearDamage()
}

// newSourceWait returns a catchup.Options.WaitForPeer. It measures the attempts, since a silent peer fails only after peerStallTimeout.
func newSourceWait(ctx context.Context) func(stagedBytes int64, failureCount int) bool {
	var firstFailureAt, lastFailureAt time.Time
	return func(stagedBytes int64, failureCount int) bool {
		now := time.Now()
		if failureCount == 1 {
			firstFailureAt, lastFailureAt = now, now
		}
		nextFailureAt := now.Add(now.Sub(lastFailureAt))
		lastFailureAt = now
		return isWorthRetrying(stagedBytes, nextFailureAt.Sub(firstFailureAt)) && timing.SleepContext(ctx, sourceRetryDelay)
	}
}

// isWorthRetrying waits about as long for a source as another would need to send stagedBytes again.
func isWorthRetrying(stagedBytes int64, waitDuration time.Duration) bool {
	copyDuration := time.Duration(float64(stagedBytes) / repeatedCopyBytesPerSecond * float64(time.Second))
	return copyDuration >= sourceRetryDelay && waitDuration <= min(max(copyDuration, minSourceWait), maxSourceWait)
}

func getRepairKind(options catchup.Options) string {
	switch {
	case options.StoreDamaged:
		return kindStore
	case options.DamagedChunk != nil:
		return kindChunk
	default:
		return kindCatchUp
	}
}

// listPeers puts connected peers first, and among those the ones of this site. The leader is the last of its group. Each
// node starts at its successor, so concurrent repairs use different sources.
func (n *Node) listPeers(leaderID ledger.NodeID) []catchup.Peer {
	var lowerIDs, higherIDs []ledger.NodeID
	for _, member := range n.members.list() {
		if member.ID < n.config.NodeID {
			lowerIDs = append(lowerIDs, member.ID)
		} else if member.ID > n.config.NodeID {
			higherIDs = append(higherIDs, member.ID)
		}
	}
	const leaderRank, remoteRank, disconnectedRank = 1, 2, 4
	var peersByRank [disconnectedRank + 1][]catchup.Peer
	for _, peerID := range slices.Concat(higherIDs, lowerIDs) {
		rank := 0
		if peerID == leaderID {
			rank += leaderRank
		}
		if n.sites.IsRemote(peerID) {
			rank += remoteRank
		}
		if !n.transport.IsConnected(peerID) {
			rank = disconnectedRank
		}
		peersByRank[rank] = append(peersByRank[rank], n.newPeerClient(peerID))
	}
	return slices.Concat(peersByRank[:]...)
}
