//go:build process

package tests

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// minimalClientProgram prints the sum of each addition until its input ends.
const minimalClientProgram = `
import select, sys
client = Client(sys.argv[1])
client.endpoints.insert(0, sys.argv[2])
while not select.select([sys.stdin], [], [], 0)[0]:
    print(client.commit_transaction({"writes": [{"key": "count", "add": 1}]})["sums"]["count"], flush=True)
for transaction in ({"conditions": [{"key": "count", "exists": False}], "writes": [{"key": "count", "add": 1}]}, {"writes": []}):
    try:
        client.commit_transaction(transaction)
    except RefusedError as error:
        print(error.args[0]["code"])
`

func TestMinimalClientOfTheDocsSurvivesLeaderKills(t *testing.T) {
	t.Parallel()
	const maxLineCount, killCount, writesPerKill = 50, 2, 50
	page, err := os.ReadFile("../docs/reference/writing-a-client.md")
	require.NoError(t, err)
	source := regexp.MustCompile("(?s)```python\n(.*?)```").FindSubmatch(page)[1]
	require.LessOrEqual(t, len(regexp.MustCompile("\n").FindAll(source, -1)), maxLineCount, "lines of the minimal client")

	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true})
	// The first write commits without a response, so its retry is certain to be a repetition.
	executed := make(chan struct{})
	arguments := getPythonCommand(t, "-c", string(source)+minimalClientProgram, cluster.AdminDirectory, startLossyProxy(t, cluster.GetClientOptions(), http.StatusOK, executed, executed))
	process := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	process.Stderr = t.Output()
	input, err := process.StdinPipe()
	require.NoError(t, err)
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())

	lines, sum := bufio.NewScanner(output), 0
	admin := connectToCluster(t, cluster.GetClientOptions())
	readCount := func() int {
		item, err := admin.Get(ctx, "count")
		require.NoError(t, err)
		count, err := strconv.Atoi(string(item.Value))
		require.NoError(t, err)
		return count
	}
	requireSumsThrough := func(lastSum int) {
		for ; sum < lastSum; sum++ {
			require.True(t, lines.Scan(), "the client ended")
			require.Equal(t, fmt.Sprint(sum+1), lines.Text())
		}
	}
	requireSumsThrough(writesPerKill)
	for range killCount {
		leader, err := cluster.WaitForLeader(ctx)
		require.NoError(t, err)
		require.NoError(t, leader.Kill())
		requireSumsThrough(readCount() + writesPerKill)
		require.NoError(t, leader.Start())
		require.NoError(t, cluster.WaitUntilReady(ctx))
	}
	require.NoError(t, input.Close())
	var rest []string
	for lines.Scan() {
		rest = append(rest, lines.Text())
	}
	require.NoError(t, process.Wait())
	var expected []string
	for count := readCount(); sum < count; sum++ {
		expected = append(expected, fmt.Sprint(sum+1))
	}
	require.Equal(t, append(expected, "condition_failed", "invalid_request"), rest)
}
