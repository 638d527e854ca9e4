package node

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/server/copies"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/onlinerepair"
	"hubbard.example/ledgerkv/internal/server/scrub"
	"hubbard.example/ledgerkv/internal/server/statereview"
	"hubbard.example/ledgerkv/internal/server/volume"
)

// minChunkCopyBytesPerSecond is the rate of a copy of chunks while the node serves and its disk has no spare bandwidth.
const minChunkCopyBytesPerSecond = 64 << 20

// maintainer connects the workers that serve, verify and repair the files of one open replica.
type maintainer struct {
	*Node
	current  *instance.Instance
	reviewer *statereview.Reviewer
	scrubber *scrub.Scrubber
	repairer *onlinerepair.Repairer
}

func newMaintainer(n *Node, current *instance.Instance) *maintainer {
	m := &maintainer{Node: n, current: current, reviewer: n.hashes.NewReviewer(current)}
	m.scrubber = scrub.New(scrub.Options{
		Config: n.config, Logger: n.logger, Disk: n.disk, Health: n.health, Progress: n.scrubs, Current: current,
		ReportDamage: func(err error) bool { return m.repairer.ReportDamage(err) }, CompareState: m.reviewer.CompareScrubbedState,
		IsBusy: func() bool { return m.repairer.HasRebuildingPeer() || n.hashes.RebuildBudget.IsLate(time.Now()) },
	})
	m.repairer = onlinerepair.New(onlinerepair.Options{
		Config: n.config, Logger: n.logger, Peers: n.peers, Health: n.health, Current: current, Route: &n.sourceRoute, Archive: n.archive.getChunkSource(),
		SourceLimiter: n.disk.Governor.NewRebuildLimiter(n.hashes.RebuildBudget, catchup.MaxBytesPerSecond, n.disk.GetRebuildCopyRate), ScrubLimiter: m.scrubber.Limiter,
		NewCopyThrottle: n.newChunkCopyThrottle, GetStoreOptions: n.getStoreOptions, IsReady: func() bool { return n.GetStatus().Ready },
		NewConfirmer: n.hashes.NewConfirmer, IsMismatchShared: m.reviewer.IsMismatchShared,
	})
	return m
}

func (n *Node) newChunkCopyThrottle(ctx context.Context) pacing.Throttle {
	limiter := n.disk.Governor.NewLimiter(catchup.MaxBytesPerSecond, func(float64) float64 { return minChunkCopyBytesPerSecond })
	return pacing.NewThrottle(ctx, limiter, n.health.Metrics.ReceivedBytes)
}

// maintainReplica runs the work outside the loop of an open replica, until ctx ends.
func (n *Node) maintainReplica(ctx context.Context, current *instance.Instance, guard *copies.Guard) {
	m := newMaintainer(n, current)
	guard.ReportDamage, guard.ReportMissingChunks, guard.NewCopyThrottle = m.repairer.ReportDamage, m.repairer.ReportMissingChunks, n.newChunkCopyThrottle
	defer m.reviewer.StartStateHashes(m.scrubber.Limiter, m.repairer.ReportDamage)()
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, work := range slices.Concat(m.repairer.ListWorkers(), m.reviewer.ListWorkers(), guard.ListWorkers()) {
		workers.Go(func() { work(ctx) })
	}
	workers.Go(func() { m.scrubber.Run(ctx) })
	workers.Go(func() { m.logClockAlarms(ctx) })
	workers.Go(func() { m.limitRetainedFiles(ctx) })
	workers.Go(func() { n.peers.CheckKnownMemberships(ctx, n.replicas, current) })
	workers.Go(func() { n.ledger.MaintainScanStates(ctx, current) })

	for timing.SleepUntilTick(ctx, repair.PollInterval) {
		committed := current.Replica.GetStore()
		if err := cmp.Or(committed.GetDamage(), committed.GetWriteFailure()); err != nil {
			current.StopWithError(err)
		}
		if status := current.GetStatus(); status.RefusesForcedRejoin {
			volume.RefuseForceRejoinRequest(n.disk.Path, status.Detail)
		} else if volume.TakeForceRejoinRequest(n.disk.Path) && status.Role == cluster.RoleRecovering {
			current.PostAction(current.Replica.ForceRejoin)
		}
	}
}
