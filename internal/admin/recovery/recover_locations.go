package recovery

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/ledger"
)

// locationOverlap relates a location to the recovered state. An uncommitted record of a log does not
// stand for the location's record of that version, because a later leader may have replaced it.
type locationOverlap struct {
	stored *ledgercopy.Listing
	// sharedVersion is that of the last kept record that is known as committed, or whose ID the location has.
	sharedVersion ledger.Version
	// lastVersion is the highest version that a name or an intact frame of the location shows, if that exceeds sharedVersion.
	lastVersion ledger.Version
	// isConflicting is set if the location has an intact frame whose ID differs from that of the kept record of its version.
	isConflicting bool
}

// findOverlaps returns the overlap of each location. Locations receive only committed records, so a record that
// one of them confirms also stands for a damaged record of another, unless that one conflicts with the kept records.
func (r *recovery) findOverlaps(ctx context.Context, kept ledger.Version) (_ []locationOverlap, err error) {
	overlaps := make([]locationOverlap, len(r.stored))
	baseVersion := min(kept, max(r.getAuthenticatedVersion(), r.result.CommittedID.Version))
	committedVersion := baseVersion
	for {
		index := slices.IndexFunc(overlaps, func(overlap locationOverlap) bool {
			return overlap.stored == nil || overlap.sharedVersion < committedVersion && !overlap.isConflicting
		})
		if index < 0 {
			return overlaps, nil
		}
		// The first comparison ignores the other locations, so that it finds every conflict.
		startVersion := committedVersion
		if overlaps[index].stored == nil {
			startVersion = baseVersion
		}
		if overlaps[index], err = r.findOverlap(ctx, r.stored[index], startVersion, kept); err != nil {
			return nil, err
		}
		committedVersion = max(committedVersion, overlaps[index].sharedVersion)
	}
}

// findOverlap compares the intact frames of stored after committedVersion, also those after damage, with the recovered state, which ends at version kept.
func (r *recovery) findOverlap(ctx context.Context, stored *ledgercopy.Listing, committedVersion, kept ledger.Version) (locationOverlap, error) {
	overlap := locationOverlap{stored: stored, sharedVersion: committedVersion}
	if overlap.sharedVersion == kept {
		return overlap, nil
	}
	copies := slices.Clone(stored.Copies)
	if stored.TailDamage != nil {
		tails, err := stored.Archive.ListIncrementsAsTails(ctx, overlap.sharedVersion)
		if ledgercopy.IsOutage(err) { // findTailLoss reports any other error.
			return overlap, err
		}
		for _, tail := range tails {
			copies = append(copies, ledgercopy.NewTailCopy(ctx, stored.Archive, tail))
		}
	}
	for _, candidate := range copies {
		overlap.lastVersion = max(overlap.lastVersion, candidate.LastVersion, candidate.Name.FirstVersion-1)
		if candidate.Name.FirstVersion > kept || candidate.LastVersion != 0 && candidate.LastVersion <= overlap.sharedVersion {
			continue
		}
		content, err := candidate.ReadContent()
		if err := cmp.Or(ctx.Err(), err); err != nil && !ledgercopy.IsChunkLost(err) {
			return overlap, fmt.Errorf("read %s: %w", candidate.Location, err)
		}
		var statusErr error
		lastVersion := ledgercopy.SearchFrames(content, candidate.Name.FirstVersion-1, func(frame []byte) {
			if id := ledgercopy.GetFrameID(frame); id.Version > overlap.sharedVersion && statusErr == nil {
				var isShared bool
				if isShared, statusErr = r.confirmsKeptRecords(id, overlap.sharedVersion+1); isShared {
					overlap.sharedVersion = id.Version
				} else if statusErr == nil && id.Version <= kept {
					isShared, statusErr = r.confirmsKeptRecords(id, id.Version)
					overlap.isConflicting = overlap.isConflicting || !isShared
				}
			}
		})
		if overlap.lastVersion = max(overlap.lastVersion, lastVersion); statusErr != nil {
			return overlap, statusErr
		}
	}
	return overlap, nil
}

// confirmsKeptRecords reports whether a location with record id has the kept records from version first through id.
// Records of one term have one history. After damage, the merge may have appended id to a log of another term.
func (r *recovery) confirmsKeptRecords(id ledger.TransactionID, first ledger.Version) (bool, error) {
	status, err := r.parent.Store.GetTransactionStatus(id)
	if status == transaction.StatusCommitted && id.Term > r.candidates[0].LastID.Term {
		status, err = r.parent.Store.GetTransactionStatus(ledger.TransactionID{Term: id.Term, Version: first})
	}
	return status == transaction.StatusCommitted, err
}

// findLoss returns nil unless the location shows records after o.sharedVersion. The recovered state ends at version kept.
func (o locationOverlap) findLoss(ctx context.Context, kept ledger.Version) error {
	loss := findTailLoss(ctx, o.stored, o.sharedVersion)
	if loss == nil && o.lastVersion > o.sharedVersion {
		loss = fmt.Errorf("a location of --history or --archive reached version %d", o.lastVersion)
	}
	if loss == nil || ledgercopy.IsOutage(loss) || o.sharedVersion == kept {
		return loss
	}
	return fmt.Errorf("%w; versions %d to %d of the other sources are not known as committed, and may differ from that location's", loss, o.sharedVersion+1, kept)
}

// examineUnsharedRecords keeps the revocations that the location has after overlap.sharedVersion.
func (r *recovery) examineUnsharedRecords(ctx context.Context, overlap locationOverlap, directory string) error {
	stored, shared := overlap.stored, overlap.sharedVersion
	if err := r.parent.ExamineDamagedIncrements(ctx, stored, shared); err != nil {
		return err
	}
	if err := r.parent.ExamineSnapshotAfter(ctx, stored, shared, directory); err != nil {
		return err
	}
	return r.parent.ExamineDamagedChunks(ctx, &stored.Reader, shared, shared+1, math.MaxUint64)
}
