//go:build process

package tests

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/promotion"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/internal/testkit/s3test"
	"hubbard.example/ledgerkv/ledger"
)

func startStandby(ctx context.Context, t *testing.T, followed *localcluster.Cluster, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	options.StandbyOf, options.UseTLS = followed, followed.AdminDirectory != ""
	return startCluster(ctx, t, options)
}

func getSuccessionKeyPath(cluster *localcluster.Cluster) string {
	return filepath.Join(cluster.GetConfigDirectory(), provision.SuccessionKeyFileName)
}

func listSwitchArguments(followed, standby *localcluster.Cluster) []string {
	return []string{"standby", "promote", standby.GetConfigDirectory(), "--cluster-dir", followed.GetConfigDirectory(), "--endpoints", strings.Join(followed.GetEndpoints(), ",")}
}

func listRemoveArguments(followed, standby *localcluster.Cluster) []string {
	return slices.Replace(listSwitchArguments(followed, standby), 1, 2, "remove")
}

func listFailoverArguments(followed, standby *localcluster.Cluster) []string {
	return []string{"standby", "promote", standby.GetConfigDirectory(), "--succession-key", getSuccessionKeyPath(followed), "--accept-loss"}
}

// switchToStandby repeats a promotion that a busy machine has made too slow, which must leave the cluster serving.
func switchToStandby(ctx context.Context, t *testing.T, followed, standby *localcluster.Cluster, flags ...string) promotion.Result {
	t.Helper()
	arguments := append(listSwitchArguments(followed, standby), flags...)
	var result promotion.Result
	waitUntil(ctx, t, "the planned switch succeeds", func() bool { return tryJSONCommand(ctx, t, &result, arguments...) })
	return result
}

func killNodes(t *testing.T, nodes ...*localcluster.Node) {
	for _, node := range nodes {
		require.NoError(t, node.Kill())
	}
}

func startNodes(t *testing.T, nodes ...*localcluster.Node) {
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
}

func waitForStandby(ctx context.Context, t *testing.T, id ledger.TransactionID, nodes ...*localcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		waitUntil(ctx, t, "the standby has the transaction", func() bool {
			status, err := node.GetStatus(ctx)
			return err == nil && status.Committed.Version >= id.Version
		})
	}
}

func waitUntilSuperseded(ctx context.Context, t *testing.T, nodes ...*localcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		waitUntil(ctx, t, "the old node knows its successor", func() bool {
			status, err := node.GetStatus(ctx)
			return err == nil && status.Successor != nil && !status.Ready
		})
	}
}

// connectToNodes presents the credentials in directory to nodes alone.
func connectToNodes(t *testing.T, directory string, nodes ...*localcluster.Node) *client.Client {
	options, err := client.LoadCredentials(directory)
	require.NoError(t, err)
	options.Endpoints, options.DisableDiscovery = nil, true
	for _, node := range nodes {
		options.Endpoints = append(options.Endpoints, node.Endpoint)
	}
	return connectToCluster(t, options)
}

func TestStandbyServesReadsAndKeepsIdenticalChunks(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	writer := connectToCluster(t, cluster.GetClientOptions())
	first, err := writer.Put(ctx, "key", []byte("first"))
	require.NoError(t, err)
	standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
	node := standby.Nodes[0]
	load := startTerminalLoad(ctx, t, cluster, "gate")
	for range 3 {
		waitForStandby(ctx, t, load.waitForWrites(ctx, t, 200)[0].id, node)
		killNodes(t, node)
		startNodes(t, node)
	}
	load.stop()
	credentials := issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "reader", "--grant", "read,audit")
	reader := connectToNodes(t, credentials, node)
	second, err := writer.Put(ctx, "key", []byte("second"))
	require.NoError(t, err)
	waitForStandby(ctx, t, second.TransactionID, node)

	for _, consistency := range []client.Consistency{client.Session, client.Linearizable} {
		written, err := writer.Put(ctx, "other", nil)
		require.NoError(t, err)
		reader.AdvanceSessionToken(written.TransactionID)
		item, err := reader.Get(ctx, "other", consistency)
		require.NoError(t, err)
		require.Equal(t, written.TransactionID, item.TransactionID)
	}
	history, err := reader.GetHistory(ctx, "key", client.HistoryOptions{})
	require.NoError(t, err)
	require.Len(t, history.Entries, 2)
	page, err := reader.Scan(ctx, client.ScanOptions{Prefix: "key", AsOf: first.TransactionID})
	require.NoError(t, err)
	require.Equal(t, "first", string(page.Items[0].Value))
	for event, err := range reader.Watch(ctx, client.WatchOptions{Prefix: "key", After: first.TransactionID}) {
		require.NoError(t, err)
		if event.TransactionID != second.TransactionID {
			require.Equal(t, "third", string(event.Writes[0].Value))
			break
		}
		_, err = writer.Put(ctx, "key", []byte("third"))
		require.NoError(t, err)
	}
	receipt := runCommand(ctx, t, "receipt", "get", second.TransactionID.String(), "--credentials", credentials, "--endpoints", node.Endpoint)
	runWithInput(ctx, t, 0, strings.NewReader(receipt), "receipt", "verify", "-", "--trust", cluster.TrustPath)
	// The command retries until its deadline, and rightly reports an unknown outcome if an attempt is in flight then. One attempt has no such race.
	runFailingCommand(ctx, t, 1, "put", "key", "x", "--credentials", cluster.AdminDirectory, "--endpoints", node.Endpoint, "--timeout", "1s")
	// The standby's certificate names the successor ledger, and it admits the cluster's principals.
	adminOptions := standby.GetClientOptions()
	adminOptions.Token = cluster.GetClientOptions().Token
	refusal := sendRequestWithClient(ctx, t, localcluster.NewHTTPClient(adminOptions, false), node, http.MethodPut, "/v1/kv/key", "x")
	require.Equal(t, "unavailable not_submitted", refusal.Error.Code+" "+refusal.Outcome)
	require.NotContains(t, refusal.body, "only with the promotion", "the request had the standby's own credential")
	unchanged, err := writer.Get(ctx, "key", client.Linearizable)
	require.NoError(t, err)
	require.Equal(t, "third", string(unchanged.Value))
	require.Contains(t, runFailingCommand(ctx, t, 1, "get", "key", "--credentials", standby.AdminDirectory, "--endpoints", node.Endpoint, "--ledger-id", getStatus(ctx, t, node).LedgerID, "--timeout", "3s"), "only with the promotion")
	require.Contains(t, runCommand(ctx, t, "standby", "status", standby.GetConfigDirectory()), "standby")

	revokedID, err := writer.RevokePrincipal(ctx, "reader")
	require.NoError(t, err)
	waitForStandby(ctx, t, revokedID, node)
	_, err = reader.Get(ctx, "key", client.Session)
	require.ErrorIs(t, err, client.ErrUnauthenticated)

	// A standby that cannot learn of revocations stops serving.
	require.NoError(t, cluster.Stop(ctx))
	waitUntil(ctx, t, "the standby is not ready", func() bool { return !getStatus(ctx, t, node).Ready })
	runFailingCommand(ctx, t, 1, "get", "key", "--min-transaction-id", first.TransactionID.String(), "--credentials", cluster.AdminDirectory, "--endpoints", node.Endpoint, "--timeout", "1s")
	runFailingCommand(ctx, t, 1, "standby", "status", standby.GetConfigDirectory())
	require.NoError(t, standby.Stop(ctx))
	chunkPaths, err := filepath.Glob(filepath.Join(cluster.Nodes[0].GetLedgerDirectory(), "*-*.chunk"))
	require.NoError(t, err)
	require.Greater(t, len(chunkPaths), 5)
	for _, path := range chunkPaths[:len(chunkPaths)-2] {
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		actual, err := os.ReadFile(filepath.Join(node.GetLedgerDirectory(), filepath.Base(path)))
		require.NoError(t, err)
		require.Equal(t, expected, actual, path)
	}
}

