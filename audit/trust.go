package audit

import (
	"context"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// trustChecker follows the membership records of one chunk and checks its signatures.
//
// Chunks are read in parallel, so it starts from the keys known at that moment.
// If an earlier chunk then changes them, this chunk's signatures are checked again.
type trustChecker struct {
	// assumed is the state before the chunk; current is that after the last record.
	assumed, current *ledger.Verifier
	// failure is the first failed check. It counts only if assumed was right.
	failure error
}

func newTrustChecker(assumed *ledger.Verifier) trustChecker {
	return trustChecker{assumed: assumed, current: assumed}
}

func (c *trustChecker) addRecord(record *ledger.Record, frame []byte, location Location) {
	next, err := c.current, error(nil)
	switch {
	case c.failure != nil:
		return
	case record.Kind == ledger.KindMembership:
		next, err = c.current.AddMembershipRecord(frame[ledger.FrameHeaderBytes:])
	case record.Kind == ledger.KindCheckpoint:
		next, _, err = c.current.AddCheckpointRecord(record.Payload)
	}
	if err != nil {
		c.failure = &CheckError{Location: location, Err: err}
		return
	}
	c.current = next
}

// confirmTrust returns the state after the chunk of scan, given the actual state before it.
func (c *trustChecker) confirmTrust(ctx context.Context, scan *chunkScan, actual *ledger.Verifier) (*ledger.Verifier, error) {
	if c.assumed == actual {
		return c.current, c.failure
	}
	if *c = newTrustChecker(actual); scan.builder == nil || scan.builder.IsEmpty() {
		return actual, nil
	}
	// The second read ends where the first did, and must find the same records.
	end := getEndCheckpoint(scan.builder)
	second, err := scanChunk(scan.handle.chunkFile, scan.genesis, func(scan *chunkScan) error {
		return scan.visitRecords(ctx, func(record *ledger.Record, frame []byte) error {
			if c.addRecord(record, frame, scan.frameLocation); c.failure == nil && record.ID.Version == end.Version {
				return errRangeEnd
			}
			return c.failure
		})
	})
	if err != nil && !errors.Is(err, errRangeEnd) {
		return nil, err
	}
	if second.builder == nil || getEndCheckpoint(second.builder) != end {
		return nil, &CheckError{Location: scan.handle.getStartLocation(), Err: errChunkChanged}
	}
	return c.current, nil
}

// keptCheckpoint is the content of VerifyOptions.Checkpoint.
type keptCheckpoint struct {
	ledger.Checkpoint
	note []byte
	// trust holds the handovers that came with the note.
	trust *ledger.Verifier
}

// readKeptCheckpoint verifies the note now if mustVerify is set. Otherwise
// it may lack its handovers, and is verified with those of the ledger.
func readKeptCheckpoint(genesis *ledger.Genesis, content []byte, mustVerify bool) (kept keptCheckpoint, err error) {
	var chain []ledger.Handover
	if content != nil {
		kept.note, chain, err = ledger.DecodeKeptCheckpoint(content)
	}
	if err == nil {
		kept.trust, err = ledger.NewVerifier(genesis, chain...)
	}
	if err == nil && mustVerify {
		kept.Checkpoint, err = kept.trust.OpenNote(kept.note)
	} else if err == nil && content != nil {
		kept.Checkpoint, err = genesis.ParseNote(kept.note)
	}
	if err != nil {
		return keptCheckpoint{}, fmt.Errorf("open kept checkpoint: %w", err)
	}
	return kept, nil
}

func newTruncationError(lastScan *chunkScan, kept keptCheckpoint) error {
	return newCheckError(lastScan.frameLocation, "ledger is truncated: it ends at version %d, and the kept checkpoint covers version %d",
		lastScan.getLastVersion(), kept.Version)
}
