package node

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/cosign"
)

// maintainer holds the workers that serve, verify and repair the files of one open replica.
type maintainer struct {
	*Node
	current      *instance
	scrubLimiter *pacing.Limiter
	hashService  *cosign.Service
	// source and cancelDigestPass are nil until their first use.
	source           atomic.Pointer[catchup.Source]
	cancelDigestPass atomic.Pointer[context.CancelFunc]

	snapshotSignal chan struct{}
	chunkSignal    chan struct{}
}

func newMaintainer(n *Node, current *instance) *maintainer {
	return &maintainer{
		Node:           n,
		current:        current,
		scrubLimiter:   n.governor.NewLimiter(n.config.ScrubBytesPerSecond, n.getRequiredScrubRate),
		snapshotSignal: make(chan struct{}, 1),
		chunkSignal:    make(chan struct{}, 1),
	}
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// waitForSignal reports whether signal came before ctx ended.
func waitForSignal(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-signal:
	}
	return ctx.Err() == nil
}

// maintainReplica runs the work outside the loop of an open replica, until ctx ends.
func (n *Node) maintainReplica(ctx context.Context, current *instance) {
	maintenance := newMaintainer(n, current)
	defer maintenance.startStateHashes()()
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, work := range []func(context.Context){
		maintenance.servePeers, maintenance.releaseLeases, maintenance.adjustScrubRate, maintenance.requestRebuild, maintenance.logClockAlarms,
		maintenance.reportReadDamage, maintenance.repairChunks, maintenance.repairSnapshots, maintenance.runScrubs,
		maintenance.compareStates, maintenance.confirmCopiedStore, maintenance.acceptCopyIfNobodyServes, maintenance.leadIfNobodyCan,
		maintenance.checkKnownMemberships, maintenance.copyDeferredChunks, maintenance.maintainScanStates,
		maintenance.confirmDeferredCopies, maintenance.reportMissingChunks, maintenance.limitRetainedFiles, maintenance.trackLostMembers,
		maintenance.checkLostMembers, maintenance.maintainDeclaration,
	} {
		workers.Go(func() { work(ctx) })
	}
	for timing.SleepUntilTick(ctx, pollInterval) {
		committed := current.replica.GetStore()
		if err := cmp.Or(committed.GetDamage(), committed.GetWriteFailure()); err != nil {
			current.stopWithError(err)
		}
		if status := current.getStatus(); status.RefusesForcedRejoin {
			refuseForceRejoinRequest(n.options.DataDirectory, status.Detail)
		} else if takeForceRejoinRequest(n.options.DataDirectory) && status.Role == cluster.RoleRecovering {
			current.postAction(current.replica.ForceRejoin)
		}
	}
}
