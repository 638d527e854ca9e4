package client

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The conformance suite checks these rules in both clients. It builds its drivers separately, so mutations need tests in this package.

func TestFirstWriteWaitsForTheLedgerID(t *testing.T) {
	node := startMockNode(t, respondCommitted)
	putKey(t, newMockClient(t, Options{}, node))
	require.NotZero(t, node.probeCount.Load(), "count of requests for the ledger ID")

	// Without a credential, only a transaction also probes to learn whether the cluster authenticates.
	node = startMockNode(t, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "{}") })
	_, err := newMockClient(t, Options{}, node).RemoveMember(t.Context(), 2)
	require.NoError(t, err)
	require.NotZero(t, node.probeCount.Load(), "count of requests for the ledger ID before a change of members")
}

func TestNoEntryFollowsAnAdditionToRelease010(t *testing.T) {
	c, node := newOutboxClient(t)
	outbox, respond := openTestOutbox(t, c, t.TempDir()), node.handler
	node.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			respond(writer, request)
			return
		}
		fmt.Fprintln(writer, `{"error":{"code":"invalid_request","message":"writes[0]: unknown field \"add\""},"outcome":"refused"}`)
	})
	appendTestEntries(t, outbox, OutboxEntry{Transaction: Transaction{Writes: []Write{{Key: "count", Add: &Addition{Delta: 1}}}}}, newTestEntry("", 1))
	require.ErrorIs(t, outbox.Flush(t.Context(), func(OutboxResult) error { return nil }), ErrUpgradeRequired)
	require.NotContains(t, fmt.Sprint(node.getRequests()), `"key":"key"`)
}

func TestOutboxReportsMissingRecords(t *testing.T) {
	c, _ := newOutboxClient(t)
	directory := t.TempDir()
	outbox, path := openTestOutbox(t, c, directory), filepath.Join(directory, outboxLogName)
	headerBytes := outbox.log.sizeBytes
	appendTestEntries(t, outbox, newTestEntry("1", 1))
	require.NoError(t, outbox.Close())
	require.NoError(t, os.Truncate(path, headerBytes))
	_, err := c.OpenOutbox(directory)
	require.ErrorContains(t, err, "damaged or missing", "a truncated log")
	require.NoError(t, os.Remove(path))
	_, err = c.OpenOutbox(directory)
	require.ErrorContains(t, err, "is missing", "a missing log")
}
