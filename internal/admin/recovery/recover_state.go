package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// baseState is a state from which a recovery can replay the records.
type baseState struct {
	description string
	open        func() (*store.Store, error)
	// isSigned is false for a survivor's store, which no signature covers.
	isSigned bool
}

// listBaseStates returns the signed states, newest first, and then the survivors' stores.
func (r *recovery) listBaseStates(ctx context.Context, merged *mergedLedger, directory string) (bases []baseState) {
	options := statewriter.GetStoreOptions(directory, r.Genesis)
	for _, stored := range r.stored {
		for _, version := range slices.Backward(stored.SnapshotVersions) {
			if version <= merged.lastID.Version {
				bases = append(bases, baseState{fmt.Sprintf("the snapshot of version %d", version), func() (*store.Store, error) { return r.openStoredSnapshot(ctx, stored, version, directory) }, true})
			}
		}
	}
	// A ledger that release 0.1.0 restored starts with request outcomes that its records lack.
	if r.Genesis.GetCopiedParent() == nil && r.Genesis.GetFirstAvailableVersion() == ledger.GenesisID.Version {
		bases = append(bases, baseState{"the genesis record", func() (*store.Store, error) { return statewriter.OpenEmptyStore(directory, r.Genesis) }, true})
	}
	for _, survivor := range r.candidates {
		bases = append(bases, baseState{"the store in " + survivor.Directory, func() (*store.Store, error) { return survivor.rebuildStore(options, merged.lastID.Version) }, false})
	}
	return bases
}

// loadState builds the state at the end of merged from the first base that leads there.
func (r *recovery) loadState(ctx context.Context, merged *mergedLedger, directory string) (failures error) {
	for _, base := range r.listBaseStates(ctx, merged, directory) {
		err := r.loadStateFrom(ctx, merged, base)
		if err == nil {
			r.result.Base = base.description
			if err := r.checkSourceCheckpoints(ctx, merged); err != nil {
				return errors.Join(err, r.discardState(directory))
			}
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("from %s: %w", base.description, err))
		if err := errors.Join(ctx.Err(), r.discardState(directory)); err != nil || ledgercopy.IsOutage(failures) {
			return errors.Join(failures, err)
		}
	}
	return failures
}

func (r *recovery) discardState(directory string) error {
	// Closing a damaged store only repeats the failure that the caller has.
	_ = r.parent.Close()
	r.parent.Writer = statewriter.Writer{}
	return os.RemoveAll(directory)
}

func (r *recovery) loadStateFrom(ctx context.Context, merged *mergedLedger, base baseState) (err error) {
	if r.baseSnapshot = (archive.Snapshot{}); !base.isSigned && !r.AcceptUnsignedState {
		return fmt.Errorf("no signature covers a survivor's store: %w", restore.ErrUnsignedState)
	}
	if r.parent.Store, err = base.open(); err != nil {
		return err
	}
	if r.parent.Root, err = r.replayRecords(ctx, merged); err != nil {
		return err
	}
	position := r.parent.Store.GetPosition()
	if position.LastID != merged.lastID || r.parent.Root != merged.root {
		return fmt.Errorf("the replayed records lead to root %s at %s, expected %s at %s", r.parent.Root, position.LastID, merged.root, merged.lastID)
	}
	if err := merged.verifyCheckpoint(ctx, position); err != nil {
		return err
	}
	if base.isSigned {
		return r.CheckSigners(r.baseSnapshot, r.Genesis, position.Chain)
	}
	if err = r.verifyState(ctx, merged.directory, position); err == nil {
		r.parent.WarnOfUnsignedState(base.description)
	}
	return err
}

// replayRecords applies the records after the store's position, and returns their root.
// It prefers the log of the most up-to-date survivor, which also has the refusals.
func (r *recovery) replayRecords(ctx context.Context, merged *mergedLedger) (ledger.Hash, error) {
	source, base := r.candidates[0], r.parent.Store.GetPosition()
	logged, usesLog := source.findFirstBatch(base, merged.lastID)
	last := merged.lastID.Version
	if usesLog {
		last = logged.firstVersion - 1
	}
	var tree ledger.Tree
	err := merged.ReadRange(ctx, base.LastID.Version, last, func(frame []byte, state *ledger.ChunkHeader) error {
		id := state.GetPreviousID()
		if id.Version == last {
			tree = state.Tree
		}
		if id.Version > base.LastID.Version {
			return r.parent.AddFrame(frame)
		} else if id != base.LastID {
			return fmt.Errorf("the state is at %s, and the ledger has record %s", base.LastID, id)
		}
		return nil
	})
	if err == nil {
		err = r.parent.ApplyPending()
	}
	if err == nil && usesLog {
		err = visitEntries(source.selectEntries(logged.position.Index), func(position cluster.LogPosition, batch *transaction.Batch) error {
			for _, frame := range splitFrames(batch) {
				tree.AppendLeaf(frame[ledger.FrameHeaderBytes:])
			}
			return errors.Join(ctx.Err(), r.parent.ApplyEntry(position.Term, batch))
		})
	}
	return tree.GetRootHash(), err
}

// verifyCheckpoint checks that m.root extends the newest checkpoint, which authenticates every record that it covers.
func (m *mergedLedger) verifyCheckpoint(ctx context.Context, position store.Position) error {
	if position.CheckpointNote == nil {
		return nil
	}
	checkpoint, err := (&ledger.SignedCheckpoint{Note: string(position.CheckpointNote), Chain: position.Chain}).Open(m.Genesis)
	if err != nil {
		return fmt.Errorf("%w: %w", transfer.ErrNotAuthentic, err)
	}
	return m.VerifyRoots(ctx, checkpoint, m.getEnd())
}

// verifyState audits the ledger from the last signed snapshot record, and compares the store's digest with the result.
func (r *recovery) verifyState(ctx context.Context, ledgerDirectory string, position store.Position) error {
	options := audit.VerifyOptions{Genesis: r.Genesis, Resume: position.CheckpointNote != nil}
	if options.Resume {
		options.Checkpoint = ledger.EncodeKeptCheckpoint(position.CheckpointNote, position.Chain)
	}
	verified, err := audit.Source{Directory: ledgerDirectory}.Verify(ctx, options)
	switch {
	case errors.Is(err, audit.ErrPruned):
		r.parent.AddWarning("the last snapshot record is pruned, so not even the state digest was compared with the ledger")
		return nil
	case err != nil:
		return err
	case verified.LastID != position.LastID || verified.StateDigest != position.Digest:
		return fmt.Errorf("%w: the store has digest %s at %s, and the ledger %s at %s", store.ErrDamaged, position.Digest, position.LastID, verified.StateDigest, verified.LastID)
	}
	return nil
}

func (r *recovery) openStoredSnapshot(ctx context.Context, stored *ledgercopy.Listing, version ledger.Version, directory string) (_ *store.Store, err error) {
	r.baseSnapshot, err = r.parent.OpenStoredSnapshot(ctx, r.Target, stored, r.copies, version, directory)
	return r.parent.Store, err
}
