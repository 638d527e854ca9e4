package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/testkit/simulation/memdisk"
	"hubbard.example/ledgerkv/ledger"
)

// startRebuild returns a cluster whose last node has its replica closed until its ReleaseLoop.
func startRebuild(t *testing.T) (*Cluster, ledger.TransactionID) {
	c := startLedCluster(t, Config{SnapshotInterval: 10, WALSegmentBytes: 16 << 10, WALRetentionBytes: 1})
	id := commitWrites(c.Nodes[0], 60)
	rebootWithDisk(c.Nodes[4], memdisk.New())
	c.RunUntil("the replica is closed", func() bool { return c.Nodes[4].GetReplica() == nil })
	c.Nodes[4].HoldLoop()
	return c, id
}

func TestRebuildingNodeAnswersAndStoresTheRegistration(t *testing.T) {
	t.Parallel()
	c, id := startRebuild(t)
	nodeA, nodeB, _, _, nodeE := getFiveNodes(c)
	var lastReport rejoin.Report
	c.WatchMessages(From(nodeE), OfKind(cluster.ReportMessage)).onMatch = func(message *Message) {
		lastReport, _ = rejoin.DecodeReport(message.payload[1:])
	}
	for _, node := range []*Node{nodeA, nodeB} {
		node.CutPower()
		node.StartProcess()
	}
	commitWrites(c.WaitUntilReady(c.Nodes[:4]...), 1)
	require.Nil(t, nodeE.GetReplica())
	registered := lastReport.Incarnations[nodeA.ID]
	require.EqualValues(t, 2, registered)

	// The first phase of a query registers nothing, and node E hears no report.
	lastReport = rejoin.Report{}
	c.DropMessages(To(nodeE), OfKind(cluster.ReportMessage))
	rebootSite(c, nodeB, nodeE)
	c.RunUntil("node E reports", func() bool { return lastReport.Nonce != 0 })
	require.Equal(t, registered, lastReport.Incarnations[nodeA.ID], "the stored incarnation")
	requireWriteSurvives(t, c, id)
}

func TestSupersededRebuildingNodeReportsAsRecovering(t *testing.T) {
	t.Parallel()
	c, id := startRebuild(t)
	nodeA, _, _, _, nodeE := getFiveNodes(c)
	var actual []bool
	c.WatchMessages(From(nodeE), OfKind(cluster.ReportMessage)).onMatch = func(message *Message) {
		report, _ := rejoin.DecodeReport(message.payload[1:])
		actual = append(actual, report.Recovering)
	}
	responder := nodeE.process.responder
	require.NoError(t, responder.HandleProbe(nodeA.ID, rejoin.Probe{RecipientIncarnation: 2}))
	require.NoError(t, responder.HandleProbe(nodeA.ID, rejoin.Probe{RecipientIncarnation: 3, Incarnation: 2}))
	require.NoError(t, responder.Close())
	require.NoError(t, responder.HandleProbe(nodeA.ID, rejoin.Probe{}))
	c.RunFor(deliveryWindow)
	require.Equal(t, []bool{false, true, true}, actual, "Recovering in each report")
	requireWriteSurvives(t, c, id)
}

func TestDisksReturnToTheirFirstHosts(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{})
	firstHosts := map[*Node]*memdisk.Disk{}
	for _, node := range c.Nodes[:3] {
		node.KillProcess()
		firstHosts[node], node.volatileDisk = node.volatileDisk, memdisk.New()
		node.StartProcess()
		c.WaitUntilReady()
	}
	id := commitWrites(c.WaitUntilReady(), 1)
	for _, node := range c.Nodes[:3] {
		node.KillProcess()
		node.volatileDisk = firstHosts[node]
		node.StartProcess()
		require.Equal(t, cluster.RejoinWaiting, node.GetStatus().Rejoin)
	}
	requireWriteSurvives(t, c, id)
}

func TestDiskOfAQueryAbortedOnAnotherHostIsUnverified(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{})
	_, _, _, nodeD, nodeE := getFiveNodes(c)
	secondPhase := c.DropMessages(To(nodeE), OfKind(cluster.ReportMessage), func(message *Message) bool {
		report, _ := rejoin.DecodeReport(message.payload[1:])
		return report.Incarnations[nodeE.ID] == 2
	})
	nodeE.KillProcess()
	firstHost := nodeE.volatileDisk
	nodeE.volatileDisk = memdisk.New()
	nodeE.StartProcess()
	c.RunUntil("node E has chosen an incarnation", secondPhase.HasMatched)
	// Node E stores that number together with the registration of node D.
	rejoinWithDisk(c, nodeD, nodeD.SaveDisk())

	nodeE.KillProcess()
	nodeE.volatileDisk = firstHost
	nodeE.StartProcess()
	require.Equal(t, cluster.RejoinWaiting, nodeE.GetStatus().Rejoin, "state on the first host")
	c.CheckInvariants()
}
