package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacingIntervalDelaysOnlyConcurrentRequests(t *testing.T) {
	p := newPrincipalTest(t)
	p.sequencer.SetPacingInterval(time.Hour)
	var number uint64
	proposeWrite := func() (isProposed bool) {
		before := p.getLastIndex()
		number++
		p.enqueueWrite(number, "clerk", 0, []byte("key"))
		p.evaluateRequests()
		return p.getLastIndex() > before
	}
	for range 3 {
		p.commitLog()
		require.True(t, proposeWrite(), "request %d of a sequential client", number)
	}
	require.False(t, proposeWrite(), "the previous batch is uncommitted")
	p.commitLog()
	require.False(t, proposeWrite(), "the commit does not end the interval")
	p.now = p.now.Add(time.Hour)
	p.evaluateRequests()
	p.commitLog()
	require.Len(t, p.replies, int(number))
	require.False(t, proposeWrite(), "the previous batch had several requests")
}
