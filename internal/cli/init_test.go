package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/server/config"
)

// runSetupCommand runs the words of commandLine, followed by extraArguments.
func runSetupCommand(commandLine string, extraArguments ...string) (exitStatus int, stdout, stderr string) {
	var output, diagnostics strings.Builder
	exitStatus = Run(append(strings.Fields(commandLine), extraArguments...), strings.NewReader(""), &output, &diagnostics)
	return exitStatus, output.String(), diagnostics.String()
}

func TestInitWritesClusterOnce(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "port of call")
	const commandLine = "init --name rotterdam --insecure --chunk-size 1MiB --snapshot-interval 100" +
		" --member 1,db1:7500,db1:7400 --member 2,db2:7500,db2:7400 --output-dir"
	exitStatus, stdout, stderr := runSetupCommand(commandLine, directory)
	require.Equal(t, cmdline.ExitSuccess, exitStatus, stderr)
	require.Contains(t, stdout, "ledgerkv serve --config '"+directory+"/node-2/config.toml' --data-dir '"+directory+"/node-2/data'\n")

	nodeConfig, err := config.Load(filepath.Join(directory, "node-2", "config.toml"))
	require.NoError(t, err)
	require.Equal(t, config.Member{ID: 2, PeerAddress: "db2:7500", ClientAddress: "db2:7400"}, nodeConfig.Members[1])
	require.EqualValues(t, 1<<20, nodeConfig.Genesis.ChunkSizeBytes)
	require.EqualValues(t, 100, nodeConfig.Genesis.SnapshotInterval)

	exitStatus, _, stderr = runSetupCommand(commandLine, directory)
	require.Equal(t, cmdline.ExitFailure, exitStatus)
	require.Contains(t, stderr, "never overwritten")
}

func TestInitRefusesInvalidFlags(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	for flags, expected := range map[string]string{
		"--insecure":                                          `"member" not set`,
		"--member 1,a:1,a:2 --tls-host a:2":                   "without a port",
		"--member 1,a:1,a:2 --ca-cert ca.crt":                 "missing [ca-key]",
		"--member 1,a:1,a:2 --valid-days 0":                   "expected an integer from 1",
		"--insecure --member 1,a:1":                           "not of the form ID,PEER_ADDR,CLIENT_ADDR",
		"--insecure --member 1,a:1,a:2,quay/1":                `site label "quay/1" is invalid`,
		"--insecure --member 0,a:1,a:2":                       "expected an integer from 1",
		"--insecure --member 1,a:1,http://a:2":                "client_address of member 1",
		"--insecure --member 1,a:1,a:2 --member 1,b:1,b:2":    "ID of member 1 appears twice",
		"--insecure --member 1,a:1,a:2 --chunk-size large":    `--chunk-size: "large" is not a size`,
		"--insecure --member 1,a:1,a:2 --chunk-size 0":        "--chunk-size is 0",
		"--insecure --member 1,a:1,a:2 --chunk-size 64":       "chunk size is 64 bytes",
		"--insecure --member 1,a:1,a:2 --snapshot-interval 0": "--snapshot-interval is 0",
		"--insecure --member 1,a:1,a:2 --snapshot-interval 1": "snapshot interval is 1, expected at least 3",
		"--insecure --member 1,a:1,a:2 --snapshot-interval 2": "snapshot interval is 2, expected at least 3",
	} {
		exitStatus, _, stderr := runSetupCommand("init --name test "+flags, "--output-dir", directory)
		require.Equal(t, cmdline.ExitUsage, exitStatus, flags)
		require.Contains(t, stderr, expected)
		require.NoDirExists(t, directory)
	}
}
