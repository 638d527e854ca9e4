package audit

import (
	"context"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// SnapshotReader reads the states that a ledger's voters have signed. With it, the cost of FindLastWrite, ReadMemberships
// and ReplayOptions.From follows the size of the state, and not the age of the ledger. Unlike an Archive, it authenticates what it returns.
type SnapshotReader interface {
	// ListSnapshots returns the versions of the stored snapshots in ascending order.
	ListSnapshots() ([]ledger.Version, error)
	// OpenSnapshot returns nil unless signers accept a statement of the snapshot of version.
	OpenSnapshot(genesis *ledger.Genesis, signers *ledger.Verifier, version ledger.Version) (*SignedSnapshot, error)
}

// SignedSnapshot is a snapshot whose statement was verified.
type SignedSnapshot struct {
	ledger.StateStatement
	// Note is the signed encoding of the statement.
	Note []byte
	// ReadRows passes each key to visit in order, and then fails unless the rows have the hash in the statement. A row is valid only during the call.
	ReadRows func(visit func(*SnapshotRow) error) (*SnapshotSummary, error)
}

// SnapshotRow is the last write of a key, which may be a put that has expired. A snapshot may omit those and the deletes through the tombstone horizon.
type SnapshotRow struct {
	Entry
	IsDelete bool
}

// SnapshotSummary is what a snapshot holds apart from its keys.
type SnapshotSummary struct {
	StateDigest ledger.StateDigest
	// MembershipRecords holds the body of each membership record after the ledger's genesis record, in order.
	MembershipRecords [][]byte
}

// baseSnapshot stands for the records through its version. A read that continues from it must start
// at getCheckpoint, which binds the snapshot to the ledger's history, and pass its Coverage to confirmSigners.
type baseSnapshot struct {
	*SignedSnapshot
	genesis *ledger.Genesis
	signers *ledger.Verifier
	// previousVersion is that of the preceding stored snapshot, or 0.
	previousVersion ledger.Version
}

// findBaseSnapshot returns the newest signed snapshot through version last, or nil.
func (s Source) findBaseSnapshot(ctx context.Context, last ledger.Version) (*baseSnapshot, error) {
	options := s.getSignatureOptions()
	if s.Snapshots == nil || options.checksNoSignature() {
		return nil, nil
	}
	versions, err := s.Snapshots.ListSnapshots()
	if versions = slices.DeleteFunc(versions, func(version ledger.Version) bool { return version > last }); err != nil || len(versions) == 0 {
		return nil, err
	}
	base := &baseSnapshot{genesis: options.Genesis}
	if base.genesis == nil {
		if base.genesis, err = s.readGenesis(ctx); err != nil {
			return nil, err
		}
	}
	kept, err := readKeptCheckpoint(base.genesis, options.Checkpoint, options.Checkpoint != nil)
	if err != nil {
		return nil, err
	}
	base.signers = kept.trust
	if archived := s.readArchivedSigners(base.genesis, lastPossibleVersion); hasLaterMembership(archived, base.signers) && continuesChain(archived, base.signers) {
		base.signers = archived
	}
	for index, version := range slices.Backward(versions) {
		if base.previousVersion = 0; index > 0 {
			base.previousVersion = versions[index-1]
		}
		if hasRecord, err := s.hasRecord(ctx, base.genesis, version); err != nil {
			return nil, err
		} else if !hasRecord {
			continue
		}
		if base.SignedSnapshot, err = s.Snapshots.OpenSnapshot(base.genesis, base.signers, version); err != nil {
			return nil, err
		} else if base.SignedSnapshot != nil {
			return base, nil
		}
	}
	return nil, nil
}

// hasRecord reports whether s has the record of version. A stopped node or an interrupted backup can end before a snapshot.
func (s Source) hasRecord(ctx context.Context, genesis *ledger.Genesis, version ledger.Version) (bool, error) {
	files, err := s.listFiles(Range{From: version, To: version})
	index := findChunkIndex(files, version)
	if err != nil || index < 0 {
		return false, err
	} else if name := files[index].name; name.IsSealed() {
		return name.LastVersion >= version, nil
	}
	scan, err := scanChunk(files[index], genesis, func(scan *chunkScan) error { return scan.skipFrames(ctx) })
	return err == nil && scan.getLastVersion() >= version, err
}

// hasLaterMembership takes nil for a verifier without any membership.
func hasLaterMembership(verifier, other *ledger.Verifier) bool {
	return verifier != nil && verifier.GetMembership().Version > other.GetMembership().Version
}

// continuesChain reports whether verifier has each membership change of earlier.
func continuesChain(verifier, earlier *ledger.Verifier) bool {
	prefix := earlier.GetChain(lastPossibleVersion)
	return slices.EqualFunc(verifier.GetChain(earlier.GetMembership().Version+1), prefix, func(left, right ledger.Handover) bool { return slices.Equal(left.Record, right.Record) })
}

func (b *baseSnapshot) getCheckpoint() ledger.Checkpoint {
	return ledger.Checkpoint{Version: b.ID.Version, Root: b.Root}
}

// confirmSigners fails if the records show a membership change that the archive lacks, and that replaces the snapshot's signers.
func (b *baseSnapshot) confirmSigners(coverage Coverage) error {
	if !hasLaterMembership(coverage.signers, b.signers) {
		return nil
	}
	if _, err := coverage.signers.OpenStateStatement(b.Note); err != nil {
		return fmt.Errorf("the archive lacks the membership change at version %d, which invalidates its snapshot: %w", coverage.signers.GetMembership().Version, err)
	}
	return nil
}

// readRows returns the tombstone horizon of the snapshot with its summary.
func (b *baseSnapshot) readRows(visit func(*SnapshotRow) error) (summary *SnapshotSummary, horizon ledger.Version, err error) {
	summary, err = b.ReadRows(func(row *SnapshotRow) (err error) {
		if string(row.Key) == ledger.DeletionIndexKey && !row.IsDelete {
			if horizon, err = ledger.DecodeTombstoneHorizon(row.Value, row.TransactionID.Version); err != nil {
				return err
			}
		}
		return visit(row)
	})
	if err != nil {
		return nil, 0, fmt.Errorf("snapshot of version %d: %w", b.ID.Version, err)
	}
	return summary, horizon, nil
}
