//go:build process

package tests

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// startWatch returns a function that reads the next event. The first call connects.
func startWatch(ctx context.Context, t *testing.T, watcher *client.Client, options client.WatchOptions) func() (client.Event, error) {
	t.Helper()
	pullEvent, stop := iter.Pull2(watcher.Watch(ctx, options))
	t.Cleanup(stop)
	return func() (client.Event, error) {
		event, err, isOpen := pullEvent()
		require.True(t, isOpen)
		return event, err
	}
}

// openEventStream starts a watch as an EventSource would.
func openEventStream(ctx context.Context, t *testing.T, node *localcluster.Node, query, lastEventID string) *bufio.Reader {
	t.Helper()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.Endpoint+"/v1/watch?"+query, nil)
	require.NoError(t, err)
	if lastEventID != "" {
		request.Header.Set("Last-Event-ID", lastEventID)
	}
	var reply *http.Response
	waitUntil(ctx, t, "the watch starts", func() bool {
		reply, err = http.DefaultClient.Do(request)
		require.NoError(t, err)
		body := reply.Body
		t.Cleanup(func() { body.Close() })
		return reply.StatusCode != http.StatusServiceUnavailable
	})
	require.Equal(t, "text/event-stream", reply.Header.Get("Content-Type"))
	return bufio.NewReader(reply.Body)
}

// readEventText returns the next event that is not a progress event.
func readEventText(t *testing.T, stream *bufio.Reader) (event string) {
	t.Helper()
	for {
		line, err := stream.ReadString('\n')
		require.NoError(t, err)
		switch {
		case line != "\n":
			event += line
		case strings.Contains(event, "\nevent: progress\n"):
			event = ""
		default:
			return event
		}
	}
}

func TestWatchFollowsTheLedgerWhenItsNodeFails(t *testing.T) {
	t.Parallel()
	type clusterFault func(ctx context.Context, cluster *localcluster.Cluster, node *localcluster.Node) error
	for name, inject := range map[string]clusterFault{
		"kill": func(_ context.Context, _ *localcluster.Cluster, node *localcluster.Node) error { return node.Kill() },
		"terminate": func(ctx context.Context, _ *localcluster.Cluster, node *localcluster.Node) error {
			return node.Terminate(ctx)
		},
		"pause": func(_ context.Context, _ *localcluster.Cluster, node *localcluster.Node) error { return node.Pause() },
		"cut": func(_ context.Context, cluster *localcluster.Cluster, node *localcluster.Node) error {
			cluster.Network.GetBoundaryLinks(node.ID).Cut()
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := newContext(t)
			cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseProxies: true})
			leader, err := cluster.WaitForLeader(ctx)
			require.NoError(t, err)
			watcher, err := client.New(client.Options{Endpoints: cluster.GetEndpoints(), PreferredEndpoint: leader.Endpoint})
			require.NoError(t, err)
			defer watcher.Close()
			retryCount := 0
			readEvent := startWatch(ctx, t, watcher, client.WatchOptions{Prefix: "a/", After: ledger.GenesisID, OnRetry: func(error) { retryCount++ }})

			writer := newClient(t, cluster.GetEndpoints()...)
			var expected []client.Event
			for index := range 100 {
				write := client.Write{Key: fmt.Sprint("a/", index%7), Value: fmt.Appendf(nil, "\n\nid: %d\xff", index)}
				if index%5 == 0 {
					write.Value, write.Delete = nil, true
				}
				result, err := writer.Commit(ctx, client.Transaction{Writes: []client.Write{{Key: "b", Value: []byte("x")}, write}})
				require.NoError(t, err)
				expected = append(expected, client.Event{Provenance: client.Provenance{TransactionID: result.TransactionID, RequestID: result.RequestID}, Writes: []client.Write{write}})
				_, err = writer.Put(ctx, "a", nil)
				require.NoError(t, err)
				if index == 50 {
					requireEvents(t, readEvent, expected[:25])
					require.NoError(t, inject(ctx, cluster, leader))
				}
			}
			requireEvents(t, readEvent, expected[25:])
			require.Positive(t, retryCount)
		})
	}
}

