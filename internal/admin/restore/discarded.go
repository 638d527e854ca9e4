package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// ObserveDiscarded takes frames that the new ledger does not keep.
func (p *ParentState) ObserveDiscarded(frames []byte) error {
	return visitWrites(frames, func(id ledger.TransactionID, write ledger.Write) error {
		p.addDiscardedWrite(id, write.Key, write.Value)
		return nil
	})
}

// ObserveReplaced takes frames that never committed. Each setting is written whole, so such a value lacks whatever committed after it.
// Only the restriction of a principal stays, which an admin has asked for, unless a later kept record has written that principal.
func (p *ParentState) ObserveReplaced(frames []byte) error {
	return visitWrites(frames, func(id ledger.TransactionID, write ledger.Write) error {
		if !bytes.HasPrefix(write.Key, []byte(transaction.PrincipalKeyPrefix)) {
			return nil
		}
		kept, err := p.Store.GetEntry(write.Key)
		if err == nil && kept.ID.Term <= id.Term {
			p.addDiscardedWrite(id, write.Key, write.Value)
		}
		return err
	})
}

func visitWrites(frames []byte, visit func(ledger.TransactionID, ledger.Write) error) (err error) {
	for record := (ledger.Record{}); len(frames) > 0; {
		var frame []byte
		if frame, frames, err = ledger.CutFrame(frames); err == nil {
			err = record.DecodeBody(frame[ledger.FrameHeaderBytes:])
		}
		if err != nil {
			return err
		}
		for _, write := range record.Writes {
			if err := visit(record.ID, write); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *replay) examineDiscarded(frame []byte) error {
	if transfer.GetFrameKind(frame) == ledger.KindTransaction {
		r.result.DiscardedCount++
	}
	return r.parent.ObserveDiscarded(frame)
}

// markUnread records a gap from the next version through at least version last.
func (r *replay) markUnread(last ledger.Version) {
	first := r.records.GetLastVersion() + 1
	r.firstUnreadVersion, r.lastUnreadVersion = cmp.Or(r.firstUnreadVersion, first), max(first, last)
}

// examineLaterSnapshot takes the changes of settings in unread records from the newest readable snapshot after them.
func (r *replay) examineLaterSnapshot(ctx context.Context, versions []ledger.Version) error {
	var examinedVersion ledger.Version
	for _, version := range slices.Backward(versions) {
		if examinedVersion != 0 || version < cmp.Or(r.firstUnreadVersion, r.result.LastVersion+1) {
			break
		}
		directory := r.directory + "-later"
		if err := r.examineSnapshot(ctx, version, directory); ledgercopy.IsOutage(err) {
			return fmt.Errorf("read the revocations in the snapshot of version %d: %w", version, err)
		} else if err != nil {
			r.parent.AddWarning("the revocations in the snapshot of version %d were not read: %v", version, err)
		} else {
			examinedVersion = version
		}
		if err := errors.Join(ctx.Err(), os.RemoveAll(directory)); err != nil {
			return err
		}
	}
	if r.lastUnreadVersion > examinedVersion {
		r.parent.AddWarning("the source lacks records from version %d on; repeat any revocations among them, and any changes of rules, retention or the succession key", max(r.firstUnreadVersion, examinedVersion+1))
	}
	return nil
}

func (r *replay) examineSnapshot(ctx context.Context, version ledger.Version, directory string) error {
	stored, err := r.source.ReadSnapshot(ctx, version)
	if err != nil {
		return err
	}
	later, err := transfer.UseSnapshotFiles(ctx, r.source, stored, directory, func(files string) (*store.Store, error) {
		return store.Rebuild(statewriter.GetStoreOptions(directory, r.Genesis), files)
	})
	if err != nil {
		return err
	}
	page, err := later.ScanItems(transaction.ScanRange{Prefix: []byte(transaction.SystemKeyPrefix), Limit: math.MaxInt, MaxBytes: math.MaxInt})
	for _, item := range page.Items {
		if item.ID.Version > r.keptVersion {
			r.parent.addDiscardedWrite(item.ID, item.Key, item.Value)
		}
	}
	return errors.Join(err, later.Close())
}

// ExamineDamagedChunks keeps the revocations in every intact frame after version kept, in the chunks that hold versions first through last.
func (p *ParentState) ExamineDamagedChunks(ctx context.Context, copies *ledgercopy.Reader, kept, first, last ledger.Version) error {
	for _, candidate := range copies.Copies[copies.CountThrough(max(copies.FindStart(first), 1)-1):copies.CountThrough(last)] {
		content, err := candidate.ReadContent()
		if err := cmp.Or(ctx.Err(), err); err != nil && !ledgercopy.IsChunkLost(err) {
			return fmt.Errorf("read %s: %w", candidate.Location, err)
		}
		ledgercopy.SearchFrames(content, candidate.Name.FirstVersion-1, func(frame []byte) {
			if ledgercopy.GetFrameID(frame).Version > kept {
				_ = p.ObserveDiscarded(frame) // A malformed record is part of the damage that the caller reports.
			}
		})
	}
	return nil
}

// ExamineDamagedIncrements keeps the revocations in the increments that damage has excluded from the chunks.
func (p *ParentState) ExamineDamagedIncrements(ctx context.Context, stored *ledgercopy.Listing, kept ledger.Version) error {
	tails, err := stored.Archive.ListIncrementsAsTails(ctx, kept)
	if err != nil {
		return err
	}
	var increments ledgercopy.Reader
	for _, tail := range tails {
		increments.AddCopies(ledgercopy.NewTailCopy(ctx, stored.Archive, tail))
	}
	return p.ExamineDamagedChunks(ctx, &increments, kept, 0, math.MaxUint64)
}

// ExamineSnapshotAfter reads the revocations in the newest usable snapshot of stored that follows version kept.
func (p *ParentState) ExamineSnapshotAfter(ctx context.Context, stored *ledgercopy.Listing, kept ledger.Version, directory string) error {
	discarded := &replay{Options: Options{Genesis: stored.Genesis}, source: stored.Archive, parent: p, directory: GetStateDirectory(directory)}
	discarded.keptVersion, discarded.result.LastVersion = kept, kept
	return discarded.examineLaterSnapshot(ctx, stored.SnapshotVersions)
}
