package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/storage/archiver"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// An archive outage fills every node's disk. Pruning must then free it without a
// replica, and itself needs space: to copy a torn open chunk, and for its marker.
const (
	reserveMarginBytes = 4 << 20
)

// closedArchive implements supervisor.Archive.
type closedArchive struct {
	*archiver.Archiver
	node *Node
}

// AllocateReserve sets that space aside before the replica opens. It fails only on a
// full disk, where the replica must stay closed: it would use the space that pruning needs.
func (s closedArchive) AllocateReserve() error {
	_, resumeBytes, err := s.node.disk.GetSpace()
	if err == nil {
		// At most half of resumeBytes, so that a node which resumes can write.
		err = s.node.disk.PreallocateFile(datadir.ReserveFileName, min(s.node.config.Genesis.ChunkSizeBytes+reserveMarginBytes, int64(resumeBytes/2)))
	}
	if iofault.Classify(err) == iofault.Full {
		return fmt.Errorf("reserve disk space for pruning: %w", err)
	} else if err != nil {
		s.node.logger.Warn("cannot reserve disk space for pruning", "error", err)
	}
	return nil
}

func (s closedArchive) releaseReserve() error {
	if err := os.Remove(s.node.disk.GetPath(datadir.ReserveFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ReclaimSpace releases the reserve, and archives and prunes until ctx ends. The replica is closed.
func (s closedArchive) ReclaimSpace(ctx context.Context) error {
	n := s.node
	if err := s.releaseReserve(); err != nil {
		return err
	}
	// The upload of a snapshot retains tables that the store no longer needs.
	if err := os.RemoveAll(n.disk.GetPath(datadir.ArchiveStagingDirectoryName)); err != nil {
		return err
	}
	state, err := store.ReadPruningState(n.getStoreOptions())
	if err != nil {
		return err
	}
	chunks, err := n.copies.OpenLedger()
	if err != nil {
		return err
	}
	s.Archiver.ReclaimSpace(ctx, archiver.Replica{
		Chunks:               chunks,
		GetCheckpointVersion: func() ledger.Version { return state.CheckpointVersion },
		GetClusterVersion:    n.GetClusterVersion,
		GetChain:             func() []ledger.Handover { return state.Chain },
		ListLiveMembers:      s.node.peers.ListLiveVoters,
		ReportDamage:         func(error) {}, // The next replica finds it again.
	}, state.LastPrunableVersion)
	return chunks.Close()
}
