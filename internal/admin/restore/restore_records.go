package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// readChunks reads from the snapshot record to the end of the source.
func (r *replay) readChunks(ctx context.Context) error {
	first := max(r.result.SnapshotVersion, ledger.GenesisID.Version)
	start := r.stored.FindStart(first)
	if start == 0 {
		return fmt.Errorf("the source has no chunk with version %d, and no usable snapshot between that and the version to restore", first)
	}
	for hasGap := false; start != 0; hasGap = true {
		damage := r.readConsecutiveChunks(ctx, start)
		if damage == nil && hasGap {
			break
		}
		if !errors.Is(damage, ledgercopy.ErrRecordsUnreadable) && !errors.Is(damage, transfer.ErrNotAuthentic) || errors.Is(damage, errUnusableSnapshot) {
			return damage
		}
		signed, last := r.records.SignedVersion, r.records.GetLastVersion()
		unexamined := max(start, signed+1)
		if errors.Is(damage, transfer.ErrNotAuthentic) {
			r.records.DiscardTail()
		}
		switch {
		case r.Version != 0 && signed >= r.Version:
			start = r.stored.FindNextStart(max(start, last+1))
		case r.Version != 0 && r.IncludeUnsigned && last >= r.Version && !errors.Is(damage, transfer.ErrNotAuthentic):
			// A checkpoint after the damage would pass for a signature of the restored records.
			start = 0
		case signed != 0:
			return fmt.Errorf("%w; --to %d restores the signed records before the damage, and loses the later ones", damage, signed)
		default:
			return damage
		}
		r.parent.AddWarning("the source is damaged after the restored version: %v", damage)
		r.markUnread(cmp.Or(start, math.MaxUint64) - 1)
		if err := r.records.ReleaseTail(); err != nil {
			return err
		}
		if err := r.parent.ExamineDamagedChunks(ctx, &r.stored.Reader, r.Version, unexamined, cmp.Or(start, math.MaxUint64)-1); err != nil {
			return err
		}
	}
	if err := r.examineAncestors(ctx); err != nil {
		return err
	}
	return r.parent.ExamineDamagedIncrements(ctx, r.stored, r.Version)
}

// readConsecutiveChunks reads from the chunk that begins at version start. It fails unless it reaches the end of the source.
func (r *replay) readConsecutiveChunks(ctx context.Context, start ledger.Version) error {
	header, err := r.stored.FindHeader(ctx, start)
	if err != nil {
		return err
	}
	r.records.Tree = header.Tree
	for isSealed := true; isSealed; {
		end, err := r.stored.ReadChunk(ctx, &header, math.MaxUint64, func(frame []byte, _ *ledger.ChunkHeader) error { return r.records.AddFrame(frame) })
		if err = cmp.Or(err, end.Damage); err != nil {
			return err
		}
		header, isSealed = *end.Builder.GetNextHeader(), end.IsSealed
	}
	last := header.Tree.GetSize()
	if next := r.stored.FindNextStart(last); next != 0 && !r.isInterruptedRun(last, next) {
		return fmt.Errorf("%w; the next one starts at version %d", ledgercopy.NewGapError(last+1), next)
	} else if r.stored.CompletedVersion > last {
		return fmt.Errorf("%w; the last backup reached version %d", ledgercopy.NewGapError(last+1), r.stored.CompletedVersion)
	} else if r.stored.TailDamage != nil {
		return fmt.Errorf("%w: %w", ledgercopy.ErrRecordsUnreadable, r.stored.TailDamage)
	}
	if r.records.SignedVersion < r.result.SnapshotVersion {
		return nil // An attempt from an older state follows.
	}
	return CheckFirstTermSigned(r.Genesis, r.records.SignedVersion)
}

// isInterruptedRun reports whether the chunks from version next on, after a gap at version last, are from runs with
// --skip-history that ended before a checkpoint covered their snapshots. No state can be built from those.
func (r *replay) isInterruptedRun(last, next ledger.Version) bool {
	return r.Version == 0 && !r.hasUnusableSnapshot && r.stored.IsBackup && last >= r.stored.CompletedVersion && r.stored.HasSnapshotInChunk(next)
}

// CheckFirstTermSigned fails if a source lacks records that the ledger of genesis had from its start:
// those of its parent, and the revocations with which the restore followed them, before the first checkpoint.
func CheckFirstTermSigned(genesis *ledger.Genesis, signedVersion ledger.Version) error {
	if genesis.GetContinuedGenesis() == nil || signedVersion >= genesis.GetID().Version {
		return nil
	}
	return fmt.Errorf("%w: the signed records end at version %d, and ledger %s began at version %d; the location or the nodes of its parent %s hold the records "+
		"through %s, so use them with the parent's trust.json, which is the field parent.genesis of this one",
		ledgercopy.ErrRecordsUnreadable, signedVersion, genesis.LedgerID, genesis.GetID().Version, genesis.Parent.LedgerID, genesis.Parent.TransactionID)
}

// examineAncestors keeps the revocations in the ancestors' parts of the location, if the ledger's own part ends before its genesis record.
func (r *replay) examineAncestors(ctx context.Context) error {
	for child := r.Genesis; CheckFirstTermSigned(child, r.records.SignedVersion) != nil; child = child.GetContinuedGenesis() {
		stored, err := ledgercopy.List(ctx, r.Bucket, child.GetContinuedGenesis())
		if err == nil {
			err = r.parent.ExamineDamagedChunks(ctx, &stored.Reader, r.Version, r.Version+1, math.MaxUint64)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