// countingTerminals each add 1 to their own key without pause, so a second execution or a loss changes the sums.
type countingTerminals struct {
	stop  func()
	mutex sync.Mutex
	// ids holds the acknowledged transactions of each terminal.
	ids             [][]ledger.TransactionID
	failures        [][]error
	successionCount atomic.Int64
}

func startCountingTerminals(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) *countingTerminals {
	var group sync.WaitGroup
	var isStopped atomic.Bool
	terminals := &countingTerminals{stop: func() { isStopped.Store(true); group.Wait() }, ids: make([][]ledger.TransactionID, terminalCount), failures: make([][]error, terminalCount)}
	for index := range terminalCount {
		options := cluster.GetClientOptions()
		options.Timeout, options.MembersFile = testTimeout, ""
		options.OnSuccession = func(client.Succession) { terminals.successionCount.Add(1) }
		connection := connectToCluster(t, options)
		group.Go(func() {
			for !isStopped.Load() && ctx.Err() == nil {
				result, err := connection.Add(ctx, fmt.Sprint("count/", index), client.Addition{Delta: 1})
				terminals.mutex.Lock()
				if err == nil {
					terminals.ids[index] = append(terminals.ids[index], result.TransactionID)
				} else {
					terminals.failures[index] = append(terminals.failures[index], err)
				}
				terminals.mutex.Unlock()
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	t.Cleanup(terminals.stop)
	return terminals
}

// startCountingOutbox is one more counting terminal, which appends also while no cluster serves. stop returns the ID of each entry.
func startCountingOutbox(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) (stop func() []ledger.TransactionID) {
	options := cluster.GetClientOptions()
	options.MembersFile = ""
	outbox, err := connectToCluster(t, options).OpenOutbox(t.TempDir())
	require.NoError(t, err)
	var ids []ledger.TransactionID
	var entryCount uint64
	handleResult := func(result client.OutboxResult) error {
		ids = append(ids, result.TransactionID)
		if result.Failure != nil {
			return result.Failure
		}
		return nil
	}
	runContext, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { assert.ErrorIs(t, outbox.Run(runContext, handleResult), context.Canceled) })
	group.Go(func() {
		increment := client.Write{Key: fmt.Sprint("count/", terminalCount), Add: &client.Addition{Delta: 1}}
		for err := error(nil); assert.NoError(t, err) && runContext.Err() == nil; time.Sleep(5 * time.Millisecond) {
			entryCount, err = outbox.Append(client.OutboxEntry{Transaction: client.Transaction{Writes: []client.Write{increment}}})
		}
	})
	t.Cleanup(func() { cancel(); group.Wait() })
	return func() []ledger.TransactionID {
		cancel()
		group.Wait()
		require.NoError(t, outbox.Flush(ctx, handleResult))
		require.Len(t, ids, int(entryCount))
		return ids
	}
}

// waitForWrites returns once every terminal has had count more acknowledgements.
func (c *countingTerminals) waitForWrites(ctx context.Context, t *testing.T, count int) {
	t.Helper()
	getCount := func(index int) int {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return len(c.ids[index])
	}
	var expected []int
	for index := range c.ids {
		expected = append(expected, getCount(index)+count)
	}
	for index := range c.ids {
		waitUntil(ctx, t, "each terminal writes", func() bool { return getCount(index) >= expected[index] })
	}
}

// requireCounts follows stop. It returns the acknowledged transactions that promoted has lost.
func (c *countingTerminals) requireCounts(ctx context.Context, t *testing.T, promoted *localcluster.Cluster, lastKeptID ledger.TransactionID) (lostIDs []ledger.TransactionID) {
	t.Helper()
	reader := connectToCluster(t, promoted.GetClientOptions())
	genesis, err := config.LoadGenesis(promoted.GetConfigDirectory())
	require.NoError(t, err)
	for index, ids := range c.ids {
		expected := 0
		for _, id := range ids {
			if id.Version > lastKeptID.Version && id.Term < genesis.Parent.FirstTerm {
				lostIDs = append(lostIDs, id)
			} else {
				expected++
			}
		}
		item, err := reader.Get(ctx, fmt.Sprint("count/", index))
		require.NoError(t, err)
		require.Equal(t, strconv.Itoa(expected), string(item.Value), "terminal %d, with failures %v", index, c.failures[index])
	}
	return lostIDs
}

func TestPlannedSwitchLosesNothing(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true})
	// The clients run before the cluster has a succession key.
	terminals := startCountingTerminals(ctx, t, cluster)
	terminals.waitForWrites(ctx, t, 5)
	standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 3})
	writer := connectToCluster(t, cluster.GetClientOptions())
	refused := client.Transaction{
		RequestID: client.RequestID{ClientID: "gate", Number: 1}, Conditions: []client.Condition{client.RequireExists("release")}, Writes: []client.Write{{Key: "exit"}},
	}
	_, err := writer.Commit(ctx, refused)
	require.ErrorIs(t, err, client.ErrConditionFailed)
	_, err = writer.Put(ctx, "release", nil)
	require.NoError(t, err)

	require.Contains(t, runFailingCommand(ctx, t, 1, listFailoverArguments(cluster, standby)...), "the cluster still serves")
	otherKeyPath := filepath.Join(t.TempDir(), "other.key")
	_, err = provision.LoadOrCreateSuccessionKey(otherKeyPath)
	require.NoError(t, err)
	require.Contains(t, runFailingCommand(ctx, t, 1, append(listSwitchArguments(cluster, standby), "--succession-key", otherKeyPath)...), "no signature")
	terminals.waitForWrites(ctx, t, 20)

	result := switchToStandby(ctx, t, cluster, standby)
	t.Logf("writes paused for %.2f s", result.PauseSeconds)
	terminals.waitForWrites(ctx, t, 20)
	terminals.stop()
	require.Empty(t, slices.Concat(terminals.failures...))
	require.Empty(t, terminals.requireCounts(ctx, t, standby, result.LastKeptID))
	require.EqualValues(t, terminalCount, terminals.successionCount.Load())
	_, err = writer.Commit(ctx, refused)
	require.ErrorIs(t, err, client.ErrConditionFailed, "a refused request executed in the successor")
	refused.RequestID.Number++
	_, err = writer.Commit(ctx, refused)
	require.NoError(t, err, "a chosen client ID continues")
	waitUntilSuperseded(ctx, t, cluster.Nodes...)
	require.Equal(t, result.LedgerID, switchToStandby(ctx, t, cluster, standby).LedgerID, "a second run only reports")

	// The old site becomes the standby, and takes the ledger back.
	require.NoError(t, cluster.Stop(ctx))
	authorityFlags := []string{"--ca-cert", filepath.Join(cluster.GetConfigDirectory(), "ca.crt"), "--ca-key", filepath.Join(cluster.GetConfigDirectory(), "ca.key")}
	second := startStandby(ctx, t, standby, localcluster.Options{NodeCount: 1, CreateCommand: authorityFlags})
	_, err = writer.Put(ctx, "before", nil)
	require.NoError(t, err)
	switchToStandby(ctx, t, standby, second, "--succession-key", getSuccessionKeyPath(cluster))
	_, err = writer.Put(ctx, "after", nil, client.RequireExists("before"))
	require.NoError(t, err)
	stopAndAudit(ctx, t, second)
}

