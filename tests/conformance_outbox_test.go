//go:build process

package tests

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func isRefusedScan(sequence int) bool { return sequence%7 == 3 }

// newScanEntries returns entries of which any second execution is visible: most are
// unconditional, and the condition of a refused one holds once its successor has committed.
func newScanEntries(prefix string, count int) (entries []conformance.Entry) {
	for sequence := 1; sequence <= count; sequence++ {
		condition := ""
		if isRefusedScan(sequence) {
			condition = fmt.Sprintf(`{"key":"%s%d","exists":true}`, prefix, sequence+1)
		}
		entry := formatEntry(`{"conditions":[%s],"writes":[{"key":"%s%d","value":"%0128d"}]}`, condition, prefix, sequence, sequence)
		entry.Reference = strconv.Itoa(sequence)
		entries = append(entries, entry)
	}
	return entries
}

// requireScansInLedger requires that the ledger has each entry once and in order, and that results say the same.
func requireScansInLedger(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, prefix string, count int, results []conformance.Message) {
	t.Helper()
	reader := connectToCluster(t, cluster.GetClientOptions())
	last, err := reader.Put(ctx, prefix+"last", nil)
	require.NoError(t, err)
	var expectedKeys, actualKeys []string
	ids := map[string]string{}
	for event, err := range reader.Watch(ctx, client.WatchOptions{Prefix: prefix, After: ledger.GenesisID}) {
		require.NoError(t, err)
		if event.TransactionID == last.TransactionID {
			break
		}
		actualKeys, ids[event.Writes[0].Key] = append(actualKeys, event.Writes[0].Key), event.TransactionID.String()
	}
	require.Len(t, results, count)
	for sequence := 1; sequence <= count; sequence++ {
		key := fmt.Sprint(prefix, sequence)
		expected := conformance.Message{Sequence: uint64(sequence), Reference: strconv.Itoa(sequence), TransactionID: ids[key]}
		if isRefusedScan(sequence) {
			expected.Code, expected.Outcome = "condition_failed", "refused"
		} else {
			expectedKeys = append(expectedKeys, key)
		}
		require.Equal(t, expected, results[sequence-1])
	}
	require.Equal(t, expectedKeys, actualKeys)
}

// runCrashingScanner kills a scanner at random points while it appends and sends. Each restart uses the next of programs.
func runCrashingScanner(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, injectFault func(crashCount int), programs ...[]string) {
	entries, directory, random := newScanEntries("scan/", 400), t.TempDir(), rand.New(rand.NewPCG(1, 2))
	var results []conformance.Message
	recordResults := func(messages []conformance.Message) {
		for _, message := range messages {
			require.Empty(t, message.Error)
			if message.Done {
				continue
			}
			if message.Sequence == uint64(len(results)) {
				require.Equal(t, results[len(results)-1], message, "only the last result is repeated, unchanged")
			} else {
				results = append(results, message)
			}
		}
	}
	for crashCount, appendedCount := 0, 0; ; crashCount++ {
		d := startDriver(ctx, t, programs[crashCount%len(programs)], conformance.Configuration{Credentials: cluster.AdminDirectory})
		status := d.openOutbox(directory)
		require.GreaterOrEqual(t, int(status.Sequence), appendedCount, "an append that returned is durable")
		if appendedCount = int(status.Sequence); appendedCount > 0 {
			require.Equal(t, strconv.Itoa(appendedCount), status.Reference)
		}
		if appendedCount == len(entries) {
			recordResults(d.runCommand(flushCommand))
			break
		}
		recordResults(d.runCommand(conformance.Command{Operation: conformance.StartSender}))
		takeEntries := func() []conformance.Entry {
			return entries[appendedCount:min(appendedCount+1+random.IntN(12), len(entries))]
		}
		for step := range 2 + random.IntN(6) {
			if step == 1 {
				injectFault(crashCount)
			}
			next := takeEntries()
			recordResults(d.appendEntries(next...))
			appendedCount += len(next)
			time.Sleep(time.Duration(random.Int64N(int64(10 * time.Millisecond))))
		}
		d.sendCommand(conformance.Command{Operation: conformance.Append, Entries: takeEntries()})
		time.Sleep(time.Duration(random.Int64N(int64(2 * time.Millisecond))))
		recordResults(d.killProcess())
	}
	requireScansInLedger(ctx, t, cluster, "scan/", len(entries), results)
}

