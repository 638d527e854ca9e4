package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// maxCheckpointTimeLead bounds the unsigned time of a checkpoint record, relative to the later of
// this host's clock and the previous record. The times of the new ledger continue from it.
const maxCheckpointTimeLead = time.Minute

// unconfirmedRecords describes the merged records after the signed version that only a location supplies.
type unconfirmedRecords struct {
	firstVersion, lastVersion ledger.Version
	transactionCount          int
	// alteredID is the first of them that has other content in a survivor's log, or zero.
	alteredID ledger.TransactionID
	// conflictingID is the first of them that replaces records of the most up-to-date log, or zero.
	conflictingID ledger.TransactionID
}

// loadConfirmedState keeps unconfirmed records only with IncludeUnsigned, and omits them only with AcceptLoss.
func (r *recovery) loadConfirmedState(ctx context.Context, directory string) (*mergedLedger, error) {
	warningCount := len(r.parent.Warnings)
	merged, err := r.loadConsistentState(ctx, directory)
	if err != nil {
		return nil, err
	}
	// A state without a checkpoint has signed version 0.
	signed, _ := r.Genesis.ParseNote(r.parent.Store.GetPosition().CheckpointNote)
	r.signedVersion = signed.Version
	found, err := r.findUnconfirmedRecords(ctx, merged)
	if err != nil || found.firstVersion == 0 {
		return merged, err
	}
	cause := fmt.Errorf("%w versions %d to %d of --history or --archive (transaction count %d)", ledgercopy.ErrRecordUnconfirmed, found.firstVersion, found.lastVersion, found.transactionCount)
	if !found.conflictingID.IsZero() {
		cause = fmt.Errorf("%w, in place of the records of %s from version %d on", cause, r.candidates[0].Directory, found.conflictingID.Version)
	}
	switch {
	case r.IncludeUnsigned && !found.alteredID.IsZero():
		return nil, fmt.Errorf("%w, and a survivor has other content for %s; --accept-loss without --include-unsigned keeps the survivor's", cause, found.alteredID)
	case r.IncludeUnsigned:
		r.includedVersion = found.lastVersion
		r.parent.AddWarning("%v; they were kept with their checksums, but without a signature", cause)
		return merged, nil
	case !r.AcceptLoss:
		return nil, fmt.Errorf("%w, which may have been acknowledged\n"+
			"--include-unsigned keeps them, if nobody else could write to that location; --accept-loss alone keeps only their revocations", cause)
	}
	if err := r.discardState(restore.GetStateDirectory(directory)); err != nil {
		return nil, err
	}
	r.omitsUnconfirmed, r.parent.Warnings = true, r.parent.Warnings[:warningCount]
	loss := errors.Join(fmt.Errorf("%w; --include-unsigned keeps them", cause), merged.loss)
	if merged, err = r.loadConsistentState(ctx, directory); err != nil {
		return nil, err
	}
	merged.loss = loss
	if signed.Version == 0 {
		return merged, nil
	}
	// The record of this checkpoint may be among the omitted ones.
	return merged, merged.VerifyRoots(ctx, signed, merged.getEnd())
}

// findUnconfirmedRecords also takes their revocations, unless IncludeUnsigned keeps the records.
// A checkpoint record with a valid note confirms itself, unless it replaces a logged record: the note does not cover its ID.
func (r *recovery) findUnconfirmedRecords(ctx context.Context, merged *mergedLedger) (found unconfirmedRecords, _ error) {
	first := r.getAuthenticatedVersion()
	if len(r.stored) == 0 || first >= merged.lastID.Version {
		return found, nil
	}
	verifier, err := ledger.NewVerifier(r.Genesis, r.parent.Store.GetPosition().Chain...)
	if err != nil {
		return found, err
	}
	var storedVersion ledger.Version
	var previousTime ledger.Timestamp
	var previousTerm ledger.Term
	copies := *r.copies
	copies.CheckUntrustedFrame = func(frame []byte) error {
		storedVersion = ledgercopy.GetFrameID(frame).Version
		return nil
	}
	err = copies.ReadRange(ctx, first, merged.lastID.Version, func(frame []byte, state *ledger.ChunkHeader) error {
		var record ledger.Record
		if err := record.DecodeBody(frame[ledger.FrameHeaderBytes:]); err != nil {
			return err
		}
		version := record.ID.Version
		maxTime := max(previousTime, ledger.NewTimestamp(time.Now())) + ledger.Timestamp(maxCheckpointTimeLead.Microseconds())
		isConflicting := r.candidates[0].hasOtherContinuation(previousTerm, record.ID)
		previousTime, previousTerm = record.Time, record.ID.Term
		if version == merged.lastID.Version && state.Tree.GetRootHash() != merged.root {
			return fmt.Errorf("%w: the root of version %d changed from %s to %s between two reads", transfer.ErrNotAuthentic, version, merged.root, state.Tree.GetRootHash())
		} else if version == first || version != storedVersion {
			return nil
		}
		switch logged, err := copies.FindLoggedFrame(record.ID); {
		case err != nil || bytes.Equal(logged, frame):
			return err
		case logged != nil:
			found.alteredID = cmp.Or(found.alteredID, record.ID)
		case isConflicting:
			found.conflictingID = cmp.Or(found.conflictingID, record.ID)
		case record.Kind == ledger.KindCheckpoint && record.Time <= maxTime:
			if _, err := verifier.OpenNote(record.Payload); err == nil {
				return nil
			}
		}
		found.firstVersion, found.lastVersion = cmp.Or(found.firstVersion, version), version
		if record.Kind == ledger.KindTransaction {
			found.transactionCount++
		}
		if r.parent.HighestTerm = max(r.parent.HighestTerm, record.ID.Term); r.IncludeUnsigned {
			return nil
		}
		return r.parent.ObserveDiscarded(frame)
	})
	return found, err
}

// getAuthenticatedVersion returns the last version that a checkpoint or trust.json covers.
func (r *recovery) getAuthenticatedVersion() ledger.Version {
	return max(r.signedVersion, r.Genesis.GetID().Version)
}

// rejectUnsignedFrame makes the unsigned tail of a location count as damaged, so that only the survivors supply those versions.
func (r *recovery) rejectUnsignedFrame(frame []byte) error {
	if id := ledgercopy.GetFrameID(frame); id.Version > r.getAuthenticatedVersion() {
		return fmt.Errorf("%w record %s", ledgercopy.ErrRecordUnconfirmed, id)
	}
	return nil
}
