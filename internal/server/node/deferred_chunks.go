package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

// minChunkCopyBytesPerSecond is the rate of a copy of chunks while the node serves and its disk has no spare bandwidth.
const minChunkCopyBytesPerSecond = 64 << 20

func (n *Node) newChunkCopyThrottle(ctx context.Context) pacing.Throttle {
	limiter := n.governor.NewLimiter(catchUpBytesPerSecond, func(float64) float64 { return minChunkCopyBytesPerSecond })
	return newThrottle(ctx, limiter, n.repairs.metrics.receivedBytes)
}

// getMinChunkHolderCount returns catchup.Options.MinChunkHolderCount. With a majority, the old chunks survive
// the loss of any minority of disks. A learner defers nothing, because its promotion can remove a holder.
func (n *Node) getMinChunkHolderCount() int {
	view := n.members.view.Load()
	isVoter := slices.Contains(n.config.Genesis.GetMemberIDs(), n.config.NodeID)
	if known := view.knownMembership.Current; known != nil {
		isVoter = known.IsVoter(n.config.NodeID)
	}
	if !isVoter {
		return 0
	}
	return cluster.GetMajority(len(view.nodes))
}

// reportDeferredChunksAsMissing leaves the deferred chunks to ordinary repair if an
// archive was configured meanwhile. The archiver would take them for pruned ones.
func (n *Node) reportDeferredChunksAsMissing() error {
	if n.archive == nil {
		return nil
	}
	return os.RemoveAll(n.getDataPath(datadir.LedgerDirectoryName + ledger.IncompleteMarkerSuffix))
}

// copyDeferredChunks completes the ledger of a rebuilt node. Meanwhile its peers supply the old records.
func (m *maintainer) copyDeferredChunks(ctx context.Context) {
	chunks := m.current.replica.GetChunks()
	if chunks.GetLastDeferredVersion() == 0 {
		return
	}
	listPeers := func() []catchup.Peer { return m.listPeers(m.current.getStatus().LeaderID) }
	chunks.SetArchive(catchup.NewPeerChunks(ctx, listPeers))
	m.logger.Info("copying old chunks while serving", "last_version", chunks.GetLastDeferredVersion())
	var retries backoff
	var leaderID ledger.NodeID
	var peers []catchup.Peer
	for throttle := m.newChunkCopyThrottle(ctx); chunks.GetLastDeferredVersion() != 0; {
		if currentID := m.current.getStatus().LeaderID; peers == nil || currentID != leaderID {
			leaderID, peers = currentID, m.listPeers(currentID)
		}
		switch err := catchup.CopyDeferredChunk(ctx, chunks, peers, throttle); {
		case ctx.Err() != nil:
			return
		case errors.Is(err, catchup.ErrNoSource), m.reportDamage(err):
			m.logger.Warn("the copy of old chunks must wait for a peer", "error", err)
			peers = nil
			timing.SleepContext(ctx, retries.getNextDelay(maxRepairDelay))
		case err != nil:
			m.current.stopWithError(err)
			return
		}
	}
	m.logger.Info("copied the old chunks")
}

// getLastDeferredVersion returns 0 while no replica is open.
func (n *Node) getLastDeferredVersion() ledger.Version {
	if current := n.instance.Load(); current != nil {
		return current.replica.GetChunks().GetLastDeferredVersion()
	}
	return 0
}

func (n *Node) listLedgerAlarms() []string {
	if version := n.getLastDeferredVersion(); version != 0 {
		return []string{fmt.Sprintf("%s through version %d from its peers", cluster.IncompleteLedgerAlarm, version)}
	}
	return nil
}
