//go:build process

package tests

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const devNodeCount = 3

// reserveDevBasePort returns a base port whose client and peer ports no other test takes.
func reserveDevBasePort(t *testing.T) int {
	t.Helper()
	var offsets []int
	for id := 1; id <= devNodeCount; id++ {
		offsets = append(offsets, id, 100+id)
	}
	basePort, release, err := localcluster.ReserveBasePort(offsets...)
	require.NoError(t, err)
	t.Cleanup(release)
	return basePort
}

// startDev returns the first line that `ledgerkv dev` prints, and a function
// that interrupts it and requires exit status 0.
func startDev(t *testing.T, arguments ...string) (firstLine string, stopDev func()) {
	t.Helper()
	// The test's context ends before its cleanup, which would kill the process.
	processContext, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(processContext, binaryPath, append([]string{"dev"}, arguments...)...)
	command.Stderr = t.Output()
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	stopDev = func() {
		if command.ProcessState == nil {
			signalErr := command.Process.Signal(os.Interrupt)
			require.NoError(t, command.Wait())
			require.NoError(t, signalErr)
		}
	}
	t.Cleanup(stopDev)
	firstLine, err = bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	return firstLine, stopDev
}

func TestDevServesCommandsAndResumes(t *testing.T) {
	const key, binaryKey, binaryValue = "container/MSCU1234566", "../港 a+b%2F?", "\xff\x00\r\n"
	ctx, directory := newContext(t), t.TempDir()
	basePort := reserveDevBasePort(t)
	var endpoints, ledgerDirectories []string
	for id := 1; id <= devNodeCount; id++ {
		endpoints = append(endpoints, fmt.Sprint("http://127.0.0.1:", basePort+id))
		ledgerDirectories = append(ledgerDirectories, filepath.Join(directory, fmt.Sprint("node-", id), "data", "ledger"))
	}
	t.Setenv("LEDGERKV_ENDPOINTS", strings.Join(endpoints, ","))
	verifyArguments := []string{"audit", "verify", ledgerDirectories[0], "--trust", filepath.Join(directory, "trust.json")}

	firstLine, stopDev := startDev(t, "--data-dir", directory, "--nodes", strconv.Itoa(devNodeCount), "--base-port", strconv.Itoa(basePort))
	require.Contains(t, firstLine, "Started a 3-node cluster")
	require.Contains(t, runCommand(ctx, t, "status"), "3 of 3 nodes respond")

	putArguments := []string{"put", key, "held by A", "--if-absent", "--client-id", "gate-17", "--request-number", "1"}
	putOutput := runCommand(ctx, t, putArguments...)
	runWithInput(ctx, t, 1, nil, "put", key, "refused", "--if-absent")
	runWithInput(ctx, t, 0, strings.NewReader(binaryValue), "put", binaryKey, "--file", "-")

	handoff := `{"conditions":[{"key":"` + key + `","value":"held by A"}],"writes":[{"key":"` + key + `","value":%q}]}` + "\r\n"
	lines := "\uFEFF" + fmt.Sprintf(handoff, "held by B") + "\r\n" + fmt.Sprintf(handoff, "refused") + `{"writes":[{"key":"hold/1","value":""}]}`
	require.Regexp(t, `^committed \S+\ncondition_failed: .*\ncommitted \S+\n$`, runWithInput(ctx, t, 1, strings.NewReader(lines), "txn"))
	runCommand(ctx, t, "delete", "hold/1", "--if-exists")
	// audit verify requires a checkpoint, and a receipt proves that the audited node has one.
	runCommand(ctx, t, "receipt", "get", strings.Fields(putOutput)[1], "--endpoints", endpoints[0])
	runCommand(ctx, t, verifyArguments...)
	stopDev()
	runWithInput(ctx, t, 1, nil, "status")

	firstLine, stopDev = startDev(t, "--data-dir", directory)
	require.Contains(t, firstLine, "Resumed a 3-node cluster")
	require.Equal(t, putOutput, runCommand(ctx, t, putArguments...))
	require.Equal(t, putOutput, runCommand(ctx, t, "status", strings.Fields(putOutput)[1]))
	require.Equal(t, binaryValue, runCommand(ctx, t, "get", binaryKey))
	runWithInput(ctx, t, 1, nil, "get", "hold/1")
	// A linearizable read proves that the audited node has committed every write.
	require.Regexp(t, `^`+key+`\t\S+\theld by B\n$`, runCommand(ctx, t, "scan", "container/", "--endpoints", endpoints[0]))
	stopDev()

	require.Contains(t, runCommand(ctx, t, verifyArguments...), " 5 transactions")
	runCommand(ctx, t, append([]string{"audit", "compare"}, ledgerDirectories...)...)
	exported := runCommand(ctx, t, "audit", "export", ledgerDirectories[0], "--prefix", key)
	require.Regexp(t, `^.*"client_id":"gate-17".*"held by A".*\n.*"held by B".*\n$`, exported)
}
