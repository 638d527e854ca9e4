package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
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
		require.Equal(t, cmdline.ExitUsage, exitStatus, flags)
		require.Contains(t, stderr, expected)
	}
}
