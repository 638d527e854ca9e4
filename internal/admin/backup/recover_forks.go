package backup

import (
	"context"
	"errors"
	"fmt"
	"math"

	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// errSourcesDiverge reports sources with different records at one version. Their transaction IDs may be equal.
var errSourcesDiverge = errors.New("the sources hold different histories, as after force-rejoin or a second deployment of one init; give only the sources of one")

// errRootMismatch is the transfer.ErrNotAuthentic of records that do not lead to an expected root.
var errRootMismatch = fmt.Errorf("%w", transfer.ErrNotAuthentic)

// contradictsCheckpoint reports whether err describes records that differ from those of a checkpoint.
func contradictsCheckpoint(err error) bool {
	return isVerdict(err, errRootMismatch, errSourcesDiverge)
}

// checkSourceCheckpoints fails if a survivor or a location has a signed checkpoint that contradicts merged.
func (r *recovery) checkSourceCheckpoints(ctx context.Context, merged *mergedLedger) error {
	verifier, err := ledger.NewVerifier(r.Genesis, r.parent.Store.GetPosition().Chain...)
	if err != nil {
		return err
	}
	kept := &ledgerCopies{genesis: r.Genesis}
	if kept.copies, err = listFileCopies(merged.directory); err != nil {
		return err
	}
	compareSource := func(description string, source *ledgerCopies) error {
		signed, err := source.findLastCheckpoint(ctx, verifier, merged.lastID.Version)
		if err != nil || signed.Version == 0 {
			return err
		}
		err = kept.readRange(ctx, signed.Version, signed.Version, func(_ []byte, state *ledger.ChunkHeader) error {
			if root := state.Tree.GetRootHash(); root != signed.Root {
				return fmt.Errorf("%s has the signed root %s at version %d, and the recovered records have %s: %w", description, signed.Root, signed.Version, root, errSourcesDiverge)
			}
			return nil
		})
		if errors.Is(err, errRecordsUnreadable) {
			return nil // The survivors have pruned or lost that version.
		}
		return err
	}
	for _, survivor := range r.candidates {
		err = errors.Join(err, compareSource("survivor "+survivor.Directory, &ledgerCopies{genesis: r.Genesis, copies: survivor.chunks}))
	}
	for _, stored := range r.stored {
		err = errors.Join(err, compareSource("a location of --history or --archive", &stored.ledgerCopies))
	}
	return err
}

// findLastCheckpoint returns the highest valid checkpoint through version last in the chunks that start by last+1, or the zero Checkpoint.
func (l *ledgerCopies) findLastCheckpoint(ctx context.Context, verifier *ledger.Verifier, last ledger.Version) (found ledger.Checkpoint, _ error) {
	var record ledger.Record
	for first := l.findStart(last + 1); first != 0 && found.Version == 0; first = l.findStart(first - 1) {
		header, err := l.findHeader(ctx, first)
		if err == nil {
			_, err = l.readChunk(ctx, &header, math.MaxUint64, func(frame []byte, _ *ledger.ChunkHeader) error {
				if transfer.GetFrameKind(frame) == ledger.KindCheckpoint && record.DecodeBody(frame[ledger.FrameHeaderBytes:]) == nil {
					if checkpoint, err := verifier.OpenNote(record.Payload); err == nil && checkpoint.Version <= last {
						found = checkpoint
					}
				}
				return nil
			})
		}
		if err != nil && !isChunkLost(err) {
			return found, err
		}
	}
	return found, nil
}
