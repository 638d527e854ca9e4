//go:build process

package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestRestoreKeepsLaterRevocationsInForce(t *testing.T) {
	t.Parallel()
	ctx, whole, sparse, credentials := newContext(t), t.TempDir(), t.TempDir(), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true, ChunkSizeBytes: 4 << 10, SnapshotInterval: 10})
	getPath := func(name string) string { return filepath.Join(credentials, name) }
	changePrincipal := func(cluster *localcluster.Cluster, arguments ...string) {
		runCommand(ctx, t, append([]string{"principal", "--credentials", cluster.AdminDirectory}, arguments...)...)
	}
	for _, name := range []string{"revoked", "reduced", "rotated", "unchanged"} {
		changePrincipal(parent, "add", name, "--grant", "read,write:yard/", "--output-dir", getPath(name))
	}
	chosen := extendCustody(ctx, t, parent)[0].TransactionID
	_, err := connectToCluster(t, parent.GetClientOptions()).GetReceipt(ctx, chosen)
	require.NoError(t, err)
	extendCustody(ctx, t, parent)
	runCommand(ctx, t, listBackupArguments(parent, sparse)...)
	changePrincipal(parent, "revoke", "revoked")
	changePrincipal(parent, "update", "reduced", "--grant", "write:yard/a", "--grant", "write:ship/")
	changePrincipal(parent, "rotate", "rotated", "--output-dir", getPath("rotated-later"))
	changePrincipal(parent, "add", "temporary", "--output-dir", getPath("temporary"))
	changePrincipal(parent, "revoke", "temporary")
	extendCustody(ctx, t, parent)
	runCommand(ctx, t, listBackupArguments(parent, whole)...)
	// Only the snapshot of this run has the changes.
	runCommand(ctx, t, listBackupArguments(parent, sparse, "--skip-history")...)

	for _, location := range []string{whole, sparse} {
		child, _ := startChildCluster(ctx, t, parent, 1, "restore", location, "--to", fmt.Sprint(chosen.Version))
		// The second restore discards the records with which the first one repeated the changes.
		childLocation := t.TempDir()
		runCommand(ctx, t, listBackupArguments(child, childLocation)...)
		sibling, _ := startChildCluster(ctx, t, child, 1, "restore", childLocation, "--to", fmt.Sprint(chosen.Version))
		for _, cluster := range []*localcluster.Cluster{child, sibling} {
			for _, testCase := range []struct {
				name, key string
				expected  error
			}{
				{"revoked", "yard/a", client.ErrUnauthenticated},
				{"rotated", "yard/a", client.ErrUnauthenticated},
				{"rotated-later", "yard/a", client.ErrUnauthenticated},
				{"reduced", "yard/b", client.ErrPermissionDenied},
				{"reduced", "ship/a", client.ErrPermissionDenied},
				{"reduced", "yard/a", nil},
				{"unchanged", "yard/b", nil},
			} {
				_, err := connectAsPrincipal(t, cluster, getPath(testCase.name)).Put(ctx, testCase.key, nil)
				require.ErrorIs(t, err, testCase.expected, testCase)
			}
			changePrincipal(cluster, "rotate", "rotated")
			runFailingCommand(ctx, t, 1, "principal", "add", "temporary", "--credentials", cluster.AdminDirectory)
			stopAndAudit(ctx, t, cluster)
		}
	}
}

func TestStreamsAndImportsContinueAfterARestore(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	path := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(path, []byte("key,value\na,1\nb,2\nc,3\n"), 0o600))
	runCommand(ctx, t, "import", path, "--endpoints", parent.Nodes[0].Endpoint)
	kept, err := newClient(t, parent.GetEndpoints()...).Get(ctx, "a")
	require.NoError(t, err)
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	child, _ := startChildCluster(ctx, t, parent, 1, "restore", location, "--to", fmt.Sprint(kept.TransactionID.Version))
	connection, tag := newClient(t, child.GetEndpoints()...), ledger.GetClientTag(getStatus(ctx, t, child.Nodes[0]).LedgerID)

	arguments := []string{"import", path, "--endpoints", child.Nodes[0].Endpoint}
	require.Contains(t, runFailingCommand(ctx, t, 1, arguments...), "--after-restore")
	for _, expectedCount := range []int{2, 0} {
		result := runJSONCommand[client.ImportResult](ctx, t, append(arguments, "--after-restore")...)
		require.Equal(t, []int{expectedCount, 3 - expectedCount}, []int{result.CommittedCount, result.SkippedCount})
	}
	_, err = connection.Commit(ctx, client.Transaction{RequestID: client.RequestID{ClientID: "gate", Number: 1}, Writes: []client.Write{{Key: "a"}}})
	require.ErrorContains(t, err, "contains "+tag)

	// Each transaction needs its predecessor, and every third has a request ID of the caller.
	var failures []error
	stream := connection.NewStream(ctx, func(_ client.Result, err error) { failures = append(failures, err) })
	for number := 1; number <= 30; number++ {
		transaction := client.Transaction{
			Conditions: []client.Condition{client.RequireValue("a", fmt.Append(nil, number))}, Writes: []client.Write{{Key: "a", Value: fmt.Append(nil, number+1)}},
		}
		if number%3 == 0 {
			transaction.RequestID = client.RequestID{ClientID: "gate" + tag, Number: uint64(number)}
		}
		require.NoError(t, stream.Send(transaction))
	}
	require.NoError(t, stream.Close())
	require.Equal(t, make([]error, 30), failures)
}
