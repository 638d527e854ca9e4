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
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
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

// errRebuildDue stops a replica whose store a peer can replace.
var errRebuildDue = errors.New("store is damaged")

// repairState is what repair remembers from one replica to the next.
type repairState struct {
	// sourceHandler is nil unless a replica is open and its store is trusted.
	sourceHandler atomic.Pointer[http.Handler]
	// storeDamage, until a rebuild, keeps the replica from evaluating or answering. It still votes.
	storeDamage atomic.Pointer[string]
	// unconfirmedSourceID has the same effect until the voters confirm the files that were
	// copied from that peer. It is 0 for several peers. unconfirmedMutex orders its writes.
	unconfirmedSourceID atomic.Pointer[ledger.NodeID]
	unconfirmedMutex    sync.Mutex
	// localRebuildRetryAt is nil unless the node's own files have failed to repair storeDamage.
	localRebuildRetryAt atomic.Pointer[time.Time]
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
	state.metrics = newRepairMetrics(state)
	return state
}

// ServeHTTP answers the peers' requests for files and state hashes.
func (s *repairState) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if service := s.hashes.service.Load(); service != nil && request.URL.Path == cosign.Path {
		service.ServeHTTP(writer, request)
	} else if request.URL.Path == cosign.Path && s.unconfirmedSourceID.Load() != nil {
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
	if damage := s.storeDamage.Load(); damage != nil {
		return fmt.Errorf("%w: waiting for a peer to repair from: %s", cluster.ErrUnavailable, redactQuotedText(*damage))
	}
	if s.unconfirmedSourceID.Load() != nil {
		return fmt.Errorf("%w: it votes, and waits for a majority of the voters to confirm the state that it copied; start the missing nodes", cluster.ErrUnavailable)
	}
	return nil
}

func (s *repairState) needsRebuild() bool {
	return s.storeDamage.Load() != nil
}

func (s *supervisor) loadDamageMarker() error {
	reason, err := s.readMarker(datadir.DamageFileName)
	s.repairs.storeDamage.Store(reason)
	return err
}

func (s *supervisor) recordStoreDamage(cause error) {
	// Any other damage replaces a digest mismatch.
	if s.repairs.needsRebuild() && !s.repairs.hasDigestMismatch() {
		return
	}
	if s.repairs.needsRebuild() && !store.IsDigestMismatch(cause.Error()) {
		// The reason must differ from a later failure to open; see canFallBackToLocalRebuild.
		cause = fmt.Errorf("%w; the state was already suspect", cause)
	}
	if s.repairs.storeDamage.Swap(new(cause.Error())) == nil {
		s.repairs.metrics.damageFound.WithLabelValues(kindStore).Inc()
	}
	s.logger.Error("store must be rebuilt", "cause", cause)
	if err := durable.ReplaceFile(vfs.Default, s.getDataPath(datadir.DamageFileName), []byte(cause.Error())); err != nil {
		s.logger.Error("a restart will not know of the damage", "error", err)
	}
}

func (s *supervisor) clearDamage() error {
	if err := os.Remove(s.getDataPath(datadir.DamageFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if s.repairs.storeDamage.Swap(nil) != nil {
		// The rebuild has replaced the snapshot files too.
		s.repairs.hasSnapshotDamage.Store(false)
		s.repairs.localRebuildRetryAt.Store(nil)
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
		DeclareFirstVersion: s.declareThroughPeer,
		StoreDamaged:        s.repairs.needsRebuild(),
		Throttle:            newThrottle(ctx, newLimiter(catchUpBytesPerSecond), s.repairs.metrics.receivedBytes),
		WaitForPeer:         newSourceWait(ctx),
		OnProgress: func(progress catchup.Progress) {
			host.ObserveLoad(time.Now())
			latestProgress.Store(&progress)
			s.setUnavailableReason("catching up from peers: %s; %s received", progress.Step, humanize.IBytes(uint64(progress.ReceivedBytes)))
		},
	}
	var leaderID ledger.NodeID
	if behind, isBehind := errors.AsType[*consensus.BehindError](cause); isBehind {
		options.RequiredIndex, leaderID = max(requiredIndex, behind.RequiredIndex), behind.LeaderID
	}
	options.Peers, options.Confirmer = s.listPeers(leaderID), s.newConfirmer(leaderID, s.recordUnconfirmedCopy)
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

// listPeers puts connected peers first, and the leader last among them. Each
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
	var followers, leaders, disconnected []catchup.Peer
	for _, peerID := range slices.Concat(higherIDs, lowerIDs) {
		peer := catchup.Client{PeerID: peerID, Get: n.transport.Get, StallTimeout: peerStallTimeout}
		switch {
		case !n.transport.IsConnected(peerID):
			disconnected = append(disconnected, peer)
		case peerID == leaderID:
			leaders = append(leaders, peer)
		default:
			followers = append(followers, peer)
		}
	}
	return slices.Concat(followers, leaders, disconnected)
}
