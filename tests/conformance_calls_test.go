//go:build process

package tests

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestPythonClientUnitTests(t *testing.T) {
	t.Parallel()
	program := getPythonCommand(t, "-m", "unittest", "discover", "-s", "../python/tests")
	output, err := exec.CommandContext(newContext(t), program[0], program[1:]...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `Ran [1-9]\d* tests`, string(output))
}

func TestConformanceOfReadsAndWrites(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		credentials := issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "gate", "--certificate", "--grant", "read,write")
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: credentials})

		for key, value := range map[string][]byte{
			"a//b/../c+d e?f#g%2F": []byte("text\n\"\u2028"), "..": nil, "Göteborg/🚢\x00": {0xff, 0}, "large": bytes.Repeat([]byte{0xfe}, 1<<20),
		} {
			expected := []conformance.Message{d.putValue(key, value)}
			for _, operation := range []conformance.Operation{conformance.Get, conformance.Scan, conformance.History} {
				require.Equal(t, expected, d.runCommand(conformance.Command{Operation: operation, Key: key}), "%s %q", operation, key)
			}
			require.Equal(t, expected, d.runCommand(conformance.Command{Operation: conformance.Watch, Key: key, Position: "1.1", Number: 1}))
		}

		var items, history []conformance.Message
		for index := range 130 {
			items = append(items, d.putValue(fmt.Sprintf("yard/%03d", index), []byte("stored")))
			history = slices.Insert(history, 0, d.putValue("crane", fmt.Append(nil, index)))
		}
		require.Equal(t, items, d.runCommand(conformance.Command{Operation: conformance.Scan, Key: "yard/"}))
		require.Equal(t, items[:111], d.runCommand(conformance.Command{Operation: conformance.Scan, Key: "yard/", Position: items[110].TransactionID}))
		require.Equal(t, history[6:], d.runCommand(conformance.Command{Operation: conformance.History, Key: "crane", Position: history[5].TransactionID}))
		require.Equal(t, history[5:6], d.runCommand(conformance.Command{Operation: conformance.Get, Key: "crane", Position: history[5].TransactionID}))

		const conditionalDelete = `{"conditions":[{"key":%[1]q,%[2]s}],"writes":[{"key":%[1]q,"delete":true}]}`
		for _, condition := range []string{`"exists":false`, `"value":"other"`, `"transaction_id":"1.1"`} {
			d.requireFailure(newCommit(formatEntry(conditionalDelete, "crane", condition)), "condition_failed", "refused")
		}
		for index, condition := range []string{fmt.Sprintf(`"transaction_id":%q`, items[0].TransactionID), `"exists":true`, `"value":"stored"`} {
			key := items[index].Key
			deletion := conformance.Message{Key: key, Delete: true, TransactionID: d.runCommand(newCommit(formatEntry(conditionalDelete, key, condition)))[0].TransactionID}
			require.Empty(t, d.runCommand(conformance.Command{Operation: conformance.Get, Key: key}))
			require.Equal(t, []conformance.Message{deletion, items[index]}, d.runCommand(conformance.Command{Operation: conformance.History, Key: key}))
		}
		d.requireFailure(newCommit(newPutEntry("huge", make([]byte, 1<<20+1))), "too_large", "refused")
		d.runCommand(conformance.Command{Operation: conformance.Update, Key: "shared", Number: 16})
		require.Len(t, d.runCommand(conformance.Command{Operation: conformance.Get, Key: "shared"})[0].Value, 16)

		receipt := d.runCommand(conformance.Command{Operation: conformance.GetReceipt, Position: items[0].TransactionID})[0].Value
		runWithInput(ctx, t, 0, bytes.NewReader(receipt), "receipt", "verify", "-", "--trust", cluster.TrustPath)
		runCommand(ctx, t, "principal", "revoke", "gate", "--credentials", cluster.AdminDirectory)
		d.requireFailure(newCommit(newPutEntry("late", nil)), "unauthenticated", "not_submitted")
	})
}

// No attempt times out here, so only a hedge can complete a call to a paused node.
func TestConformanceOfHedgingAndWatches(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true})
		for _, fault := range []struct{ isLeader, isPause bool }{{true, true}, {false, true}, {true, false}} {
			node, err := cluster.WaitForLeader(ctx)
			require.NoError(t, err)
			if !fault.isLeader {
				node = cluster.GetNode(node.ID%3 + 1)
			}
			configuration := conformance.Configuration{Credentials: cluster.AdminDirectory, PreferredEndpoint: node.Endpoint, AttemptTimeoutSeconds: 3600}
			writer, watcher, key := startDriver(ctx, t, program, configuration), startDriver(ctx, t, program, configuration), fmt.Sprint(fault)
			watcher.sendCommand(conformance.Command{Operation: conformance.Watch, Key: key, Position: "1.1", Number: 21})
			writeAndWatch := func(count int) {
				for index := range count {
					require.Equal(t, writer.putValue(key, fmt.Append(nil, index)), watcher.readMessage())
				}
			}
			writeAndWatch(1)
			startFault, endFault := node.Kill, node.Start
			if fault.isPause {
				startFault, endFault = node.Pause, node.Resume
			}
			require.NoError(t, startFault())
			writeAndWatch(10)
			require.NoError(t, endFault())
			require.NoError(t, cluster.WaitUntilReady(ctx))
			// A second execution of the copy that the paused node held would be an extra event.
			writeAndWatch(10)
		}
	})
}

