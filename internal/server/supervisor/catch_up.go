package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// verificationRatePerCopyRate counts the transfers of a copied byte that a shared disk carries: the source's, the receiver's and at least one voter's.
	verificationRatePerCopyRate = 3
	// repeatedCopyBytesPerSecond is a low estimate of the rate at which another source's files are copied and verified.
	repeatedCopyBytesPerSecond = 64 << 20
	// A source that fails is retried every sourceRetryDelay, for minSourceWait, which covers a restart, to maxSourceWait.
	sourceRetryDelay = 500 * time.Millisecond
	minSourceWait    = 3 * time.Second
	maxSourceWait    = 2 * time.Minute
)

func (s *Supervisor) classifyFault(cause error) repair.Fault {
	return repair.ClassifyFault(cause, s.Replicas.HasOpened.Load())
}

// runCatchUp repairs what stopped the replica, which is closed. It accepts no store before requiredIndex.
func (s *Supervisor) runCatchUp(ctx context.Context, cause error, requiredIndex cluster.LogIndex) error {
	var latestProgress atomic.Pointer[catchup.Progress]
	latestProgress.Store(&catchup.Progress{Step: "asking peers for their files"})
	options := catchup.Options{
		Store:               s.GetStoreOptions(),
		NodeID:              s.Config.NodeID,
		RequiredIndex:       requiredIndex,
		IsReplaced:          s.Peers.IsReplaced,
		MinChunkHolderCount: s.getMinChunkHolderCount(),
		HasArchive:          s.Archive != nil,
		Archive:             s.Archive,
		OnLedgerOpened:      s.Copies.NoteHeldFiles,
		DeclareFiles: func(ctx context.Context, chunks *chunkstore.Store) error {
			return s.Copies.DeclareThroughPeer(ctx, s.Copies.FindFirstHeldVersion(chunks))
		},
		StoreDamaged: s.Health.NeedsRebuild(),
		Throttle:     pacing.NewThrottle(ctx, pacing.NewFixedLimiter(catchup.MaxBytesPerSecond), s.Health.Metrics.ReceivedBytes),
		WaitForPeer:  newSourceWait(ctx),
		HoldLog:      s.Peers.HoldLogs,
		OnProgress: func(progress catchup.Progress) {
			s.Peers.Sites.RecordProgress()
			host.ObserveLoad(time.Now())
			latestProgress.Store(&progress)
			s.Replicas.SetUnavailableReason("catching up from peers: %s; %s received", progress.Step, humanize.IBytes(uint64(progress.ReceivedBytes)))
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
	options.Peers, options.Confirmer = s.Peers.ListSources(leaderID), s.NewConfirmer(leaderID, s.Health.RecordUnconfirmedCopy)
	options.SelectLedgerPeer = func(source catchup.Peer) catchup.Peer { return s.Peers.SelectLedgerPeer(options.Peers, source) }
	options.DamagedChunk, _ = errors.AsType[*chunkstore.DamageError](cause)

	s.Logger.Info("catching up from peers", "cause", cause)
	startedAt := time.Now()
	options.VerificationThrottle = newVerificationThrottle(ctx, func() float64 {
		return float64(latestProgress.Load().ReceivedBytes) / time.Since(startedAt).Seconds()
	})
	logContext, stopLogging := context.WithCancel(ctx)
	defer stopLogging()
	go logCatchUpProgress(logContext, s.Logger, &latestProgress)
	err := catchup.Run(ctx, options)
	s.Health.Metrics.RecordRepair(getRepairKind(options), err)
	if err != nil {
		s.Peers.Sites.RecordFailure()
		return err
	}
	s.Logger.Info("caught up from peers", "duration", time.Since(startedAt), "received", humanize.IBytes(uint64(latestProgress.Load().ReceivedBytes)))
	return s.Health.ClearDamage()
}

// newSourceWait returns a catchup.Options.WaitForPeer. It measures the attempts, since a silent peer fails only after peerset.StallTimeout.
func newSourceWait(ctx context.Context) func(stagedBytes int64, copyDuration time.Duration, failureCount int) bool {
	var firstFailureAt, lastFailureAt time.Time
	return func(stagedBytes int64, copyDuration time.Duration, failureCount int) bool {
		now := time.Now()
		if failureCount == 1 {
			firstFailureAt, lastFailureAt = now, now
		}
		nextFailureAt := now.Add(now.Sub(lastFailureAt))
		lastFailureAt = now
		return shouldRetrySource(stagedBytes, copyDuration, nextFailureAt.Sub(firstFailureAt)) && timing.SleepContext(ctx, sourceRetryDelay)
	}
}

// shouldRetrySource waits about as long for a source as another would need to send stagedBytes again, which on a slow link is the copyDuration so far.
func shouldRetrySource(stagedBytes int64, copyDuration, waitDuration time.Duration) bool {
	copyDuration = max(copyDuration, time.Duration(float64(stagedBytes)/repeatedCopyBytesPerSecond*float64(time.Second)))
	return copyDuration >= sourceRetryDelay && waitDuration <= min(max(copyDuration, minSourceWait), maxSourceWait)
}

func getRepairKind(options catchup.Options) string {
	switch {
	case options.StoreDamaged:
		return health.KindStore
	case options.DamagedChunk != nil:
		return health.KindChunk
	default:
		return health.KindCatchUp
	}
}

const progressLogInterval = 5 * time.Second

// logCatchUpProgress logs the latest progress periodically until ctx ends.
// It has its own timer, so a step that makes no progress is logged too.
func logCatchUpProgress(ctx context.Context, logger *slog.Logger, latest *atomic.Pointer[catchup.Progress]) {
	var loggedBytes int64
	for loggedAt := time.Now(); timing.SleepContext(ctx, progressLogInterval); loggedAt = time.Now() {
		progress := latest.Load()
		bytesPerSecond := float64(progress.ReceivedBytes-loggedBytes) / time.Since(loggedAt).Seconds()
		logger.Info("catch-up progress", "step", progress.Step,
			"received", humanize.IBytes(uint64(progress.ReceivedBytes)), "rate", humanize.IBytes(uint64(bytesPerSecond))+"/s")
		loggedBytes = progress.ReceivedBytes
	}
}

// waitForSitePeer returns when this node should copy a store at requiredIndex or later, from its own site or from another.
func (s *Supervisor) waitForSitePeer(ctx context.Context, requiredIndex cluster.LogIndex) error {
	hasSource := func(peerID ledger.NodeID) bool {
		return catchup.HasSource(ctx, []catchup.Peer{s.Peers.NewClient(peerID)}, s.Config.NodeID, requiredIndex)
	}
	return s.Peers.Sites.WaitForTurn(ctx, hasSource, func(peerID ledger.NodeID) {
		s.Replicas.SetUnavailableReason("catching up from peers: waiting for node %d of its site, which copies from another site", peerID)
	})
}

// getMinChunkHolderCount returns catchup.Options.MinChunkHolderCount. With a majority, the old chunks survive
// the loss of any minority of disks. A learner defers nothing, because its promotion can remove a holder.
func (s *Supervisor) getMinChunkHolderCount() int {
	if !s.Peers.IsVoter() {
		return 0
	}
	return cluster.GetMajority(len(s.Peers.List()))
}

// newVerificationThrottle paces the receiver's hash of a base by the rate that its source has allowed, in case the nodes share a disk.
func newVerificationThrottle(ctx context.Context, getCopyRate func() float64) pacing.Throttle {
	getLimiter := sync.OnceValue(func() *rate.Limiter {
		return pacing.NewFixedLimiter(int64(verificationRatePerCopyRate * max(getCopyRate(), pacing.MinRebuildBytesPerSecond)))
	})
	return func(bytes int) error { return getLimiter().WaitN(ctx, min(bytes, pacing.BurstBytes)) }
}