func TestFenceStopsTheClusterUntilCanceled(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
	endpoint := cluster.Nodes[0].Endpoint
	fence := fmt.Sprintf(`{"successor_id":%q,"fenced":true}`, getStatus(ctx, t, standby.Nodes[0]).Standby.SuccessorID)
	require.Equal(t, 200, sendPut(ctx, t, endpoint+"/v1/succession/fence", fence))
	for range 2 {
		require.Equal(t, 503, sendPut(ctx, t, endpoint+"/v1/kv/key?timeout=1s", `"value"`))
		killNodes(t, cluster.Nodes...)
		startNodes(t, cluster.Nodes...)
		waitUntil(ctx, t, "the node reports its fence", func() bool {
			status, err := cluster.Nodes[0].GetStatus(ctx)
			return err == nil && strings.Contains(status.Detail, "fenced")
		})
	}
	arguments := listSwitchArguments(cluster, standby)
	arguments[1] = "cancel"
	runCommand(ctx, t, arguments...)
	written, err := newClient(t, endpoint).Put(ctx, "key", nil, client.RequireAbsent("key"))
	require.NoError(t, err)
	waitForStandby(ctx, t, written.TransactionID, standby.Nodes...)

	// A standby node that is down does not keep the cluster fenced.
	require.Equal(t, 200, sendPut(ctx, t, endpoint+"/v1/succession/fence", fence))
	killNodes(t, standby.Nodes...)
	require.Contains(t, runFailingCommand(ctx, t, 1, arguments...), "may still be held")
	written, err = newClient(t, endpoint).Put(ctx, "key", nil)
	require.NoError(t, err)
	startNodes(t, standby.Nodes...)
	waitForStandby(ctx, t, written.TransactionID, standby.Nodes...)

	arguments = append(listRemoveArguments(cluster, standby), "--stopped-for-good")
	require.Contains(t, runFailingCommand(ctx, t, 1, arguments...), "still runs")
	require.NoError(t, standby.Stop(ctx))
	runCommand(ctx, t, arguments...)
}

// A proxy runs the requests of a concurrent cancellation just before and just after the step that makes the fence final.
func TestCancellationThatRacesWithASwitchLosesNothing(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
	endpoint := cluster.Nodes[0].Endpoint
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	forwarder := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) }}
	cancelArguments := slices.Replace(listSwitchArguments(cluster, standby), 1, 2, "cancel")
	var finalCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // The node refuses an incomplete one.
		request.Body = io.NopCloser(bytes.NewReader(body))
		var change succession.FenceChange
		switch isFinal := json.Unmarshal(body, &change) == nil && change.FinalVersion != 0; {
		case !isFinal:
			forwarder.ServeHTTP(writer, request)
		case finalCount.Add(1) == 1:
			assert.Equal(t, 200, sendPut(ctx, t, endpoint+"/v1/succession/fence", fmt.Sprintf(`{"successor_id":%q,"fenced":false}`, change.SuccessorID)))
			assert.Equal(t, 200, sendPut(ctx, t, endpoint+"/v1/kv/confirmed", "value"))
			assert.Equal(t, 200, sendPut(ctx, t, endpoint+"/v1/succession/fence", fmt.Sprintf(`{"successor_id":%q,"fenced":true}`, change.SuccessorID)))
			forwarder.ServeHTTP(writer, request)
		default:
			// The command does not get the answer, as if it had been interrupted.
			response := httptest.NewRecorder()
			forwarder.ServeHTTP(response, request)
			assert.Equal(t, 200, response.Code)
			writer.WriteHeader(http.StatusBadRequest)
		}
	}))
	t.Cleanup(proxy.Close)
	arguments := listSwitchArguments(cluster, standby)
	arguments[len(arguments)-1] = proxy.URL
	waitUntil(ctx, t, "two switches have reached their decision", func() bool {
		require.False(t, tryJSONCommand(ctx, t, new(promotion.Result), arguments...), "a switch was completed without a final fence")
		return finalCount.Load() >= 2
	})
	output, err := exec.CommandContext(ctx, binaryPath, cancelArguments...).CombinedOutput()
	require.Error(t, err, "a cancellation lifted a final fence")
	require.Contains(t, string(output), "is decided")
	require.Equal(t, 503, sendPut(ctx, t, endpoint+"/v1/kv/late?timeout=1s", "value"))

	switchToStandby(ctx, t, cluster, standby)
	_, err = newClient(t, standby.GetEndpoints()...).Get(ctx, "confirmed")
	require.NoError(t, err)
}

