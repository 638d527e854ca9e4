package onlinerepair

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

func (r *Repairer) reportChunkDamage(damage *chunkstore.DamageError) {
	if name, _ := ledger.ParseChunkName(damage.FileName); !name.IsSealed() {
		// Reopening truncates an unsealed chunk at the damage; the rest is replayed or fetched.
		r.Current.StopWithError(damage)
		return
	}
	if r.Health.AddDamagedChunk(damage) {
		r.chunkSignal.Send()
	}
}

// repairChunks replaces damaged sealed chunks while the replica serves.
func (r *Repairer) repairChunks(ctx context.Context) {
	r.chunkSignal.Send() // An earlier replica may have left some.
	throttle := r.NewCopyThrottle(ctx)
	var retries timing.Backoff
	for r.chunkSignal.Wait(ctx) {
		if r.Archive != nil {
			for _, damage := range r.Health.ListDamagedChunks() {
				r.repairChunk(ctx, damage, true, throttle)
			}
		}
		// A new report must not wait for the archive, which may hang, or for the delay after a failure.
		r.runUntilChunkSignal(ctx, func(ctx context.Context) {
			isComplete := true
			for _, damage := range r.Health.ListDamagedChunks() {
				isComplete = ctx.Err() == nil && r.repairChunk(ctx, damage, false, throttle) && isComplete
			}
			if !isComplete && timing.SleepContext(ctx, retries.GetNextDelay(repair.MaxOnlineRetryDelay)) {
				r.chunkSignal.Send()
			}
		})
	}
}

// runUntilChunkSignal cancels the context of run at a new damage report, and leaves r.chunkSignal pending.
// Without an archive nothing is cancelled, because no source can hang for longer than peerset.StallTimeout.
func (r *Repairer) runUntilChunkSignal(ctx context.Context, run func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	if r.Archive != nil {
		watcher.Go(func() {
			select {
			case <-ctx.Done():
			case <-r.chunkSignal:
				r.chunkSignal.Send()
				cancel()
			}
		})
	}
	run(ctx)
}

func (r *Repairer) repairChunk(ctx context.Context, damage *chunkstore.DamageError, omitsArchive bool, throttle pacing.Throttle) (isRepaired bool) {
	sources := catchup.ChunkSources{Archive: r.Archive, OmitsArchive: omitsArchive}
	if r.Peers != nil {
		sources.Peers = r.Peers.ListSources(r.Current.GetStatus().LeaderID)
	}
	err := catchup.RepairChunk(ctx, r.Current.Replica.GetChunks(), damage, sources, throttle)
	if omitsArchive && errors.Is(err, catchup.ErrNoSource) {
		_, suffixErr := catchup.RepairHeldSuffix(ctx, r.Current.Replica.GetChunks(), damage, sources, throttle)
		err = cmp.Or(suffixErr, err)
	}
	if ctx.Err() != nil || omitsArchive && errors.Is(err, catchup.ErrNoSource) {
		return false
	}
	r.Health.Metrics.RecordRepair(health.KindChunk, err)
	switch {
	case errors.Is(err, catchup.ErrNoSource):
		r.Logger.Warn("chunk repair must wait for a peer", "error", err)
	case err != nil:
		r.Current.StopWithError(err)
	default:
		r.Logger.Info("replaced a chunk from a peer or the archive", "file", damage.FileName)
		r.Health.RemoveDamagedChunk(damage)
	}
	return err == nil
}

// reportReadDamage starts the repair of the chunks that clients' reads find damaged.
func (r *Repairer) reportReadDamage(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case damage := <-r.Current.DamageReports:
			r.reportChunkDamage(damage)
		}
	}
}

// ReportMissingChunks starts the repair of the files that were gone at the start, which a scrub may reach only after days.
func (r *Repairer) ReportMissingChunks(context.Context) {
	missing, err := r.Current.Replica.GetChunks().ListMissingChunks()
	if err != nil {
		r.Logger.Warn("cannot list the chunks", "error", err)
	}
	for _, damage := range missing {
		r.reportChunkDamage(damage)
	}
}
