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

func TestPacedGroupIsSplitAndDelaysNoSmallRequest(t *testing.T) {
	l := newTestLeader(t, 1, ledger.DefaultSnapshotInterval)
	budget := new(pacing.LatencyGovernor).NewBudget(1 << 20)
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
	dueAt, err := l.sequencer.Advance(l.now, 0, l.reportedIndex, true)
	require.NoError(t, err)
	require.Len(t, l.unapplied, 1)
	require.InDelta(t, int(maxPacedBatchCost/transaction.OperationCost), len(l.unapplied[0].Decisions), 10)
	require.InEpsilon(t, float64(maxPacedBatchCost)/budget.GetRate(l.now), dueAt.Sub(l.now).Seconds(), 0.1)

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
