package lookup

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// modelStore is one replica of a log with one write per entry. The entry at index i has version i.
type modelStore struct {
	log          *[]modelWrite
	appliedCount int
	// flushedCount entries have left the memtables.
	flushedCount int
	// afterRead, unless nil, follows each lookup.
	afterRead func()
}

type modelWrite struct {
	key   string
	entry transaction.Entry
}

func (s *modelStore) getEntry(key []byte) transaction.Entry {
	for _, write := range slices.Backward((*s.log)[:s.appliedCount]) {
		if write.key == string(key) {
			return write.entry
		}
	}
	return transaction.Entry{}
}

// GetSmallEntry takes the value "large" for one that it omits.
func (s *modelStore) GetSmallEntry(key, _ []byte) (entry transaction.Entry, omittedBytes int, err error) {
	if entry = s.getEntry(key); string(entry.Value) == "large" {
		entry.Value, omittedBytes = nil, len(entry.Value)
	}
	if s.afterRead != nil {
		s.afterRead()
	}
	return entry, omittedBytes, nil
}

func (s *modelStore) StartLookups(lookups []transaction.Lookup, _ func()) bool {
	for index := range lookups {
		lookup := &lookups[index]
		lookup.Entry, lookup.OmittedBytes, lookup.Err = s.GetSmallEntry(lookup.Key, nil)
	}
	return true
}

func (s *modelStore) GetState() State {
	return State{Log: cluster.LogPosition{Term: 1, Index: cluster.LogIndex(s.appliedCount)}, LastVersion: ledger.Version(s.appliedCount)}
}

func (s *modelStore) CheckKeyUnchanged(key []byte, version ledger.Version) (isUnchanged, isKnown bool) {
	isKnown = int(version) >= s.flushedCount
	return isKnown && s.getEntry(key).ID.Version <= version, isKnown
}

// inlineScheduler runs each task and its completion at once.
type inlineScheduler struct{}

func (inlineScheduler) Schedule(_ stage.Stage, task stage.Task) { _ = task()() }

// prepareRequests returns the findings that an entry node with store attaches to requests.
func prepareRequests(store EntryStore, requests ...transaction.Request) (findings [][]byte) {
	preparer := NewPreparer(Options{Store: store, Scheduler: inlineScheduler{}, Counters: new(Counters), Forward: func(submission *forward.Submission) {
		for _, request := range submission.GetRequests() {
			findings = append(findings, request.Findings)
		}
	}})
	now := time.Unix(1, 0)
	preparer.StartRound(now, 0, 0)
	preparer.AddSubmission(forward.NewSubmission(requests, make([]transaction.Result, len(requests)), false, now.Add(time.Second), nil))
	preparer.Advance()
	return findings
}

func applyFindings(validator *Validator, findings []byte, request *transaction.Request) Results {
	conditionCount, writeCount := len(request.Conditions), len(request.Writes)
	results := Results{make([]ConditionResult, conditionCount), make([]ledger.Write, writeCount), slices.Repeat([]bool{true}, conditionCount+writeCount)}
	validator.ApplyFindings(findings, request, &results)
	return results
}

var modelValues = []string{"", "1", "2", "large"}

func drawRequest(random *rand.Rand, drawKey func() []byte) (request transaction.Request) {
	for range random.IntN(4) {
		request.Conditions = append(request.Conditions, transaction.Condition{
			Kind: transaction.ValueEquals + transaction.ConditionKind(random.IntN(4)), Key: drawKey(),
			Value: []byte(modelValues[random.IntN(len(modelValues))]), ID: ledger.TransactionID{Term: 1, Version: ledger.Version(random.IntN(30))},
		})
	}
	for range 1 + random.IntN(3) {
		write := transaction.Write{Key: drawKey(), Delete: random.IntN(3) == 0}
		if !write.Delete && random.IntN(4) == 0 {
			write.Add = &transaction.Addition{}
		}
		request.Writes = append(request.Writes, write)
	}
	return request
}

