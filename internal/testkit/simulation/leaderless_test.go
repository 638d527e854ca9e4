package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/detector"
)

// The times are simulated. A node without a leader has no other timer that is due at that instant.
func TestHeldWriteIsAnsweredAtLeaderlessTimeout(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 5; seed++ {
		c := startLedCluster(t, Config{Seed: seed})
		follower := c.Nodes[1]
		// The peers answer its route queries, so an election could still succeed.
		c.DropMessages(OfType(raftpb.MsgPreVote))
		c.IsolateNodes(c.Nodes[0])
		submission := follower.SubmitRequests(newHandoff(c))
		c.RunUntil("the follower suspects its leader", func() bool { return follower.GetStatus().LeaderID == 0 })
		leaderlessSince := c.GetTime()
		require.Equal(t, transaction.QuorumLost, submission.WaitForResult().Code)
		require.InDelta(t, detector.LeaderlessTimeout, c.GetTime().Sub(leaderlessSince), float64(5*time.Millisecond), "seed=%d", seed)
	}
}
