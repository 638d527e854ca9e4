//go:build process

package tests

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// This file writes and checks the parts of a release's fixture that came with release 0.3.0.

// Entry N of each outbox in a fixture adds 1 to a key of its own. The entries through the first count are acknowledged,
// those through the second have committed through a copy of the directory, and the rest are of a second opening.
const (
	releaseAcknowledgedCount = 2
	releaseExecutedCount     = 12
	releaseEntryCount        = 15
)

// releaseExchange is a request without a client library, and its first results.
type releaseExchange struct {
	Principal string       `json:"principal"`
	Path      string       `json:"path"`
	Body      string       `json:"body"`
	Headers   []string     `json:"headers,omitempty"`
	Results   []wireResult `json:"results"`
}

// releaseSettings is the replicated state of cluster version 3 that is not a key.
type releaseSettings struct {
	Rules     client.RuleSet   `json:"rules"`
	Retention client.Retention `json:"retention"`
	// TimeBounds has the time bound of each write of "hold/C1/customs".
	TimeBounds []time.Duration `json:"time_bounds"`
}

var afterPattern = regexp.MustCompile(`"after":"\d+",`)

func (e releaseExchange) sendRequest(ctx context.Context, t *testing.T, c *localcluster.Cluster, directory string) []wireResult {
	credentials, err := client.LoadCredentials(filepath.Join(directory, e.Principal))
	require.NoError(t, err)
	options := c.GetClientOptions()
	options.Token = credentials.Token
	wire, body := newWireClient(ctx, t, options, c.Nodes[0]), e.Body
	// Until the finalize step a node refuses "after", and the clients send the request again without it.
	if afterPattern.MatchString(body) && getStatus(ctx, t, c.Nodes[0]).ClusterVersion == ledger.ClusterVersion2 {
		refusals := wire.sendLines(e.Path, body, e.Headers...)
		require.Equal(t, "upgrade_required", refusals[0].Error.Code)
		for _, refusal := range refusals {
			require.Equal(t, "not_submitted", refusal.Outcome)
		}
		body = afterPattern.ReplaceAllString(body, "")
	}
	results := wire.sendLines(e.Path, body, e.Headers...)
	for index := range min(len(results), len(e.Results)) {
		// The fixtures through release 0.3.0 do not record this field.
		if e.Results[index].Outcome == "" {
			results[index].Outcome = ""
		}
	}
	return results
}

// releaseWriter sends exchanges to the cluster of a fixture, and records them.
type releaseWriter struct {
	cluster   *localcluster.Cluster
	directory string
	answers   *releaseAnswers
}

func (w releaseWriter) recordExchange(ctx context.Context, t *testing.T, exchange releaseExchange, expectedCodes ...string) {
	exchange.Results = exchange.sendRequest(ctx, t, w.cluster, w.directory)
	require.Equal(t, expectedCodes, listCodes(exchange.Results), exchange.Body)
	w.answers.Exchanges = append(w.answers.Exchanges, exchange)
}

// sendLegacyEntry sends an entry as an outbox of release 0.2.0 does.
func (w releaseWriter) sendLegacyEntry(ctx context.Context, t *testing.T, principal string) {
	ledgerID, index := getLedgerID(t, w.cluster), len(w.answers.Exchanges)
	line, headers := formatOutboxEntry("abcdefghijklmnop", index, getOutboxNumber(time.Now())+uint64(index), ledgerID, ledgerID)
	w.recordExchange(ctx, t, releaseExchange{Principal: principal, Path: streamPath, Body: line, Headers: headers}, "")
}

func (w releaseWriter) sendSessionRequests(ctx context.Context, t *testing.T) {
	ledgerID := getLedgerID(t, w.cluster)
	w.recordExchange(ctx, t, releaseExchange{Principal: "gate", Path: streamPath, Body: formatOrderedAddition(2, 0, ledgerID) + formatOrderedAddition(4, 2, ledgerID)}, "", "")
}

// writeVersion3State follows sendLegacyEntry and sendSessionRequests.
func (w releaseWriter) writeVersion3State(ctx context.Context, t *testing.T, runAsAdmin func(arguments ...string) string) {
	send := func(principal, body, expectedCode string, headers ...string) {
		w.recordExchange(ctx, t, releaseExchange{Principal: principal, Path: transactionsPath, Body: body, Headers: headers}, expectedCode)
	}
	w.sendLegacyEntry(ctx, t, "gate")
	w.sendLegacyEntry(ctx, t, "crane")
	send("crane", formatOrderedAddition(3, 0, getLedgerID(t, w.cluster)), "request_superseded")
	send("gate", formatAddition("keyed", ""), "", "Idempotency-Key", "key-1")

	runAsAdmin("principal", "add", "creator", "--grant", "create:event/", "--output-dir", filepath.Join(w.directory, "creator"))
	runAsAdmin("rule", "add", "customs-hold", "--write", "cargo/{id}", "--requires-absent", "hold/{id}/")
	runAsAdmin("retention", "set", "event/", "1s", "--confirm", "event/")
	runAsAdmin("retention", "set", "seal/", "36525d", "--confirm", "seal/")
	const write = `{"client_id":%q,"request_number":1,"conditions":[%s],"writes":[{"key":%q,"value":"v"}]}`
	send("gate", fmt.Sprintf(write, "hold", "", "hold/C1/customs"), "")
	send("gate", fmt.Sprintf(write, "held", "", "cargo/C1"), "rule_violated")
	send("gate", fmt.Sprintf(write, "seal", `{"prefix":"hold/C1/","exists":true}`, "seal/C1"), "")
	admin := connectToCluster(t, w.cluster.GetClientOptions())
	waitUntil(ctx, t, "the policies have no backlog", func() bool {
		retention, err := admin.GetRetention(ctx)
		return err == nil && !retention.Policies[0].HasBacklog && !retention.Policies[1].HasBacklog
	})
	send("creator", fmt.Sprintf(write, "event", "", "event/1"), "")
	waitUntil(ctx, t, "the event has expired", func() bool {
		retention, err := admin.GetRetention(ctx)
		return err == nil && retention.Policies[0].ExpiredThrough > 0
	})
	w.answers.Settings = readReleaseSettings(ctx, t, admin)
	require.NotZero(t, w.answers.Settings.TimeBounds[0])
}

