//go:build process

package tests

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const custodyKey = "container/../MSCU 123?é"

// killLeader crashes the leader and starts it again.
func killLeader(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	require.NoError(t, cluster.WaitUntilReady(ctx))
	leader, err := cluster.WaitForLeader(ctx)
	require.NoError(t, err)
	require.NoError(t, leader.Kill())
	require.NoError(t, leader.Start())
}

// writeCustody commits count writes of custodyKey between other transactions,
// across two elections. It returns the entries, newest first and without times,
// and for each the ID of a later transaction that precedes the next entry.
func writeCustody(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, count int) (entries []client.HistoryEntry, laterIDs []ledger.TransactionID) {
	t.Helper()
	writer := newClient(t, cluster.GetEndpoints()...)
	for index := range count {
		if index == count/3 || index == 2*count/3 {
			killLeader(ctx, t, cluster)
		}
		write := client.Write{Key: custodyKey, Value: fmt.Appendf(nil, "held by %d\n%s", index, strings.Repeat("\xff", index%2*300))}
		if index%10 == 9 {
			write = client.Write{Key: custodyKey, Delete: true}
		}
		result, err := writer.Commit(ctx, client.Transaction{Writes: []client.Write{{Key: fmt.Sprint("event/", index), Value: []byte("x")}, write}})
		require.NoError(t, err)
		entries = append(entries, client.HistoryEntry{Provenance: client.Provenance{TransactionID: result.TransactionID, RequestID: result.RequestID}, Write: write})
		result, err = writer.Put(ctx, "other", []byte("x"))
		require.NoError(t, err)
		laterIDs = append(laterIDs, result.TransactionID)
	}
	slices.Reverse(entries)
	slices.Reverse(laterIDs)
	return entries, laterIDs
}

func readHistory(ctx context.Context, t *testing.T, reader *client.Client, options client.HistoryOptions) []client.HistoryEntry {
	t.Helper()
	entries := []client.HistoryEntry{}
	for entry, err := range reader.IterateHistory(ctx, custodyKey, options) {
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), entry.Time, testTimeout)
		entry.Time, entry.TimeBound = time.Time{}, 0
		entries = append(entries, entry)
	}
	return entries
}

