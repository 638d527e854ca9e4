package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// startPacedGroup returns a leader with a prefetched group, and its limited budget.
func startPacedGroup(t *testing.T, minRate float64) (*testLeader, *pacing.Budget) {
	l := newTestLeader(t, 1, ledger.DefaultSnapshotInterval)
	budget := new(pacing.LatencyGovernor).NewBudget(minRate)
	l.sequencer.options.BulkBudget = budget
	var group []transaction.Request
	for index := range transaction.MaxGroupRequests {
		group = append(group, newPutRequest(fmt.Sprint("line", index), nil))
	}
	l.submitGroup(group...)
	l.completePrefetches()
	l.now = l.now.Add(time.Second)
	for range 100 {
		l.now = l.now.Add(time.Millisecond)
		budget.RecordLatency(l.now, time.Millisecond)
	}
	return l, budget
}

func TestPacedBatchGrowsWithTheBudget(t *testing.T) {
	l, budget := startPacedGroup(t, 48<<20)
	l.advanceSequencer()
	expectedCost := budget.GetRate(l.now) * pacedBatchDuration.Seconds()
	require.Greater(t, expectedCost, 1.4*float64(minPacedBatchCost))
	require.InEpsilon(t, expectedCost/float64(transaction.OperationCost), len(l.unapplied[0].Decisions), 0.1)
}

func TestPacedGroupIsSplitAndDelaysNoSmallRequest(t *testing.T) {
	l, budget := startPacedGroup(t, 1<<20)
	dueAt, err := l.sequencer.Advance(l.now, 0, l.reportedIndex, true)
	require.NoError(t, err)
	require.Len(t, l.unapplied, 1)
	require.InDelta(t, int(minPacedBatchCost/transaction.OperationCost), len(l.unapplied[0].Decisions), 10)
	require.InEpsilon(t, float64(minPacedBatchCost)/budget.GetRate(l.now), dueAt.Sub(l.now).Seconds(), 0.1)

	l.submitGroup(newPutRequest("small", nil))
	l.completePrefetches()
	l.advanceSequencer()
	require.Len(t, l.unapplied, 2)
	require.Len(t, l.unapplied[1].Decisions, 1)

	l.now = dueAt
	l.advanceSequencer()
	require.Len(t, l.unapplied, 3)
	l.now = l.now.Add(time.Second)
	l.requireDrained()
	requireGroupOrder(t, l, l.groups[0])
}
