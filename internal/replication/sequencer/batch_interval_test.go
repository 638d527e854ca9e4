package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/forward"
)

func TestBatchIntervalDelaysOnlySmallBatches(t *testing.T) {
	p := newPrincipalTest(t)
	p.sequencer.options.BatchInterval = time.Hour
	var number uint64
	proposeWrites := func(count int) (batchCount int) {
		before := p.getLastIndex()
		for range count {
			number++
			p.enqueueWrite(number, "clerk", 0, []byte("key"))
		}
		p.evaluateRequests()
		return int(p.getLastIndex() - before)
	}
	require.Equal(t, 1, proposeWrites(1), "the first batch has no predecessor to wait for")
	proposedAt := p.now

	require.Zero(t, proposeWrites(maxDelayedRequests-1))
	dueAt, err := p.sequencer.Advance(p.now, 1, p.reportedIndex, true)
	require.NoError(t, err)
	require.Equal(t, proposedAt.Add(time.Hour), dueAt)
	require.Equal(t, 1, proposeWrites(1), "maxDelayedRequests are ready")

	require.Zero(t, proposeWrites(1))
	p.now = p.now.Add(time.Hour)
	require.Equal(t, 1, proposeWrites(0))
	p.commitLog()
	require.Len(t, p.replies, int(number))
}

func TestBatchWaitsOnlyForALargePredecessor(t *testing.T) {
	p := newPrincipalTest(t)
	var number uint64
	proposeWrites := func(count int) (batchCount int) {
		before, request := p.getLastIndex(), newPutRequest("key", nil)
		for range count {
			number++
			p.sequencer.Enqueue(1, []forward.Request{{
				CorrelationID: forward.CorrelationID{Submission: number}, ClientID: []byte("client"), Number: number, Content: request.AppendContent(nil),
			}})
		}
		// The first call starts the prefetches. Unlike evaluateRequests, neither moves the clock.
		for range 2 {
			_, err := p.sequencer.Advance(p.now, 1, p.reportedIndex, true)
			require.NoError(t, err)
			for len(p.tasks) > 0 {
				p.runPrefetchTask()
				p.completePrefetchTask()
			}
		}
		return int(p.getLastIndex() - before)
	}
	require.Equal(t, 1, proposeWrites(minPacedRequests-1))
	require.Equal(t, 1, proposeWrites(minPacedRequests))
	require.Zero(t, proposeWrites(minPacedRequests))
	p.commitLog()
	require.Equal(t, 1, proposeWrites(0), "the predecessor has committed")
	require.Zero(t, proposeWrites(1))
	p.now = p.now.Add(maxBatchDelay)
	require.Equal(t, 1, proposeWrites(0), "a long round trip is not paid twice")

	p.sequencer.SetMajorityDistant(true)
	p.now = p.now.Add(maxBatchDelay)
	require.Equal(t, 1, proposeWrites(minPacedRequests))
	p.now = p.now.Add(distantBatchDelay)
	require.Zero(t, proposeWrites(minDistantRequests-1), "a small batch across sites")
	require.Equal(t, 1, proposeWrites(1), "a batch of minDistantRequests across sites")
}