// The drill of docs/guides/standby.md.
func TestDrillOfALostSite(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	environment := []string{"AWS_ACCESS_KEY_ID=" + s3test.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s3test.SecretAccessKey, "AWS_SESSION_TOKEN="}
	location := s3test.StartServer(t).GetLocation("port")
	cluster := startCluster(ctx, t, localcluster.Options{
		UseTLS: true, Environment: environment, ChunkSizeBytes: 64 << 10,
		Archive: config.ArchiveOptions{Location: location, LocalRetention: "0"},
	})
	terminals := startCountingTerminals(ctx, t, cluster)
	waitUntil(ctx, t, "the archive has a snapshot", func() bool {
		return slices.ContainsFunc(cluster.Nodes, func(node *localcluster.Node) bool { return getStatus(ctx, t, node).Archive.SnapshotVersion > 0 })
	})
	standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 3, Environment: environment})
	require.NotZero(t, getStatus(ctx, t, standby.Nodes[0]).Standby.BaseVersion)
	stopOutbox := startCountingOutbox(ctx, t, cluster)
	// One node is behind the others at the promotion, and one misses it.
	terminals.waitForWrites(ctx, t, 20)
	killNodes(t, standby.Nodes[1:]...)
	terminals.waitForWrites(ctx, t, 50)
	killNodes(t, cluster.Nodes...)
	startNodes(t, standby.Nodes[1])

	// While it was stopped, node 2 could have been promoted on another host, together with node 3.
	var result promotion.Result
	waitUntil(ctx, t, "a majority is promoted", func() bool {
		return tryJSONCommand(ctx, t, &result, append(listFailoverArguments(cluster, standby), "--confirm-never-served")...)
	})
	require.Equal(t, []ledger.NodeID{3}, result.PendingIDs)
	terminals.waitForWrites(ctx, t, 20)
	startNodes(t, standby.Nodes[2])
	waitUntil(ctx, t, "the last node is promoted", func() bool {
		return tryJSONCommand(ctx, t, &result, listFailoverArguments(cluster, standby)...) && len(result.PendingIDs) == 0
	})
	require.NoError(t, standby.WaitUntilReady(ctx))

	startNodes(t, cluster.Nodes...)
	waitUntilSuperseded(ctx, t, cluster.Nodes...)
	terminals.waitForWrites(ctx, t, 20)
	terminals.stop()
	require.Empty(t, slices.Concat(terminals.failures...))
	terminals.ids, terminals.failures = append(terminals.ids, stopOutbox()), append(terminals.failures, nil)
	lostIDs := terminals.requireCounts(ctx, t, standby, result.LastKeptID)
	t.Logf("%d acknowledged transactions were lost", len(lostIDs))
	reader := connectToCluster(t, standby.GetClientOptions())
	for _, id := range lostIDs {
		status, err := reader.GetTransactionStatus(ctx, id)
		require.NoError(t, err)
		require.Equal(t, client.StatusInvalid, status, id)
	}
	old := cluster.Nodes[0]
	if len(lostIDs) > 0 {
		waitForStandby(ctx, t, slices.MaxFunc(lostIDs, func(left, right ledger.TransactionID) int { return int(left.Version) - int(right.Version) }), old)
	}
	require.NoError(t, cluster.Stop(ctx))
	exported := runCommand(ctx, t, "audit", "export", old.GetLedgerDirectory(), "--from", fmt.Sprint(result.LastKeptID.Version+1), "--archive", location, "--s3-credentials", s3test.WriteCredentialsFile(t, s3test.SecretAccessKey))
	for _, id := range lostIDs {
		require.Contains(t, exported, strconv.Quote(id.String()))
	}

	for _, node := range standby.Nodes {
		waitUntil(ctx, t, "the successor archives its own records", func() bool {
			_, err := reader.Put(ctx, "filler", make([]byte, 8<<10))
			status := getStatus(ctx, t, node)
			return assert.NoError(t, err) && status.Archive.PrunedVersion > result.LastKeptID.Version
		})
		// The node that missed the promotion has one until it has copied the ledger.
		waitUntil(ctx, t, "the node has no alarm", func() bool { return len(getStatus(ctx, t, node).Alarms) == 0 })
	}
	history, err := reader.GetHistory(ctx, "count/0", client.HistoryOptions{Before: result.LastKeptID, Limit: 1000})
	require.NoError(t, err)
	require.NotEmpty(t, history.Entries)
	require.NoError(t, standby.Stop(ctx))
	runCommand(ctx, t, "audit", "verify", standby.Nodes[0].GetLedgerDirectory(), "--trust", standby.TrustPath, "--allow-unsigned", "--archive", location, "--s3-credentials", s3test.WriteCredentialsFile(t, s3test.SecretAccessKey))
}

// sendEntries starts to execute entries, through the open outbox if the client has one. It does not wait for the results.
func sendEntries(t *testing.T, d *driverProcess, entries ...conformance.Entry) {
	if hasOutbox(t) {
		d.appendEntries(entries...)
		d.sendCommand(flushCommand)
	} else {
		d.sendCommand(newCommit(entries...))
	}
}

