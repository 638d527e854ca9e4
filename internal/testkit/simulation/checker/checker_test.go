package checker

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// history drives a Checker, and keeps its first error.
type history struct {
	*Checker
	err error
}

func (h *history) keepError(err error) {
	if h.err == nil {
		h.err = err
	}
}

func newRequest(number uint64, key, value string, conditions ...transaction.Condition) transaction.Request {
	return transaction.Request{ClientID: []byte("c"), Number: number, Conditions: conditions, Writes: []transaction.Write{{Key: []byte(key), Value: []byte(value)}}}
}

func ifExists(key string) transaction.Condition {
	return transaction.Condition{Kind: transaction.KeyExists, Key: []byte(key)}
}

func getID(version ledger.Version) ledger.TransactionID {
	return ledger.TransactionID{Term: 2, Version: version}
}

func (h *history) submitGroup(group ...transaction.Request) *Request {
	requests, err := h.RecordSubmission(group)
	h.keepError(err)
	return requests[0]
}

func (h *history) answerRequest(request *Request, code transaction.ResultCode, version ledger.Version) {
	result := transaction.Result{Code: code}
	if version != 0 {
		result.ID = getID(version)
	}
	h.keepError(h.RecordResult(request, result))
}

// appendRecord appends request as the first write of its key.
func (h *history) appendRecord(version ledger.Version, request transaction.Request) {
	record := ledger.Record{
		Kind: ledger.KindTransaction, ID: getID(version), Time: 1, ClientID: request.ClientID, RequestNumber: request.Number,
		Writes: []ledger.Write{{Key: request.Writes[0].Key, Value: request.Writes[0].Value}},
	}
	_, err := h.RecordFrames(version-1, record.AppendFrame(nil))
	h.keepError(err)
}

func (h *history) commitRequest(version ledger.Version, request transaction.Request) *Request {
	tracked := h.submitGroup(request)
	h.appendRecord(version, request)
	return tracked
}

func TestCheckerReportsEachViolation(t *testing.T) {
	first, second := newRequest(1, "a", "1"), newRequest(2, "b", "2")
	conditional := newRequest(3, "c", "3", ifExists("a"))
	for expected, run := range map[string]func(*history){
		"no client submitted it":      func(h *history) { h.appendRecord(2, first) },
		"does not hold":               func(h *history) { h.commitRequest(2, conditional) },
		"already committed":           func(h *history) { h.commitRequest(2, first); h.appendRecord(3, first) },
		"differs from the committed":  func(h *history) { h.commitRequest(2, first); h.commitRequest(2, second) },
		"previous_version=0":          func(h *history) { h.commitRequest(2, first); h.commitRequest(3, newRequest(2, "a", "2")) },
		"is not in the ledger, which": func(h *history) { h.answerRequest(h.submitGroup(first), transaction.Committed, 2) },
		"but committed as":            func(h *history) { h.answerRequest(h.commitRequest(2, first), transaction.Committed, 3) },
		"was refused with":            func(h *history) { h.answerRequest(h.commitRequest(2, first), transaction.ConditionFailed, 0) },
		"answered as not submitted":   func(h *history) { h.answerRequest(h.commitRequest(2, first), transaction.Unavailable, 0) },
		"nothing else has its":        func(h *history) { h.answerRequest(h.submitGroup(first), transaction.RequestConflict, 0) },
		"higher request numbers":      func(h *history) { h.answerRequest(h.submitGroup(first), transaction.RequestExpired, 0) },
		"status of 2.2 is committed":  func(h *history) { h.keepError(h.RecordStatus(getID(2), transaction.StatusCommitted)) },
		"reported 2.2 invalid": func(h *history) {
			h.keepError(h.RecordStatus(getID(2), transaction.StatusInvalid))
			h.commitRequest(2, first)
		},
		"disclosed for another transaction": func(h *history) {
			h.answerRequest(h.submitGroup(first), transaction.Accepted, 2)
			h.commitRequest(2, second)
		},
		"first to fail in none of the versions 2 to 2": func(h *history) {
			h.commitRequest(2, first)
			h.answerRequest(h.submitGroup(conditional), transaction.ConditionFailed, 0)
		},
		"first to fail in none of the versions 1 to 1": func(h *history) {
			h.answerRequest(h.submitGroup(newRequest(3, "c", "3", transaction.Condition{Kind: transaction.KeyAbsent, Key: []byte("a")})), transaction.ConditionFailed, 0)
			h.commitRequest(2, first)
		},
		"before its predecessor": func(h *history) {
			h.submitGroup(first, second)
			h.appendRecord(2, second)
			h.appendRecord(3, first)
		},
		"without its unconditional predecessor": func(h *history) { h.submitGroup(first, second); h.appendRecord(2, second) },
		"is stale": func(h *history) {
			h.commitRequest(2, first)
			h.keepError(h.CheckPage(transaction.Page{ReadAt: ledger.GenesisID}, transaction.Page{}, h.GetCommittedVersion()))
		},
		"returned [": func(h *history) {
			h.commitRequest(2, first)
			h.keepError(h.CheckPage(transaction.Page{ReadAt: getID(2)}, h.ScanItems(transaction.ScanRange{Limit: 1}, 2), 2))
		},
		"two leaders": func(h *history) { h.keepError(h.RecordLeader(2, "x")); h.keepError(h.RecordLeader(2, "y")) },
		"two different log entries": func(h *history) {
			h.keepError(h.RecordProposal(cluster.LogPosition{Term: 2, Index: 2}, nil))
			h.keepError(h.RecordProposal(cluster.LogPosition{Term: 2, Index: 2}, []byte{1}))
		},
	} {
		t.Run(expected, func(t *testing.T) {
			genesis, _, err := ledger.NewGenesis("test", 1<<10, 100, []ledger.NodeID{1}, 1, rand.NewChaCha8([32]byte{}))
			require.NoError(t, err)
			model, err := New(genesis)
			require.NoError(t, err)
			h := &history{Checker: model}
			run(h)
			h.keepError(h.CheckAnswers())
			require.ErrorContains(t, h.err, expected)
		})
	}
}
