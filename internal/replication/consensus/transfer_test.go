package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Proposals wait during a transfer, and an idle leader's next heartbeat is distant.
func TestIdleLeaderWakesToAbortFailedTransfer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader := c.members[1].node
	for tickCount := 0; leader.CheckTimers().Sub(c.now) < 250*time.Millisecond; tickCount++ {
		require.Less(t, tickCount, int(time.Minute/tickInterval), "the heartbeat interval did not grow")
		c.runTick()
	}
	c.connectOnly(1, 3)
	require.True(t, leader.TransferLeadership(2))
	wakeAt := leader.CheckTimers()
	require.Equal(t, leader.leadership.succession.transferAbortAt, wakeAt)
	leader.SetTime(wakeAt, 0, 0)
	leader.CheckTimers()
	require.False(t, leader.GetState().Transferring)
}