func TestConformanceOfSuccession(t *testing.T) {
	runWithClientsThatHave(t, featureSuccession, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
		configuration := conformance.Configuration{Credentials: issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "gate", "--grant", "read,write")}
		d, directory, increment := startDriver(ctx, t, program, configuration), t.TempDir(), formatEntry(`{"writes":[{"key":"count","add":1}]}`)
		var image []byte
		firstCommand := newCommit(increment, increment)
		if hasOutbox(t) {
			d.openOutbox(directory)
			d.appendEntries(increment, increment)
			image, firstCommand = readOutboxLog(t, directory), flushCommand
		}
		kept := d.runCommand(firstCommand)
		keptID, err := ledger.ParseTransactionID(kept[1].TransactionID)
		require.NoError(t, err)
		waitForStandby(ctx, t, keptID, standby.Nodes...)
		killNodes(t, standby.Nodes...)
		lost := d.putValue("lost", []byte("value"))
		killNodes(t, cluster.Nodes...)
		startNodes(t, standby.Nodes...)

		// The batch is on its way to the lost cluster when the standby is promoted.
		sendEntries(t, d, increment, increment)
		waitUntil(ctx, t, "the standby is promoted", func() bool {
			return tryJSONCommand(ctx, t, new(promotion.Result), listFailoverArguments(cluster, standby)...)
		})
		for _, expected := range []int64{3, 4} {
			message := d.readMessage()
			require.Equal(t, map[string]int64{"count": expected}, message.Sums, "%+v", message)
		}
		require.Equal(t, conformance.Message{Done: true}, d.readMessage())
		for _, isSession := range []bool{true, false} {
			require.Empty(t, d.runCommand(conformance.Command{Operation: conformance.Get, Key: lost.Key, Session: isSession}))
		}
		_, completion := d.tryCommand(conformance.Command{Operation: conformance.Watch, Position: lost.TransactionID, Number: 1})
		require.Equal(t, "transaction_invalid", completion.Code, "a watch continued after a lost transaction")
		require.Equal(t, standby.GetEndpoints(), d.getEndpoints())
		d.stopProcess()

		// A restarted client does not go back, although only the old cluster runs and has not heard of its successor.
		killNodes(t, standby.Nodes...)
		startNodes(t, cluster.Nodes...)
		require.NoError(t, cluster.WaitUntilReady(ctx))
		configuration.TimeoutSeconds = 1
		d = startDriver(ctx, t, program, configuration)
		_, completion = d.tryCommand(newCommit(increment))
		require.Equal(t, "not_submitted", completion.Outcome, "the client returned to the predecessor")
		d.killProcess()

		if !hasOutbox(t) {
			return
		}
		startNodes(t, standby.Nodes...)
		waitUntilSuperseded(ctx, t, cluster.Nodes...)
		configuration.TimeoutSeconds = 0
		d = startDriver(ctx, t, program, configuration).restoreOutbox(directory, image)
		require.Equal(t, kept, d.runCommand(flushCommand), "entries executed again")
	})
}

// No attempt times out, so the client must suspect a succession while it waits.
func TestConformanceOfSuccessionOfASilentCluster(t *testing.T) {
	runWithClientsThatHave(t, featureSuccession, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true})
		standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
		var drivers []*driverProcess
		for _, name := range []string{"caller", "scanner"} {
			credentials := issueTerminalCredentials(ctx, t, cluster.AdminDirectory, name, "--grant", "read,write")
			drivers = append(drivers, startDriver(ctx, t, program, conformance.Configuration{Credentials: credentials, AttemptTimeoutSeconds: 3600, TimeoutSeconds: 30}))
			// Concurrent calls leave idle connections, and closing one must not wait for its silent node.
			drivers[len(drivers)-1].runCommand(conformance.Command{Operation: conformance.Update, Key: name, Number: 6})
			id, err := ledger.ParseTransactionID(drivers[len(drivers)-1].putValue(name, []byte("0")).TransactionID)
			require.NoError(t, err)
			waitForStandby(ctx, t, id, standby.Nodes...)
		}
		for _, node := range cluster.Nodes {
			require.NoError(t, node.Pause())
		}
		drivers[0].sendCommand(newCommit(formatEntry(`{"writes":[{"key":"caller","add":1}]}`)))
		if hasOutbox(t) {
			drivers[1].openOutbox(t.TempDir())
		}
		sendEntries(t, drivers[1], formatEntry(`{"writes":[{"key":"scanner","add":1}]}`))
		runCommand(ctx, t, listFailoverArguments(cluster, standby)...)
		for index, key := range []string{"caller", "scanner"} {
			message := drivers[index].readMessage()
			require.Equal(t, map[string]int64{key: 1}, message.Sums, "the client did not leave a silent cluster: %s", message.Error)
		}
	})
}

// After a planned switch, every terminal asks the old nodes for the statement at once.
func TestConformanceOfSuccessionOfABusyCluster(t *testing.T) {
	runWithClientsThatHave(t, featureSuccession, func(ctx context.Context, t *testing.T, program []string) {
		key, successorID := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), strings.Repeat("b", 32)
		commitWrite := func(writer http.ResponseWriter, request *http.Request, ledgerID, id string) {
			writer.Header().Set("Ledger-Id", ledgerID)
			writer.Header().Set("Ledger-Members", "1.0 "+request.Host)
			writer.Header().Set(succession.AnnouncementHeader, succession.Announcement{Version: 1, PublicKey: succession.GetPublicKey(key)}.Format())
			fmt.Fprintf(writer, `{"status":"committed","transaction_id":%q}`, id)
		}
		next := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			commitWrite(writer, request, successorID, "9.9")
		}))
		t.Cleanup(next.Close)
		statement := succession.Statement{
			PredecessorID: mockLedgerID, SuccessorID: successorID, LastKeptID: ledger.GenesisID, GenesisHash: strings.Repeat("c", 64), Addresses: []string{next.Listener.Addr().String()},
		}
		var isSuperseded atomic.Bool
		var lookupCount atomic.Int64
		old := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case !isSuperseded.Load():
				commitWrite(writer, request, mockLedgerID, "2.2")
			case request.URL.Path != succession.StatementsPath:
				http.Error(writer, `{"error":{"code":"wrong_ledger","message":"mock"},"outcome":"not_submitted"}`, http.StatusMisdirectedRequest)
			case lookupCount.Add(1) <= 2:
				<-request.Context().Done()
			case lookupCount.Load() <= 4:
				writer.WriteHeader(http.StatusServiceUnavailable)
			default:
				fmt.Fprintf(writer, `{"statements":[%q]}`, statement.Sign(key))
			}
		}))
		t.Cleanup(old.Close)
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{old.URL}})
		require.Equal(t, "2.2", d.putValue("key", nil).TransactionID)
		isSuperseded.Store(true)
		require.Equal(t, "9.9", d.putValue("key", nil).TransactionID)
	})
}

