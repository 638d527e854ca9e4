package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// Node 3 has missed entries. The limit on its backlog must be lifted if node 2 is silent, or answers heartbeats but acknowledges nothing, as with a stalled disk.
func TestBacklogIsUrgentWhileCommitsNeedIt(t *testing.T) {
	t.Parallel()
	isAcknowledgement := func(message testMessage) bool {
		envelope, err := DecodeEnvelope(message.payload[1:])
		return err == nil && envelope.message.GetType() == raftpb.MsgAppResp
	}
	for name, isDelivered := range map[string]func(testMessage) bool{
		"silent":       func(message testMessage) bool { return message.isBetween(1, 3) && !isAcknowledgement(message) },
		"stalled disk": func(message testMessage) bool { return !isAcknowledgement(message) },
	} {
		c := startLoadCluster(t, 3)
		c.connectOnly(1, 2)
		c.runLoad(200*time.Millisecond, busyPayloadBytes)
		leadership := &c.members[1].node.leadership
		require.False(t, leadership.isBacklogUrgent, name)
		c.isDelivered = isDelivered
		c.runLoad(maxPacedCommitDelay+50*time.Millisecond, busyPayloadBytes)
		require.True(t, leadership.isBacklogUrgent, name)
	}
}
