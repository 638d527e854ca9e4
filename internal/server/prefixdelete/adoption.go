package prefixdelete

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/ledger"
)

// Release 0.3.0 measures no age, so the leader that follows it dates the buckets by their record times, once.
//
// Invariant: any new evidence discards the inheritedTime, and a leader with a policy writes evidence at the start of its term.
// No wall clock therefore affects an age after that write, until a leader of release 0.3.0 returns.

// inheritedTime states that, for release 0.3.0, the ledger had version and ledgerTime by the monotonic instant observedAt.
// Its source is a running leader of that release, or else the newest record at the start of a node whose ledger has no evidence.
type inheritedTime struct {
	version    ledger.Version
	ledgerTime ledger.Timestamp
	observedAt time.Time
}

// observeLeader keeps only the newest observation, so an error of the clocks that has ended has no effect.
func (w *BacklogWorker) observeLeader(position Position) {
	if position.Leader.LacksTimeEvidence && !position.Clock.MajorityTime.IsZero() {
		w.inherited = inheritedTime{position.LastVersion, ledger.NewTimestamp(position.Clock.MajorityTime), w.GetTime()}
	}
}

// adoptRecordTimes precedes each write of the evidence. The present clocks bound the inherited time, which can be in the future.
func (w *BacklogWorker) adoptRecordTimes() {
	position := w.Replica.GetPosition()
	if w.inherited.version == 0 || position.Clock.MajorityTime.IsZero() {
		return
	}
	var uncertainUntil ledger.Timestamp
	for _, period := range w.evidence.UncertainPeriods {
		if uncertainUntil = max(uncertainUntil, period.End); period.IsOpen {
			uncertainUntil = retention.Never
		}
	}
	clockTime := ledger.NewTimestamp(position.Clock.MajorityTime.Add(-w.GetTime().Sub(w.inherited.observedAt)))
	w.Ages.AdoptRecordTimes(w.inherited.observedAt, position.Retention, w.inherited.version, min(w.inherited.ledgerTime, clockTime), uncertainUntil)
	w.inherited = inheritedTime{}
}