// No standby address answers, and the proxy refuses each request for the statements, as an overloaded node would.
func TestClientFollowsTheStatementInAnError(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
	target, err := url.Parse(cluster.Nodes[0].Endpoint)
	require.NoError(t, err)
	forwarder := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) }, ModifyResponse: func(response *http.Response) error {
		if announced, err := succession.ParseAnnouncement(response.Header.Get(succession.AnnouncementHeader)); err == nil {
			announced.StandbyAddresses = nil
			response.Header.Set(succession.AnnouncementHeader, announced.Format())
		}
		if response.Request.URL.Path == succession.StatementsPath {
			response.StatusCode = http.StatusForbidden
		}
		return nil
	}}
	proxy := httptest.NewServer(forwarder)
	t.Cleanup(proxy.Close)
	writer := connectToCluster(t, client.Options{Endpoints: []string{proxy.URL}})
	_, err = writer.Put(ctx, "before", nil)
	require.NoError(t, err)
	switchToStandby(ctx, t, cluster, standby)
	waitUntilSuperseded(ctx, t, cluster.Nodes...)
	_, err = writer.Put(ctx, "after", nil, client.RequireExists("before"))
	require.NoError(t, err, "the client needed a request for the statement")
}

func TestConformanceOfPlannedSwitch(t *testing.T) {
	runWithClientsThatHave(t, featureSuccession, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "gate", "--grant", "read,write")})
		watcher := startDriver(ctx, t, program, conformance.Configuration{Credentials: issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "watcher", "--grant", "read")})
		first := d.putValue("watched/1", []byte("1"))
		watcher.sendCommand(conformance.Command{Operation: conformance.Watch, Key: "watched/", Position: ledger.GenesisID.String(), Number: 2})
		require.Equal(t, first, watcher.readMessage())

		entries, sendScans := newScanEntries("scan/", 300), startScanSender(t, d)
		var results []conformance.Message
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() { switchToStandby(ctx, t, cluster, standby) })
		for _, entry := range entries {
			results = append(results, sendScans(entry)...)
			time.Sleep(5 * time.Millisecond)
		}
		for len(results) < len(entries) {
			results = append(results, d.readMessage())
		}
		group.Wait()
		requireScansInLedger(ctx, t, standby, "scan/", len(entries), results)
		require.Equal(t, d.putValue("watched/2", []byte("2")), watcher.readMessage())
	})
}

func TestDevRunsAStandby(t *testing.T) {
	t.Parallel()
	ctx, directory := newContext(t), t.TempDir()
	basePort, release, err := localcluster.ReserveBasePort(1, 51, 101, 151)
	require.NoError(t, err)
	t.Cleanup(release)
	endpoint, standbyEndpoint := fmt.Sprint("http://127.0.0.1:", basePort+1), fmt.Sprint("http://127.0.0.1:", basePort+51)
	_, stopDev := startDev(t, "--data-dir", directory, "--nodes", "1", "--base-port", strconv.Itoa(basePort), "--standby")
	runCommand(ctx, t, "put", "key", "value", "--endpoints", endpoint)
	require.Equal(t, "value", runCommand(ctx, t, "get", "key", "--endpoints", standbyEndpoint))
	waitUntil(ctx, t, "the planned switch succeeds", func() bool {
		return tryJSONCommand(ctx, t, new(promotion.Result), "standby", "promote", filepath.Join(directory, "standby"), "--cluster-dir", directory)
	})
	stopDev()
	startDev(t, "--data-dir", directory)
	runCommand(ctx, t, "delete", "key", "--if-exists", "--endpoints", standbyEndpoint)
	_, err = newClient(t, endpoint).Get(ctx, "key")
	require.True(t, errors.Is(err, client.ErrWrongLedger), err)
}

func tryJSONCommand(ctx context.Context, t *testing.T, result any, arguments ...string) bool {
	command := exec.CommandContext(ctx, binaryPath, append(arguments, "--json")...)
	command.Stderr = t.Output()
	output, err := command.Output()
	return err == nil && assert.NoError(t, json.Unmarshal(output, result))
}

func sendPut(ctx context.Context, t *testing.T, url, body string) (statusCode int) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := localcluster.NewHTTPClient(client.Options{}, false).Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

// A statement of another key moves no client and stops no node. That of a restore does both.
func TestConformanceOfSuccessionByARestore(t *testing.T) {
	runWithClientsThatHave(t, featureSuccession, func(ctx context.Context, t *testing.T, program []string) {
		cluster, location := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true}), t.TempDir()
		directory, otherKeyPath := cluster.GetConfigDirectory(), filepath.Join(t.TempDir(), "other.key")
		runCommand(ctx, t, "standby", "set-key", "--cluster-dir", directory)
		_, err := provision.LoadOrCreateSuccessionKey(otherKeyPath)
		require.NoError(t, err)
		configuration := conformance.Configuration{Credentials: issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "gate", "--grant", "read,write")}
		d := startDriver(ctx, t, program, configuration)
		kept := d.putValue("key", []byte("kept"))
		runCommand(ctx, t, listBackupArguments(cluster, location)...)
		d.putValue("key", []byte("lost"))
		d.stopProcess()
		require.NoError(t, cluster.Stop(ctx))

		for _, keyPath := range []string{otherKeyPath, getSuccessionKeyPath(cluster)} {
			restored, err := localcluster.StartSuccessor(ctx, localcluster.Options{Binary: binaryPath, Directory: t.TempDir(), NodeCount: 1, UseTLS: true, CreateCommand: []string{
				"restore", location, "--trust", cluster.TrustPath, "--succession-key", keyPath, "--ca-cert", filepath.Join(directory, "ca.crt"), "--ca-key", filepath.Join(directory, "ca.key"),
			}}, cluster.Nodes[0])
			require.NoError(t, err)
			closeRestored := sync.OnceFunc(func() { require.NoError(t, restored.Close()) })
			t.Cleanup(closeRestored)
			messages, completion := startDriver(ctx, t, program, configuration).tryCommand(conformance.Command{Operation: conformance.Get, Key: "key"})
			if keyPath == otherKeyPath {
				require.NotEmpty(t, completion.Error, "the client followed another key")
			} else {
				require.Equal(t, []conformance.Message{kept}, messages, completion.Error)
				require.Equal(t, "kept", runCommand(ctx, t, "get", "key", "--credentials", cluster.AdminDirectory))
				stopAndAudit(ctx, t, restored)
			}
			closeRestored()
		}
	})
}

