package prefixdelete

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// countingReplica has no timeouts. Each request takes latency.
type countingReplica struct {
	*memoryReplica
	latency                                       time.Duration
	scannedCount, inFlightCount, maxInFlightCount int
}

func (r *countingReplica) ScanItems(ctx context.Context, scan transaction.ScanRange) (transaction.Page, error) {
	page, err := r.memoryReplica.ScanItems(ctx, scan)
	r.scannedCount += len(page.Items)
	return page, err
}

func (r *countingReplica) addInFlight(change int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.inFlightCount += change
	r.maxInFlightCount = max(r.maxInFlightCount, r.inFlightCount)
}

func (r *countingReplica) SubmitRequest(ctx context.Context, request transaction.Request) transaction.Result {
	r.addInFlight(1)
	defer r.addInFlight(-1)
	for time.Sleep(r.latency); ; {
		if result := r.memoryReplica.SubmitRequest(ctx, request); result.Code != transaction.Timeout {
			return result
		}
	}
}

// startFirstPass returns a worker whose pass has yet to take its first step.
func startFirstPass(t *testing.T, duration time.Duration) (*countingReplica, *BacklogWorker) {
	r := &countingReplica{memoryReplica: newMemoryReplica(t)}
	r.setPolicy(duration)
	r.now += driftAllowance
	worker := newTestWorker(r.memoryReplica)
	worker.Replica = r
	isStarted, err := worker.advancePasses(t.Context())
	require.NoError(t, err)
	require.True(t, isStarted)
	return r, worker
}

func TestPassDeletesTheKeysThatBecomeDueAndTheNextScansOnlyWhatItLeft(t *testing.T) {
	r, worker := startFirstPass(t, 60*time.Minute)
	_, err := worker.advancePasses(t.Context())
	require.NoError(t, err)
	firstStepCount, keptCount := r.scannedCount, r.scannedCount-(testKeyCount+1-len(r.ids))
	require.Less(t, firstStepCount, testKeyCount)
	require.Positive(t, keptCount)

	var added []transaction.Write
	for index := range 1000 {
		added = append(added, transaction.Write{Key: fmt.Append(nil, "e/new/", index)})
	}
	r.applyWrites(added...)
	r.now += 60 * minute
	require.Equal(t, len(added), r.runWorker(worker))
	require.False(t, r.state.Policies[0].HasBacklog)
	require.Equal(t, testKeyCount+len(added)+keptCount, r.scannedCount)
}

func TestRequestsInFlightFollowTheShortfallOfAPass(t *testing.T) {
	for addedCount, expectedCount := range map[int]int{1: minConcurrentRequestCount, 20 * shortfallPerRequest: 40, 100 * shortfallPerRequest: maxConcurrentRequestCount} {
		synctest.Test(t, func(t *testing.T) {
			r, worker := startFirstPass(t, time.Minute)
			editor := retention.Editor{State: r.state}
			for range addedCount {
				_, err := editor.ApplyWrite(&ledger.Record{ID: ledger.TransactionID{Version: r.lastID.Version + 1}}, &ledger.Write{Key: []byte("e/new"), Expires: true}, ledger.Hash{})
				require.NoError(t, err)
			}
			r.state, r.latency = editor.State, time.Millisecond
			_, err := worker.advancePasses(t.Context())
			require.NoError(t, err)
			require.Equal(t, expectedCount, r.maxInFlightCount)
		})
	}
}
