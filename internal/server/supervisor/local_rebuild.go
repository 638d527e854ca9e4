package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
)

func (s *Supervisor) prefersLocalRebuild() bool {
	return s.Health.GetState().PrefersLocalRebuild(s.Peers.HasOtherVoter(s.Config.NodeID), time.Now())
}

func (s *Supervisor) canRebuildLocally() bool {
	return s.Health.GetState().CanRebuildLocally(s.Peers.HasOtherVoter(s.Config.NodeID), time.Now())
}

func (s *Supervisor) canFallBackToLocalRebuild(cause error) bool {
	return s.Health.GetState().CanFallBackToLocalRebuild(s.classifyFault(cause), time.Now())
}

// rebuildLocally replaces the store of the closed replica with an earlier one, from which the WAL continues.
// The ledger is no source, because it lacks the outcomes of refused requests.
func (s *Supervisor) rebuildLocally(ctx context.Context) error {
	s.Replicas.SetUnavailableReason("rebuilding its store from its snapshot files and its write-ahead log")
	startedAt := time.Now()
	// The responder rewrites the WAL's manifest and appends groups, which a concurrent reader would take for damage.
	bounds, err := s.readLogBounds()
	if err == nil && bounds.LogEndIndex == cluster.GenesisPosition.Index {
		// If the snapshot files are lost too, nothing else shows that the store holds more than the empty one.
		err = fmt.Errorf("%w: the write-ahead log has no entry", wal.ErrCorrupt)
	}
	if err == nil {
		if responderErr := s.runWithResponder(ctx, func(ctx context.Context) { err = s.replaceStoreFromOwnFiles(ctx, bounds) }); responderErr != nil {
			return responderErr
		}
	}
	s.Health.Metrics.RecordRepair(health.KindStore, err)
	if errors.Is(err, store.ErrDamaged) || errors.Is(err, wal.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		retryAt := time.Now().Add(max(repair.MinLocalRebuildDelay, repair.LocalRebuildDelayFactor*time.Since(startedAt)))
		s.Health.UpdateState(func(state *repair.State) { state.LocalRebuildRetryAt = retryAt })
		return fmt.Errorf("%w, and the node's own files cannot rebuild it: %w", store.ErrDamaged, err)
	} else if err != nil {
		return err
	}
	s.Logger.Info("rebuilt the store from the node's own files")
	return errors.Join(os.RemoveAll(s.Disk.GetPath(datadir.CatchUpDirectoryName)), s.Health.ClearDamage())
}

// readLogBounds leaves PrunedVersion unset. While a responder runs, it may report damage that the WAL does not have.
func (s *Supervisor) readLogBounds() (store.ReplayBounds, error) {
	log, recovery, err := wal.Open(wal.Options{FS: s.Disk.FS, Directory: s.Disk.GetPath(datadir.WALDirectoryName), IsReadOnly: true})
	if err != nil {
		return store.ReplayBounds{}, err
	}
	firstIndex, firstErr := log.FirstIndex()
	lastIndex, lastErr := log.LastIndex()
	bounds := store.ReplayBounds{LogStartIndex: cluster.LogIndex(firstIndex - 1), LogEndIndex: cluster.LogIndex(lastIndex)}
	return bounds, errors.Join(recovery.Damage, firstErr, lastErr, log.Close())
}

func (s *Supervisor) replaceStoreFromOwnFiles(ctx context.Context, bounds store.ReplayBounds) error {
	chunks, err := s.Copies.OpenLedger()
	if err != nil {
		return err
	}
	bounds.PrunedVersion = chunks.GetFirstLocalVersion() - 1
	if err := chunks.Close(); err != nil {
		return err
	}
	options := s.GetStoreOptions()
	options.OmitsRequestTable, options.CheckCancellation = true, ctx.Err
	rebuilt, err := store.RebuildLocally(options, bounds, func(int) error { return ctx.Err() })
	if err != nil {
		return err
	}
	return rebuilt.Close()
}