func TestSuccessionNeedsTheKey(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
	node, status := cluster.Nodes[0], getStatus(ctx, t, standby.Nodes[0])
	require.Equal(t, 403, sendPut(ctx, t, standby.Nodes[0].Endpoint+"/v1/promotion/steps/hold", "{}"))
	response, err := localcluster.NewHTTPClient(client.Options{}, false).Get(standby.Nodes[0].Endpoint + "/v1/promotion/records?from=1")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, 403, response.StatusCode)
	require.NoError(t, standby.Stop(ctx))

	statement := succession.Statement{
		PredecessorID: status.LedgerID, SuccessorID: status.Standby.SuccessorID, LastKeptID: status.Committed, GenesisHash: strings.Repeat("b", 64), Addresses: []string{"127.0.0.1:1"},
	}
	sendStatement := func(keyPath string) int {
		key, err := provision.LoadOrCreateSuccessionKey(keyPath)
		require.NoError(t, err)
		return sendPut(ctx, t, node.Endpoint+succession.StatementsPath, fmt.Sprintf(`{"statement":%q}`, statement.Sign(key)))
	}
	require.Equal(t, 400, sendStatement(filepath.Join(t.TempDir(), "other.key")))
	require.Equal(t, 200, sendPut(ctx, t, node.Endpoint+"/v1/kv/key", "value"))
	require.Equal(t, 200, sendStatement(getSuccessionKeyPath(cluster)))
	require.Equal(t, 421, sendPut(ctx, t, node.Endpoint+"/v1/kv/key", "value"))
	killNodes(t, node)
	startNodes(t, node)
	waitUntil(ctx, t, "the node has started", func() bool {
		status, err := node.GetStatus(ctx)
		return err == nil && (status.Ready || status.Successor != nil)
	})
	require.Equal(t, 421, sendPut(ctx, t, node.Endpoint+"/v1/kv/key", "value"), "a restart forgot the successor")
}

// The command and the standby's nodes are killed at random points of a planned switch, after the cluster has replaced its only member.
func TestInterruptedSwitchCompletes(t *testing.T) {
	t.Parallel()
	ctx, seed := newContext(t), rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 3})
	terminals := startCountingTerminals(ctx, t, cluster)
	added, err := cluster.AddMember(ctx, 0)
	require.NoError(t, err)
	startNodes(t, added)
	admin := connectToCluster(t, cluster.GetClientOptions())
	waitUntil(ctx, t, "the first member is removed", func() bool {
		_, err := admin.RemoveMember(ctx, 1)
		return err == nil
	})
	terminals.waitForWrites(ctx, t, 150)
	waitForStandby(ctx, t, getStatus(ctx, t, added).Committed, standby.Nodes...)
	require.NoError(t, cluster.DiscardNode(cluster.Nodes[0]))

	for attempt, isComplete := 1, false; !isComplete; attempt++ {
		attemptContext, cancel := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(attempt)*int64(100*time.Millisecond))))
		var result promotion.Result
		isComplete = tryJSONCommand(attemptContext, t, &result, listSwitchArguments(cluster, standby)...) && len(result.PendingIDs) == 0
		cancel()
		require.NoError(t, ctx.Err())
		if node := standby.Nodes[random.IntN(len(standby.Nodes))]; !isComplete && attempt < 20 {
			killNodes(t, node)
			startNodes(t, node)
		}
	}
	result := switchToStandby(ctx, t, cluster, standby)
	terminals.waitForWrites(ctx, t, 20)
	terminals.stop()
	require.Empty(t, slices.Concat(terminals.failures...))
	require.Empty(t, terminals.requireCounts(ctx, t, standby, result.LastKeptID))
	stopAndAudit(ctx, t, standby)
}

// The terminal sends no request between the creation of the standby and the end of the switch.
func TestConformanceOfSuccessionOfAnIdleTerminal(t *testing.T) {
	runWithClientsThatHave(t, featureSuccession, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
		configuration := conformance.Configuration{Credentials: issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "gate", "--grant", "read,write")}
		runTerminal := func() {
			d := startDriver(ctx, t, program, configuration)
			d.putValue("key", nil)
			d.stopProcess()
		}
		runTerminal()
		saved, err := os.ReadFile(filepath.Join(configuration.Credentials, "discovered.json"))
		require.NoError(t, err)
		require.Regexp(t, `"addresses": ?\["`, string(saved))
		switchToStandby(ctx, t, cluster, standby)
		waitUntilSuperseded(ctx, t, cluster.Nodes...)
		runTerminal()
		require.NoError(t, cluster.Stop(ctx))
		runTerminal()
	})
}

// Neither standby can learn of the other's promotion, because only one runs at a time.
func TestOnlyTheOldestStandbyReplacesALostCluster(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	var standbys []*localcluster.Cluster
	for range 3 {
		standbys = append(standbys, startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1}))
	}
	removed, oldest, newest := standbys[0], standbys[1], standbys[2]
	require.NoError(t, removed.Stop(ctx))
	runCommand(ctx, t, append(listRemoveArguments(cluster, removed), "--stopped-for-good")...)
	written, err := newClient(t, cluster.GetEndpoints()...).Put(ctx, "key", nil)
	require.NoError(t, err)
	waitForStandby(ctx, t, written.TransactionID, oldest.Nodes[0], newest.Nodes[0])
	killNodes(t, cluster.Nodes[0], newest.Nodes[0])
	waitUntil(ctx, t, "the oldest standby is promoted", func() bool {
		return tryJSONCommand(ctx, t, new(promotion.Result), listFailoverArguments(cluster, oldest)...)
	})

	killNodes(t, oldest.Nodes...)
	startNodes(t, newest.Nodes...)
	waitUntil(ctx, t, "the newest standby is refused for its age", func() bool {
		output, err := exec.CommandContext(ctx, binaryPath, listFailoverArguments(cluster, newest)...).CombinedOutput()
		require.Error(t, err, "a second standby was promoted")
		return strings.Contains(string(output), "not the oldest")
	})
	runCommand(ctx, t, append(listFailoverArguments(cluster, newest), "--other-standbys-stopped")...)
}

