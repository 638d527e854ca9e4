package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// errUnsignedState ends the refusal of a state that only its checksums and its additive digest cover.
var errUnsignedState = errors.New("only a replay of the signed records can replace that state; --accept-unsigned-state uses it without authentication")

func (p *parentState) warnOfUnsignedState(description string) {
	p.addWarning("%s has no valid signature: whoever could write to its files may have changed values or added an admin", description)
}

// restoreSnapshot opens the state at the snapshot record in frame, and returns its description.
// A snapshot without a valid statement is unusable, so removing the statement gains nothing.
func (r *replay) restoreSnapshot(ctx context.Context, frame []byte) (stored archive.Snapshot, err error) {
	var record ledger.Record
	if err := record.DecodePrefix(frame[ledger.FrameHeaderBytes:]); err != nil {
		return stored, err
	}
	r.parent.ReplayedTimeBound = record.TimeBound
	if stored, err = r.source.ReadSnapshot(ctx, r.result.SnapshotVersion); err == nil {
		err = transfer.CheckManifest(stored.Manifest, frame, &r.records.Tree)
	}
	verifier := cmp.Or(r.completedVerifier, r.records.Verifier)
	if err == nil {
		stored, err = r.source.SelectStatement(ctx, stored, verifier)
	}
	if err != nil {
		return stored, err
	}
	statement, statementErr := stored.OpenStatement(verifier)
	if statementErr != nil && !r.AcceptUnsignedState {
		return stored, fmt.Errorf("%w: %w", statementErr, errUnsignedState)
	}
	options := statewriter.GetStoreOptions(r.directory, r.Genesis)
	if statementErr != nil {
		return stored, r.restoreUnsignedSnapshot(ctx, stored, options)
	}
	r.parent.Store, err = transfer.RestoreSnapshot(ctx, r.source, stored, statement, options)
	return stored, err
}

func (r *replay) restoreUnsignedSnapshot(ctx context.Context, stored archive.Snapshot, options store.Options) (err error) {
	if r.parent.Store, err = transfer.UseSnapshotFiles(ctx, r.source, stored, r.directory, func(files string) (*store.Store, error) {
		return store.RestoreSnapshot(options, files, stored.GetVersion())
	}); err != nil {
		return err
	}
	// The store compared its keys with the downloaded manifest, which need not be the checked one.
	if position := r.parent.Store.GetPosition(); position.LastID != stored.Manifest.TransactionID || position.Digest.String() != stored.Manifest.StateDigest {
		return fmt.Errorf("%w: its files hold digest %s at %s, expected %s at %s",
			transfer.ErrWrongSnapshot, position.Digest, position.LastID, stored.Manifest.StateDigest, stored.Manifest.TransactionID)
	}
	r.parent.warnOfUnsignedState(fmt.Sprintf("the snapshot of version %d", stored.GetVersion()))
	return nil
}

// checkSigners repeats the check of the statement of base, which may be zero, with the membership of the kept records.
func (t Target) checkSigners(base archive.Snapshot, genesis *ledger.Genesis, chain []ledger.Handover) error {
	if base.GetVersion() == 0 || t.AcceptUnsignedState {
		return nil
	}
	verifier, err := ledger.NewVerifier(genesis, chain...)
	if err == nil {
		_, err = base.OpenStatement(verifier)
	}
	return err
}
