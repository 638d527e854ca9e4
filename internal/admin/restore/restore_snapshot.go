package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// ErrUnsignedState ends the refusal of a state that only its checksums and its additive digest cover.
var ErrUnsignedState = errors.New("only a replay of the signed records can replace that state; --accept-unsigned-state uses it without authentication")

func (p *ParentState) WarnOfUnsignedState(description string) {
	p.AddWarning("%s has no valid signature: whoever could write to its files may have changed values or added an admin", description)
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
		return stored, fmt.Errorf("%w: %w", statementErr, ErrUnsignedState)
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
	r.parent.WarnOfUnsignedState(fmt.Sprintf("the snapshot of version %d", stored.GetVersion()))
	return nil
}

// CheckSigners repeats the check of the statement of base, which may be zero, with the membership of the kept records.
func (t Target) CheckSigners(base archive.Snapshot, genesis *ledger.Genesis, chain []ledger.Handover) error {
	if base.GetVersion() == 0 || t.AcceptUnsignedState {
		return nil
	}
	verifier, err := ledger.NewVerifier(genesis, chain...)
	if err == nil {
		_, err = base.OpenStatement(verifier)
	}
	return err
}

// OpenStoredSnapshot opens p.Store in directory from the snapshot of version in stored. records supplies the snapshot record.
func (p *ParentState) OpenStoredSnapshot(ctx context.Context, target Target, stored *ledgercopy.Listing, records *ledgercopy.Reader, version ledger.Version, directory string) (base archive.Snapshot, err error) {
	attempt := &replay{Options: Options{Target: target, Genesis: stored.Genesis}, source: stored.Archive, parent: p, directory: directory}
	attempt.result.SnapshotVersion = version
	if attempt.records.Verifier, err = stored.Archive.LoadVerifier(ctx, stored.Genesis); ledgercopy.IsOutage(err) {
		return base, err
	} else if err != nil {
		if attempt.records.Verifier, err = stored.RebuildVerifier(ctx); err != nil {
			return base, err
		}
	}
	err = records.ReadRange(ctx, version, version, func(frame []byte, state *ledger.ChunkHeader) (err error) {
		attempt.records.Tree = state.Tree
		base, err = attempt.restoreSnapshot(ctx, frame)
		return err
	})
	return base, err
}
