package node

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// maxOnlineRepairDelay spaces the attempts of a node that is serving.
const maxOnlineRepairDelay = 30 * time.Second

// servePeers makes the replica a source for catch-up, unless its store is damaged.
func (m *maintainer) servePeers(ctx context.Context) {
	if m.repairs.needsRebuild() {
		return
	}
	source := catchup.NewSource(m.current.replica.GetStore(), m.current.replica.GetChunks())
	defer source.Close()
	m.source.Store(source)
	source.ReportDamage = func(err error) {
		// A request that outlives the replica may fail because of the repair itself.
		if ctx.Err() == nil {
			m.reportDamage(err)
		}
	}
	m.repairs.sourceHandler.Store(new(m.paceResponses(catchup.NewHandler(source, source.ReportDamage))))
	defer m.repairs.sourceHandler.Store(nil)
	for timing.SleepContext(ctx, catchup.LeaseInterval) {
		source.ExpireLeases()
	}
}

// releaseLeases lets peers remove the files that they retain for an interrupted
// catch-up of this node, once it is ready and so will not resume. A lease that it cannot release expires.
func (m *maintainer) releaseLeases(ctx context.Context) {
	for !m.GetStatus().Ready {
		if !timing.SleepUntilTick(ctx, pollInterval) {
			return
		}
	}
	for _, peer := range m.listPeers(0) {
		_ = peer.ReleaseLease(ctx, m.config.NodeID)
	}
}

// reportDamage starts the repair that err calls for, and reports whether there is one.
func (m *maintainer) reportDamage(err error) bool {
	if damage, isChunkDamaged := errors.AsType[*chunkstore.DamageError](err); isChunkDamaged {
		m.reportChunkDamage(damage)
		return true
	}
	if !errors.Is(err, store.ErrDamaged) {
		return false
	}
	if storeErr := m.current.replica.GetStore().GetDamage(); storeErr != nil {
		m.current.stopWithError(storeErr)
	} else if !m.repairs.hasSnapshotDamage.Swap(true) {
		m.logger.Error("snapshot files are damaged", "error", err)
		m.repairs.metrics.damageFound.WithLabelValues(kindSnapshot).Inc()
		sendSignal(m.snapshotSignal)
	}
	return true
}

func (m *maintainer) reportChunkDamage(damage *chunkstore.DamageError) {
	if name, _ := ledger.ParseChunkName(damage.FileName); !name.IsSealed() {
		// Reopening truncates an unsealed chunk at the damage; the rest is replayed or fetched.
		m.current.stopWithError(damage)
		return
	}
	m.repairs.chunkMutex.Lock()
	defer m.repairs.chunkMutex.Unlock()
	if m.repairs.damagedChunks[damage.FirstVersion] != nil {
		return
	}
	m.logger.Error("chunk is damaged", "error", damage)
	m.repairs.metrics.damageFound.WithLabelValues(kindChunk).Inc()
	m.repairs.damagedChunks[damage.FirstVersion] = damage
	m.repairs.metrics.damagedChunks.Set(float64(len(m.repairs.damagedChunks)))
	sendSignal(m.chunkSignal)
}

// repairChunks replaces damaged sealed chunks while the replica serves.
func (m *maintainer) repairChunks(ctx context.Context) {
	sendSignal(m.chunkSignal) // An earlier replica may have left some.
	throttle := m.newChunkCopyThrottle(ctx)
	var retries backoff
	for waitForSignal(ctx, m.chunkSignal) {
		if m.archive != nil {
			for _, damage := range m.listDamagedChunks() {
				m.repairChunk(ctx, damage, true, throttle)
			}
		}
		// A new report must not wait for the archive, which may hang, or for the delay after a failure.
		m.runUntilChunkSignal(ctx, func(ctx context.Context) {
			isComplete := true
			for _, damage := range m.listDamagedChunks() {
				isComplete = ctx.Err() == nil && m.repairChunk(ctx, damage, false, throttle) && isComplete
			}
			if !isComplete && timing.SleepContext(ctx, retries.getNextDelay(maxOnlineRepairDelay)) {
				sendSignal(m.chunkSignal)
			}
		})
	}
}

// runUntilChunkSignal cancels the context of run at a new damage report, and leaves m.chunkSignal pending.
// Without an archive nothing is cancelled, because no source can hang for longer than peerStallTimeout.
func (m *maintainer) runUntilChunkSignal(ctx context.Context, run func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	if m.archive != nil {
		watcher.Go(func() {
			select {
			case <-ctx.Done():
			case <-m.chunkSignal:
				sendSignal(m.chunkSignal)
				cancel()
			}
		})
	}
	run(ctx)
}

func (n *Node) listDamagedChunks() (damaged []*chunkstore.DamageError) {
	n.repairs.chunkMutex.Lock()
	defer n.repairs.chunkMutex.Unlock()
	for _, first := range slices.Sorted(maps.Keys(n.repairs.damagedChunks)) {
		damaged = append(damaged, n.repairs.damagedChunks[first])
	}
	return damaged
}