func TestHistoryAndAsOfAcrossElections(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, ChunkSizeBytes: 4 << 10})
	expected, laterIDs := writeCustody(ctx, t, cluster, 120)
	require.True(t, expected[0].Delete)
	for _, node := range cluster.Nodes {
		reader := newClient(t, node.Endpoint)
		require.Equal(t, expected, readHistory(ctx, t, reader, client.HistoryOptions{Limit: 7}), "node %d", node.ID)
		require.Equal(t, expected[50:], readHistory(ctx, t, reader, client.HistoryOptions{Before: laterIDs[50]}))
		require.Empty(t, readHistory(ctx, t, reader, client.HistoryOptions{Before: ledger.GenesisID}))
		for index, entry := range expected {
			for _, id := range []ledger.TransactionID{entry.TransactionID, laterIDs[index]} {
				item, err := reader.GetAsOf(ctx, custodyKey, id)
				if entry.Delete {
					require.ErrorIs(t, err, client.ErrNotFound)
					continue
				}
				require.NoError(t, err)
				require.Equal(t, client.Item{Key: custodyKey, Value: entry.Value, TransactionID: entry.TransactionID, ReadAt: id}, item)
			}
		}
	}

	node, oldest := cluster.Nodes[0], expected[len(expected)-1].TransactionID
	invalid := ledger.TransactionID{Term: expected[0].TransactionID.Term, Version: oldest.Version}
	require.NotEqual(t, oldest, invalid)
	for path, expectedStatus := range map[string]int{
		"/v1/history/never":                                                 http.StatusOK,
		"/v1/history/other?limit=0":                                         http.StatusBadRequest,
		"/v1/history/%FFprincipal/admin":                                    http.StatusBadRequest,
		"/v1/history/other?before=7":                                        http.StatusBadRequest,
		"/v1/history/other?before=0.0":                                      http.StatusConflict,
		fmt.Sprint("/v1/history/x?before=", invalid):                        http.StatusConflict,
		fmt.Sprint("/v1/kv/x?as_of=", invalid):                              http.StatusConflict,
		fmt.Sprint("/v1/watch?after=", invalid):                             http.StatusConflict,
		fmt.Sprint("/v1/transactions/", invalid, "/receipt"):                http.StatusConflict,
		"/v1/kv/other?as_of=1.1":                                            http.StatusNotFound,
		"/v1/kv/other?as_of=999.999999&timeout=50ms":                        http.StatusGatewayTimeout,
		"/v1/kv/other?as_of=1.1&consistency=session&min_transaction_id=1.1": http.StatusBadRequest,
		"/v1/checkpoint/consistency?from=-1":                                http.StatusBadRequest,
	} {
		waitUntil(ctx, t, path+" is answered", func() bool {
			actual := sendRequest(ctx, t, node, http.MethodGet, path, "")
			require.Contains(t, []int{expectedStatus, http.StatusServiceUnavailable}, actual.statusCode, "%s: %s", path, actual.body)
			return actual.statusCode == expectedStatus
		})
	}

	endpoints := "--endpoints=" + strings.Join(cluster.GetEndpoints(), ",")
	lines := strings.Split(runCommand(ctx, t, "history", custodyKey, "--limit=2", endpoints), "\n")
	require.Len(t, lines, 3)
	require.Regexp(t, `^`+expected[0].TransactionID.String()+`\t\S+Z\t-\t`+expected[0].RequestID.ClientID+`\tdelete\tcontainer/`, lines[0])
	require.True(t, strings.HasSuffix(lines[1], "\tput\t"+custodyKey+"\t\"held by 118\\n\""), lines[1])
	require.Equal(t, len(expected), strings.Count(runCommand(ctx, t, "history", custodyKey, "--json", endpoints), "\n"))
	require.Equal(t, "held by 0\n", runCommand(ctx, t, "get", custodyKey, "--as-of", oldest.String(), endpoints))
	runWithInput(ctx, t, 1, nil, "history", "never", endpoints)
}

func TestHistoryReadRepairsADamagedChunk(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	local := startCluster(ctx, t, localcluster.Options{NodeCount: 3, ChunkSizeBytes: 4 << 10})
	c := &storageCluster{Cluster: local, ctx: ctx, t: t, target: local.Nodes[2]}
	expected, _ := writeCustody(ctx, t, local, 90)
	waitUntil(ctx, t, "three chunks are sealed", func() bool { return len(c.listFiles("ledger/*.chunk")) >= 3 })
	// The next pass is an hour away, so only the read can find the damage.
	c.waitForMetric(`scrub_passes_total{kind="chunk"}`)
	removeFile(t, c.listFiles("ledger/*.chunk")[1])

	// The client retries this node until it has the chunk again.
	require.Equal(t, expected, readHistory(ctx, t, newClient(t, c.target.Endpoint), client.HistoryOptions{}))
	c.waitForMetric(formatRepairSeries("chunk"))
}

