package simulation

import (
	"bytes"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/datadir"
)

// corruptLoggedValue inverts the first byte of value in the node's WAL.
func corruptLoggedValue(t *testing.T, node *Node, value string) {
	directory := path.Join(DataDirectory, datadir.WALDirectoryName)
	names, err := node.disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		content, _ := node.disk.ReadFile(path.Join(directory, name))
		if offset := bytes.Index(content, []byte(value)); offset >= 0 {
			require.NoError(t, node.disk.CorruptByte(path.Join(directory, name), offset))
			return
		}
	}
	t.Fatalf("no WAL segment of %v holds %q", node, value)
}

func TestNodeThatDroppedItsLastWriteIsNotConfirmed(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{})
	_, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
	id, isolation := commitOnMajority(c, "acknowledged")
	rebootSite(c)
	isolation.Remove()
	corruptLoggedValue(t, nodeC, "acknowledged")
	// The second start finds no damage.
	for range 2 {
		rebootSite(c, nodeC, nodeD, nodeE)
		nodeC.postAction(func(open *replica.Replica) { open.ConfirmDisk(open.DescribeRejoin().StartID) })
		require.ErrorContains(t, nodeD.ConfirmDisks(), "node 3 does not count")
		c.RunFor(deliveryWindow)
		require.Equal(t, cluster.RejoinUnconfirmable, nodeC.GetStatus().Rejoin)
	}

	nodeB.StartProcess()
	require.NoError(t, nodeD.ConfirmDisks())
	c.WaitUntilReady(nodeB, nodeC, nodeD, nodeE)
	requireWriteSurvives(t, c, id)
	rebootSite(c, nodeC)
	require.Equal(t, cluster.RejoinWaiting, nodeC.GetStatus().Rejoin, "after a rejoin")
}
