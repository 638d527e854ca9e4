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

// The sequencer reuses its buffer, which relies on Raft copying each proposal.
func TestProposeDoesNotRetainItsPayload(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader, payload := c.members[1].node, []byte("proposed")
	index, err := leader.Propose(leader.state.Term, payload)
	require.NoError(t, err)
	clear(payload)
	c.commitEntry(c.memberIDs...)
	for _, member := range c.members {
		entries, err := member.node.options.Log.Entries(uint64(index), uint64(index)+1, maxAppendBytes)
		require.NoError(t, err)
		require.Equal(t, "proposed", string(entries[0].Data))
	}
}
