package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/ledger"
)

// keptCheckpoint is a verified Target.Checkpoint. The zero value requires nothing.
type keptCheckpoint struct {
	ledger.Checkpoint
	chain []ledger.Handover
}

func openKeptCheckpoint(genesis *ledger.Genesis, content []byte) (kept keptCheckpoint, err error) {
	if content == nil {
		return kept, nil
	}
	if kept.Checkpoint, err = ledger.OpenKeptCheckpoint(genesis, content); err == nil && kept.Version >= genesis.GetID().Version {
		_, kept.chain, err = ledger.DecodeKeptCheckpoint(content)
	}
	if err != nil {
		return keptCheckpoint{}, fmt.Errorf("open the kept checkpoint: %w", err)
	}
	return kept, nil
}

// CheckChain fails unless chain, which authenticated a source, has each membership change that the checkpoint proves.
func (k keptCheckpoint) CheckChain(chain []ledger.Handover) error {
	isEqual := func(left, right ledger.Handover) bool { return bytes.Equal(left.Record, right.Record) }
	if len(chain) < len(k.chain) || !slices.EqualFunc(chain[:len(k.chain)], k.chain, isEqual) {
		return fmt.Errorf("%w: the source lacks a membership change that the kept checkpoint of version %d proves, so former voters may have signed it",
			ledger.ErrInvalidCheckpoint, k.Version)
	}
	return nil
}

// CheckRecords fails unless the records of copies lead from the checkpoint to end, or from end to the checkpoint.
func (k keptCheckpoint) CheckRecords(ctx context.Context, copies *ledgercopy.Reader, end ledger.Checkpoint) error {
	if k.Version == 0 {
		return nil
	}
	err := copies.VerifyRoots(ctx, k.Checkpoint, end)
	if errors.Is(err, ledgercopy.ErrRecordsUnreadable) && k.Version < end.Version {
		return fmt.Errorf("the source lacks records after version %d, which the kept checkpoint covers, so give a later one: %w", k.Version, err)
	} else if err != nil {
		return fmt.Errorf("compare with the kept checkpoint of version %d: %w", k.Version, err)
	}
	return nil
}

// CheckReached fails if the restorable records end before the checkpoint.
func (k keptCheckpoint) CheckReached(last ledger.Version) error {
	if last >= k.Version {
		return nil
	}
	return fmt.Errorf("the restorable records end at version %d, and the kept checkpoint covers version %d; "+
		"name a source with the later records, or omit --checkpoint to lose them", last, k.Version)
}
