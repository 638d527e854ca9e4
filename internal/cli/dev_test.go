package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/devcluster"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/server/config"
)

func TestDevRefusesInvalidFlags(t *testing.T) {
	directory := t.TempDir()
	members := []config.Member{{ID: 1, PeerAddress: "127.0.0.1:9101", ClientAddress: "127.0.0.1:9001"}}
	require.NoError(t, provision.WriteCluster(directory, provision.ClusterOptions{Name: "dev", Members: members, Insecure: true}))
	for flags, expected := range map[string]string{
		"--nodes 0":         "--nodes is 0, expected 1 to 15",
		"--base-port 65500": "--base-port is 65500, expected 1 to 65420",
		"--nodes 5":         "--nodes is 5, but the cluster in " + directory + " has 1",
		"--base-port 7400":  "--base-port is 7400, but node 1",
	} {
		exitStatus, _, stderr := runSetupCommand("dev "+flags, "--data-dir", directory)
		require.Equal(t, exitUsage, exitStatus, flags)
		require.Contains(t, stderr, expected)
	}
}

func TestDevPrintsCommandsForItsEndpoints(t *testing.T) {
	var output strings.Builder
	printDevCluster(&output, "data", []devcluster.NodeStatus{
		{ID: 1, Endpoint: "http://127.0.0.1:9001", ProcessID: 101, LogPath: "data/node-1/serve.log"},
		{ID: 2, Endpoint: "http://127.0.0.1:9002", ProcessID: 102, LogPath: "data/node-2/serve.log"},
	}, true)
	require.Contains(t, output.String(), "Resumed a 2-node cluster in data.")
	require.Regexp(t, `2 +http://127.0.0.1:9002 +102 +data/node-2/serve.log`, output.String())
	require.Contains(t, output.String(), "curl -X PUT http://127.0.0.1:9001/v1/kv/")
	require.Contains(t, output.String(), "ledgerkv status --endpoints http://127.0.0.1:9001,http://127.0.0.1:9002\n")
}