func TestConformanceOfOutboxUnderCrashes(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true})
		endFault := func() error { return nil }
		runCrashingScanner(ctx, t, cluster, func(crashCount int) {
			if crashCount%4 != 2 {
				return
			}
			require.NoError(t, endFault())
			require.NoError(t, cluster.WaitUntilReady(ctx))
			leader, err := cluster.WaitForLeader(ctx)
			require.NoError(t, err)
			if crashCount%8 == 2 {
				err, endFault = leader.Kill(), leader.Start
			} else {
				err, endFault = leader.Pause(), leader.Resume
			}
			require.NoError(t, err)
		}, program)
	})
}

func TestClientsShareTheOutboxFormat(t *testing.T) {
	t.Parallel()
	goDriver, pythonDriver, javaDriver, ctx := getDriverCommand(t, "go"), getDriverCommand(t, "python"), getDriverCommand(t, "java"), newContext(t)
	runCrashingScanner(ctx, t, startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true}), func(int) {}, goDriver, pythonDriver, javaDriver)
}

// deactivateClients has the effect of a day without requests: every client so far shrinks to its last outcome.
func deactivateClients(ctx context.Context, t *testing.T, endpoint string) {
	formatRequest := func(clientIndex, number int) string {
		return fmt.Sprintf(`{"client_id":"%d","request_number":%d,"conditions":[{"key":"a","exists":true}],"writes":[{"key":"a","value":""}]}`+"\n", clientIndex, number)
	}
	sendLines := func(lines string) string {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint+"/v1/transactions/stream?timeout=60s", strings.NewReader(lines))
		require.NoError(t, err)
		response, err := localcluster.NewHTTPClient(client.Options{}, false).Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		results, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return string(results)
	}
	lines := []string{formatRequest(0, 1)}
	for index := range requesttable.DefaultLimits.MaxActiveClients + 1 {
		lines = append(lines, formatRequest(index, 2))
	}
	require.Equal(t, len(lines), strings.Count(sendLines(strings.Join(lines, "")), "condition_failed"))
	waitUntil(ctx, t, "the first client is inactive", func() bool { return strings.Contains(sendLines(lines[0]), "request_expired") })
}

// The clients share the outage, which is the expensive part.
func TestConformanceOfOutboxAfterALongOutage(t *testing.T) {
	t.Parallel()
	const backlogCount = 5000
	ctx, directory, programs := newContext(t), t.TempDir(), map[string][]string{}
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: 1 << 20, SnapshotInterval: 100_000})
	for _, language := range listDriverLanguages(featureOutbox) {
		t.Run(language+"-crashes", func(t *testing.T) {
			programs[language] = getDriverCommand(t, language)
			gateway := startGateway(t, cluster.Nodes[0].Endpoint)
			configuration := conformance.Configuration{Endpoints: []string{gateway.url}}
			d := startDriver(ctx, t, programs[language], configuration)
			d.openOutbox(filepath.Join(directory, language))
			d.appendEntries(newScanEntries(language, backlogCount)...)
			_, completion := startDriver(ctx, t, programs[language], configuration).tryCommand(conformance.Command{Operation: conformance.OpenOutbox, Key: filepath.Join(directory, language)})
			require.NotEmpty(t, completion.Error, "a second process opened the outbox")
			gateway.crashAfterFirstBatch(d)
		})
	}
	deactivateClients(ctx, t, cluster.Nodes[0].Endpoint)
	for language, program := range programs {
		t.Run(language+"-resumes", func(t *testing.T) {
			gateway := startGateway(t, cluster.Nodes[0].Endpoint)
			gateway.maxBodyBytes.Store(6 << 10)
			d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{gateway.url}})
			d.openOutbox(filepath.Join(directory, language))
			d.runCommand(newCommit(slices.Repeat([]conformance.Entry{newPutEntry("newer", nil)}, 1100)...))
			requireScansInLedger(ctx, t, cluster, language, backlogCount, d.runCommand(flushCommand))
			require.Equal(t, []string{gateway.url}, d.getEndpoints(), "a client behind a proxy stays with it")
			d.killProcess()

			d = startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{gateway.url}})
			require.Equal(t, conformance.Message{Sequence: backlogCount, Reference: strconv.Itoa(backlogCount)}, d.openOutbox(filepath.Join(directory, language)))
			require.Empty(t, d.runCommand(flushCommand))
		})
	}
}

