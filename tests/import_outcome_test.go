//go:build process

package tests

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// expiredRowCount rows of formatRows have no retained outcome after their import.
const expiredRowCount = 100

// formatRows formats a row for each number from 1.
func formatRows(format string) string {
	var rows strings.Builder
	for index := range transaction.RetainedOutcomeCount + expiredRowCount {
		fmt.Fprintf(&rows, format+"\n", index+1)
	}
	return rows.String()
}

// requireImportCounts compares the counts of committed, skipped, unknown and refused rows.
func requireImportCounts(t *testing.T, connection *client.Client, rows string, options client.ImportOptions, expected ...int) {
	t.Helper()
	result, err := connection.Import(newContext(t), strings.NewReader(rows), options)
	require.NoError(t, err)
	require.Equal(t, expected, []int{result.CommittedCount, result.SkippedCount, result.UnknownCount, result.RefusedCount}, "counts of the import")
}

func TestImportContinuesAfterARefusedAddition(t *testing.T) {
	t.Parallel()
	const retainedCount = transaction.RetainedOutcomeCount
	connection := newClient(t, startCluster(newContext(t), t, localcluster.Options{NodeCount: 1}).GetEndpoints()...)
	rows := `{"key":"text","value":"x"} {"writes":[{"key":"text","add":1}]} {"writes":[{"key":"stock","add":-1,"min":0}]}
		{"key":"full","value":"9223372036854775807"} {"writes":[{"key":"full","add":1}]}` + formatRows(`{"key":"row/%d","value":""}`)
	requireImportCounts(t, connection, rows, client.ImportOptions{}, retainedCount+expiredRowCount+2, 0, 0, 3)
	requireImportCounts(t, connection, rows, client.ImportOptions{}, 0, retainedCount+expiredRowCount+2, 3, 0)
}

func TestImportCountsExpiredOwnRequestIDsAsUnknown(t *testing.T) {
	t.Parallel()
	connection := newClient(t, startCluster(newContext(t), t, localcluster.Options{NodeCount: 1}).GetEndpoints()...)
	rows, listedCount := formatRows(`{"client_id":"gate","request_number":%d,"writes":[{"key":"a","value":""}]}`), 0
	options := client.ImportOptions{OnUnknownOutcome: func(int, *client.Error) { listedCount++ }}
	requireImportCounts(t, connection, rows, options, transaction.RetainedOutcomeCount+expiredRowCount, 0, 0, 0)
	requireImportCounts(t, connection, rows, options, 0, transaction.RetainedOutcomeCount, expiredRowCount, 0)
	require.Equal(t, expiredRowCount, listedCount)
}

func TestImportChecksTheReadRightOfAnAddition(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	clerk := c.newClient(c.loadOptions(c.addPrincipal("clerk", "--grant", "write:yard/")))
	_, err := clerk.Import(c.ctx, strings.NewReader(`{"key":"yard/a","value":""} {"writes":[{"key":"yard/count","add":1}]}`), client.ImportOptions{})
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	_, err = c.admin.Get(c.ctx, "yard/a")
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestImportExecutesEachRowOnceAcrossRestores(t *testing.T) {
	t.Parallel()
	const rowCount = transaction.RetainedOutcomeCount + expiredRowCount
	ctx, rows := newContext(t), formatRows(`{"key":"row/%d","value":""}`)
	second := restoreWholeCluster(ctx, t, startClusterWithOneWrite(ctx, t))
	connection := newClient(t, second.GetEndpoints()...)

	// The row with its own ID could execute, and must not overtake the row that stops the import.
	ownID := ledger.GetClientTag(getStatus(ctx, t, second.Nodes[0]).LedgerID)
	_, err := connection.Import(ctx, strings.NewReader(`{"key":"a","value":""} {"client_id":"`+ownID+`","request_number":1,"writes":[{"key":"b","value":""}]}`), client.ImportOptions{})
	require.ErrorIs(t, err, client.ErrLedgerRestored)
	_, err = connection.Get(ctx, "b")
	require.ErrorIs(t, err, client.ErrNotFound)

	options := client.ImportOptions{AfterRestore: true}
	requireImportCounts(t, connection, rows, options, rowCount, 0, 0, 0)
	requireImportCounts(t, connection, rows, options, 0, rowCount, 0, 0)
	for _, flags := range [][]string{nil, {"--keep-client-ids"}} {
		connection = newClient(t, restoreWholeCluster(ctx, t, second, flags...).GetEndpoints()...)
		requireImportCounts(t, connection, rows, options, 0, rowCount, 0, 0)
		requireImportCounts(t, connection, rows, client.ImportOptions{}, 0, rowCount, 0, 0)
		requireImportCounts(t, connection, rows, client.ImportOptions{AfterRestore: true, Name: "new"}, rowCount, 0, 0, 0)
	}
}

func startClusterWithOneWrite(ctx context.Context, t *testing.T) *localcluster.Cluster {
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	_, err := newClient(t, cluster.GetEndpoints()...).Put(ctx, "first", nil)
	require.NoError(t, err)
	return cluster
}
