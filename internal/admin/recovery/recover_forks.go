package recovery

import (
	"context"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/ledger"
)

// errSourcesDiverge reports sources with different records at one version. Their transaction IDs may be equal.
var errSourcesDiverge = errors.New("the sources hold different histories, as after force-rejoin or a second deployment of one init; give only the sources of one")

// contradictsCheckpoint reports whether err describes records that differ from those of a checkpoint.
func contradictsCheckpoint(err error) bool {
	return ledgercopy.IsVerdict(err, ledgercopy.ErrRootMismatch, errSourcesDiverge)
}

// checkSourceCheckpoints fails if a survivor or a location has a signed checkpoint that contradicts merged.
func (r *recovery) checkSourceCheckpoints(ctx context.Context, merged *mergedLedger) error {
	verifier, err := ledger.NewVerifier(r.Genesis, r.parent.Store.GetPosition().Chain...)
	if err != nil {
		return err
	}
	kept := &ledgercopy.Reader{Genesis: r.Genesis}
	if kept.Copies, err = ledgercopy.ListFileCopies(merged.directory); err != nil {
		return err
	}
	compareSource := func(description string, source *ledgercopy.Reader) error {
		signed, err := source.FindLastCheckpoint(ctx, verifier, merged.lastID.Version)
		if err != nil || signed.Version == 0 {
			return err
		}
		err = kept.ReadRange(ctx, signed.Version, signed.Version, func(_ []byte, state *ledger.ChunkHeader) error {
			if root := state.Tree.GetRootHash(); root != signed.Root {
				return fmt.Errorf("%s has the signed root %s at version %d, and the recovered records have %s: %w", description, signed.Root, signed.Version, root, errSourcesDiverge)
			}
			return nil
		})
		if errors.Is(err, ledgercopy.ErrRecordsUnreadable) {
			return nil // The survivors have pruned or lost that version.
		}
		return err
	}
	for _, survivor := range r.candidates {
		err = errors.Join(err, compareSource("survivor "+survivor.Directory, &ledgercopy.Reader{Genesis: r.Genesis, Copies: survivor.chunks}))
	}
	for _, stored := range r.stored {
		err = errors.Join(err, compareSource("a location of --history or --archive", &stored.Reader))
	}
	return err
}