func (m *maintainer) repairChunk(ctx context.Context, damage *chunkstore.DamageError, omitsArchive bool, throttle pacing.Throttle) (isRepaired bool) {
	sources := catchup.ChunkSources{Peers: m.listPeers(m.current.getStatus().LeaderID), Archive: m.archive.getChunkSource(), OmitsArchive: omitsArchive}
	err := catchup.RepairChunk(ctx, m.current.replica.GetChunks(), damage, sources, throttle)
	if omitsArchive && errors.Is(err, catchup.ErrNoSource) {
		_, suffixErr := catchup.RepairHeldSuffix(ctx, m.current.replica.GetChunks(), damage, sources, throttle)
		err = cmp.Or(suffixErr, err)
	}
	if ctx.Err() != nil || omitsArchive && errors.Is(err, catchup.ErrNoSource) {
		return false
	}
	m.repairs.metrics.recordRepair(kindChunk, err)
	switch {
	case errors.Is(err, catchup.ErrNoSource):
		m.logger.Warn("chunk repair must wait for a peer", "error", err)
	case err != nil:
		m.current.stopWithError(err)
	default:
		m.logger.Info("replaced a chunk from a peer or the archive", "file", damage.FileName)
		m.repairs.chunkMutex.Lock()
		defer m.repairs.chunkMutex.Unlock()
		delete(m.repairs.damagedChunks, damage.FirstVersion)
		m.repairs.metrics.damagedChunks.Set(float64(len(m.repairs.damagedChunks)))
	}
	return err == nil
}

// repairSnapshots replaces damaged snapshot files while the replica serves.
func (m *maintainer) repairSnapshots(ctx context.Context) {
	sendSignal(m.snapshotSignal) // An earlier replica may have left some.
	committed := m.current.replica.GetStore()
	var retries backoff
	for m.repairs.checkStore() == nil && waitForSignal(ctx, m.snapshotSignal) {
		if !m.repairs.hasSnapshotDamage.Load() {
			continue
		}
		if !timing.SleepContext(ctx, retries.getNextDelay(maxOnlineRepairDelay)) {
			return
		}
		// An absent voter must not block the repair: this node's signature may be needed for a backup.
		confirmer := m.newConfirmer(m.current.getStatus().LeaderID, func(sourceID ledger.NodeID) error {
			if sourceID != 0 {
				m.logger.Warn("no majority of the voters can confirm the copied snapshot file now; the state is compared once one can", "source_id", sourceID)
			}
			return nil
		})
		peers, startedAt := m.listPeers(m.current.getStatus().LeaderID), time.Now()
		verifiedBytes := m.repairs.metrics.scrubbedBytes.WithLabelValues(kindStore)
		verifyThrottle := newThrottle(ctx, newLimiter(catchUpBytesPerSecond), verifiedBytes)
		if len(peers) == 0 {
			verifyThrottle = newThrottle(ctx, m.scrubLimiter, verifiedBytes) // The only member repeats its verification until the damaged file expires.
		}
		err := catchup.RepairSnapshots(ctx, committed, catchup.Options{
			Store: m.getStoreOptions(), NodeID: m.config.NodeID, Peers: peers, Confirmer: confirmer,
			Throttle: newThrottle(ctx, newLimiter(catchUpBytesPerSecond), m.repairs.metrics.receivedBytes),
		}, verifyThrottle)
		if ctx.Err() != nil {
			return
		}
		m.repairs.metrics.recordRepair(kindSnapshot, err)
		switch {
		case err == nil:
			m.logger.Info("repaired the snapshot files")
			m.repairs.hasSnapshotDamage.Store(false)
		case errors.Is(err, catchup.ErrNoSource), errors.Is(err, store.ErrDamaged) && committed.GetDamage() == nil:
			m.logger.Warn("snapshot repair must be repeated", "error", err)
			if len(peers) == 0 {
				timing.SleepContext(ctx, localRebuildDelayFactor*time.Since(startedAt))
			}
			sendSignal(m.snapshotSignal)
		default:
			m.current.stopWithError(err)
			return
		}
	}
}

// requestRebuild stops the replica for a rebuild that is due, once a peer can supply it or only the node's own files can.
func (m *maintainer) requestRebuild(ctx context.Context) {
	if !m.repairs.needsRebuild() {
		return
	}
	var retries backoff
	for timing.SleepContext(ctx, max(retries.getNextDelay(maxRepairDelay), pollInterval)) {
		if m.repairs.hasDigestMismatch() && m.isMismatchShared(ctx) {
			m.current.stopWithError(repair.ErrStoreConfirmed)
			return
		}
		status := m.current.getStatus()
		hasSource := m.canRebuildLocally() || catchup.HasSource(ctx, m.listPeers(status.LeaderID), m.config.NodeID, m.current.replica.GetStore().GetDurableIndex()) ||
			m.repairs.canRepairRejectedBlockLocally() && m.hasOnlyPeersBehindLog(ctx)
		if !hasSource {
			continue
		}
		if status.Role == cluster.RoleLeader {
			m.current.resign(leadershipTransferTimeout)
		}
		m.current.stopWithError(repair.ErrRebuildDue)
		return
	}
}

// reportReadDamage starts the repair of the chunks that clients' reads find damaged.
func (m *maintainer) reportReadDamage(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case damage := <-m.ledger.damageReports:
			if damage.source == m.current {
				m.reportChunkDamage(damage.err)
			}
		}
	}
}
