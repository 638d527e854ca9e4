//go:build process

package tests

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func checkRetentionOperations(c apiChecker) {
	const change = `{"prefix": "log/", "seconds": %d, "confirm": %q}`
	c.checkCall(apiCall{request: "GET /v1/retention"})
	c.checkCall(apiCall{request: "PUT /v1/retention", body: `{"prefix": "log/", "seconds": 0}`, status: 404, code: "not_found"})
	c.checkCall(apiCall{request: "PUT /v1/retention", body: fmt.Sprintf(change, 3600, "log"), status: 409, code: "confirmation_required"})
	first := c.checkCall(apiCall{request: "PUT /v1/retention", body: fmt.Sprintf(change, 3600, "log/")})
	require.Equal(c.t, first.TransactionID, c.checkCall(apiCall{request: "PUT /v1/retention", body: fmt.Sprintf(change, 3600, "log/")}).TransactionID)
	c.checkCall(apiCall{request: "PUT /v1/retention", body: fmt.Sprintf(change, 60, "log/"), status: 409, code: "retention_conflict"})
	c.checkCall(apiCall{request: "PUT /v1/retention", body: `{"prefix": "defect/7", "seconds": 60, "confirm": "defect/7"}`, status: 409, code: "change_refused"})
	c.checkCall(apiCall{request: "GET /v1/retention"})

	put := c.checkCall(apiCall{request: "PUT /v1/kv/wagon%2F8", body: "track 2"})
	const deletion = `{"prefix": "wagon/", "confirm": %q, "through": "%s"}`
	c.checkCall(apiCall{request: "POST /v1/delete-prefix", body: `{"prefix": "wagon/", "confirm": "wagon/"}`, status: 409, code: "confirmation_required"})
	c.checkCall(apiCall{request: "POST /v1/delete-prefix", body: fmt.Sprintf(deletion, "wagon", put.TransactionID), status: 409, code: "confirmation_required"})
	c.checkCall(apiCall{request: "POST /v1/delete-prefix", body: fmt.Sprintf(deletion, "wagon/", "900.900000"), status: 409, code: "transaction_invalid"})
	c.checkCall(apiCall{request: "POST /v1/delete-prefix", body: fmt.Sprintf(deletion, "wagon/", put.TransactionID)})
}

func putNumberedKeys(ctx context.Context, t *testing.T, connection *client.Client, prefix string, keyCount int) (id client.TransactionID) {
	t.Helper()
	var writes []client.Write
	for index := range keyCount {
		writes = append(writes, client.Write{Key: fmt.Sprintf("%s%04d", prefix, index), Value: fmt.Append(nil, index)})
	}
	for part := range slices.Chunk(writes, 700) {
		result, err := connection.Commit(ctx, client.Transaction{Writes: part})
		require.NoError(t, err)
		id = result.TransactionID
	}
	return id
}

func countPrefixKeys(ctx context.Context, t *testing.T, connection *client.Client, prefix string, asOf client.TransactionID) int {
	t.Helper()
	keyCount, _, err := connection.CountKeys(ctx, client.ScanOptions{Prefix: prefix, AsOf: asOf, Limit: 300})
	require.NoError(t, err)
	return int(keyCount)
}

// runRefusedCommand returns the error message of a command that must exit with status 1.
func runRefusedCommand(ctx context.Context, t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(ctx, binaryPath, arguments...).CombinedOutput()
	exit, isExit := errors.AsType[*exec.ExitError](err)
	require.True(t, isExit && exit.ExitCode() == 1, "%v: %s", err, output)
	return string(output)
}

func waitUntilEventsExpire(ctx context.Context, t *testing.T, connection *client.Client) {
	t.Helper()
	waitUntil(ctx, t, "the keys have expired", func() bool { return countPrefixKeys(ctx, t, connection, "event/", client.TransactionID{}) == 0 })
}

