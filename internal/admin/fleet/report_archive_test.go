package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
)

func TestArchiveThatNoNodeKeepsCurrentIsAnAlarm(t *testing.T) {
	for name, test := range map[string]struct {
		own, other client.ArchiveStatus
		expected   Health
	}{
		"behind":               {client.ArchiveStatus{Behind: true}, client.ArchiveStatus{}, HealthAlarm},
		"unreachable":          {client.ArchiveStatus{Unreachable: true}, client.ArchiveStatus{}, HealthAlarm},
		"one failed request":   {client.ArchiveStatus{Failure: "timeout"}, client.ArchiveStatus{}, HealthDegraded},
		"another node uploads": {client.ArchiveStatus{Behind: true, Unreachable: true}, client.ArchiveStatus{RestorableVersion: 9}, HealthDegraded},
	} {
		report := ClusterReport{Health: HealthOK, Nodes: []NodeReport{{}, {Status: &client.NodeStatusWithRoot{NodeStatus: client.NodeStatus{Ready: true, Archive: &test.other}}}}}
		report.checkArchive("node 1", &test.own)
		require.Equal(t, test.expected, report.Health, name)
	}
}

func TestCutOffNodeDoesNotHideALaggingArchive(t *testing.T) {
	cutOff := client.NodeStatus{Archive: &client.ArchiveStatus{RestorableVersion: 9}}
	report := ClusterReport{Health: HealthOK, Nodes: []NodeReport{{}, {Status: &client.NodeStatusWithRoot{NodeStatus: cutOff}}}}
	report.checkArchive("node 1", &client.ArchiveStatus{Behind: true})
	require.Equal(t, HealthAlarm, report.Health)
}
