package audit

import (
	"context"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// Snapshot is the content of a snapshot record.
type Snapshot struct {
	ID          ledger.TransactionID
	StateDigest ledger.StateDigest
}

// ReadSnapshots calls visit with each snapshot record in versions, in order. The
// digests are the recorded ones; Verify and Replay recompute them.
func (s Source) ReadSnapshots(ctx context.Context, versions Range, visit func(Snapshot) error) error {
	files, genesis, err := listChunksWithoutTrust(s, versions)
	if err != nil {
		return err
	}
	return scanChunksInParallel(ctx, files, genesis,
		func(ctx context.Context, scan *chunkScan) (snapshots []Snapshot, err error) {
			err = scan.visitRecords(ctx, func(record *ledger.Record, _ []byte) error {
				if record.Kind != ledger.KindSnapshot || !versions.containsVersion(record.ID.Version) {
					return nil
				}
				digest, err := parseStateDigest(record)
				if err != nil {
					return &CheckError{Location: scan.frameLocation, Err: err}
				}
				snapshots = append(snapshots, Snapshot{ID: record.ID, StateDigest: digest})
				return nil
			})
			return snapshots, err
		},
		func(_ *chunkScan, snapshots []Snapshot) error {
			for _, snapshot := range snapshots {
				if err := visit(snapshot); err != nil {
					return err
				}
			}
			return nil
		})
}

func parseStateDigest(record *ledger.Record) (ledger.StateDigest, error) {
	if expected := len(ledger.StateDigest{}); len(record.Payload) != expected {
		return ledger.StateDigest{}, fmt.Errorf("snapshot payload has %d bytes, expected %d", len(record.Payload), expected)
	}
	return ledger.StateDigest(record.Payload), nil
}

func checkStateDigest(recorded, replayed ledger.StateDigest) error {
	if recorded != replayed {
		return fmt.Errorf("snapshot has state digest %s, replay computed %s", recorded, replayed)
	}
	return nil
}
