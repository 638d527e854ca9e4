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
	return readRecordsOfKind(ctx, s, ledger.KindSnapshot, versions, func(record *ledger.Record) (Snapshot, error) {
		digest, err := parseStateDigest(record)
		return Snapshot{ID: record.ID, StateDigest: digest}, err
	}, visit)
}

// readRecordsOfKind runs parse on all cores, and visit in ledger order. The result of parse must not alias its record.
func readRecordsOfKind[Value any](ctx context.Context, source Source, kind ledger.RecordKind, versions Range,
	parse func(*ledger.Record) (Value, error), visit func(Value) error,
) error {
	files, genesis, err := listChunksWithoutTrust(source, versions)
	if err != nil {
		return err
	}
	return scanChunksInParallel(ctx, files, genesis,
		func(ctx context.Context, scan *chunkScan) (values []Value, err error) {
			err = scan.visitRecords(ctx, func(record *ledger.Record, _ []byte) error {
				if record.Kind != kind || !versions.containsVersion(record.ID.Version) {
					return nil
				}
				value, err := parse(record)
				if err != nil {
					return &CheckError{Location: scan.frameLocation, Err: err}
				}
				values = append(values, value)
				return nil
			})
			return values, err
		},
		func(_ *chunkScan, values []Value) error {
			for _, value := range values {
				if err := visit(value); err != nil {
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
