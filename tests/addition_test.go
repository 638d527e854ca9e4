//go:build process

package tests

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestAdditionsKeepTheirAnswersOnEveryNodeAndAfterARestore(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 3})
	lines := []struct{ writes, expected string }{
		{`{"key":"a","add":5}`, `"sums":{"a":"5"}`},
		{`{"key":"text","value":"07"},{"key":"b","add":"9223372036854775807"},{"key":"a","add":-7,"min":-2}`, `"sums":{"a":"-2","b":"9223372036854775807"}`},
		{`{"key":"a","add":1},{"key":"b","add":1}`, `"write_index":1},"outcome":"refused"`},
		{`{"key":"b","add":1}`, `"integer_overflow"`},
		{`{"key":"text","add":1}`, `"not_an_integer"`},
		{`{"key":"a","add":-1,"min":-2}`, `below min`},
		{`{"key":"a","add":3,"max":0}`, `above max`},
		{`{"key":"a","add":2,"max":0}`, `"sums":{"a":"0"}`},
		{`{"key":"b","delete":true}`, `"committed"}`},
		{`{"key":"b","add":1}`, `"sums":{"b":"1"}`},
	}
	var input strings.Builder
	for index, line := range lines {
		fmt.Fprintf(&input, `{"client_id":"gate","request_number":%d,"writes":[%s]}`+"\n", index+1, line.writes)
	}
	sendLines := func(endpoint string) string {
		output := runWithInput(ctx, t, 1, strings.NewReader(input.String()), "txn", "--json", "--endpoints", endpoint)
		// Only read_at can differ between retries.
		return regexp.MustCompile(`,"read_at":"[0-9.]+"`).ReplaceAllString(output, "")
	}
	first := sendLines(parent.GetEndpoints()[0])
	for index, line := range lines {
		require.Contains(t, strings.Split(first, "\n")[index], line.expected)
	}
	require.Regexp(t, `^committed \S+\ta\t-4\n$`, runCommand(ctx, t, "add", "--endpoints", parent.GetEndpoints()[1], "--min", "-4", "--", "a", "-4"))
	for _, endpoint := range parent.GetEndpoints() {
		require.Equal(t, first, sendLines(endpoint))
	}

	addition := client.Addition{Delta: 10}
	request := client.Transaction{Writes: []client.Write{{Key: "a", Add: &addition}}, RequestID: client.RequestID{ClientID: "crane", Number: 1}}
	connection := connectToCluster(t, parent.GetClientOptions())
	submission, err := connection.Submit(ctx, request)
	require.NoError(t, err)
	expected, err := connection.WaitForCommit(ctx, submission)
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"a": 6}, expected.GetSums())
	_, err = connection.GetReceipt(ctx, expected.TransactionID)
	require.NoError(t, err)
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	child, _ := startChildCluster(ctx, t, parent, 1, "restore", location)
	connection = connectToCluster(t, child.GetClientOptions())
	actual, err := connection.Commit(ctx, request)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	addition.Delta++
	_, err = connection.Commit(ctx, request)
	require.ErrorIs(t, err, client.ErrRequestConflict)
	stopAndAudit(ctx, t, child)
}

func TestAdditionNeedsReadAndWrite(t *testing.T) {
	t.Parallel()
	ctx, credentials := newContext(t), filepath.Join(t.TempDir(), "gate")
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	runCommand(ctx, t, "principal", "add", "gate", "--credentials", cluster.AdminDirectory, "--output-dir", credentials, "--grant", "write:w", "--grant", "read:r", "--grant", "read,write:both")
	for key, expected := range map[string]error{"w": client.ErrPermissionDenied, "r": client.ErrPermissionDenied, "both": nil} {
		_, err := connectAsPrincipal(t, cluster, credentials).Add(ctx, key, client.Addition{Delta: 1})
		require.ErrorIs(t, err, expected, key)
	}
}

func TestCounterWorkloadPassesItsChecksWhileLeadersFail(t *testing.T) {
	t.Parallel()
	runCommand(newContext(t), t, "bench", "--local", "--nodes", "3", "--workload", "counter", "--keys", "1", "--terminals", "8", "--rate", "0",
		"--warmup", "0s", "--duration", "2s", "--fault", "leader-kill", "--fault-interval", "1s")
}
