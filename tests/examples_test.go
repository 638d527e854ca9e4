//go:build process

package tests

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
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
