package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
)

// The leader asks for an election in one append, and no longer in the next.
func TestAppendThatAsksForAnElectionLeavesNoGapInTheLog(t *testing.T) {
	t.Parallel()
	for _, hasLeaderRebooted := range []bool{false, true} {
		c := startCluster(t, 3)
		leader, follower := c.members[1].node, c.members[2].node
		c.runLoad(10*tickInterval, 1)
		c.commitEntry(c.memberIDs...)
		last := follower.disk.lastPosition
		sendAppend := func(previousIndex cluster.LogIndex, flags detector.Flags) {
			term := new(uint64(last.Term))
			envelope := leader.outbox.newEnvelope(&raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: term, LogTerm: term, Index: new(uint64(previousIndex)),
				Entries: []*raftpb.Entry{{Term: term, Index: new(uint64(previousIndex + 1))}},
			})
			envelope.hints.report.Flags, envelope.incarnations = flags, follower.disk.getIncarnationEncoding()
			require.NoError(t, follower.HandleEnvelope(1, &envelope))
			c.members[2].runTasks()
		}
		follower.election.suspectLeader()
		sendAppend(last.Index, detector.FlagLacksQuorum)
		require.Equal(t, last, follower.disk.lastPosition, "the end of the log during the election")

		expected := last.Index + 2
		if hasLeaderRebooted {
			expected = last.Index
			require.NoError(t, follower.rejoiner.learnIncarnations(rejoin.Incarnations{1: follower.disk.metadata.Incarnations[1] + 1}))
		}
		sendAppend(last.Index+1, 0)
		require.Equal(t, expected, follower.disk.lastPosition.Index, "the end of the log; has_leader_rebooted=%t", hasLeaderRebooted)
	}
}