func TestLedgerReadsFollowRights(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true})
	connect := func(token string) *client.Client {
		options := cluster.GetClientOptions()
		options.Token = token
		created, err := client.New(options)
		require.NoError(t, err)
		t.Cleanup(created.Close)
		return created
	}
	admin := connect(cluster.GetClientOptions().Token)
	addPrincipal := func(name, prefix string, rights ...client.Right) (*client.Client, ledger.TransactionID) {
		token, credential := client.GenerateToken()
		id, err := admin.PutPrincipal(ctx, client.Principal{Name: name, Grants: []client.Grant{{Prefix: prefix, Rights: rights}}, Credentials: []client.Credential{credential}})
		require.NoError(t, err)
		return connect(token), id
	}
	clerk, systemID := addPrincipal("clerk", "a/", client.RightRead, client.RightWrite)
	auditor, _ := addPrincipal("auditor", "", client.RightAudit)
	reader, _ := addPrincipal("reader", "", client.RightRead)
	own, err := clerk.Put(ctx, "a/1", []byte("own"))
	require.NoError(t, err)
	mixed, err := admin.Commit(ctx, client.Transaction{Writes: []client.Write{{Key: "secret/1", Value: []byte("x")}, {Key: "a/1", Value: []byte("mixed")}}})
	require.NoError(t, err)

	page, err := clerk.GetHistory(ctx, "a/1", client.HistoryOptions{})
	require.NoError(t, err)
	require.Equal(t, []string{"admin", "clerk"}, []string{page.Entries[0].Principal, page.Entries[1].Principal})
	_, err = clerk.GetHistory(ctx, "secret/1", client.HistoryOptions{})
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	_, err = clerk.GetAsOf(ctx, "secret/1", mixed.TransactionID)
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	_, err = startWatch(ctx, t, clerk, client.WatchOptions{Prefix: "a"})()
	require.ErrorIs(t, err, client.ErrPermissionDenied)

	for _, check := range []struct {
		caller    *client.Client
		id        ledger.TransactionID
		isAllowed bool
	}{
		{clerk, own.TransactionID, true}, {clerk, mixed.TransactionID, false}, {clerk, ledger.GenesisID, false},
		{reader, mixed.TransactionID, true}, {reader, systemID, false}, {auditor, systemID, true}, {auditor, ledger.GenesisID, true},
	} {
		if _, err := check.caller.GetReceipt(ctx, check.id); check.isAllowed {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, client.ErrPermissionDenied)
			require.NotContains(t, err.Error(), "secret")
		}
	}

	// The first transactions of the ledger write system keys only.
	event, err := startWatch(ctx, t, auditor, client.WatchOptions{After: ledger.GenesisID})()
	require.NoError(t, err)
	require.Equal(t, own.TransactionID, event.TransactionID)

	readEvent := startWatch(ctx, t, clerk, client.WatchOptions{Prefix: "a/", After: own.TransactionID})
	event, err = readEvent()
	require.NoError(t, err)
	require.Equal(t, []client.Write{{Key: "a/1", Value: []byte("mixed")}}, event.Writes)
	_, err = admin.RevokePrincipal(ctx, "clerk")
	require.NoError(t, err)
	_, err = admin.Put(ctx, "a/1", []byte("after the revocation"))
	require.NoError(t, err)
	_, err = readEvent()
	require.ErrorIs(t, err, client.ErrUnauthenticated)
}

func TestLedgerReadsIncludePrunedChunks(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{
		NodeCount: 3, ChunkSizeBytes: 4 << 10, SnapshotInterval: 5,
		Archive: config.ArchiveOptions{Location: filepath.Join(t.TempDir(), "archive"), LocalRetention: "0"},
	})
	expected, laterIDs := writeCustody(ctx, t, cluster, 60)
	node := cluster.Nodes[0]
	reader, prunedIndex := newClient(t, node.Endpoint), len(expected)-25
	waitUntil(ctx, t, "a part of the history is pruned", func() bool {
		_, err := reader.Put(ctx, "filler", make([]byte, 1000))
		require.NoError(t, err)
		paths, err := filepath.Glob(filepath.Join(node.GetLedgerDirectory(), "0*"))
		require.NoError(t, err)
		first, _ := ledger.ParseChunkName(filepath.Base(paths[0]))
		return first.FirstVersion > laterIDs[prunedIndex].Version
	})

	require.Equal(t, expected, readHistory(ctx, t, reader, client.HistoryOptions{Limit: 7}))
	item, err := reader.GetAsOf(ctx, custodyKey, laterIDs[prunedIndex])
	require.NoError(t, err)
	require.Equal(t, expected[prunedIndex].Value, item.Value)
	var events []client.Event
	for _, entry := range slices.Backward(expected) {
		events = append(events, client.Event{Provenance: entry.Provenance, Writes: []client.Write{entry.Write}})
	}
	requireEvents(t, startWatch(ctx, t, reader, client.WatchOptions{Prefix: "container/", After: ledger.GenesisID}), events)
}
