package prefixdelete

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// memoryReplica has one record per minute. Only the test advances now, its ledger time. Its monotonic clock is a year ahead of that.
type memoryReplica struct {
	t      *testing.T
	mutex  sync.Mutex
	random *rand.Rand
	state  *retention.State
	now    ledger.Timestamp
	lastID ledger.TransactionID
	ids    map[string]ledger.TransactionID
	ages   retention.Ages
	// evidence is the entry of ledger.TimeEvidenceKey, which ids omits.
	evidence transaction.Entry
	// beforeRequest may change the state between a scan and its transaction.
	beforeRequest func(*transaction.Request)
}

const (
	testKeyCount, keysPerRecord = 12_000, 100
	minute                      = ledger.Timestamp(60_000_000)
	// driftAllowance exceeds what retention.Ages adds to the durations of these tests.
	driftAllowance = minute / 10
	// exactAllowance is what it adds to 80 minutes.
	exactAllowance = 80 * minute / 2000
)

func newMemoryReplica(t *testing.T) *memoryReplica {
	r := &memoryReplica{t: t, random: rand.New(rand.NewPCG(1, 0)), ids: map[string]ledger.TransactionID{}, beforeRequest: func(*transaction.Request) {}}
	for keys := range slices.Chunk(r.random.Perm(testKeyCount), keysPerRecord) {
		var writes []transaction.Write
		for _, key := range keys {
			writes = append(writes, transaction.Write{Key: fmt.Appendf(nil, "e/%05d", key)})
		}
		r.now += minute
		r.applyWrites(writes...)
	}
	return r
}

func (r *memoryReplica) applyWrites(writes ...transaction.Write) {
	r.lastID = ledger.TransactionID{Term: 1, Version: r.lastID.Version + 1}
	r.ages.AddSample(r.getTime(), r.lastID.Version, 0)
	for _, write := range writes {
		if string(write.Key) == ledger.TimeEvidenceKey {
			r.evidence = transaction.Entry{ID: r.lastID, Value: write.Value}
		} else if r.ids[string(write.Key)] = r.lastID; write.Delete {
			delete(r.ids, string(write.Key))
		} else if string(write.Key) == ledger.RetentionKey {
			editor := retention.Editor{State: r.state}
			_, err := editor.ApplyWrite(&ledger.Record{ID: r.lastID, Time: r.now}, &ledger.Write{Key: write.Key, Value: write.Value}, ledger.Hash{})
			require.NoError(r.t, err)
			r.state = editor.State
		}
	}
}

func (r *memoryReplica) setPolicy(duration time.Duration) {
	settings := ledger.RetentionSettings{Policies: []ledger.RetentionPolicy{{Prefix: "e/", Seconds: int64(duration.Seconds()), HasBacklog: true}}}
	r.applyWrites(transaction.Write{Key: []byte(ledger.RetentionKey), Value: settings.Encode()})
}

func (r *memoryReplica) getTime() time.Time                         { return r.now.GetTime().AddDate(1, 0, 0) }
func (r *memoryReplica) GetEntry([]byte) (transaction.Entry, error) { return r.evidence, nil }
func (r *memoryReplica) WaitUntilCurrent(context.Context) error     { return nil }

func (r *memoryReplica) GetPosition() Position {
	return Position{Retention: r.state, LastVersion: r.lastID.Version, Time: r.now, MayWrite: true}
}

func (r *memoryReplica) FindLastVersion(_ context.Context, limit ledger.Timestamp) (ledger.Version, error) {
	return ledger.Version(limit / minute), nil
}

func (r *memoryReplica) ScanItems(_ context.Context, scan transaction.ScanRange) (page transaction.Page, _ error) {
	for _, key := range slices.Sorted(maps.Keys(r.ids)) {
		if scan.ContainsKey([]byte(key)) {
			page.Items = append(page.Items, transaction.Item{Key: []byte(key), ID: r.ids[key]})
		}
	}
	page.Items, page.HasMore = page.Items[:min(len(page.Items), scan.Limit)], len(page.Items) > scan.Limit
	return page, nil
}

