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
// A restart of all nodes, or a restore, therefore loses only the time since the last write. A leader writes at the start of its
// term, whenever the term's length has doubled, and before it stops, so no frequency of restarts keeps the ages from growing.

const (
	// That loss is at most half of a bucket, so the cuts go on.
	writesPerDuration                        = 128
	minEvidenceInterval, maxEvidenceInterval = 5 * time.Second, time.Hour
	// Without keys under a policy, the evidence serves only later policies. It then waits for more than its own record and its checkpoint.
	maxIdleRecordCount = 4
	storeTimeout       = time.Second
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

// leadership is the term in which this node leads.
type leadership struct {
	term ledger.Term
	// writtenAt is zero until this node has written the evidence in term.
	startedAt, writtenAt time.Time
}

// LoadEvidence precedes the replica's first round. lastRecord is the newest one in the chunks, or zero.
func (w *BacklogWorker) LoadEvidence(lastRecord *ledger.Record) error {
	defer w.publishStatus()
	w.inherited, w.storeRequests = inheritedTime{lastRecord.ID.Version, lastRecord.Time, w.GetTime()}, make(chan chan struct{})
	return w.readEvidence(w.Replica.GetPosition())
}

// StoreAges makes a leader with keys under a policy write its ages before it stops, since a peer that has restarted knows only the stored ones.
// Any goroutine may call it, also on a nil worker. It returns within storeTimeout.
func (w *BacklogWorker) StoreAges() {
	if w == nil || !w.hasAgesToStore.Load() {
		return
	}
	done, timeout := make(chan struct{}), time.After(storeTimeout)
	select {
	case w.storeRequests <- done:
	case <-timeout:
		return
	}
	select {
	case <-done:
	case <-timeout:
	}
}

func (w *BacklogWorker) writeFinalEvidence(ctx context.Context) error {
	position := w.Replica.GetPosition()
	if err := w.readEvidence(position); err != nil || !position.MayWrite {
		return err
	}
	return w.writeEvidence(ctx, position, w.evidence.UncertainPeriods)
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
		if w.evidence = (storedEvidence{id: entry.ID, readAt: now}); !entry.ID.IsZero() {
			w.inherited = inheritedTime{}
		}
		if entry.HasValue() {
			// An invalid value proves no age, and the next write replaces it.
			w.evidence.TimeEvidence, err = ledger.DecodeTimeEvidence(entry.Value, entry.ID.Version)
		}
		for _, stated := range w.evidence.Ages {
			w.Ages.AddSample(now, stated.Version, stated.Age)
		}
	}
	w.evidence.readVersion = position.LastVersion
	return err
}

// startLeadership applies the evidence of the previous leader, so that the first write neither conflicts with it nor adopts record times after it.
func (w *BacklogWorker) startLeadership(ctx context.Context, term ledger.Term) error {
	if err := w.Replica.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	w.leadership = leadership{term: term, startedAt: w.GetTime()}
	return w.readEvidence(w.Replica.GetPosition())
}

// writeDueEvidence runs on the leader.
func (w *BacklogWorker) writeDueEvidence(ctx context.Context, position Position) error {
	if w.inherited.version != 0 && position.Clock.MajorityTime.IsZero() {
		return nil // A write would discard the inherited time, whose adoption needs the clocks.
	}
	if len(position.Retention.GetPolicies()) > 0 && (w.leadership.startedAt.IsZero() || w.leadership.term != position.Term) {
		if err := w.startLeadership(ctx, position.Term); err != nil {
			return err
		}
	}
	interval, isNeeded := maxEvidenceInterval, position.LastVersion > w.evidence.id.Version+maxIdleRecordCount
	for _, policy := range position.Retention.GetPolicies() {
		if w.leadership.writtenAt.IsZero() {
			interval, isNeeded = 0, true
		} else if policy.HasBacklog || policy.CountKeys() > 0 {
			termLength := w.leadership.writtenAt.Sub(w.leadership.startedAt)
			interval, isNeeded = min(interval, max(min(policy.GetDuration()/writesPerDuration, termLength), minEvidenceInterval)), true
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
	w.adoptRecordTimes()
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
	w.leadership.writtenAt = now
	return w.readEvidence(w.Replica.GetPosition())
}

// getClockTime returns the present by the majority's clocks, and no time before that of the last batch.
func getClockTime(clock ledgerclock.Status, ledgerTime ledger.Timestamp) ledger.Timestamp {
	if clock.MajorityTime.IsZero() {
		return ledgerTime
	}
	return max(ledger.NewTimestamp(clock.MajorityTime), ledgerTime)
}
