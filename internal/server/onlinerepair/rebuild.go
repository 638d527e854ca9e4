package onlinerepair

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/repair"
)

// hasOnlyPeersBehindLog reports whether a peer answers, and the stores of all that do precede this node's WAL.
// Such a peer needs a copy of this node's store before it can supply one.
func (r *Repairer) hasOnlyPeersBehindLog(ctx context.Context) bool {
	return r.Peers.HasUndamagedPeer(ctx) && !catchup.HasSource(ctx, r.Peers.ListSources(0), r.Config.NodeID, r.Current.Replica.GetLogStartIndex())
}

// requestRebuild stops the replica for a rebuild that is due, once a peer can supply it or only the node's own files can.
func (r *Repairer) requestRebuild(ctx context.Context) {
	if !r.Health.NeedsRebuild() {
		return
	}
	var retries timing.Backoff
	for timing.SleepContext(ctx, max(retries.GetNextDelay(repair.MaxRetryDelay), repair.PollInterval)) {
		if r.Health.HasDigestMismatch() && r.IsMismatchShared(ctx) {
			r.Current.StopWithError(repair.ErrStoreConfirmed)
			return
		}
		status, state := r.Current.GetStatus(), r.Health.GetState()
		hasSource := state.CanRebuildLocally(r.Peers.HasOtherVoter(r.Config.NodeID), time.Now()) ||
			catchup.HasSource(ctx, r.Peers.ListSources(status.LeaderID), r.Config.NodeID, r.Current.Replica.GetStore().GetDurableIndex()) ||
			state.CanRepairRejectedBlockLocally(time.Now()) && r.hasOnlyPeersBehindLog(ctx)
		if !hasSource {
			continue
		}
		if status.Role == cluster.RoleLeader {
			r.Current.Resign()
		}
		r.Current.StopWithError(repair.ErrRebuildDue)
		return
	}
}
