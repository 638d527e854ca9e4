package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// startClusterWithLargeLogs returns a cluster whose WALs are due to shrink once it is idle.
func startClusterWithLargeLogs(t *testing.T, seed uint64) *Cluster {
	c := startLedCluster(t, Config{Seed: seed, UnsyncedSurvivalProbability: 0.5})
	commitWrites(c.Nodes[0], 60)
	require.False(t, slices.ContainsFunc(c.Nodes, hasMinimalLog))
	return c
}

func hasMinimalLog(node *Node) bool {
	return node.GetStatus().WALBytes == node.cluster.config.WALSegmentBytes
}

func waitUntilLogsAreMinimal(c *Cluster, nodes []*Node) {
	c.RunUntil("every WAL is one segment", func() bool {
		return !slices.ContainsFunc(nodes, func(node *Node) bool { return !hasMinimalLog(node) })
	})
}

func TestIdleClusterDropsItsLogsAndRecoversWithoutThem(t *testing.T) {
	for name, injectFault := range map[string]func(*Cluster){
		"no fault":   func(*Cluster) {},
		"empty disk": func(c *Cluster) { c.Nodes[1].WipeDisk() },
		"power loss on all nodes": func(c *Cluster) {
			for _, node := range c.Nodes {
				node.CutPower()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithLargeLogs(t, 1)
			waitUntilLogsAreMinimal(c, c.Nodes)
			injectFault(c)
			c.HealFaults()
			c.CheckInvariants()
		})
	}
}

func TestCrashAtEachOperationOfIdleCompaction(t *testing.T) {
	for operationNumber, hasCrashed := 1, true; hasCrashed; operationNumber++ {
		hasCrashed = false
		t.Run(fmt.Sprint(operationNumber), func(t *testing.T) {
			c := startClusterWithLargeLogs(t, uint64(operationNumber))
			target := c.Nodes[operationNumber%2]
			c.RunFor(time.Second)
			target.CrashAtOperation(operationNumber, DataDirectory+"/wal", target.CutPower)
			hasCrashed = c.RunUntilOrTimeout(WaitTimeout, func() bool { return !target.IsRunning() })
			require.True(t, hasCrashed || hasMinimalLog(target))
			c.HealFaults()
			c.CheckInvariants()
		})
	}
}

func TestIdleClusterKeepsLogForStoppedNode(t *testing.T) {
	c := startLedCluster(t, Config{})
	c.Nodes[4].KillProcess()
	commitWrites(c.Nodes[0], 60)
	c.RunFor(time.Minute)
	require.False(t, slices.ContainsFunc(c.Nodes[:4], hasMinimalLog))
	c.HealFaults()
	waitUntilLogsAreMinimal(c, c.Nodes[:4])
	c.CheckInvariants()
}

// The times are simulated. Counted in idle heartbeats, the quorum check would take 15 s.
func TestIdleLeaderThatIsCutOffIsReplacedAndRefusesWrites(t *testing.T) {
	c := startLedCluster(t, Config{})
	c.RunFor(30 * time.Second)
	leader := c.Nodes[0]
	c.IsolateNodes(leader)
	submission := leader.SubmitRequests(newHandoff(c))
	require.True(t, c.RunUntilOrTimeout(1500*time.Millisecond, func() bool { return slices.ContainsFunc(c.Nodes[1:], (*Node).IsLeader) }))
	require.True(t, c.RunUntilOrTimeout(2*time.Second, submission.IsDone))
	require.Equal(t, transaction.QuorumLost, submission.WaitForResult().Code)
	c.HealFaults()
	c.CheckInvariants()
}
