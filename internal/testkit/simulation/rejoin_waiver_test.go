package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/replica"
)

// bootAndLoseHolders starts every node after a power loss. The holders answer the recovery queries, and fail before any election or copy of a log.
func bootAndLoseHolders(c *Cluster, holders ...*Node) {
	campaigns, copies := c.DropMessages(OfType(raftpb.MsgPreVote)), c.DropMessages(OfKind(cluster.LogEntriesMessage))
	rebootSite(c, c.Nodes...)
	c.RunUntil("every node has rejoined", func() bool {
		return !slices.ContainsFunc(c.Nodes, func(node *Node) bool { return node.GetStatus().Rejoin != cluster.RejoinJoined })
	})
	c.RunFor(deliveryWindow)
	for _, holder := range holders {
		holder.CutPower()
	}
	campaigns.Remove()
	copies.Remove()
}

func TestConfirmationDropsThePositionOfADeadHolder(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		interruptNode     func(*Node)
		confirmationCount int
	}{
		"same start": {func(*Node) {}, 1},
		"restart":    {restartProcess, 1},
		"reboot":     {func(node *Node) { node.CutPower(); node.StartProcess() }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLedCluster(t, Config{})
			holder, survivors := c.Nodes[0], c.Nodes[1:]
			earlierID := commitWrites(holder, 3)
			extendLogAlone(c, holder)
			// A report that precedes the holder's could complete a query.
			delay := c.DropMessages(From(survivors[0]), To(survivors[1:]...), OfKind(cluster.ReportMessage))
			c.timeline.scheduleStep(10*deliveryWindow, delay.Remove)
			bootAndLoseHolders(c, holder)
			for _, node := range survivors {
				test.interruptNode(node)
			}
			for range test.confirmationCount {
				requireNoLeader(t, c, survivors...)
				require.NoError(t, survivors[0].ConfirmDisks())
			}
			laterID := commitWrites(c.WaitUntilReady(survivors...), 1)
			require.Greater(t, laterID.Term, earlierID.Term)
			requireWriteSurvives(t, c, earlierID)
			requireWriteSurvives(t, c, laterID)
		})
	}
}

// The third node has acknowledged a committed write and lost it, and the two other holders fail.
func TestConfirmationKeepsAPositionThatMayCoverALoss(t *testing.T) {
	t.Parallel()
	for name, loseWrite := range map[string]func(*testing.T, *Node){
		"empty disk":   func(_ *testing.T, node *Node) { node.WipeDisk() },
		"damaged tail": func(t *testing.T, node *Node) { corruptLoggedValue(t, node, "acknowledged") },
	} {
		t.Run(name, func(t *testing.T) {
			c := startLedCluster(t, Config{})
			nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
			id, isolation := commitOnMajority(c, "acknowledged")
			rebootSite(c)
			isolation.Remove()
			loseWrite(t, nodeC)
			bootAndLoseHolders(c, nodeA, nodeB)
			for _, interruptNode := range []func(*Node){func(*Node) {}, restartProcess, func(node *Node) { node.CutPower(); node.StartProcess() }} {
				interruptNode(nodeC)
				// Each node also checks its own disk.
				for range 2 {
					for _, node := range []*Node{nodeC, nodeD, nodeE} {
						node.postAction(func(open *replica.Replica) { open.ConfirmDisk(open.DescribeRejoin().StartID) })
					}
					requireNoLeader(t, c, nodeC, nodeD, nodeE)
				}
				require.ErrorContains(t, nodeD.ConfirmDisks(), "which may be committed")
			}
			requireWriteSurvives(t, c, id)
		})
	}
}

// Each seed spreads committed and uncommitted writes over random nodes, cuts the power, harms a minority of the disks,
// and loses the former leader and perhaps another node after the boot. The operator confirms only what is true.
func TestRandomLossesOfHoldersAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	waiverCount := 0
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := startLedCluster(t, Config{Seed: seed, NodeCount: 3 + 2*int(min(seed%4, 1))})
			leader, toleratedCount := c.Nodes[0], len(c.Nodes)/2
			drawFollowers := func(count int) (nodes []*Node) {
				for _, index := range c.random.Perm(len(c.Nodes) - 1)[:count] {
					nodes = append(nodes, c.Nodes[1+index])
				}
				return nodes
			}
			harmed, dead := drawFollowers(c.random.IntN(toleratedCount+1)), append(drawFollowers(c.random.IntN(toleratedCount)), leader)
			var lossActions []func()
			for _, node := range harmed {
				oldDisk := node.SaveDisk()
				lossActions = append(lossActions, drawElement(c.random, node.WipeDisk, node.CorruptWAL, func() { node.RestoreDisk(oldDisk) }))
			}
			isolation := c.DropMessages(To(drawFollowers(1+c.random.IntN(toleratedCount))...), WithEntries())
			id := commitWrites(leader, 1+c.random.IntN(3))
			if c.random.IntN(4) > 0 {
				extendLogAlone(c, leader)
			}
			rebootSite(c)
			isolation.Remove()
			for _, loseDisk := range lossActions {
				loseDisk()
			}
			bootAndLoseHolders(c, dead...)
			survivors := c.GetOtherNodes(dead...)
			drawElement(c.random, func(*Node) {}, restartProcess, func(node *Node) { node.CutPower(); node.StartProcess() })(drawElement(c.random, survivors...))
			for range 3 {
				c.RunUntilOrTimeout(electionWindow, func() bool { return c.GetLeader() != nil })
				c.confirmDisksIfTrue()
			}
			if len(harmed) == 0 || c.GetLeader() != nil {
				requireWriteSurvives(t, c, commitWrites(c.WaitUntilReady(survivors...), 1))
			}
			requireWriteSurvives(t, c, id)
			waiverCount += c.Coverage["log: disk confirmed by the operator; dropping the minimum vote position"]
		})
	}
	require.Positive(t, waiverCount, "the number of dropped positions")
}
