package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// Heartbeats overtake the appends, as on a link that is slower than the log.
func TestDelayedAppendDoesNotHideTheLagOfAFollower(t *testing.T) {
	t.Parallel()
	c := startLoadCluster(t, 3)
	c.runLoad(100*time.Millisecond, 100)
	var delayed []testMessage
	c.isDelivered = func(message testMessage) bool {
		envelope, err := DecodeEnvelope(message.payload[1:])
		if err != nil || message.recipientID != 3 || envelope.message.GetType() != raftpb.MsgApp {
			return true
		}
		delayed = append(delayed, message)
		return false
	}
	c.runLoad(2*maxApplyLag, 100)
	follower := c.members[3]
	lag := follower.node.CountLaggingEntries()
	require.NotZero(t, lag)
	follower.receiveMessage(delayed[0])
	require.GreaterOrEqual(t, follower.node.CountLaggingEntries()+1, lag, "the lag after one delayed append")
}
