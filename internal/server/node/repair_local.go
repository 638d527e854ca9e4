package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
)

const (
	// A failed local rebuild is repeated, because its cause may be transient. The delay is
	// localRebuildDelayFactor times the duration of the attempt, and at least minLocalRebuildDelay.
	minLocalRebuildDelay    = 30 * time.Second
	localRebuildDelayFactor = 10
)

func (s *repairState) isLocalRebuildDue() bool {
	return s.getState().IsLocalRebuildDue(time.Now())
}

// prefersLocalRebuild is true for the only voter, which may have no peer.
func (n *Node) prefersLocalRebuild() bool {
	return n.repairs.isLocalRebuildDue() && !n.members.hasOtherVoter(n.config.NodeID)
}

func (n *Node) canRebuildLocally() bool {
	return n.repairs.needsRebuild() && n.prefersLocalRebuild()
}

func (s *repairState) canRepairRejectedBlockLocally() bool {
	return s.getState().CanRepairRejectedBlockLocally(time.Now())
}

// hasOnlyPeersBehindLog reports whether a peer answers, and the stores of all that do precede this node's WAL.
// Such a peer needs a copy of this node's store before it can supply one.
func (m *maintainer) hasOnlyPeersBehindLog(ctx context.Context) bool {
	return m.hasUndamagedPeer(ctx) && !catchup.HasSource(ctx, m.listPeers(0), m.config.NodeID, m.current.replica.GetLogStartIndex())
}

func (s *supervisor) canFallBackToLocalRebuild(cause error) bool {
	return s.repairs.getState().CanFallBackToLocalRebuild(s.classifyFault(cause), time.Now())
}

// rebuildLocally replaces the store of the closed replica with an earlier one, from which the WAL continues.
// The ledger is no source, because it lacks the outcomes of refused requests.
func (s *supervisor) rebuildLocally(ctx context.Context) error {
	s.setUnavailableReason("rebuilding its store from its snapshot files and its write-ahead log")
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
	s.repairs.metrics.recordRepair(kindStore, err)
	if errors.Is(err, store.ErrDamaged) || errors.Is(err, wal.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		retryAt := time.Now().Add(max(minLocalRebuildDelay, localRebuildDelayFactor*time.Since(startedAt)))
		s.repairs.updateState(func(state *repair.State) { state.LocalRebuildRetryAt = retryAt })
		return fmt.Errorf("%w, and the node's own files cannot rebuild it: %w", store.ErrDamaged, err)
	} else if err != nil {
		return err
	}
	s.logger.Info("rebuilt the store from the node's own files")
	return errors.Join(os.RemoveAll(s.getDataPath(datadir.CatchUpDirectoryName)), s.clearDamage())
}

// readLogBounds leaves PrunedVersion unset. While a responder runs, it may report damage that the WAL does not have.
func (s *supervisor) readLogBounds() (store.ReplayBounds, error) {
	log, recovery, err := wal.Open(wal.Options{FS: s.fileSystem, Directory: s.getDataPath(datadir.WALDirectoryName), IsReadOnly: true})
	if err != nil {
		return store.ReplayBounds{}, err
	}
	firstIndex, firstErr := log.FirstIndex()
	lastIndex, lastErr := log.LastIndex()
	bounds := store.ReplayBounds{LogStartIndex: cluster.LogIndex(firstIndex - 1), LogEndIndex: cluster.LogIndex(lastIndex)}
	return bounds, errors.Join(recovery.Damage, firstErr, lastErr, log.Close())
}

func (s *supervisor) replaceStoreFromOwnFiles(ctx context.Context, bounds store.ReplayBounds) error {
	chunks, err := s.openLedger()
	if err != nil {
		return err
	}
	bounds.PrunedVersion = chunks.GetFirstLocalVersion() - 1
	if err := chunks.Close(); err != nil {
		return err
	}
	options := s.getStoreOptions()
	options.OmitsRequestTable, options.CheckCancellation = true, ctx.Err
	rebuilt, err := store.RebuildLocally(options, bounds, func(int) error { return ctx.Err() })
	if err != nil {
		return err
	}
	return rebuilt.Close()
}