func readReleaseSettings(ctx context.Context, t *testing.T, admin *client.Client) *releaseSettings {
	rules, err := admin.GetRules(ctx)
	require.NoError(t, err)
	retention, err := admin.GetRetention(ctx)
	require.NoError(t, err)
	settings := &releaseSettings{Rules: rules, Retention: retention}
	for entry, err := range admin.IterateHistory(ctx, "hold/C1/customs", client.HistoryOptions{}) {
		require.NoError(t, err)
		settings.TimeBounds = append(settings.TimeBounds, entry.TimeBound)
	}
	return settings
}

// requireReleaseExchanges requires that each request, sent again, has its first results.
func requireReleaseExchanges(ctx context.Context, t *testing.T, c *localcluster.Cluster, directory string, answers releaseAnswers) {
	for _, exchange := range answers.Exchanges {
		require.Equal(t, exchange.Results, exchange.sendRequest(ctx, t, c, directory), exchange.Body)
	}
}

func requireReleaseSettings(ctx context.Context, t *testing.T, c *localcluster.Cluster, expected *releaseSettings) {
	admin := connectToCluster(t, c.GetClientOptions())
	require.Equal(t, expected, readReleaseSettings(ctx, t, admin))
	_, err := admin.Get(ctx, "event/1")
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = admin.Get(ctx, "seal/C1")
	require.NoError(t, err)
	_, err = admin.Put(ctx, "cargo/C1", nil)
	require.ErrorIs(t, err, client.ErrRuleViolated)
	members, err := admin.ListMembers(ctx)
	require.NoError(t, err)
	require.Len(t, members.FirstHeldVersions, releaseNodeCount)
}

func startReleaseDriver(ctx context.Context, t *testing.T, c *localcluster.Cluster, language, outboxDirectory string) *driverProcess {
	d := startDriver(ctx, t, getDriverCommand(t, language), conformance.Configuration{Credentials: c.AdminDirectory, Endpoints: c.GetEndpoints()})
	d.openOutbox(outboxDirectory)
	return d
}

func copyOutbox(t *testing.T, directory string) string {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(directory)))
	return copied
}

// writeOutboxes leaves one outbox of each client in the directory "outboxes".
func (w releaseWriter) writeOutboxes(ctx context.Context, t *testing.T) {
	for _, language := range listDriverLanguages(featureOutbox) {
		directory := filepath.Join(w.directory, "outboxes", language)
		require.NoError(t, os.MkdirAll(directory, 0o700))
		appendEntries := func(d *driverProcess, count int) {
			for range count {
				d.appendEntries(formatEntry(`{"writes":[{"key":"count/%s","add":1}]}`, language))
			}
		}
		d := startReleaseDriver(ctx, t, w.cluster, language, directory)
		appendEntries(d, releaseAcknowledgedCount)
		d.runCommand(flushCommand)
		appendEntries(d, releaseExecutedCount-releaseAcknowledgedCount)
		d.killProcess()
		d = startReleaseDriver(ctx, t, w.cluster, language, copyOutbox(t, directory))
		d.runCommand(flushCommand)
		d.killProcess()
		d = startReleaseDriver(ctx, t, w.cluster, language, directory)
		appendEntries(d, releaseEntryCount-releaseExecutedCount)
		d.killProcess()
	}
}

// requireReleaseOutboxes lets each client send a copy of each client's outbox.
func requireReleaseOutboxes(ctx context.Context, t *testing.T, c *localcluster.Cluster, directory string) {
	writers, _ := os.ReadDir(filepath.Join(directory, "outboxes")) // Earlier fixtures have none.
	for _, writer := range writers {
		for _, language := range listDriverLanguages(featureOutbox) {
			t.Run(writer.Name()+" outbox, "+language+" client", func(t *testing.T) {
				results := startReleaseDriver(ctx, t, c, language, copyOutbox(t, filepath.Join(directory, "outboxes", writer.Name()))).runCommand(flushCommand)
				require.Len(t, results, releaseEntryCount-releaseAcknowledgedCount)
				for index, result := range results {
					require.Equal(t, map[string]int64{"count/" + writer.Name(): int64(releaseAcknowledgedCount + index + 1)}, result.Sums)
				}
			})
		}
	}
}
