package chaos

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

// The operations of newFixture.
const (
	firstPut operationID = iota + 1
	firstRead
	swap
	refusedSwap
	secondRead
	lostPut
	unknownPut
	firstStreamed
	secondStreamed
	sessionRead
	otherGroupRead
)

// fixture is a history and its ledger, which a test modifies before checking them.
type fixture struct {
	*history
	records []*ledger.Record
}

func newID(term ledger.Term, version ledger.Version) ledger.TransactionID {
	return ledger.TransactionID{Term: term, Version: version}
}

// newFixture returns a correct sequential history. Operation n runs from n to n+0.5 seconds.
func newFixture() *fixture {
	succeed := func(term ledger.Term, version ledger.Version) answer {
		return answer{Outcome: outcomeSuccess, ID: newID(term, version)}
	}
	firstEntry, putKey := entry{firstPut, newID(2, 2)}, []write{{}}
	requireFirst := []condition{{KeyIndex: 3, Kind: conditionAbsent}, {Kind: conditionValue, Expected: firstEntry}}
	f := &fixture{history: &history{
		Operations: []*operation{
			{Writes: putKey, answer: succeed(2, 2), RepeatedAnswer: succeed(2, 2)},
			{ReadKeys: []int{0, 1}, Entries: groupState{firstEntry}, answer: succeed(2, 2)},
			{Conditions: requireFirst, Writes: []write{{}, {KeyIndex: 1}}, answer: succeed(2, 3), AcceptedID: newID(2, 3)},
			{Conditions: requireFirst, Writes: putKey, answer: answer{Outcome: outcomeConditionFailed, ConditionIndex: 1}},
			{ReadKeys: []int{0, 1}, Entries: groupState{{swap, newID(2, 3)}, {swap, newID(2, 3)}}, answer: succeed(2, 3), ClientIndex: 1},
			{Writes: putKey, answer: answer{Outcome: outcomeUnknown}, AcceptedID: newID(2, 4)},
			{Writes: []write{{KeyIndex: 2}}, answer: answer{Outcome: outcomeUnknown}},
			{Writes: []write{{Delete: true}}, answer: succeed(3, 5), Stream: firstStreamed},
			{Writes: []write{{KeyIndex: 1}}, answer: succeed(3, 6), Stream: firstStreamed},
			{ReadKeys: []int{0}, Entries: groupState{firstEntry}, answer: succeed(2, 2), IsSession: true, ClientIndex: 2},
			{Group: 1, ReadKeys: []int{0}, answer: succeed(3, 6), ClientIndex: 3},
		},
		Statuses: []statusObservation{
			{ID: newID(2, 3), Status: client.StatusCommitted},
			{ID: newID(2, 4), Status: client.StatusPending},
			{ID: newID(2, 4), Status: client.StatusInvalid},
		},
		Outages: []outage{{NodeIDs: []ledger.NodeID{1}, StartTime: 5200 * time.Millisecond, EndTime: 8200 * time.Millisecond}},
	}}
	for index, next := range f.Operations {
		next.Number, next.NodeID, next.CallTime = operationID(index+1), 1, time.Duration(index+1)*time.Second
		next.ReturnTime = next.CallTime + time.Second/2
	}
	f.records = []*ledger.Record{
		{Kind: ledger.KindGenesis, ID: ledger.GenesisID}, f.buildRecord(firstPut, newID(2, 2)), f.buildRecord(swap, newID(2, 3)),
		f.buildRecord(unknownPut, newID(3, 4)), f.buildRecord(firstStreamed, newID(3, 5)), f.buildRecord(secondStreamed, newID(3, 6)),
	}
	f.records[3].ClientID, f.records[3].RequestNumber = nil, 0
	return f
}

func (f *fixture) buildRecord(writer operationID, id ledger.TransactionID) *ledger.Record {
	sent := f.findOperation(writer).buildTransaction()
	record := &ledger.Record{Kind: ledger.KindTransaction, ID: id, ClientID: []byte(sent.RequestID.ClientID), RequestNumber: sent.RequestID.Number}
	for _, next := range sent.Writes {
		record.Writes = append(record.Writes, ledger.Write{Key: []byte(next.Key), Value: next.Value, Delete: next.Delete})
	}
	return record
}

