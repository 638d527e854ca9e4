package onlinerepair

import (
	"context"
	"errors"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// repairSnapshots replaces damaged snapshot files while the replica serves.
func (r *Repairer) repairSnapshots(ctx context.Context) {
	r.snapshotSignal.Send() // An earlier replica may have left some.
	committed := r.Current.Replica.GetStore()
	var retries timing.Backoff
	for r.Health.CheckStore() == nil && r.snapshotSignal.Wait(ctx) {
		if !r.Health.GetState().HasSnapshotDamage {
			continue
		}
		if !timing.SleepContext(ctx, retries.GetNextDelay(repair.MaxOnlineRetryDelay)) {
			return
		}
		// An absent voter must not block the repair: this node's signature may be needed for a backup.
		confirmer := r.NewConfirmer(r.Current.GetStatus().LeaderID, func(sourceID ledger.NodeID) error {
			if sourceID != 0 {
				r.Logger.Warn("no majority of the voters can confirm the copied snapshot file now; the state is compared once one can", "source_id", sourceID)
			}
			return nil
		})
		peers, startedAt := r.Peers.ListSources(r.Current.GetStatus().LeaderID), time.Now()
		verifiedBytes := r.Health.Metrics.ScrubbedBytes.WithLabelValues(health.KindStore)
		verifyThrottle := pacing.NewThrottle(ctx, pacing.NewFixedLimiter(catchup.MaxBytesPerSecond), verifiedBytes)
		if len(peers) == 0 {
			verifyThrottle = pacing.NewThrottle(ctx, r.ScrubLimiter, verifiedBytes) // The only member repeats its verification until the damaged file expires.
		}
		err := catchup.RepairSnapshots(ctx, committed, catchup.Options{
			Store: r.GetStoreOptions(), NodeID: r.Config.NodeID, Peers: peers, Confirmer: confirmer,
			Throttle: pacing.NewThrottle(ctx, pacing.NewFixedLimiter(catchup.MaxBytesPerSecond), r.Health.Metrics.ReceivedBytes),
		}, verifyThrottle)
		if ctx.Err() != nil {
			return
		}
		r.Health.Metrics.RecordRepair(health.KindSnapshot, err)
		switch {
		case err == nil:
			r.Logger.Info("repaired the snapshot files")
			r.Health.UpdateState(func(state *repair.State) { state.HasSnapshotDamage = false })
		case errors.Is(err, catchup.ErrNoSource), errors.Is(err, store.ErrDamaged) && committed.GetDamage() == nil:
			r.Logger.Warn("snapshot repair must be repeated", "error", err)
			if len(peers) == 0 {
				timing.SleepContext(ctx, repair.LocalRebuildDelayFactor*time.Since(startedAt))
			}
			r.snapshotSignal.Send()
		default:
			r.Current.StopWithError(err)
			return
		}
	}
}
