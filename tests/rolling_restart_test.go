//go:build process

package tests

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/bench"
)

func TestRollingRestartGivesClientNoError(t *testing.T) {
	t.Parallel()
	const nodeCount = 5
	ctx := newContext(t)
	// A loaded machine needs a longer window to restart every node.
	var result bench.Result
	for seconds := 5; len(result.Faults) < nodeCount; seconds *= 2 {
		output := runCommand(ctx, t, "bench", "--local", "--json", "--driver=client", "--fault=rolling-restart", "--fault-interval=300ms",
			"--rate=300", "--terminals=50", "--keys=2000", "--warmup=0s", fmt.Sprintf("--duration=%ds", seconds), "--data-dir", t.TempDir())
		require.NoError(t, json.Unmarshal([]byte(output), &result))
		requireNoClientError(t, result)
	}
	for index, record := range result.Faults {
		require.Equal(t, fmt.Sprint("rolling-restart node ", index%nodeCount+1), record.Description)
	}
	require.Greater(t, result.TermCount, 1)
}

func requireNoClientError(t *testing.T, result bench.Result) {
	t.Helper()
	require.Positive(t, result.Writes.SuccessCount)
	// With the driver "client", a retry follows an error that the client returned.
	require.Zero(t, result.Writes.RetryCount)
	require.Zero(t, result.Writes.UnknownCount)
	require.Zero(t, result.Writes.UnsentCount)
}