func (f *fixture) appendRecord(writer operationID) {
	f.records = append(f.records, f.buildRecord(writer, newID(3, 7)))
}

func (f *fixture) buildHistoryChecker() *historyChecker {
	index := &ledgerIndex{}
	for _, record := range f.records {
		index.addRecord(record)
	}
	return newHistoryChecker(f.history, index)
}

// makeSecondReadStale gives secondRead the answer of firstRead.
func (f *fixture) makeSecondReadStale() {
	stale, source := f.findOperation(secondRead), f.findOperation(firstRead)
	stale.answer, stale.Entries = source.answer, source.Entries
}

func TestEachCheckRejectsADoctoredHistory(t *testing.T) {
	checkLinearizability := func(h *historyChecker) error { return h.checkLinearizability(t.Context(), t.TempDir(), time.Minute) }
	for _, test := range []struct {
		name          string
		check         func(*historyChecker) error
		modify        func(*fixture)
		expectedError string
	}{
		{"stale read", checkLinearizability, (*fixture).makeSecondReadStale, "not linearizable"},
		{"torn read", checkLinearizability, func(f *fixture) { f.findOperation(secondRead).Entries[1] = entry{} }, "not linearizable"},
		{"commit with a false condition", checkLinearizability, func(f *fixture) {
			f.findOperation(secondStreamed).Conditions = []condition{{Kind: conditionExists}}
		}, "not linearizable"},
		{"refusal with true conditions", checkLinearizability, func(f *fixture) {
			f.findOperation(refusedSwap).Conditions = []condition{{Kind: conditionExists}, {Kind: conditionID, Expected: entry{ID: newID(2, 3)}}}
		}, "not linearizable"},
		{"wrong condition index", checkLinearizability, func(f *fixture) { f.findOperation(refusedSwap).ConditionIndex = 0 }, "not linearizable"},
		{"unknown write before its call", checkLinearizability, func(f *fixture) {
			f.findOperation(unknownPut).CallTime = 9 * time.Second
		}, "not linearizable"},
		{"stale read_at in another group", checkLinearizability, func(f *fixture) {
			f.findOperation(otherGroupRead).ID = newID(3, 5)
		}, "had already returned"},

		{"lost write", (*historyChecker).checkAcknowledgedWrites, func(f *fixture) { f.records = f.records[:5] }, "is not in the ledger"},
		{"changed ID", (*historyChecker).checkAcknowledgedWrites, func(f *fixture) { f.records[5].ID.Term++ }, "is in the ledger as 4.6"},
		{"write executed twice", (*historyChecker).checkAcknowledgedWrites, func(f *fixture) { f.appendRecord(firstPut) }, "twice"},
		{"partial transaction", (*historyChecker).checkAcknowledgedWrites, func(f *fixture) {
			f.records[2].Writes = f.records[2].Writes[:1]
		}, "no client sent"},

		{"refused write in the ledger", (*historyChecker).checkRefusedWrites, func(f *fixture) { f.appendRecord(refusedSwap) }, "record 3.7 holds uncommitted"},
		{"rejected write in the ledger", (*historyChecker).checkRefusedWrites, func(f *fixture) {
			f.findOperation(unknownPut).Outcome = outcomeRejected
		}, "record 3.4 holds uncommitted"},
		{"refused value in a read", (*historyChecker).checkRefusedWrites, func(f *fixture) {
			f.findOperation(secondRead).Entries[0].Writer = refusedSwap
		}, "shows uncommitted"},
		{"rolled-back value in a session read", (*historyChecker).checkRefusedWrites, func(f *fixture) {
			f.findOperation(sessionRead).Entries[0].Writer = lostPut
		}, "shows uncommitted"},
		{"foreign value in a read", (*historyChecker).checkRefusedWrites, func(f *fixture) {
			f.findOperation(secondRead).Entries[0].Writer = parseValue([]byte("other"))
		}, "no client sent"},

		{"state of another version", (*historyChecker).checkReadStates, func(f *fixture) { f.findOperation(sessionRead).ID = newID(2, 3) }, "expected transaction 2.3"},
		{"rolled-back read_at", (*historyChecker).checkReadStates, func(f *fixture) { f.findOperation(otherGroupRead).ID = newID(2, 4) }, "not in the ledger"},

		{"session read goes backwards", (*historyChecker).checkMonotonicReads, func(f *fixture) { f.findOperation(sessionRead).ClientIndex = 1 }, "lower version"},
		{"commit without a majority", (*historyChecker).checkOutages, func(f *fixture) { f.Outages[0].EndTime = 9 * time.Second }, "operation 8"},
		{"read without a majority", (*historyChecker).checkOutages, func(f *fixture) { f.Outages[0].StartTime = 4900 * time.Millisecond }, "operation 5"},

		{"committed becomes invalid", (*historyChecker).checkStatuses, func(f *fixture) {
			f.recordStatus(statusObservation{ID: newID(2, 3), Status: client.StatusInvalid})
		}, "2.3 as invalid"},
		{"invalid becomes committed", (*historyChecker).checkStatuses, func(f *fixture) {
			f.recordStatus(statusObservation{ID: newID(2, 4), Status: client.StatusCommitted})
		}, "2.4 as committed"},
		{"reused ID", (*historyChecker).checkStatuses, func(f *fixture) { f.findOperation(lostPut).AcceptedID = newID(3, 4) }, "another transaction"},

		{"reordered stream", (*historyChecker).checkStreamOrder, func(f *fixture) {
			f.records = slices.Delete(f.records, 4, 5)
			f.appendRecord(firstStreamed)
		}, "before its predecessor"},
		{"changed answer", (*historyChecker).checkResponses, func(f *fixture) { f.findOperation(firstPut).RepeatedAnswer.ID.Version++ }, "a copy of"},
		{"unexpected error", (*historyChecker).checkResponses, func(f *fixture) {
			f.findOperation(lostPut).recordError(&client.Error{Code: client.ErrRequestConflict})
		}, "request_conflict"},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			require.NoError(t, test.check(f.buildHistoryChecker()))
			test.modify(f)
			require.ErrorContains(t, test.check(f.buildHistoryChecker()), test.expectedError)
		})
	}
}

