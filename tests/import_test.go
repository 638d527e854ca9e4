package tests

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/fault"
)

func TestInterruptedImportExecutesEachRowOnce(t *testing.T) {
	t.Parallel()
	const rowCount, keyCount = 9000, 50
	ctx := newContext(t)
	cluster := startCluster(ctx, t, fault.Options{NodeCount: 3, ChunkSizeBytes: 256 << 10, SnapshotInterval: 2000})
	var file strings.Builder
	file.WriteString("key,value\n")
	for index := range rowCount {
		fmt.Fprintf(&file, "container/%d,row %d\n", index%keyCount, index)
	}

	// Each run loses its leader and is then interrupted, beyond the 1,024 outcomes that the cluster retains.
	for _, interruptAt := range []int{3000, 6000} {
		runContext, interrupt := context.WithCancel(ctx)
		killed := make(chan error, 1)
		result, err := newClient(t, cluster.GetEndpoints()...).Import(runContext, strings.NewReader(file.String()), client.ImportOptions{
			OnProgress: func(progress client.ImportResult) {
				switch progress.GetFinishedCount() {
				case interruptAt - 1000:
					leader, err := cluster.WaitForLeader(ctx)
					require.NoError(t, err)
					go func() {
						err := leader.Kill()
						if err == nil {
							err = leader.Start()
						}
						killed <- err
					}()
				case interruptAt:
					go interrupt()
				}
			},
		})
		interrupt()
		require.ErrorIs(t, err, client.ErrCanceled)
		require.Less(t, result.GetFinishedCount(), rowCount)
		require.NoError(t, <-killed)
		require.NoError(t, cluster.WaitUntilReady(ctx))
	}

	// The last run reads the file as a spreadsheet saves it.
	resaved := "\ufeff" + strings.NewReplacer(",", ";", "\n", "\r\n").Replace(file.String())
	output := runWithInput(ctx, t, 0, strings.NewReader(resaved), "import", "-", "--json", "--endpoints", strings.Join(cluster.GetEndpoints(), ","))
	var result client.ImportResult
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.GreaterOrEqual(t, result.SkippedCount, 6000)
	require.Equal(t, rowCount, result.SkippedCount+result.CommittedCount)

	stopAndAudit(ctx, t, cluster)
	exported := strings.Split(strings.TrimSpace(runCommand(ctx, t, "audit", "export", cluster.Nodes[0].GetLedgerDirectory())), "\n")
	require.Len(t, exported, rowCount)
	for index, line := range exported {
		require.Contains(t, line, fmt.Sprintf(`"row %d"`, index))
	}
}

func TestImportReportsInvalidAndRefusedRows(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, fault.Options{NodeCount: 1})
	run := func(expectedStatus int, input string, arguments ...string) string {
		return runWithInput(ctx, t, expectedStatus, strings.NewReader(input), append(arguments, "--endpoints", cluster.Nodes[0].Endpoint)...)
	}
	run(1, "key,value\na,1\nb,"+strings.Repeat("x", 1<<20+1), "import", "-")
	run(0, "key,value\na,1\n", "import", "-", "--dry-run")
	require.Empty(t, run(0, "", "scan"))

	const rows = "key,value\na,1\nb,2\na,3\nc,4\n"
	output := run(1, rows, "import", "-", "--if-absent", "--key-prefix", "yard/")
	require.Contains(t, output, "line 4: condition_failed")
	require.Contains(t, output, "3 committed, 0 executed by an earlier run, 1 refused")
	require.Equal(t, "1", run(0, "", "get", "yard/a"))

	scanned := run(0, "", "scan", "--json")
	require.Contains(t, run(0, scanned, "import", "-", "--key-prefix", "copy/"), "3 committed")
	require.Contains(t, run(0, scanned, "import", "-", "--key-prefix", "copy/"), "0 committed, 3 executed by an earlier run")
	require.Contains(t, run(0, scanned, "import", "-", "--key-prefix", "copy/", "--name", "again"), "3 committed")

	stopAndAudit(ctx, t, cluster)
	exported := runCommand(ctx, t, "audit", "export", cluster.Nodes[0].GetLedgerDirectory())
	require.Equal(t, 9, strings.Count(runWithInput(ctx, t, 0, strings.NewReader(exported), "import", "-", "--dry-run"), "\n"))
}
