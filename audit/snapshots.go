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

// ReadSnapshots calls visit with each signed snapshot record in versions, in order. The
// digests are the recorded ones; Verify and Replay recompute them. It fails if versions goes beyond the source.
func (s Source) ReadSnapshots(ctx context.Context, versions Range, visit func(Snapshot) error) error {
	_, err := readRecordsOfKind(ctx, s, ledger.KindSnapshot, recordSelector{versions: versions, needsWholeRange: true}, func(record *ledger.Record) (Snapshot, error) {
		digest, err := parseStateDigest(record)
		return Snapshot{ID: record.ID, StateDigest: digest}, err
	}, visit)
	return err
}

// readRecordsOfKind visits the signed records of kind in ledger order.
func readRecordsOfKind[Value any](ctx context.Context, source Source, kind ledger.RecordKind, selector recordSelector,
	parse func(*ledger.Record) (Value, error), visit func(Value) error,
) (Coverage, error) {
	selector.matches = func(record *ledger.Record) bool { return record.Kind == kind }
	return source.readSignedRecords(ctx, selector, func(record *ledger.Record, location Location) error {
		value, err := parse(record)
		if err != nil {
			return &CheckError{Location: location, Err: err}
		}
		return visit(value)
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