func (r *memoryReplica) SubmitRequest(_ context.Context, request transaction.Request) transaction.Result {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.beforeRequest(&request); len(request.Conditions)+len(request.Writes) > transaction.MaxOperationCount || r.random.IntN(10) == 0 {
		return transaction.Result{Code: transaction.Timeout}
	}
	for _, condition := range request.Conditions {
		entry := transaction.Entry{ID: r.ids[string(condition.Key)]}
		if string(condition.Key) == ledger.TimeEvidenceKey {
			entry = r.evidence
		}
		if !condition.IsSatisfiedBy(entry) {
			return transaction.Result{Code: transaction.ConditionFailed}
		}
	}
	r.applyWrites(request.Writes...)
	return transaction.Result{Code: transaction.Committed}
}

// runWorker takes enough steps for one pass, and returns the number of keys under the prefix.
func (r *memoryReplica) runWorker(worker *BacklogWorker) int {
	for range 30 {
		_, _ = worker.advancePasses(r.t.Context()) // The errors are the timeouts of SubmitRequest.
	}
	return len(r.ids) - 1
}

func newTestWorker(replica *memoryReplica) *BacklogWorker {
	return &BacklogWorker{Replica: replica, Ages: &replica.ages, GetTime: replica.getTime, Logger: slog.New(slog.DiscardHandler)}
}

func TestBacklogLosesEachKeyOnceItIsDue(t *testing.T) {
	r := newMemoryReplica(t)
	worker := newTestWorker(r)
	r.setPolicy(80 * time.Minute)
	r.now += exactAllowance - 1
	require.Equal(t, 81*keysPerRecord, r.runWorker(worker), "keys are deleted before they are due")
	worker = newTestWorker(r)
	r.now++
	require.Equal(t, 80*keysPerRecord, r.runWorker(worker))
	r.now += 70 * minute
	require.Equal(t, 10*keysPerRecord, r.runWorker(worker))
	require.True(t, r.state.Policies[0].HasBacklog)

	// A key that is put again after the scan is no longer part of the backlog.
	rewrittenCount := 0
	r.beforeRequest = func(request *transaction.Request) {
		if write := request.Writes[0]; write.Delete && rewrittenCount < 3 {
			rewrittenCount++
			r.applyWrites(transaction.Write{Key: write.Key})
		}
	}
	r.now += 10 * minute
	require.Equal(t, 3, r.runWorker(worker))
	require.False(t, r.state.Policies[0].HasBacklog)
}

func TestLongerPolicyStopsTheDeletesInFlight(t *testing.T) {
	r := newMemoryReplica(t)
	r.setPolicy(time.Minute)
	lengthenPolicy := sync.OnceFunc(func() { r.setPolicy(1000 * time.Hour) })
	r.beforeRequest = func(request *transaction.Request) {
		if request.Writes[0].Delete {
			lengthenPolicy()
		}
	}
	require.Equal(t, testKeyCount, r.runWorker(newTestWorker(r)))
	require.True(t, r.state.Policies[0].HasBacklog)
}

func TestBacklogUsesSmallRequestsWhileKeysArriveFasterThanItDeletesThem(t *testing.T) {
	r := newMemoryReplica(t)
	r.setPolicy(time.Minute)
	r.now += minute + driftAllowance
	worker := newTestWorker(r)
	_, err := worker.advancePasses(t.Context())
	require.NoError(t, err)
	const addedCount = 1000
	editor := retention.Editor{State: r.state}
	for index := range addedCount {
		_, err := editor.ApplyWrite(&ledger.Record{ID: ledger.TransactionID{Version: r.lastID.Version + 1}}, &ledger.Write{Key: fmt.Append(nil, "e/new/", index), Expires: true}, ledger.Hash{})
		require.NoError(t, err)
	}
	r.state = editor.State
	keyCounts := map[bool]int{}
	r.beforeRequest = func(request *transaction.Request) {
		if request.Writes[0].Delete {
			keyCounts[request.EstimateCost().IsBulk()] += len(request.Writes)
		}
	}
	require.Zero(t, r.runWorker(worker))
	require.GreaterOrEqual(t, keyCounts[false], minDeletesPerPut*addedCount)
	require.NotZero(t, keyCounts[true])
}