func TestRetentionRemovesKeysAndKeepsTheirHistory(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 3, SnapshotInterval: 20})
	require.NoError(t, errors.Join(parent.Stop(ctx), parent.AddSetting("tombstone_limit", expiryTombstoneLimit)))
	for _, node := range parent.Nodes {
		require.NoError(t, node.Start())
	}
	require.NoError(t, parent.WaitUntilReady(ctx))
	endpoints, connection := "--endpoints="+strings.Join(parent.GetEndpoints(), ","), connectToCluster(t, parent.GetClientOptions())
	putNumberedKeys(ctx, t, connection, "kept/", 10)
	backlogID := putNumberedKeys(ctx, t, connection, "event/old/", 1200)
	require.Contains(t, runRefusedCommand(ctx, t, "retention", "set", "event/", "1s", endpoints), `1200 keys exist now, from "event/old/0000" to "event/old/1199"`)
	require.Empty(t, runCommand(ctx, t, "retention", "list", endpoints))

	// No key is due under the first policy.
	runCommand(ctx, t, "retention", "set", "event/", "30d", "--confirm", "event/", endpoints)
	require.Equal(t, "event/\t30d\t0\tbacklog\n", runCommand(ctx, t, "retention", "list", endpoints))
	putID := putNumberedKeys(ctx, t, connection, "event/new/", 1000)
	require.Equal(t, 2200, countPrefixKeys(ctx, t, connection, "event/", client.TransactionID{}))
	runRefusedCommand(ctx, t, "retention", "set", "event/", "1s", endpoints)
	require.Contains(t, runRefusedCommand(ctx, t, "retention", "set", "event/new/", "1h", "--confirm", "event/new/", endpoints), "overlaps")
	require.Contains(t, runRefusedCommand(ctx, t, "rule", "add", "r", "--write", "event/new/{id}", "--requires-absent", "hold/{id}/", endpoints), "change_refused")
	runCommand(ctx, t, "retention", "set", "event/", "1s", "--confirm", "event/", endpoints)
	waitUntilEventsExpire(ctx, t, connection)

	requirePastReads := func(c *localcluster.Cluster) {
		for _, node := range c.Nodes {
			reader := newClient(t, node.Endpoint)
			require.Equal(t, 1200, countPrefixKeys(ctx, t, reader, "event/", backlogID))
			require.Equal(t, 2210, countPrefixKeys(ctx, t, reader, "", putID))
			item, err := reader.GetAsOf(ctx, "event/new/0999", putID)
			require.NoError(t, err)
			require.Equal(t, "999", string(item.Value))
			history, err := reader.GetHistory(ctx, "event/new/0999", client.HistoryOptions{})
			require.NoError(t, err)
			require.Equal(t, putID, history.Entries[len(history.Entries)-1].TransactionID)
			require.Equal(t, 10, countPrefixKeys(ctx, t, reader, "kept/", client.TransactionID{}))
		}
	}
	requirePastReads(parent)
	// The next cut drops the rows, once the deletion index has their puts.
	lastID := putNumberedKeys(ctx, t, connection, "event/later/", 100)
	waitUntilEventsExpire(ctx, t, connection)
	waitForHorizon(ctx, t, parent, lastID.Version)
	requirePastReads(parent)
	rewritten, err := connection.Put(ctx, "event/new/0999", []byte("again"), client.RequireAbsent("event/new/0999"), client.RequirePrefixAbsent("event/new/"))
	require.NoError(t, err)
	runCommand(ctx, t, "retention", "set", "event/", "1h", endpoints)
	requirePastReads(parent)

	// The backup verifies the state against the voters' statement, and the restored ledger goes on with the same buckets.
	putNumberedKeys(ctx, t, connection, "event/restored/", 10)
	for range 25 {
		putNumberedKeys(ctx, t, connection, "kept/", 1)
	}
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	child, _ := startChildCluster(ctx, t, parent, 1, "restore", location)
	endpoints, connection = "--endpoints="+child.GetEndpoints()[0], connectToCluster(t, child.GetClientOptions())
	require.Equal(t, 10, countPrefixKeys(ctx, t, connection, "event/restored/", client.TransactionID{}))
	runCommand(ctx, t, "retention", "set", "event/", "1s", "--confirm", "event/", endpoints)
	waitUntilEventsExpire(ctx, t, connection)
	runCommand(ctx, t, "retention", "remove", "event/", endpoints)
	stopAndAudit(ctx, t, child)
	directory := child.Nodes[0].GetLedgerDirectory()
	require.NotContains(t, runCommand(ctx, t, "audit", "replay", directory, "--trust", child.TrustPath), `"key":"event/`)
	runCommand(ctx, t, "audit", "get", directory, "event/new/0999", "--as-of", fmt.Sprint(rewritten.TransactionID.Version), "--trust", child.TrustPath)
	require.Contains(t, runRefusedCommand(ctx, t, "audit", "get", directory, "event/new/0999", "--trust", child.TrustPath), "had expired")
	require.True(t, verifierPair{t, findPython(t), child.TrustPath}.verifyLedger("restored", directory).OK)
}