// The oldest standby is down, so it would miss a fence or its own removal, and accept a failover later.
func TestNoStandbyOvertakesTheOldestWithoutConfirmation(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	var standbys []*localcluster.Cluster
	for range 3 {
		standbys = append(standbys, startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1}))
	}
	oldest, middle, newest := standbys[0], standbys[1], standbys[2]
	killNodes(t, oldest.Nodes...)
	requireRefusal := func(expectedMessage, failure string, arguments ...string) {
		t.Helper()
		output, err := exec.CommandContext(ctx, binaryPath, arguments...).CombinedOutput()
		require.Error(t, err, failure)
		require.Contains(t, string(output), expectedMessage, failure)
		require.NotContains(t, string(output), "Fenced", "a switch that must be refused has paused the writes")
	}
	requireRefusal("not the oldest", "a planned switch overtook the oldest standby", listSwitchArguments(cluster, middle)...)
	requireRefusal("--stopped-for-good", "an unreachable standby was removed without confirmation", listRemoveArguments(cluster, oldest)...)
	initArguments := []string{
		"standby", "init", "--cluster-dir", cluster.GetConfigDirectory(), "--endpoints", cluster.Nodes[0].Endpoint, "--output-dir", filepath.Join(t.TempDir(), "standby"),
		"--member", "1,127.0.0.1:1," + strings.TrimPrefix(oldest.Nodes[0].Endpoint, "http://"),
	}
	requireRefusal("registered for another standby", "two standbys share the oldest address", initArguments...)

	runCommand(ctx, t, append(listRemoveArguments(cluster, oldest), "--stopped-for-good")...)
	runCommand(ctx, t, initArguments...)
	initArguments[slices.Index(initArguments, "--output-dir")+1] += "-again"
	runCommand(ctx, t, append(initArguments, "--other-standbys-stopped")...)
	killNodes(t, middle.Nodes...)
	requireRefusal("not the oldest", "a planned switch overtook the next standby in age", listSwitchArguments(cluster, newest)...)
	writer := newClient(t, cluster.GetEndpoints()...)
	_, err := writer.Put(ctx, "before", nil)
	require.NoError(t, err)
	switchToStandby(ctx, t, cluster, newest, "--other-standbys-stopped")
	_, err = newClient(t, newest.GetEndpoints()...).Put(ctx, "after", nil, client.RequireExists("before"))
	require.NoError(t, err)
}

// The oldest standby has the fence of a switch to another one, and cannot learn whether that switch was completed.
func TestFenceForAnotherStandbyRefusesAFailover(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	oldest, newest := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1}), startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
	fence := fmt.Sprintf(`{"successor_id":%q,"fenced":true}`, getStatus(ctx, t, newest.Nodes[0]).Standby.SuccessorID)
	require.Equal(t, 200, sendPut(ctx, t, cluster.Nodes[0].Endpoint+"/v1/succession/fence", fence))
	waitForStandby(ctx, t, getStatus(ctx, t, cluster.Nodes[0]).Committed, oldest.Nodes...)
	killNodes(t, cluster.Nodes[0], newest.Nodes[0])
	waitUntil(ctx, t, "the oldest standby is refused for the fence", func() bool {
		output, err := exec.CommandContext(ctx, binaryPath, listFailoverArguments(cluster, oldest)...).CombinedOutput()
		require.Error(t, err, "a standby was promoted beside the target of a planned switch")
		return strings.Contains(string(output), "fenced for a switch")
	})
	runCommand(ctx, t, append(listFailoverArguments(cluster, oldest), "--other-standbys-stopped")...)
}

func TestUnsafePromotionsAreRefused(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	first, second := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1}), startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
	writer := newClient(t, cluster.GetEndpoints()...)
	written, err := writer.Put(ctx, "key", []byte("value"))
	require.NoError(t, err)
	waitForStandby(ctx, t, written.TransactionID, first.Nodes[0], second.Nodes[0])

	// A signed promotion that no node has accepted, as release 0.3.0 left it after a cancellation.
	genesis, err := config.LoadGenesis(cluster.GetConfigDirectory())
	require.NoError(t, err)
	key, err := provision.LoadSuccessionKey(getSuccessionKeyPath(cluster))
	require.NoError(t, err)
	nodeConfig, err := config.Load(config.GetConfigPath(first.GetConfigDirectory(), 1))
	require.NoError(t, err)
	successor := *nodeConfig.Standby.Successor
	successor.Parent = &ledger.Parent{
		LedgerID: genesis.LedgerID, TransactionID: written.TransactionID, TreeRoot: strings.Repeat("a", 64), StateDigest: strings.Repeat("a", 64), FirstTerm: 1 << 30, Genesis: genesis,
	}
	decision, err := json.Marshal(map[string]any{"promotion": map[string]any{
		"genesis": successor, "state_id": "canceled", "statement": succession.NewStatement(genesis.LedgerID, &successor, []string{"127.0.0.1:1"}).Sign(key),
	}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(first.GetConfigDirectory(), "promotion.json"), decision, 0o600))

	_, err = writer.Put(ctx, "key", nil)
	require.NoError(t, err)

	result := switchToStandby(ctx, t, cluster, first)
	require.Greater(t, result.LastKeptID.Version, written.TransactionID.Version, "the switch completed a canceled promotion")
	// The decision of a run that was overtaken must not replace trust.json.
	expectedGenesis, err := config.LoadGenesis(first.GetConfigDirectory())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(first.GetConfigDirectory(), "promotion.json"), decision, 0o600))
	require.Equal(t, result.LastKeptID, switchToStandby(ctx, t, cluster, first).LastKeptID)
	actualGenesis, err := config.LoadGenesis(first.GetConfigDirectory())
	require.NoError(t, err)
	require.Equal(t, expectedGenesis.ComputeHash(), actualGenesis.ComputeHash())
	waitUntilSuperseded(ctx, t, second.Nodes...)
	require.Contains(t, runFailingCommand(ctx, t, 1, listFailoverArguments(cluster, second)...), "already has the successor")
}
