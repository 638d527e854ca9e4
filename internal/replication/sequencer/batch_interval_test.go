package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