func TestConformanceOfSessionReads(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseProxies: true})
		stale, current := cluster.Nodes[0], cluster.Nodes[1]
		gateway := startGateway(t, current.Endpoint)
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{gateway.url}})
		sessionRead := conformance.Command{Operation: conformance.Get, Key: "key", Session: true}
		first := d.putValue("key", []byte("first"))
		_, err := cluster.WaitUntilConverged(ctx)
		require.NoError(t, err)

		cluster.Network.GetBoundaryLinks(stale.ID).Cut()
		gateway.upstream.Store(&stale.Endpoint)
		require.Equal(t, []conformance.Message{first}, d.runCommand(sessionRead), "a node answers without a majority")

		gateway.upstream.Store(&current.Endpoint)
		second := d.putValue("key", []byte("second"))
		gateway.upstream.Store(&stale.Endpoint)
		requestCount := gateway.requestCount.Load()
		d.sendCommand(sessionRead)
		waitUntil(ctx, t, "the read is sent", func() bool { return gateway.requestCount.Load() > requestCount })
		_, err = newClient(t, current.Endpoint).Put(ctx, "other", nil)
		require.NoError(t, err)
		cluster.Network.GetAllLinks().Heal()
		require.Equal(t, second, d.readMessage())
	})
}

func TestConformanceOfOutcomesAfterATimeout(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		addresses, release, err := localcluster.ReserveAddresses(1)
		require.NoError(t, err)
		defer release()
		closedEndpoint := "http://" + addresses[0]
		// A client sends no write before its first response.
		failingOnWrites := startMockLedger(t, mockLedgerID, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) })
		for endpoint, expected := range map[string]string{closedEndpoint: "not_submitted", failingOnWrites: "unknown"} {
			credentials := t.TempDir()
			for name, content := range map[string]string{"endpoints": endpoint, "ledger_id": mockLedgerID} {
				require.NoError(t, os.WriteFile(filepath.Join(credentials, name), []byte(content), 0o600))
			}
			d := startDriver(ctx, t, program, conformance.Configuration{Credentials: credentials, TimeoutSeconds: 2})
			d.requireFailure(newCommit(newPutEntry("key", nil)), "timeout", expected)
		}

		// After a first response, the write's own attempts find the port closed.
		stopped := startMockMember(t, "")
		stopped.Config.SetKeepAlivesEnabled(false)
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{stopped.URL}, TimeoutSeconds: 2})
		d.putValue("key", nil)
		stopped.Close()
		// A child process that another test has forked shares the listener until its exec.
		waitUntil(ctx, t, "the port is closed", func() bool {
			socket, err := net.Dial("tcp", stopped.Listener.Addr().String())
			if err == nil {
				require.NoError(t, socket.Close())
			}
			return err != nil
		})
		d.requireFailure(newCommit(newPutEntry("key", nil)), "timeout", "not_submitted")
	})
}

func TestConformanceOfCounters(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		// A float64 cannot represent it.
		const initial = 1<<53 + 1
		gateway, directory := startGateway(t, startCluster(ctx, t, localcluster.Options{NodeCount: 1}).Nodes[0].Endpoint), t.TempDir()
		configuration := conformance.Configuration{Endpoints: []string{gateway.url}}
		newAddition := func(key string, delta int64) conformance.Entry {
			return formatEntry(`{"writes":[{"key":%q,"add":%d,"min":0,"max":%d}]}`, key, delta, int64(initial+2))
		}
		d := startDriver(ctx, t, program, configuration)
		require.Equal(t, map[string]int64{"count": initial}, d.runCommand(newCommit(newAddition("count", initial)))[0].Sums)
		d.requireFailure(newCommit(newAddition("absent", -1)), "out_of_bounds", "refused")
		if !hasOutbox(t) {
			return
		}
		d.openOutbox(directory)
		d.appendEntries(newAddition("count", 2), newAddition("count", 1), newAddition("count", -4))
		gateway.crashAfterFirstBatch(d)

		d = startDriver(ctx, t, program, configuration)
		d.openOutbox(directory)
		results, history := d.runCommand(flushCommand), d.runCommand(conformance.Command{Operation: conformance.History, Key: "count"})
		require.Len(t, history, 3)
		require.Equal(t, []conformance.Message{
			{Sequence: 1, TransactionID: history[1].TransactionID, Sums: map[string]int64{"count": initial + 2}},
			{Sequence: 2, Code: "out_of_bounds", Outcome: "refused"},
			{Sequence: 3, TransactionID: history[0].TransactionID, Sums: map[string]int64{"count": initial - 2}},
		}, results)
	})
}

func TestConformanceOfTimes(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: cluster.GetEndpoints()})
		first, second, third := d.putValue("key", []byte("1")), d.putValue("key", []byte("2")), d.putValue("key", []byte("3"))
		history, err := newClient(t, cluster.GetEndpoints()...).GetHistory(ctx, "key", client.HistoryOptions{})
		require.NoError(t, err)
		secondTime := history.Entries[1].Time.In(time.FixedZone("", 5*3600+1800)).Format("2006-01-02T15:04:05.000000Z07:00")
		for operation, expected := range map[conformance.Operation]conformance.Message{
			conformance.History: first, conformance.Get: second, conformance.Scan: second, conformance.Watch: third,
		} {
			require.Equal(t, []conformance.Message{expected}, d.runCommand(conformance.Command{Operation: operation, Key: "key", Position: secondTime, Number: 1}), operation)
		}
	})
}
