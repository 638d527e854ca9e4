package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// newVersionReport describes members with the given highest versions. 0 is a member that is down, and 1 one of release 0.1.0.
func newVersionReport(active, minimum ledger.ClusterVersion, maxVersions ...ledger.ClusterVersion) ClusterReport {
	var nodes []NodeReport
	for index, maxVersion := range maxVersions {
		node := NodeReport{NodeID: ledger.NodeID(index + 1)}
		if maxVersion > 0 {
			node.Status = &client.NodeStatusWithRoot{NodeStatus: client.NodeStatus{NodeID: node.NodeID, Term: 2, Ready: true}}
		}
		if maxVersion > 1 {
			node.Status.ClusterVersion, node.Status.MinClusterVersion, node.Status.MaxClusterVersion = active, minimum, maxVersion
		}
		nodes = append(nodes, node)
		nodes[0].Status.Role, nodes[0].Status.Members = "leader", append(nodes[0].Status.Members, client.Member{ID: node.NodeID, Connected: maxVersion > 0})
	}
	removed := NodeReport{NodeID: 9, Status: &client.NodeStatusWithRoot{NodeStatus: client.NodeStatus{NodeID: 9, Role: "removed"}}}
	return newClusterReport(append(nodes, removed, NodeReport{Endpoint: "outdated"}), DefaultMaxLag)
}

func TestUpgradeStateCountsMembersOnly(t *testing.T) {
	for _, test := range []struct {
		report        ClusterReport
		expectedState cluster.UpgradeState
		expectedError string
	}{
		{newVersionReport(1, 1, 1, 1, 1), cluster.UpgradeNone, "node 1 runs ledgerkv 0.1.0"},
		{newVersionReport(1, 1, 2, 1, 2), cluster.UpgradeInProgress, "node 2 runs ledgerkv 0.1.0"},
		{newVersionReport(1, 1, 2, 2, 0), cluster.UpgradeInProgress, "node 3 is down"},
		{newVersionReport(1, 1, 2, 3, 2), cluster.UpgradeFinalizePending, ""},
		{newVersionReport(1, 2, 2, 2, 0), cluster.UpgradeFinalizing, "node 3 is down"},
		{newVersionReport(2, 2, 2, 2, 0), cluster.UpgradeNone, ""},
		{newVersionReport(3, 3, 3, 3, 3), cluster.UpgradeNone, "cannot go back to 2"},
	} {
		require.Equal(t, test.expectedState, test.report.Upgrade)
		if err := test.report.checkFinalization(FinalizeOptions{Target: 2, IsDryRun: true}); test.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expectedError)
		}
	}
}

func TestDryRunFindsLearnersAndCutLinks(t *testing.T) {
	for expectedError, member := range map[string]client.Member{
		"node 3 is a learner":              {ID: 3, IsLearner: true, Connected: true},
		"node 3 has no link to the leader": {ID: 3},
	} {
		report := newVersionReport(2, 2, 3, 3, 3)
		report.Nodes[0].Status.Members[2] = member
		require.ErrorContains(t, report.checkFinalization(FinalizeOptions{Target: 3, IsDryRun: true}), expectedError)
	}
}
