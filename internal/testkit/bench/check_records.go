package bench

import (
	"bytes"
	"context"
	"slices"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// RecordSource visits every record of a ledger, in order.
type RecordSource func(visit func(*ledger.Record) error) error

// newRecordSource reads the ledger of the first node of cluster.
func newRecordSource(ctx context.Context, cluster *localcluster.Cluster) RecordSource {
	return func(visit func(*ledger.Record) error) error {
		return cluster.GetLedger(cluster.Nodes[0]).ReadUnverifiedRecords(ctx, audit.Range{}, visit)
	}
}

// recordMatcher relates ledger records to the transactions of a history.
type recordMatcher struct {
	sessionsByClientID  map[string]int
	datasetClientPrefix []byte
	rebuilt             request
}

func newRecordMatcher(recorded *history) *recordMatcher {
	matcher := &recordMatcher{
		sessionsByClientID: make(map[string]int, len(recorded.sessions)), datasetClientPrefix: []byte(recorded.getDatasetClientPrefix()),
		rebuilt: request{keys: recorded.keys},
	}
	for _, source := range recorded.sessions {
		matcher.sessionsByClientID[source.clientID] = source.index
	}
	return matcher
}

// findWriter returns false for a record that no terminal is expected to have sent.
func (m *recordMatcher) findWriter(record *ledger.Record) (writer writerID, found bool, err error) {
	if record.Kind != ledger.KindTransaction || string(record.Principal) == ledger.RetentionPrincipal || bytes.HasPrefix(record.ClientID, m.datasetClientPrefix) ||
		len(record.Writes) > 0 && (transaction.IsSystemKey(record.Writes[0].Key) || bytes.HasPrefix(record.Writes[0].Key, []byte(backgroundKeyPrefix))) {
		return 0, false, nil
	}
	sessionIndex, found := m.sessionsByClientID[string(record.ClientID)]
	if !found {
		return 0, false, newCheckError("ledger record %s is from client %.100q, which is not part of this run", record.ID, record.ClientID)
	}
	return newWriterID(sessionIndex, record.RequestNumber), true, nil
}

// checkRecord checks that record has the ID, the principal and the writes of answered.
func (m *recordMatcher) checkRecord(record *ledger.Record, answered recordedTransaction) error {
	if answered.id != record.ID {
		return newCheckError("ledger record %s holds %s", record.ID, answered)
	}
	if answered.principal != "" && answered.principal != string(record.Principal) {
		return newCheckError("ledger record %s has principal %.100q, expected %q", record.ID, record.Principal, answered.principal)
	}
	if !hasSameWrites(record.Writes, m.rebuilt.rebuildWrites(answered)) {
		return newCheckError("ledger record %s does not hold the writes of %s", record.ID, answered.writer)
	}
	return nil
}

// checkLedgerRecords checks that the ledger's transactions are exactly the
// acknowledged ones, each once, under its ID and with its writes.
func checkLedgerRecords(recorded *history, readRecords RecordSource) error {
	isInLedger := make([][]bool, len(recorded.sessions))
	for _, source := range recorded.sessions {
		isInLedger[source.index] = make([]bool, len(source.transactions))
	}
	matcher := newRecordMatcher(recorded)
	err := readRecords(func(record *ledger.Record) error {
		writer, found, err := matcher.findWriter(record)
		if !found {
			return err
		}
		answered, found := recorded.findTransaction(writer)
		if !found {
			return newCheckError("ledger record %s holds %s", record.ID, recorded.describeWriter(writer))
		}
		isInLedger[writer.getSessionIndex()][writer.getRequestNumber()-1] = true
		return matcher.checkRecord(record, answered)
	})
	if err != nil {
		return err
	}
	for committed := range iterateCommitted(recorded.sessions) {
		if !isInLedger[committed.writer.getSessionIndex()][committed.writer.getRequestNumber()-1] {
			return newCheckError("%s is not in the ledger", recorded.describeWriter(committed.writer))
		}
	}
	return nil
}

func hasSameWrites(actual []ledger.Write, expected []Write) bool {
	return slices.EqualFunc(actual, expected, func(a ledger.Write, e Write) bool {
		return bytes.Equal(a.Key, e.Key) && bytes.Equal(a.Value, e.Value) && a.Delete == (e.Value == nil)
	})
}
