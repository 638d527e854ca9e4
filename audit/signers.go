package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// ErrSignersUnknown reports that the records which name a checkpoint's signers are
// in chunks that the Source lacks. SignatureOptions can supply their content.
var ErrSignersUnknown = errors.New("the signers' keys are unknown")

// trustRecord is a membership record, or a checkpoint record with its stated content.
type trustRecord struct {
	location       Location
	membershipBody []byte
	note           []byte
	checkpoint     ledger.Checkpoint
}

func (r *trustRecord) changesSigners() bool {
	return r.note == nil || r.checkpoint.IsHandover()
}

func (r *trustRecord) applyTo(verifier *ledger.Verifier) (next *ledger.Verifier, err error) {
	if r.note == nil {
		next, err = verifier.AddMembershipRecord(r.membershipBody)
	} else {
		next, _, err = verifier.AddCheckpointRecord(r.note)
	}
	if err != nil {
		return nil, &CheckError{Location: r.location, Err: err}
	}
	return next, nil
}

// appendTrustRecord keeps only the highest of consecutive ordinary checkpoints, which covers the others.
func appendTrustRecord(records []trustRecord, scan *chunkScan, record *ledger.Record, frame []byte) ([]trustRecord, error) {
	added := trustRecord{location: scan.frameLocation}
	if record.Kind == ledger.KindMembership {
		added.membershipBody = bytes.Clone(frame[ledger.FrameHeaderBytes:])
		return append(records, added), nil
	}
	if record.Kind != ledger.KindCheckpoint {
		return records, nil
	}
	var err error
	if added.checkpoint, err = parseCheckpointRecord(scan.genesis, record); err != nil {
		return records, &CheckError{Location: scan.frameLocation, Err: err}
	}
	added.note = bytes.Clone(record.Payload)
	if last := len(records) - 1; last >= 0 && !records[last].changesSigners() && records[last].checkpoint.Version < added.checkpoint.Version {
		records = records[:last]
	}
	return append(records, added), nil
}

// parseCheckpointRecord verifies no signature.
func parseCheckpointRecord(genesis *ledger.Genesis, record *ledger.Record) (ledger.Checkpoint, error) {
	checkpoint, err := genesis.ParseNote(record.Payload)
	if err == nil && (checkpoint.Version == 0 || checkpoint.Version >= record.ID.Version) {
		err = fmt.Errorf("checkpoint covers version %d, expected 1 to %d", checkpoint.Version, record.ID.Version-1)
	}
	return checkpoint, err
}

// readGenesis returns the parameters that the ledger states about itself.
func (s Source) readGenesis(ctx context.Context) (genesis *ledger.Genesis, err error) {
	if genesis, err := s.findRestoredGenesis(ledger.GenesisID.Version); genesis != nil || err != nil {
		return genesis, err
	}
	if _, err := s.listSignerChunks(ledger.GenesisID.Version, ledger.GenesisID.Version); err != nil {
		return nil, err
	}
	err = readRange(ctx, s, Range{To: ledger.GenesisID.Version}, func(record *ledger.Record, location Location) (err error) {
		if genesis, err = ledger.ParseGenesis(record.Payload); err != nil {
			return &CheckError{Location: location, Err: err}
		}
		return nil
	})
	if err == nil && genesis == nil {
		err = newCheckError(Location{File: s.String(), Version: ledger.GenesisID.Version}, "%w: ledger has no genesis record", ledger.ErrTruncated)
	}
	return genesis, err
}

// listSignerChunks lists the chunks of versions first through last.
func (s Source) listSignerChunks(first, last ledger.Version) ([]chunkFile, error) {
	files, err := listChunks(s, first, last)
	if err != nil && !errors.Is(err, ErrArchiveUnreadable) {
		err = fmt.Errorf("%w: %q lacks the first chunks of the ledger", ErrSignersUnknown, s)
	}
	return files, err
}

// readArchivedSigners returns the Verifier after the archived handovers of the memberships before version, or nil.
// They only spare readSigners, so an archive that lacks them or has invalid ones is no error.
func (s Source) readArchivedSigners(genesis *ledger.Genesis, version ledger.Version) (verifier *ledger.Verifier) {
	if archive, hasHandovers := s.Archive.(HandoverArchive); hasHandovers {
		if chain, err := archive.ReadHandovers(); err == nil {
			if newest, err := ledger.NewVerifier(genesis, chain...); err == nil {
				verifier, _ = ledger.NewVerifier(genesis, newest.GetChain(version)...)
			}
		}
	}
	return verifier
}

// readSigners returns the Verifier after the records through version last.
func (s Source) readSigners(ctx context.Context, genesis *ledger.Genesis, last ledger.Version) (*ledger.Verifier, error) {
	files, err := s.listSignerChunks(genesis.GetID().Version, last)
	if err != nil {
		return nil, err
	}
	verifier, err := ledger.NewVerifier(genesis)
	if err != nil {
		return nil, err
	}
	err = scanChunksInParallel(ctx, iterateListedChunks(files), genesis,
		func(ctx context.Context, scan *chunkScan) (records []trustRecord, err error) {
			err = scan.visitRecords(ctx, func(record *ledger.Record, frame []byte) (err error) {
				records, err = appendTrustRecord(records, scan, record, frame)
				return err
			})
			return records, err
		},
		func(_ *chunkScan, records []trustRecord) (err error) {
			for _, record := range records {
				if err == nil && record.changesSigners() && record.location.Version <= last {
					verifier, err = record.applyTo(verifier)
				}
			}
			return err
		})
	return verifier, err
}
