package bench

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

const outcomePollInterval = 10 * time.Millisecond

// recordStream checks ledger records in order against the terminals' outcomes,
// and discards each outcome that it has checked. A terminal's requests commit in
// order, so a record must match its terminal's oldest outcome that is no refusal.
// The terminals have already checked each refusal and the real-time order.
type recordStream struct {
	matcher *recordMatcher
	// state holds one revision per key: that at version.
	state   model
	version ledger.Version
	// expiring is in the order of the ledger.
	expiring []expiringPut
	// outcomeTimeout bounds the wait for the answer to a request that is in the ledger.
	outcomeTimeout time.Duration

	// The terms are those of the records that follow preloadVersion.
	preloadVersion      ledger.Version
	firstTerm, lastTerm ledger.Term
	termCount           int
}

func newRecordStream(recorded *history, preloadVersion ledger.Version) *recordStream {
	keyCount := recorded.keys.keyCount
	if recorded.keys.events.isScattered {
		// Such a history is complete, and each of its transactions has used at most one new key.
		keyCount = recorded.keys.initialCount
		for _, source := range recorded.sessions {
			keyCount += len(source.transactions)
		}
	}
	stream := &recordStream{
		matcher: newRecordMatcher(recorded), state: model{recorded: recorded, revisions: make([]revision, keyCount)},
		outcomeTimeout: recoveryTimeout, preloadVersion: preloadVersion,
	}
	for key := range stream.state.revisions {
		stream.state.revisions[key].key = keyIndex(key)
		if key < recorded.keys.initialCount {
			stream.state.revisions[key].writer = recorded.keys.initialWriter
		}
	}
	return stream
}

// addRecord may be called again with the same record if ctx ended.
func (s *recordStream) addRecord(ctx context.Context, record *ledger.Record) error {
	writer, found, err := s.matcher.findWriter(record)
	if found {
		err = s.addTransaction(ctx, record, writer)
	}
	if err == nil {
		err = s.applyRetention(record)
	}
	if err == nil {
		s.version = record.ID.Version
	}
	return err
}

func (s *recordStream) addTransaction(ctx context.Context, record *ledger.Record, writer writerID) error {
	answered, err := s.takeOutcome(ctx, record.ID, writer)
	if err != nil {
		return err
	}
	if err := s.matcher.checkRecord(record, answered); err != nil {
		return err
	}
	for _, change := range answered.mutations {
		current, next := &s.state.revisions[change.key], newRevision(answered, change)
		if !next.isConditionMet(current.getVisibleWriter()) {
			return newCheckError("%s required %s to hold %s, but it held %s",
				answered, s.state.recorded.keys.formatKey(change.key), next.expectedWriter, current.getVisibleWriter())
		}
		*current = next
	}
	if term := record.ID.Term; record.ID.Version > s.preloadVersion && term != s.lastTerm {
		if s.termCount++; s.termCount == 1 {
			s.firstTerm = term
		}
		s.lastTerm = term
	}
	return nil
}

// takeOutcome discards the outcome of writer, which the record id holds, and the refusals before it.
func (s *recordStream) takeOutcome(ctx context.Context, id ledger.TransactionID, writer writerID) (recordedTransaction, error) {
	source := s.state.recorded.sessions[writer.getSessionIndex()]
	if writer.getRequestNumber() <= source.discardedCount {
		return recordedTransaction{}, newCheckError("ledger record %s holds %s, which is refused or in an earlier record", id, writer)
	}
	for waitTime := time.Duration(0); ; {
		switch oldest, found := source.takeOldestTransaction(); {
		case found && oldest.writer == writer:
			return oldest, nil
		case found && !oldest.id.IsZero():
			return recordedTransaction{}, newCheckError("%s is not in the ledger", oldest)
		case found:
		case waitTime >= s.outcomeTimeout:
			return recordedTransaction{}, newCheckError("ledger record %s holds %s, which has no answer", id, writer)
		case !timing.SleepContext(ctx, outcomePollInterval):
			return recordedTransaction{}, ctx.Err()
		default:
			waitTime += outcomePollInterval
		}
	}
}

// checkComplete follows the last record. No terminal may run.
func (s *recordStream) checkComplete() error {
	for committed := range iterateCommitted(s.state.recorded.sessions) {
		return newCheckError("%s is not in the ledger", committed)
	}
	return s.state.checkObservations()
}
