package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/simulation/memdisk"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// electionWindow covers several campaigns of every node at the longest backoff.
	electionWindow = 3 * time.Second
	// deliveryWindow covers a sync and a round trip, and is shorter than any election timeout.
	deliveryWindow = 10 * time.Millisecond
)

// startLedCluster returns an idle cluster with equal logs, whose first node leads.
func startLedCluster(t *testing.T, config Config) *Cluster {
	t.Helper()
	c := NewCluster(t, config)
	c.ElectLeader(c.Nodes[0])
	c.RunUntil("the genesis record is checkpointed", func() bool { return c.hasConverged(ledger.GenesisID) })
	c.RunFor(deliveryWindow)
	return c
}

// getFiveNodes names the nodes of a default cluster.
func getFiveNodes(c *Cluster) (nodeA, nodeB, nodeC, nodeD, nodeE *Node) {
	return c.Nodes[0], c.Nodes[1], c.Nodes[2], c.Nodes[3], c.Nodes[4]
}

// commitOnMajority commits a write on the first three of five nodes only. The
// last two stay isolated until the caller removes isolation.
func commitOnMajority(c *Cluster, value string) (id ledger.TransactionID, isolation *Rule) {
	isolation = c.IsolateNodes(c.Nodes[3:]...)
	return c.Nodes[0].CommitRequests(NewRequest("", 0, Put("container", value))), isolation
}

// commitWrites commits count writes through node, one log entry each, and returns the last ID.
func commitWrites(node *Node, count int) (id ledger.TransactionID) {
	node.cluster.reporter.Helper()
	for range count {
		id = node.CommitRequests(newHandoff(node.cluster))
	}
	return id
}

// newHandoff returns a request that overwrites one key and creates another. The size of its value varies.
func newHandoff(c *Cluster) transaction.Request {
	value := strings.Repeat("v", 1+c.random.IntN(100))
	return NewRequest("", 0, Put("container", value), Put(fmt.Sprintf("event/%x", c.random.Uint32()), value))
}

func restartProcess(node *Node) {
	node.KillProcess()
	node.StartProcess()
}

// rebootWithDisk restarts node on a copy of disk, without a sync marker.
func rebootWithDisk(node *Node, disk *memdisk.Disk) {
	node.CutPower()
	node.RestoreDisk(disk)
	node.StartProcess()
}

// rejoinWithDisk is rebootWithDisk, and waits until the node's recovery query has completed and is durable.
func rejoinWithDisk(c *Cluster, node *Node, disk *memdisk.Disk) {
	c.reporter.Helper()
	rejoinCount := c.Coverage["log: rejoined"]
	rebootWithDisk(node, disk)
	c.RunUntil(node.String()+" has completed its recovery query", func() bool { return c.Coverage["log: rejoined"] > rejoinCount })
	c.RunFor(deliveryWindow)
}

// blockCampaigns keeps nodes from starting an election. They still vote.
func blockCampaigns(c *Cluster, nodes ...*Node) *Rule {
	return c.DropMessages(From(nodes...), OfType(raftpb.MsgPreVote))
}

// requireNoLeader requires that none of nodes leads at any step of electionWindow.
func requireNoLeader(t *testing.T, c *Cluster, nodes ...*Node) {
	t.Helper()
	c.RunUntilOrTimeout(electionWindow, func() bool {
		for _, node := range nodes {
			if node.IsLeader() {
				t.Fatalf("%v was elected in term %d, expected no leader", node, node.GetStatus().Term)
			}
		}
		return false
	})
}

// requireRecovering requires that node refuses writes and reads, and that its status contains detail.
func requireRecovering(t *testing.T, node *Node, detail string) {
	t.Helper()
	require.Equal(t, cluster.RoleRecovering, node.GetStatus().Role)
	require.Contains(t, node.GetStatus().Detail, detail)
	require.Equal(t, transaction.Unavailable, node.SubmitRequests(NewRequest("", 0, Put("refused", "value"))).WaitForResult().Code)
	_, err := node.ReadWithOptions(ReadOptions{MinID: ledger.GenesisID}).WaitForPage()
	require.ErrorIs(t, err, cluster.ErrUnavailable)
}

// requireWriteSurvives heals the cluster, checks its invariants, and requires that every node has committed id.
func requireWriteSurvives(t *testing.T, c *Cluster, id ledger.TransactionID) {
	t.Helper()
	c.CheckInvariants()
	for _, node := range c.Nodes {
		require.Equal(t, transaction.StatusCommitted, node.GetTransactionStatus(id), "status of %v on %v", id, node)
	}
}
