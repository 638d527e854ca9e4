//go:build process

package tests

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestInterruptedImportExecutesEachRowOnce(t *testing.T) {
	t.Parallel()
	const rowCount, keyCount = 9000, 50
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, ChunkSizeBytes: 256 << 10, SnapshotInterval: 2000})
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
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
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

func TestImportExecutesEachRowOnceWhileItsPrincipalChanges(t *testing.T) {
	t.Parallel()
	const rowCount = 5000
	c := startSecuredCluster(t)
	directory := c.addPrincipal("clerk", "--grant", "write:yard/")
	var file strings.Builder
	file.WriteString("key,value\n")
	for index := range rowCount {
		fmt.Fprintf(&file, "yard/%d/,row %d\n", index%3, index)
	}
	importRows := func(text string, options client.ImportOptions, nodes ...*localcluster.Node) (client.ImportResult, error) {
		return c.newClient(c.loadOptions(directory, nodes...)).Import(c.ctx, strings.NewReader(text), options)
	}
	result, err := importRows(file.String()+"quay/1,outside\n", client.ImportOptions{})
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	require.Zero(t, result.GetFinishedCount())
	_, err = importRows(file.String(), client.ImportOptions{IfAbsent: true})
	require.ErrorContains(t, err, `line 2: permission_denied: principal "clerk" lacks the right read`)

	// Two of three rows stay permitted, and must not overtake the first that is denied.
	result, err = importRows(file.String(), client.ImportOptions{OnProgress: func(progress client.ImportResult) {
		if progress.GetFinishedCount() == 2000 {
			c.runAs(c.AdminDirectory, 0, "principal", "update", "clerk", "--grant", "write:yard/0/", "--grant", "write:yard/2/")
		}
	}})
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	require.Equal(t, 2002, result.CommittedCount)

	c.runAs(c.AdminDirectory, 0, "principal", "update", "clerk", "--grant", "write:yard/")
	leader, err := c.WaitForLeader(c.ctx)
	require.NoError(t, err)
	lagging := c.Nodes[int(leader.ID)%len(c.Nodes)]
	inbound := c.Network.SelectLinks(func(_, to ledger.NodeID) bool { return to == lagging.ID })
	inbound.SetDelay(40*time.Millisecond, 0)
	result, err = importRows(file.String(), client.ImportOptions{}, leader)
	require.NoError(t, err)
	require.Equal(t, 2002, result.SkippedCount)
	result, err = importRows(file.String(), client.ImportOptions{}, lagging)
	require.NoError(t, err)
	require.Zero(t, result.CommittedCount, "a lagging node must not make earlier rows appear new")

	stopAndAudit(c.ctx, t, c.Cluster)
	exported := runCommand(c.ctx, t, "audit", "export", c.Nodes[0].GetLedgerDirectory())
	rows := strings.Split(strings.TrimSpace(runWithInput(c.ctx, t, 0, strings.NewReader(exported), "import", "-", "--dry-run")), "\n")
	require.Len(t, rows, rowCount)
	for index, line := range rows {
		require.Contains(t, line, fmt.Sprintf(`"row %d"`, index))
	}
}
