//go:build process

package tests

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// requireReadsByTime compares reads at the times of a key's puts, newest first, with those puts.
func requireReadsByTime(ctx context.Context, t *testing.T, connection *client.Client, entries []client.HistoryEntry) {
	t.Helper()
	for index, entry := range entries[1:] {
		later := entries[index]
		if entry.Delete || entry.Time.Equal(later.Time) {
			continue
		}
		for _, instant := range []time.Time{entry.Time, later.Time.Add(-time.Nanosecond)} {
			item, err := connection.GetAsOfTime(ctx, entry.Key, instant)
			require.NoError(t, err)
			require.Equal(t, entry.TransactionID, item.TransactionID)
		}
		page, err := connection.GetHistory(ctx, entry.Key, client.HistoryOptions{BeforeTime: later.Time, Limit: 1})
		require.NoError(t, err)
		require.Equal(t, []client.HistoryEntry{entry}, page.Entries)
	}
}

func TestReadsAcceptTimesOnlineAndOffline(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, ChunkSizeBytes: 4 << 10, SnapshotInterval: 10})
	endpoint := cluster.GetEndpoints()[1]
	connection := newClient(t, endpoint)
	for index := range 30 {
		_, err := connection.Commit(ctx, client.Transaction{Writes: []client.Write{{Key: "c", Value: fmt.Append(nil, index)}, {Key: fmt.Sprint("e/", index), Value: make([]byte, 400)}}})
		require.NoError(t, err)
	}
	page, err := connection.GetHistory(ctx, "c", client.HistoryOptions{})
	require.NoError(t, err)
	requireReadsByTime(ctx, t, connection, page.Entries)
	_, err = connection.GetReceipt(ctx, page.Entries[0].TransactionID)
	require.NoError(t, err)

	// The ledger is idle, and a write still precedes a time that was in the future when it was requested.
	instant, found := time.Now().Add(300*time.Millisecond), make(chan client.TransactionID)
	go func() {
		id, _ := connection.FindTransactionID(ctx, instant)
		found <- id
	}()
	time.Sleep(100 * time.Millisecond)
	_, err = connection.Put(ctx, "late", nil)
	require.NoError(t, err)
	expectedID := <-found
	for _, other := range cluster.GetEndpoints() {
		actualID, err := newClient(t, other).FindTransactionID(ctx, instant)
		require.NoError(t, err)
		require.Equal(t, expectedID, actualID)
	}

	tenth, itemCount := page.Entries[20], 0
	for _, err := range connection.ScanAll(ctx, client.ScanOptions{Prefix: "e/", AsOfTime: tenth.Time, Limit: 3}) {
		require.NoError(t, err)
		itemCount++
	}
	require.Equal(t, 10, itemCount)
	text := tenth.Time.In(time.FixedZone("", 3600)).Format(time.RFC3339Nano)
	replacer := strings.NewReplacer("OTHER", cluster.Nodes[0].GetLedgerDirectory(), "TIME", text, "NODE", "--endpoints "+endpoint, "DIR", cluster.Nodes[1].GetLedgerDirectory()+" --trust "+cluster.TrustPath)
	for _, testCase := range []struct {
		commandLine string
		status      int
		pattern     string
	}{
		{"get c --as-of TIME NODE", 0, `^9$`},
		{"get c e/10 --as-of TIME NODE", 1, `c\t\S+\t9\n`},
		{"scan c --as-of TIME NODE", 0, `\t9\n$`},
		{"history c --before TIME --limit 1 NODE", 0, `\tc\t8\n$`},
		{"watch c --after TIME --limit 1 NODE", 0, `\tc\t10\n`},
		{"watch c --after 2001-01-01T00:00:00Z --limit 1 NODE", 0, `\tc\t0\n`},
		{"get c --as-of 2001-01-01T00:00:00Z NODE", 1, `not_found`},
		{"get c --as-of 2999-01-01T00:00:00Z NODE", 1, `in the future`},
		{"get c --as-of 2001-01-01T00:00:00 NODE", 2, `no zone`},
		{"audit get DIR c --as-of TIME", 0, `\tc\t9\n`},
		{"audit get DIR e/0", 0, `\te/0\t`},
		{"audit get DIR e/10 --as-of TIME", 1, `had not been written`},
		{"audit get DIR c --as-of 2999-01-01T00:00:00Z", 1, `no signed record follows`},
		{"audit export DIR --from TIME --to TIME", 0, `^\{"transaction_id":"` + tenth.TransactionID.String() + `".*\nsigned`},
		{"audit export DIR --from 2001-01-01T00:00:00Z --to 2002-01-01T00:00:00Z", 0, `^signed`},
		{"audit verify DIR --from TIME --to TIME", 0, `^ok: versions`},
		{"audit compare DIR OTHER --from TIME --to TIME", 0, `^ok: 2 replicas agree`},
		{"audit compare DIR OTHER --to 2999-01-01T00:00:00Z", 1, `no signed record follows`},
		{"audit replay DIR --to TIME", 0, `: 11 keys`},
	} {
		command := exec.CommandContext(ctx, binaryPath, strings.Fields(replacer.Replace(testCase.commandLine))...)
		output, _ := command.CombinedOutput()
		require.Regexp(t, testCase.pattern, string(output), testCase.commandLine)
		require.Equal(t, testCase.status, command.ProcessState.ExitCode(), testCase.commandLine)
	}

	// Without a majority, a node answers only for the times that it knows to be final.
	require.NoError(t, errors.Join(cluster.Nodes[0].Kill(), cluster.Nodes[2].Kill()))
	actualID, err := connection.FindTransactionID(ctx, instant)
	require.NoError(t, err)
	require.Equal(t, expectedID, actualID)
	shortContext, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	_, err = connection.FindTransactionID(shortContext, time.Now())
	require.ErrorIs(t, err, client.ErrTimeout)
}

