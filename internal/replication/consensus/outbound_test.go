package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestFollowerDoesNotAcknowledgeCommitNotices(t *testing.T) {
	t.Parallel()
	c := startLoadCluster(t, 3)
	const entryCount = 50
	acknowledgementCount := 0
	c.isDelivered = func(message testMessage) bool {
		if envelope, err := DecodeEnvelope(message.payload[1:]); err == nil && message.senderID == 2 && envelope.message.GetType() == raftpb.MsgAppResp {
			acknowledgementCount++
		}
		return true
	}
	c.runLoad(entryCount*tickInterval, 1)
	require.Equal(t, entryCount, acknowledgementCount, "acknowledgements of node 2")
}