// No checkpoint follows the changed records, and no snapshot, so only the check of the cuts can reveal them.
func TestBothVerifiersFindAWrongCut(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	connection := connectToCluster(t, c.GetClientOptions())
	_, err := connection.PutRetention(ctx, client.RetentionChange{Prefix: "event/", Duration: time.Second, Confirm: "event/"})
	require.NoError(t, err)
	putID := putNumberedKeys(ctx, t, connection, "event/", 3)
	waitUntilEventsExpire(ctx, t, connection)
	stopAndAudit(ctx, t, c)

	records := readAllRecords(t, c.Nodes[0].GetLedgerDirectory())
	records = records[:1+slices.IndexFunc(records, func(record ledger.Record) bool {
		return len(record.Writes) > 0 && string(record.Writes[0].Key) == ledger.CutsKey
	})]
	trust, err := os.ReadFile(c.TrustPath)
	require.NoError(t, err)
	genesis, err := ledger.ParseGenesis([]byte(strings.TrimSpace(string(trust))))
	require.NoError(t, err)
	for expected, changeCut := range map[string]func(*ledger.Record, *ledger.CutChange){
		"":               func(*ledger.Record, *ledger.CutChange) {},
		"removed_count":  func(_ *ledger.Record, change *ledger.CutChange) { change.RemovedCount-- },
		"removed_digest": func(_ *ledger.Record, change *ledger.CutChange) { change.RemovedDigest[0]++ },
		"removes version": func(record *ledger.Record, _ *ledger.CutChange) {
			record.Time = max(records[len(records)-2].Time, records[putID.Version-1].Time)
		},
		"without a retention policy": func(_ *ledger.Record, change *ledger.CutChange) { change.Cuts[0].Prefix = "e" },
	} {
		changed := slices.Clone(records)
		last := &changed[len(changed)-1]
		change, err := ledger.DecodeCutChange(last.Writes[0].Value, last.ID.Version)
		require.NoError(t, err)
		changeCut(last, &change)
		if expected == "removes version" && last.Time.Subtract(records[putID.Version-1].Time) > 800*time.Millisecond {
			continue // A slow host has written a later record.
		}
		last.Writes = []ledger.Write{{Key: []byte(ledger.CutsKey), Value: change.Encode()}}
		directory := writeLedger(t, genesis, changed)
		for _, command := range [][]string{
			{findPython(t), "-B", "../verifier", "ledger", directory, "--trust", c.TrustPath, "--allow-unsigned"},
			{binaryPath, "audit", "replay", directory, "--trust", c.TrustPath, "--include-unsigned"},
		} {
			output, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput()
			require.Equal(t, expected == "", err == nil, "%s: %s", command, output)
			require.Contains(t, string(output), expected)
		}
	}
}

