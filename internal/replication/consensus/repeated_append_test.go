package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// The append repeats the follower's last committed entry, which had arrived on another route.
func TestAppendThatRepeatsCommittedEntriesLeavesNoGapInTheLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader, follower := c.members[1].node, c.members[2].node
	c.commitEntry(c.memberIDs...)
	c.commitEntry(c.memberIDs...)
	last := follower.disk.lastPosition
	require.Equal(t, last.Index, follower.state.CommitIndex)
	term, lastIndex := new(uint64(last.Term)), uint64(last.Index)
	entries, err := leader.options.Log.Entries(lastIndex, lastIndex+1, maxAppendBytes)
	require.NoError(t, err)
	envelope := leader.outbox.newEnvelope(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: term, LogTerm: term, Index: new(lastIndex - 1),
		Entries: []*raftpb.Entry{entries[0], {Term: term, Index: new(lastIndex + 1)}},
	})
	require.NoError(t, follower.HandleEnvelope(1, &envelope))
	c.members[2].runTasks()
	require.Equal(t, last.Index+1, follower.disk.lastPosition.Index, "the end of the log")
}
