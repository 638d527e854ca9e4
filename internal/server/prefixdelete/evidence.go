package prefixdelete

import (
	"context"
	"errors"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/ledger"
)

// The leader writes the ages that it knows to ledger.TimeEvidenceKey, and every node adds them to its own.
// A restart of all nodes, or a restore, therefore loses only the time since the last write.

const (
	// That loss is at most half of a bucket, so the cuts go on.
	writesPerDuration                        = 128
	minEvidenceInterval, maxEvidenceInterval = 5 * time.Second, time.Hour
	// Without keys under a policy, the evidence serves only later policies. It then waits for more than its own record and its checkpoint.
	maxIdleRecordCount = 4
)

var errEvidenceChanged = errors.New("another leader has written the time evidence")

// storedEvidence is the applied value of ledger.TimeEvidenceKey.
type storedEvidence struct {
	ledger.TimeEvidence
	// id is zero if the key has never been written.
	id ledger.TransactionID
	// readAt is when this worker first saw that value, and readVersion the applied version at its last look.
	readAt      time.Time
	readVersion ledger.Version
}

func (e *storedEvidence) getCondition() transaction.Condition {
	if e.id.IsZero() {
		return transaction.Condition{Kind: transaction.KeyAbsent, Key: []byte(ledger.TimeEvidenceKey)}
	}
	return transaction.Condition{Kind: transaction.IDEquals, Key: []byte(ledger.TimeEvidenceKey), ID: e.id}
}

// startRecord is the newest record that the node had before its loop ran. Any later one can have the time of wrong clocks.
type startRecord struct {
	version  ledger.Version
	time     ledger.Timestamp
	loadedAt time.Time
}

// LoadEvidence precedes the replica's first round. lastRecord is the newest one in the chunks, or zero.
func (w *BacklogWorker) LoadEvidence(lastRecord *ledger.Record) error {
	defer w.publishStatus()
	w.start = startRecord{lastRecord.ID.Version, lastRecord.Time, w.GetTime()}
	return w.readEvidence(w.Replica.GetPosition())
}

// adoptRecordTimes waits for the start record, since the store opens at a flush point, and has all buckets of an earlier release only once it has replayed its log.
func (w *BacklogWorker) adoptRecordTimes(position Position) {
	if w.start.version == 0 || position.LastVersion < w.start.version {
		return
	}
	if w.evidence.id.IsZero() {
		w.Ages.AdoptRecordTimes(w.start.loadedAt, position.Retention, w.start.version, w.start.time)
	}
	w.start = startRecord{}
}

func (w *BacklogWorker) readEvidence(position Position) error {
	if position.LastVersion == w.evidence.readVersion {
		return nil
	}
	entry, err := w.Replica.GetEntry([]byte(ledger.TimeEvidenceKey))
	if err != nil {
		return err
	}
	if now := w.GetTime(); entry.ID != w.evidence.id || w.evidence.readAt.IsZero() {
		w.evidence = storedEvidence{id: entry.ID, readAt: now}
		if entry.HasValue() {
			// An invalid value proves no age, and the next write replaces it.
			w.evidence.TimeEvidence, err = ledger.DecodeTimeEvidence(entry.Value, entry.ID.Version)
		}
		for _, stated := range w.evidence.Ages {
			w.Ages.AddSample(now, stated.Version, stated.Age)
		}
	}
	w.evidence.readVersion = position.LastVersion
	w.adoptRecordTimes(position)
	return err
}

// writeDueEvidence runs on the leader.
func (w *BacklogWorker) writeDueEvidence(ctx context.Context, position Position) error {
	interval, isNeeded := maxEvidenceInterval, position.LastVersion > w.evidence.id.Version+maxIdleRecordCount
	for _, policy := range position.Retention.GetPolicies() {
		if policy.HasBacklog || policy.CountKeys() > 0 {
			interval, isNeeded = min(interval, max(policy.GetDuration()/writesPerDuration, minEvidenceInterval)), true
		}
	}
	periods := w.jumps.UpdatePeriods(w.evidence.UncertainPeriods, position.Clock, position.Time, w.CreatedAt)
	if isNeeded && w.GetTime().Sub(w.evidence.readAt) >= interval || !slices.Equal(periods, w.evidence.UncertainPeriods) {
		return w.writeEvidence(ctx, position, periods)
	}
	return nil
}

// writeEvidence returns once this node has applied the write. The value covers every version that is due under a policy.
func (w *BacklogWorker) writeEvidence(ctx context.Context, position Position, periods []ledger.UncertainPeriod) error {
	now := w.GetTime()
	var dueVersions []ledger.Version
	for _, policy := range position.Retention.GetPolicies() {
		dueVersions = append(dueVersions, w.Ages.FindLastVersion(now, policy.GetDuration()))
	}
	evidence := ledger.TimeEvidence{Ages: w.Ages.ListAges(now, position.Retention, dueVersions), UncertainPeriods: periods}
	isCommitted, err := w.submitRequest(ctx, transaction.Request{
		Conditions: []transaction.Condition{w.evidence.getCondition()},
		Writes:     []transaction.Write{{Key: []byte(ledger.TimeEvidenceKey), Value: evidence.Encode()}},
	})
	if err == nil {
		err = w.Replica.WaitUntilCurrent(ctx)
	}
	if err == nil && !isCommitted {
		err = errEvidenceChanged
	}
	if err != nil {
		return err
	}
	return w.readEvidence(w.Replica.GetPosition())
}

// getClockTime returns the present by the majority's clocks, and no time before that of the last batch.
func getClockTime(clock ledgerclock.Status, ledgerTime ledger.Timestamp) ledger.Timestamp {
	if clock.MajorityTime.IsZero() {
		return ledgerTime
	}
	return max(ledger.NewTimestamp(clock.MajorityTime), ledgerTime)
}