func TestLinearizabilityAcceptsAConcurrentStaleRead(t *testing.T) {
	f := newFixture()
	f.makeSecondReadStale()
	f.findOperation(secondRead).CallTime = f.findOperation(swap).CallTime
	require.NoError(t, checkPartition(0, f.buildHistoryChecker().buildPartitions()[0], t.TempDir(), time.Minute))
}

func TestLinearizabilityFailureWritesTheVisualization(t *testing.T) {
	f, directory := newFixture(), t.TempDir()
	f.makeSecondReadStale()
	path := filepath.Join(directory, "linearizability-000000.html")
	require.ErrorContains(t, f.buildHistoryChecker().checkLinearizability(t.Context(), directory, time.Minute), path)
	require.FileExists(t, path)
}

func TestCheckerTimeoutIsAFailure(t *testing.T) {
	// Refuting the last read takes a search through all 2^64 subsets of the others.
	recorded := &history{}
	for range 65 {
		recorded.Operations = append(recorded.Operations, &operation{ReadKeys: []int{0}, answer: answer{Outcome: outcomeSuccess}, ReturnTime: time.Second})
	}
	recorded.Operations[64].Entries[0].Writer = 1
	err := newHistoryChecker(recorded, &ledgerIndex{}).checkLinearizability(t.Context(), t.TempDir(), 10*time.Millisecond)
	require.ErrorContains(t, err, "within the timeout")
}

func FuzzParseValue(f *testing.F) {
	f.Add(formatValue(7))
	f.Add([]byte(valueMarker + "+000000007"))
	f.Fuzz(func(t *testing.T, value []byte) {
		if writer := parseValue(value); writer != invalidWriter {
			require.Equal(t, value, formatValue(writer))
		}
	})
}

func TestPrefixConditionsCoverTheWholeGroup(t *testing.T) {
	conditions, used := []condition{{Kind: conditionPrefixExists}, {Kind: conditionPrefixAbsent}}, groupState{keysPerGroup - 1: {Writer: 1}}
	require.Equal(t, 0, findFailedCondition(groupState{}, conditions))
	require.Equal(t, 1, findFailedCondition(used, conditions))
}
