package store

import (
	"errors"
	"slices"

	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// GetLastPrunableVersion returns the version through which neither a restart nor
// a catch-up from this store reads the ledger: that of the oldest retained base,
// or of the durable checkpoint if that is older.
func (s *Store) GetLastPrunableVersion() ledger.Version {
	durable := s.getDurableMetadata()
	return durable.describePruning(s.options.Genesis).LastPrunableVersion
}

// GetDurableCheckpointVersion returns the version through which a restart of this store, or of a copy of it, does not read the ledger.
func (s *Store) GetDurableCheckpointVersion() ledger.Version {
	durable := s.getDurableMetadata()
	return durable.describePruning(s.options.Genesis).CheckpointVersion
}

// GetMaxPrunedVersion returns the highest pruned version with which a replica opens at p. It needs the root
// at LastID, and at a pending membership record to sign the handover.
func (p *Position) GetMaxPrunedVersion() ledger.Version {
	var record ledger.Record
	if p.PendingMembership != nil && record.DecodeBody(p.PendingMembership) == nil {
		return record.ID.Version
	}
	return p.LastID.Version
}

// PruningState is what archiving and pruning need of a flush point.
type PruningState struct {
	CheckpointVersion, LastPrunableVersion ledger.Version
	Chain                                  []ledger.Handover
}

func (m *metadata) describePruning(genesis *ledger.Genesis) PruningState {
	// Without a checkpoint the version is 0.
	checkpoint, _ := genesis.ParseNote(m.CheckpointNote)
	return PruningState{CheckpointVersion: checkpoint.Version, LastPrunableVersion: min(m.retention.OldestBase.Version, checkpoint.Version), Chain: m.Chain}
}

// ReadPruningState describes the flush point at which a closed store will open, or the last one whose delta is intact.
// Unlike Open, it writes nothing, and so works on a full disk.
func ReadPruningState(options Options) (PruningState, error) {
	options = options.applyDefaults()
	snapshots := snapshot.NewDirectory(options.FS, options.getPath(datadir.SnapshotsDirectoryName))
	contents, err := snapshots.ListContents()
	for _, index := range slices.Backward(contents.Deltas) {
		var point metadata
		if point, err = verifyDeltaFile(options, snapshots.GetPath(snapshot.FormatDeltaName(index)), nil); err == nil {
			return point.describePruning(options.Genesis), nil
		} else if !errors.Is(err, ErrDamaged) {
			break
		}
	}
	return PruningState{}, err
}
