package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/model/rulecheck"
	"hubbard.example/ledgerkv/internal/model/writesort"
	"hubbard.example/ledgerkv/ledger"
)

// ErrNoSnapshot reports that ReplayOptions.From has no signed snapshot to start from.
var ErrNoSnapshot = errors.New("no signed snapshot precedes the first version")

// loadSnapshot makes the newest signed snapshot before options.From the base of the replay. Its rows become the first sorted run.
func (r *replayer) loadSnapshot(ctx context.Context) (err error) {
	last := min(r.options.From, cmp.Or(r.options.To, lastPossibleVersion)) - 1
	if r.snapshot, err = r.source.findBaseSnapshot(ctx, last); err != nil {
		return err
	} else if r.snapshot == nil {
		return fmt.Errorf("%w: %s has none through version %d that enough of the current voters have signed", ErrNoSnapshot, r.source, last)
	}
	point := replayPoint{LastID: r.snapshot.ID, Root: r.snapshot.Root}
	run, err := r.sorter.WriteRun(func(output *writesort.RunWriter) (err error) {
		var encoded []byte
		var summary *SnapshotSummary
		summary, point.Horizon, err = r.snapshot.readRows(func(row *SnapshotRow) error {
			if err := point.addSnapshotRow(row); err != nil {
				return err
			}
			encoded = writesort.AppendWrite(encoded[:0], row.TransactionID, &ledger.Write{Key: row.Key, Value: row.Value, Delete: row.IsDelete})
			return cmp.Or(output.AddWrite(encoded), ctx.Err())
		})
		if err == nil {
			point.StateDigest = summary.StateDigest
		}
		return err
	})
	if err != nil {
		return err
	}
	r.sorter.Runs = append(r.sorter.Runs, run)
	r.startAt(point)
	return nil
}

// addSnapshotRow takes what a replay keeps outside the keys from the row that holds it.
func (p *replayPoint) addSnapshotRow(row *SnapshotRow) error {
	p.HasProbeLikeKey = p.HasProbeLikeKey || rulecheck.IsProbeKey(row.Key)
	if row.IsDelete {
		return nil
	}
	switch string(row.Key) {
	case ledger.RulesKey:
		p.Rules = bytes.Clone(row.Value)
	case ledger.RetentionKey:
		p.Policies = ledger.GetRetentionInForce(row.Value, ledger.TransactionID{}).Policies
	case ledger.TimeEvidenceKey:
		var err error
		p.Evidence, err = ledger.DecodeTimeEvidence(row.Value, row.TransactionID.Version)
		return err
	case ledger.CutsKey:
		change, err := ledger.DecodeCutChange(row.Value, row.TransactionID.Version)
		p.Cuts = change.Cuts
		return err
	}
	return nil
}
