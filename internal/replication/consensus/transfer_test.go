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

func TestTransferToDistantVoterTakesOneTerm(t *testing.T) {
	t.Parallel()
	const roundTripTime = 200 * time.Millisecond
	c := startCluster(t, 3)
	term := c.members[1].node.GetState().Term
	delayedMessages := map[time.Time][]testMessage{}
	c.isDelivered = func(message testMessage) bool {
		if arrivalTime := c.now.Add(roundTripTime / 2); !message.isBetween(1, 2) {
			delayedMessages[arrivalTime] = append(delayedMessages[arrivalTime], message)
		}
		return message.isBetween(1, 2)
	}
	runWithDelays := func() {
		for deadline := c.now.Add(simulatedTimeout); c.now.Before(deadline); c.runTick() {
			for _, message := range delayedMessages[c.now] {
				c.members[message.recipientID].receiveMessage(message)
			}
		}
	}
	runWithDelays()
	_, err := c.members[1].node.Propose(term, []byte("entry"))
	require.NoError(t, err)
	runWithDelays()
	require.True(t, c.members[1].node.TransferLeadership(3))
	runWithDelays()
	require.EqualValues(t, 3, c.getLeaderID())
	require.Equal(t, term+1, c.members[3].node.GetState().Term)
}
