//go:build process

package tests

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

var exampleOutputPattern = regexp.MustCompile(`^ship to yard: committed as (\S+)\nthe same request again: committed as (\S+)\n` +
	`ship to truck: refused\ncustody of container/\w+, newest first:\n  (\S+) \S+ yard\n  \S+ \S+ ship\n(receipt verified)?`)

var pythonExampleOutputPattern = regexp.MustCompile(`^arrival: committed as (\S+)\nship to yard: committed as (\S+)\n` +
	`ship to truck: refused\ncustody of container/\w+, newest first:\n  (\S+) \S+ yard\n  (\S+) \S+ ship\n$`)

func TestExamplesHandOverExactlyOnce(t *testing.T) {
	t.Parallel()
	ctx, directory := newContext(t), t.TempDir()
	goExample := filepath.Join(directory, "handoff")
	output, err := exec.CommandContext(ctx, "go", "build", "-o", goExample, "../examples/handoff").CombinedOutput()
	require.NoError(t, err, "%s", output)
	pythonExample, err := filepath.Abs("../examples/handoff.py")
	require.NoError(t, err)

	basePort := reserveDevBasePort(t)
	startDev(t, "--data-dir", filepath.Join(directory, "ledgerkv-dev"), "--nodes", "1", "--base-port", strconv.Itoa(basePort))
	devArguments := []string{fmt.Sprint("--endpoints=http://127.0.0.1:", basePort+1)}
	// With the first endpoint down, each example must retry on another.
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true})
	require.NoError(t, cluster.Nodes[0].Terminate(ctx))

	restored, gate := startRestoredCluster(ctx, t)

	runExample := func(t *testing.T, program string, arguments ...string) (verifiesReceipt bool) {
		command := exec.CommandContext(ctx, program, arguments...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		match := exampleOutputPattern.FindStringSubmatch(string(output))
		require.NotNil(t, match, "%s", output)
		require.Equal(t, []string{match[1], match[1]}, match[2:4])
		return match[4] != ""
	}
	t.Run("go", func(t *testing.T) {
		require.True(t, runExample(t, goExample, devArguments...))
		require.True(t, runExample(t, goExample, "-credentials", cluster.AdminDirectory, "-trust", cluster.TrustPath))
		require.True(t, runExample(t, goExample, "-credentials", gate, "-trust", restored.TrustPath))
	})
	t.Run("python", func(t *testing.T) {
		program := getPythonCommand(t, pythonExample)
		for _, arguments := range [][]string{devArguments, {"--credentials", cluster.AdminDirectory}, {"--credentials", gate}} {
			command := exec.CommandContext(ctx, program[0], slices.Concat(program[1:], arguments)...)
			command.Dir = directory
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			match := pythonExampleOutputPattern.FindStringSubmatch(string(output))
			require.NotNil(t, match, "%s", output)
			require.Equal(t, []string{match[2], match[1]}, match[3:])
		}
	})
}

func TestPortAcceptsEachVerifiedDepartureOnce(t *testing.T) {
	t.Parallel()
	ctx, directory := newContext(t), t.TempDir()
	program, receiptPath := filepath.Join(directory, "porttransfer"), filepath.Join(directory, "receipt.json")
	require.NoError(t, runBuild("go", "build", "-o", program, "../examples/porttransfer"))
	origin := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	destination := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	runTransfer := func(port *localcluster.Cluster, arguments ...string) string {
		output, _ := exec.CommandContext(ctx, program, append([]string{"-credentials", port.AdminDirectory}, arguments...)...).CombinedOutput()
		return string(output)
	}
	recordArrival := func(container, portName, trustPath, receipt string) string {
		require.NoError(t, os.WriteFile(receiptPath, []byte(receipt), 0o600))
		return runTransfer(destination, "arrive", container, portName, trustPath, receiptPath)
	}
	getHistory := func() string {
		return runCommand(ctx, t, "history", "container/C1", "--credentials", destination.AdminDirectory)
	}

	runCommand(ctx, t, "put", "container/C1", "yard", "--credentials", origin.AdminDirectory)
	require.Contains(t, runTransfer(origin, "depart", "C1", "truck", "hull"), `is "yard", expected "truck"`)
	receipt := runTransfer(origin, "depart", "C1", "yard", "hull")
	require.Contains(t, runTransfer(origin, "depart", "C1", "yard", "oslo"), `is "departed to hull"`)

	require.Contains(t, recordArrival("C1", "hull", destination.TrustPath, receipt), "the receipt is not from")
	require.Contains(t, recordArrival("C2", "hull", origin.TrustPath, receipt), "did not send container/C2")
	require.Contains(t, recordArrival("C1", "oslo", origin.TrustPath, receipt), "did not send container/C1 to oslo")
	require.Contains(t, recordArrival("C1", "hull", origin.TrustPath, receipt), "arrived as")
	require.Contains(t, recordArrival("C1", "hull", origin.TrustPath, runTransfer(origin, "depart", "C1", "yard", "hull")), "has already arrived")
	require.Equal(t, 1, strings.Count(getHistory(), "quay"))
}
