package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/replica"
)

// rebootSite cuts the power of every node, and starts survivors.
func rebootSite(c *Cluster, survivors ...*Node) {
	for _, node := range c.Nodes {
		node.CutPower()
	}
	for _, node := range survivors {
		node.StartProcess()
	}
}

func TestConfirmedMajorityResumesAndMissingNodeReturns(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ nodeCount, missingCount int }{{3, 1}, {5, 1}, {5, 2}} {
		for name, divergeNode := range map[string]func(*Cluster, *Node){"longer log": extendLogAlone, "higher term": raiseTermAlone} {
			t.Run(fmt.Sprintf("%d of %d missing, %s", size.missingCount, size.nodeCount, name), func(t *testing.T) {
				c := startLedCluster(t, Config{NodeCount: size.nodeCount})
				missing, survivors := c.Nodes[0], c.Nodes[size.missingCount:]
				isolation := c.IsolateNodes(c.Nodes[cluster.GetMajority(size.nodeCount):]...)
				earlierID := commitWrites(missing, 3)
				divergeNode(c, missing)
				rebootSite(c, survivors...)
				isolation.Remove()
				requireNoLeader(t, c, survivors...)

				require.NoError(t, survivors[0].ConfirmDisks())
				laterID := commitWrites(c.WaitUntilReady(survivors...), 1)
				require.Greater(t, laterID.Term, earlierID.Term)
				requireWriteSurvives(t, c, earlierID)
				requireWriteSurvives(t, c, laterID)
			})
		}
	}
}

// extendLogAlone gives the leader durable entries that no other node has.
func extendLogAlone(c *Cluster, leader *Node) {
	defer c.DropMessages(From(leader), WithEntries()).Remove()
	targetIndex := leader.GetReplica().DescribeRejoin().LogEnd.Index + 1
	leader.SubmitRequests(newHandoff(c), newHandoff(c), newHandoff(c))
	c.RunUntil("the log has grown", func() bool { return leader.GetReplica().DescribeRejoin().LogEnd.Index >= targetIndex })
	c.RunFor(deliveryWindow)
}

// raiseTermAlone gives node a durable term above the next one of the others.
func raiseTermAlone(c *Cluster, node *Node) {
	defer blockCampaigns(c, c.GetOtherNodes(node)...).Remove()
	defer c.DropMessages(From(node), OfType(raftpb.MsgVote)).Remove()
	targetTerm := node.GetStatus().Term + 3
	restartProcess(node)
	c.RunUntil("the term has risen", func() bool { return node.GetStatus().Term >= targetTerm })
	c.RunFor(deliveryWindow)
}

func TestConfirmationNeedsIntactMajority(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{})
	_, _, nodeC, nodeD, nodeE := getFiveNodes(c)
	id, isolation := commitOnMajority(c, "saved")
	nodeC.WipeDisk()
	rebootSite(c, nodeC, nodeD, nodeE)
	isolation.Remove()
	require.ErrorContains(t, nodeD.ConfirmDisks(), "only nodes [4 5]")

	// Each node also checks its own disk.
	for _, node := range c.Nodes {
		node.postAction(func(open *replica.Replica) { open.ConfirmDisk(open.DescribeRejoin().StartID) })
	}
	requireNoLeader(t, c, nodeC, nodeD, nodeE)
	requireWriteSurvives(t, c, id)
}

func TestConfirmationOfAnEarlierStartIsIgnored(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{})
	nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
	oldDisk := nodeC.SaveDisk()
	id, isolation := commitOnMajority(c, "saved")
	nodeA.KillProcess()
	nodeB.KillProcess()
	startID := nodeC.GetReplica().DescribeRejoin().StartID
	rebootWithDisk(nodeC, oldDisk)
	isolation.Remove()
	nodeC.postAction(func(open *replica.Replica) { open.ConfirmDisk(startID) })
	requireNoLeader(t, c, nodeC, nodeD, nodeE)
	requireWriteSurvives(t, c, id)
}

func TestWaitingNodeReadsThePrincipalChangesInItsLog(t *testing.T) {
	c := startLedCluster(t, Config{NodeCount: 3})
	leader, key := c.Nodes[0], string(transaction.GetPrincipalKey("anna"))
	committedID := leader.SubmitRequests(NewRequest("admin", 1, Put(key, "committed"))).WaitForResult().ID
	commitWrites(leader, 1)
	c.DropMessages(From(leader), WithEntries())
	require.False(t, c.RunUntilOrTimeout(10*deliveryWindow, leader.SubmitRequests(NewRequest("admin", 2, Put(key, "uncertain"))).IsDone))
	rebootSite(c, leader)
	requireNoLeader(t, c, leader)

	committed, uncertain, err := leader.GetReplica().ReadLoggedPrincipalChanges(t.Context(), leader.GetReplica().DescribeRejoin().Committed.Index)
	require.NoError(t, err)
	require.Equal(t, []transaction.Item{{Key: []byte(key), Value: []byte("committed"), ID: committedID}}, committed)
	require.Len(t, uncertain, 1)
	require.Equal(t, "uncertain", string(uncertain[0].Value))
}