// The entry node applies entries between its reads, and lags the leader by any distance.
func TestAcceptedFindingsEqualTheLeadersLookups(t *testing.T) {
	resolvedCount, counters := 0, new(Counters)
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawKey := func() []byte {
			return fmt.Append(nil, []string{"", transaction.SystemKeyPrefix}[random.IntN(10)/9], random.IntN(8))
		}
		var log []modelWrite
		history := new(History)
		for version := range ledger.Version(30) {
			entry := transaction.Entry{ID: ledger.TransactionID{Term: 1, Version: version + 1}, Deleted: random.IntN(4) == 0}
			if !entry.Deleted {
				entry.Value = []byte(modelValues[random.IntN(len(modelValues))])
			}
			log = append(log, modelWrite{string(drawKey()), entry})
			history.AddState((&modelStore{appliedCount: len(log)}).GetState())
		}
		leader := &modelStore{log: &log, appliedCount: len(log), flushedCount: random.IntN(len(log))}
		follower := &modelStore{log: &log, appliedCount: 1 + random.IntN(len(log))}
		follower.afterRead = func() { follower.appliedCount = min(follower.appliedCount+random.IntN(3), len(log)) }

		requests := []transaction.Request{drawRequest(random, drawKey), drawRequest(random, drawKey)}
		for index, findings := range prepareRequests(follower, requests...) {
			request := &requests[index]
			results := applyFindings(&Validator{History: history, Store: leader, Counters: counters}, findings, request)
			for index, condition := range request.Conditions {
				if results.IsResolved[index] {
					require.False(t, transaction.IsSystemKey(condition.Key), "seed=%d: a system key has a finding", seed)
					require.Equal(t, condition.IsSatisfiedBy(leader.getEntry(condition.Key)), results.Conditions[index].Holds, "seed=%d", seed)
					resolvedCount++
				}
			}
			for index, write := range request.Writes {
				if results.IsResolved[len(request.Conditions)+index] {
					require.False(t, transaction.IsSystemKey(write.Key) || write.Add != nil, "seed=%d: a system key or an addition has a finding", seed)
					require.Equal(t, linkWrite(&write, leader.getEntry(write.Key)), results.LinkedWrites[index], "seed=%d", seed)
					resolvedCount++
				}
			}
		}
	}
	require.Greater(t, resolvedCount, 1000)
	require.NotZero(t, counters[Outdated].Load())
	require.Zero(t, counters[Unmatched].Load())
}

func FuzzApplyFindings(f *testing.F) {
	log := []modelWrite{{"a", transaction.Entry{ID: ledger.TransactionID{Term: 1, Version: 1}, Value: []byte("1")}}}
	store, history := &modelStore{log: &log, appliedCount: 1}, new(History)
	history.AddState(store.GetState())
	request := transaction.Request{
		Conditions: []transaction.Condition{{Kind: transaction.KeyExists, Key: []byte("a")}},
		Writes:     []transaction.Write{{Key: []byte("a"), Value: []byte("2")}, {Key: []byte("b"), Delete: true}},
	}
	valid := prepareRequests(store, request)[0]
	for length := range len(valid) + 2 {
		f.Add(append(bytes.Clone(valid), 0)[:length])
	}
	f.Fuzz(func(t *testing.T, findings []byte) {
		results := applyFindings(&Validator{History: history, Store: store, Counters: new(Counters)}, findings, &request)
		if bytes.HasPrefix(valid, findings) || bytes.HasPrefix(findings, valid) {
			require.Equal(t, slices.Repeat([]bool{bytes.Equal(findings, valid)}, 3), results.IsResolved)
		}
		for index, write := range request.Writes {
			if linked := results.LinkedWrites[index]; results.IsResolved[1+index] {
				require.Equal(t, write, transaction.Write{Key: linked.Key, Value: linked.Value, Delete: linked.Delete})
			}
		}
	})
}