func TestLaggingNodeAnswersATimeOnlyAfterCatchingUp(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseProxies: true})
	lagging, connection := cluster.Nodes[0], newClient(t, cluster.Nodes[1].Endpoint)
	putValue := func(value string) (recordTime string) {
		_, err := connection.Put(ctx, "key", []byte(value))
		require.NoError(t, err)
		page, err := connection.GetHistory(ctx, "key", client.HistoryOptions{Limit: 1})
		require.NoError(t, err)
		// This commits a later time, so the answer for the record's time is final.
		_, err = connection.FindTransactionID(ctx, page.Entries[0].Time)
		require.NoError(t, err)
		return page.Entries[0].Time.UTC().Format(time.RFC3339Nano)
	}
	paths := []string{"/v1/kv/key?as_of=", "/v1/kv?as_of=", "/v1/kv/key?consistency=session&min_transaction_id=",
		"/v1/kv?consistency=session&min_transaction_id=", "/v1/history/key?consistency=session&min_transaction_id="}
	requireValue := func(instant, expected string) {
		for _, path := range paths {
			require.Contains(t, sendUntilAnswered(ctx, t, lagging, http.MethodGet, path+instant, "").body, `"value":"`+expected+`"`, path)
		}
	}
	firstTime := putValue("first")
	requireValue(firstTime, "first")

	cluster.Network.GetBoundaryLinks(lagging.ID).Cut()
	secondTime := putValue("second")
	requireValue(firstTime, "first")
	for _, path := range paths {
		require.Regexp(t, `"code":"(timeout|unavailable)"`, sendRequest(ctx, t, lagging, http.MethodGet, path+secondTime+"&timeout=100ms", "").body, path)
	}
	cluster.Network.GetAllLinks().Heal()
	requireValue(secondTime, "second")
	for _, path := range paths {
		require.Contains(t, sendUntilAnswered(ctx, t, lagging, http.MethodGet, path+"2999-01-01T00:00:00Z", "").body, "in the future", path)
	}
}
