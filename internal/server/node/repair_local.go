package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
)

// canRebuildLocally is true once per damage for the only voter. Its own deltas would repeat a digest mismatch.
func (n *Node) canRebuildLocally() bool {
	return n.repairs.needsRebuild() && !n.repairs.hasDigestMismatch() && !n.repairs.lacksLocalSource.Load() && !n.members.hasOtherVoter(n.config.NodeID)
}

// rebuildLocally replaces the store of the closed replica with an earlier one, from which the WAL continues.
// The ledger is no source, because it lacks the outcomes of refused requests.
func (s *supervisor) rebuildLocally(ctx context.Context) error {
	s.setUnavailableReason("rebuilding its store from its snapshot files and its write-ahead log")
	err := s.replaceStoreFromOwnFiles(ctx)
	s.repairs.metrics.recordRepair(kindStore, err)
	if errors.Is(err, store.ErrDamaged) || errors.Is(err, wal.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		s.repairs.lacksLocalSource.Store(true)
		return fmt.Errorf("%w, and the node's own files cannot rebuild it: %w", store.ErrDamaged, err)
	} else if err != nil {
		return err
	}
	s.logger.Info("rebuilt the store from the node's own files")
	return s.clearDamage()
}

func (s *supervisor) replaceStoreFromOwnFiles(ctx context.Context) error {
	log, recovery, err := wal.Open(wal.Options{FS: s.fileSystem, Directory: s.getDataPath(datadir.WALDirectoryName), IsReadOnly: true})
	if err != nil {
		return err
	}
	firstIndex, firstErr := log.FirstIndex()
	lastIndex, lastErr := log.LastIndex()
	if err := errors.Join(recovery.Damage, firstErr, lastErr, log.Close()); err != nil {
		return err
	}
	chunks, err := chunkstore.Open(s.fileSystem, s.getDataPath(datadir.LedgerDirectoryName), s.config.Genesis)
	if err != nil {
		return err
	}
	bounds := store.ReplayBounds{LogStartIndex: cluster.LogIndex(firstIndex - 1), LogEndIndex: cluster.LogIndex(lastIndex), PrunedVersion: chunks.GetFirstLocalVersion() - 1}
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