func TestConformanceOfOutboxWhenCredentialsChange(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		cluster, directory := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true}), t.TempDir()
		startTerminal := func(credentials string) *driverProcess {
			d := startDriver(ctx, t, program, conformance.Configuration{Credentials: credentials})
			d.openOutbox(directory)
			return d
		}
		gate := issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "gate", "--grant", "write:scan/")
		d := startTerminal(gate)
		d.appendEntries(newPutEntry("scan/1", nil), newPutEntry("forbidden", nil), newPutEntry("scan/3", nil))
		require.Len(t, d.requireFailure(flushCommand, "permission_denied", "unknown"), 1)
		d.killProcess()

		d = startTerminal(gate)
		_, completion := d.tryCommand(conformance.Command{Operation: conformance.Abandon, Number: 3})
		require.NotEmpty(t, completion.Error)
		require.Equal(t, []conformance.Message{{Sequence: 2, Code: "abandoned", Outcome: "unknown"}}, d.runCommand(conformance.Command{Operation: conformance.Abandon, Number: 2}))
		d.killProcess()

		// Another principal continues the batch.
		results := startTerminal(cluster.AdminDirectory).runCommand(flushCommand)
		item, err := connectToCluster(t, cluster.GetClientOptions()).Get(ctx, "scan/3")
		require.NoError(t, err)
		require.Equal(t, []conformance.Message{{Sequence: 3, TransactionID: item.TransactionID.String()}}, results)
	})
}

func TestConformanceAfterARestore(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		parent, directory, location := startCluster(ctx, t, localcluster.Options{NodeCount: 1}), t.TempDir(), t.TempDir()
		gateway := startGateway(t, parent.Nodes[0].Endpoint)
		configuration := conformance.Configuration{Endpoints: []string{gateway.url}}
		d, survivor := startDriver(ctx, t, program, configuration), startDriver(ctx, t, program, configuration)
		d.openOutbox(directory)
		d.appendEntries(newPutEntry("kept", nil), newPutEntry("discarded", nil))
		gateway.crashAfterFirstBatch(d)
		kept := survivor.runCommand(conformance.Command{Operation: conformance.Get, Key: "kept"})[0]
		_, keptVersion, _ := strings.Cut(kept.TransactionID, ".")
		runCommand(ctx, t, listBackupArguments(parent, location)...)
		child, _ := startChildCluster(ctx, t, parent, 1, "restore", location, "--to", keptVersion)
		gateway.upstream.Store(&child.Nodes[0].Endpoint)
		survivor.requireFailure(newCommit(newPutEntry("foreign", nil)), "wrong_ledger", "not_submitted")

		d = startDriver(ctx, t, program, configuration)
		d.openOutbox(directory)
		d.appendEntries(newPutEntry("unsent", nil))
		results, direct := d.runCommand(flushCommand), d.putValue("direct", nil)
		require.Len(t, results, 3)
		require.Equal(t, []conformance.Message{{Sequence: 1, TransactionID: kept.TransactionID}, {Sequence: 2, Code: "ledger_restored", Outcome: "unknown"}}, results[:2])
		require.Equal(t, []conformance.Message{direct, kept, {Key: "unsent", TransactionID: results[2].TransactionID}}, d.runCommand(conformance.Command{Operation: conformance.Scan}))
	})
}

// With its defaults, nginx uses HTTP/1.0 towards the nodes.
func TestConformanceBehindNginx(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		c := &securedCluster{t: t, ctx: ctx, Cluster: startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})}
		proxyURL, _ := c.startProxy("nginx", defaultNginxConfiguration, slices.Repeat(c.GetEndpoints(), 3))
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: c.AdminDirectory, Endpoints: []string{proxyURL}})
		d.openOutbox(t.TempDir())
		d.appendEntries(newScanEntries("scan/", 65)...)
		requireScansInLedger(ctx, t, c.Cluster, "scan/", 65, d.runCommand(flushCommand))
		require.Len(t, d.runCommand(conformance.Command{Operation: conformance.Watch, Key: "scan/", Position: "1.1", Number: 50}), 50)
		d.requireFailure(newCommit(newPutEntry("large", make([]byte, 1<<20))), "too_large", "not_submitted")
		require.Equal(t, []string{proxyURL}, d.getEndpoints())
	})
}