func requireEvents(t *testing.T, readEvent func() (client.Event, error), events []client.Event) {
	t.Helper()
	for _, expected := range events {
		actual, err := readEvent()
		require.NoError(t, err)
		require.GreaterOrEqual(t, actual.TimeBound, 250*time.Millisecond)
		require.Len(t, actual.LedgerID, 32)
		expected.Time, expected.TimeBound, expected.LedgerID = actual.Time, actual.TimeBound, actual.LedgerID
		require.Equal(t, expected, actual)
	}
}

// It is not parallel: its writes must end before the server disconnects a watcher that does not read.
func TestWatchOverHTTPAndTheCommandLine(t *testing.T) {
	ctx := newContext(t)
	local := startCluster(ctx, t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: 4 << 20})
	node := local.Nodes[0]
	c, writer := &storageCluster{Cluster: local, ctx: ctx, t: t, target: node}, newClient(t, node.Endpoint)
	putValue := func(key string, value []byte) string {
		result, err := writer.Put(ctx, key, value)
		require.NoError(t, err)
		return result.TransactionID.String()
	}
	first := putValue("a/1", []byte("one"))
	head, err := http.Head(node.Endpoint + "/v1/watch")
	require.NoError(t, err)
	head.Body.Close()
	waitUntil(ctx, t, "HEAD has left no watcher", func() bool { return c.getMetric("watchers") == 0 })

	live := openEventStream(ctx, t, node, "prefix=a/", "")
	second := putValue("a/2", []byte("two"))
	event := readEventText(t, live)
	require.Regexp(t, `^id: `+second+`\ndata: {"transaction_id":"`+second+`","time":".*,"writes":\[{"key":"a/2","value":"two"}]}\n$`, event)
	require.Equal(t, event, readEventText(t, openEventStream(ctx, t, node, "prefix=a/&after=1.1", first)))

	endpoints := "--endpoints=" + node.Endpoint
	require.Equal(t, "id: "+second+"\ndata: "+runCommand(ctx, t, "watch", "a/", "--after", first, "--limit=1", "--json", endpoints), event)
	require.Regexp(t, `^`+first+`\t.*\tput\ta/1\tone\n`+second+`\t.*\tput\ta/2\ttwo\n$`, runCommand(ctx, t, "watch", "--after=1.1", "--limit=2", endpoints))

	// These watchers do not read, and far more is committed than their sockets hold.
	slow := openEventStream(ctx, t, node, "prefix=b", "")
	openEventStream(ctx, t, node, "prefix=b", "")
	var ids []string
	for range 48 {
		ids = append(ids, putValue("b", bytes.Repeat([]byte("x"), 512<<10)))
	}
	waitUntil(ctx, t, "events are unsent", func() bool { return c.getMetric("watch_unsent_bytes") > 0 })
	require.Less(t, c.getMetric("watch_unsent_bytes"), float64(4<<20))
	for _, id := range ids {
		require.True(t, strings.HasPrefix(readEventText(t, slow), "id: "+id+"\n"))
	}

	require.NoError(t, node.Terminate(ctx))
	require.NotContains(t, node.ReadLogTail(), "did not finish")
	require.Contains(t, readEventText(t, live), `event: error`+"\n"+`data: {"error":{"code":"unavailable"`)
	_, err = live.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

// It is not parallel: its short window must contain commits.
func TestBenchChecksWatchersAndHistoryReads(t *testing.T) {
	output := runCommand(newContext(t), t, "bench", "--local", "--nodes=3", "--data-dir", t.TempDir(), "--terminals=10", "--rate=200", "--keys=100",
		"--warmup=0s", "--duration=2s", "--drain-timeout=2m", "--chunk-size=16KiB", "--watchers=50", "--history-rate=50")
	require.Regexp(t, `(?s)\nwatch +[1-9]\d* events/s.*\nhistory +[1-9]\d* pages/s.*passed: .*watch events, history pages`, output)
}