func TestDeletePrefixObeysItsVersionTheRulesAndTheRights(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true})
	admin := connectToCluster(t, c.GetClientOptions())
	through := putNumberedKeys(ctx, t, admin, "container/", 1500)
	_, err := admin.Put(ctx, "container/0001", []byte("later"))
	require.NoError(t, err)
	_, err = admin.Put(ctx, "hold/1100/customs", nil)
	require.NoError(t, err)
	_, err = admin.PutRules(ctx, client.RuleSet{Rules: []client.Rule{holdRule}})
	require.NoError(t, err)

	selection := client.PrefixDelete{Prefix: "container/", Confirm: "container/", Through: through}
	for name, grant := range map[string]string{"reader": "read:container/", "writer": "write:container/", "creator": "read,create:container/", "other": "read,write:container/0"} {
		_, err := connectAsPrincipal(t, c, issueTerminalCredentials(ctx, t, c.AdminDirectory, name, "--grant", grant)).DeletePrefix(ctx, selection)
		require.ErrorIs(t, err, client.ErrPermissionDenied, name)
	}
	clerk := connectAsPrincipal(t, c, issueTerminalCredentials(ctx, t, c.AdminDirectory, "clerk", "--grant", "read,write:container/"))
	_, err = clerk.PutRetention(ctx, client.RetentionChange{Prefix: "container/", Duration: time.Hour, Confirm: "container/"})
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	_, err = admin.PutRetention(ctx, client.RetentionChange{Prefix: "hold/", Duration: time.Hour, Confirm: "hold/"})
	require.ErrorIs(t, err, client.ErrChangeRefused)

	deletedCount, err := clerk.DeletePrefix(ctx, selection)
	require.ErrorIs(t, err, client.ErrRuleViolated)
	require.ErrorContains(t, err, "container/1100")
	require.LessOrEqual(t, deletedCount, int64(1099))
	require.Equal(t, 401, countPrefixKeys(ctx, t, admin, "container/", client.TransactionID{}))
	selection.StartAfter = "container/1100"
	_, err = clerk.DeletePrefix(ctx, selection)
	require.NoError(t, err)
	require.Equal(t, 2, countPrefixKeys(ctx, t, admin, "container/", client.TransactionID{}))
	history, err := admin.GetHistory(ctx, "container/1499", client.HistoryOptions{})
	require.NoError(t, err)
	require.True(t, len(history.Entries) == 2 && history.Entries[0].Delete && history.Entries[0].Principal == "clerk", "%+v", history.Entries)

	directory := "--credentials=" + c.AdminDirectory
	require.Contains(t, runRefusedCommand(ctx, t, "delete-prefix", "hold/", directory), `1 key exists now, "hold/1100/customs"`)
	require.Equal(t, "deleted 1 keys\n", runCommand(ctx, t, "delete-prefix", "hold/", "--confirm", "hold/", directory))
	require.Equal(t, "deleted 2 keys\n", runCommand(ctx, t, "delete-prefix", "container/", "--confirm", "container/", directory))
}

func TestStandbyFollowsTheCutsAndContinuesThem(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	followed := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	standby, connection := startStandby(ctx, t, followed, localcluster.Options{NodeCount: 1}), connectToCluster(t, followed.GetClientOptions())
	runCommand(ctx, t, "retention", "set", "event/", "1s", "--confirm", "event/", "--credentials", followed.AdminDirectory)
	putID := putNumberedKeys(ctx, t, connection, "event/first/", 20)
	waitUntilEventsExpire(ctx, t, connection)
	runCommand(ctx, t, "retention", "set", "event/", "1h", "--credentials", followed.AdminDirectory)
	waitForStandby(ctx, t, putNumberedKeys(ctx, t, connection, "event/second/", 30), standby.Nodes...)
	reader := connectToNodes(t, followed.AdminDirectory, standby.Nodes...)
	require.Equal(t, 20, countPrefixKeys(ctx, t, reader, "event/", putID))

	switchToStandby(ctx, t, followed, standby)
	promoted := connectToNodes(t, standby.AdminDirectory, standby.Nodes...)
	require.Equal(t, 30, countPrefixKeys(ctx, t, promoted, "event/", client.TransactionID{}))
	current, err := promoted.GetRetention(ctx)
	require.NoError(t, err)
	_, err = promoted.PutRetention(ctx, client.RetentionChange{Prefix: "event/", Duration: time.Second, Confirm: "event/", TransactionID: current.TransactionID})
	require.NoError(t, err)
	waitUntilEventsExpire(ctx, t, promoted)
	require.Equal(t, 20, countPrefixKeys(ctx, t, promoted, "event/", putID))
}
