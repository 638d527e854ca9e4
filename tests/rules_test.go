//go:build process

package tests

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

var holdRule = client.Rule{Name: "hold", Write: "container/{id}", RequiresAbsent: "hold/{id}/"}

func checkRuleOperations(c apiChecker) {
	const body = `{"rules": [{"name": %q, "write": "wagon/{id}", "requires_absent": "defect/{id}/"}]}`
	c.checkCall(apiCall{request: "GET /v1/rules"})
	first := c.checkCall(apiCall{request: "PUT /v1/rules", body: fmt.Sprintf(body, "defect")})
	require.Equal(c.t, first.TransactionID, c.checkCall(apiCall{request: "PUT /v1/rules", body: fmt.Sprintf(body, "defect")}).TransactionID)
	c.checkCall(apiCall{request: "PUT /v1/rules", body: fmt.Sprintf(body, "other"), status: 409, code: "rules_conflict"})
	c.checkCall(apiCall{request: "PUT /v1/kv/defect%2F7%2Fbrake", body: "worn"})
	c.checkCall(apiCall{request: "PUT /v1/kv/wagon%2F7", body: "track 2", status: 409, code: "rule_violated"})
	c.checkCall(apiCall{request: "POST /v1/transactions", body: `{"conditions": [{"prefix": "defect/", "exists": false}], "writes": [{"key": "k", "value": ""}]}`, status: 409, code: "condition_failed"})
	c.checkCall(apiCall{request: "GET /v1/rules"})
}

func TestRulesHoldOnEveryPathAndAfterARestore(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 3, SnapshotInterval: 50})
	endpoints := "--endpoints=" + strings.Join(parent.GetEndpoints(), ",")
	connection := connectToCluster(t, parent.GetClientOptions())
	runCommand(ctx, t, "put", "hold/C1/customs", "inspection", endpoints)
	added := runCommand(ctx, t, "rule", "add", holdRule.Name, "--write", holdRule.Write, "--requires-absent", holdRule.RequiresAbsent, endpoints)
	require.Equal(t, added, runCommand(ctx, t, "rule", "add", holdRule.Name, "--write", holdRule.Write, "--requires-absent", holdRule.RequiresAbsent, endpoints))
	require.Equal(t, "hold\tcontainer/{id}\thold/{id}/\n", runCommand(ctx, t, "rule", "list", endpoints))

	const lines = `{"writes":[{"key":"container/C1","value":"truck"}]}
{"writes":[{"key":"container/C1/moves","add":1}]}
{"writes":[{"key":"hold/C1/customs","delete":true},{"key":"container/C1","delete":true}]}
`
	require.Equal(t, 3, strings.Count(runWithInput(ctx, t, 1, strings.NewReader(lines), "txn", "--json", endpoints), `"code":"rule_violated"`))
	importPath := filepath.Join(t.TempDir(), "rows.jsonl")
	require.NoError(t, os.WriteFile(importPath, []byte(lines), 0o600))
	runWithInput(ctx, t, 1, nil, "import", importPath, endpoints)
	page, err := connection.Scan(ctx, client.ScanOptions{Prefix: "container/"})
	require.NoError(t, err)
	require.Empty(t, page.Items)

	// A handoff that commits must precede the hold of its container.
	var races errgroup.Group
	for index := range 100 {
		var hold, handoff client.Result
		var pair errgroup.Group
		pair.Go(func() (err error) {
			hold, err = connection.Put(ctx, fmt.Sprintf("hold/R%d/customs", index), nil)
			return err
		})
		races.Go(func() error {
			var err error
			handoff, err = connection.Put(ctx, fmt.Sprint("container/R", index), nil)
			if holdErr := pair.Wait(); holdErr != nil || err != nil && client.GetOutcome(err) != client.OutcomeRefused || handoff.TransactionID.IsAfter(hold.TransactionID) {
				return fmt.Errorf("handoff %s with error %w, hold %s with error %w", handoff.TransactionID, err, hold.TransactionID, holdErr)
			}
			return nil
		})
	}
	require.NoError(t, races.Wait())

	runCommand(ctx, t, listBackupArguments(parent, location)...)
	child, _ := startChildCluster(ctx, t, parent, 1, "restore", location)
	endpoints, connection = "--endpoints="+child.GetEndpoints()[0], connectToCluster(t, child.GetClientOptions())
	_, err = connection.Put(ctx, "container/C1", nil)
	require.ErrorIs(t, err, client.ErrRuleViolated)
	runCommand(ctx, t, "rule", "remove", holdRule.Name, endpoints)
	runWithInput(ctx, t, 1, nil, "put", "container/C1", "truck", "--if-prefix-absent", "hold/C1/", endpoints)
	runCommand(ctx, t, "put", "container/C1", "truck", "--if-prefix-exists", "hold/C1/", endpoints)
	stopAndAudit(ctx, t, child)
	runCommand(ctx, t, "audit", "replay", child.Nodes[0].GetLedgerDirectory(), "--trust", child.TrustPath)
	require.True(t, verifierPair{t, findPython(t), child.TrustPath}.verifyLedger("restored", child.Nodes[0].GetLedgerDirectory()).OK)
}

func TestPythonVerifierFindsAViolatedRule(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	connection := connectToCluster(t, c.GetClientOptions())
	_, err := connection.Put(ctx, "hold/C1/customs", nil)
	require.NoError(t, err)
	_, err = connection.PutRules(ctx, client.RuleSet{Rules: []client.Rule{holdRule}})
	require.NoError(t, err)
	handoff, err := connection.Put(ctx, "container/C2", nil)
	require.NoError(t, err)
	stopAndAudit(ctx, t, c)

	// No checkpoint follows the changed record, so only the rule can reveal it.
	records := readAllRecords(t, c.Nodes[0].GetLedgerDirectory())[:handoff.TransactionID.Version]
	trust, err := os.ReadFile(c.TrustPath)
	require.NoError(t, err)
	genesis, err := ledger.ParseGenesis(bytes.TrimSpace(trust))
	require.NoError(t, err)
	for key, isValid := range map[string]bool{"container/C10": true, "container/C1": false, "container/C1/seal": false} {
		changed := slices.Clone(records)
		changed[len(changed)-1].Writes = []ledger.Write{{Key: []byte(key)}}
		output, err := exec.CommandContext(ctx, findPython(t), "-B", "../verifier", "ledger", writeLedger(t, genesis, changed), "--trust", c.TrustPath, "--allow-unsigned").Output()
		require.Equal(t, isValid, err == nil, "%s: %s", key, output)
		require.Equal(t, !isValid, strings.Contains(string(output), "violates the rule"), "%s: %s", key, output)
	}
}

func TestRightCreateKeepsTheAnswerOfARetry(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true})
	credentials := issueTerminalCredentials(ctx, t, c.AdminDirectory, "gate", "--grant", "create:event/")
	gate := connectAsPrincipal(t, c, credentials)
	request := client.Transaction{Writes: []client.Write{{Key: "event/1", Value: []byte("in")}}, RequestID: client.RequestID{ClientID: "gate", Number: 1}}
	expected, err := gate.Commit(ctx, request)
	require.NoError(t, err)
	_, err = gate.Put(ctx, "event/1", []byte("out"))
	require.ErrorIs(t, err, client.ErrAlreadyExists)
	_, err = gate.Put(ctx, "event/1", []byte("out"), client.RequireAbsent("event/1"))
	require.ErrorIs(t, err, client.ErrConditionFailed)
	_, err = gate.Put(ctx, "event/2", nil, client.RequireExists("event/1"))
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	_, err = gate.Add(ctx, "event/3", client.Addition{Delta: 1})
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	for _, grant := range []string{"write:event/", "create:event/"} {
		runCommand(ctx, t, "principal", "update", "gate", "--grant", grant, "--credentials", c.AdminDirectory)
		actual, err := gate.Commit(ctx, request)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestUpgradeMustBeFinalizedBeforeRules(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{Binary: getPreviousBinary(t), NodeCount: 1, UseTLS: true})
	replaceBinaries(ctx, t, c, binaryPath, c.Nodes...)
	admin := connectWithChosenID(t, c.GetClientOptions())
	_, credential := client.GenerateToken()
	useFeatures := func(expected error) {
		_, err := admin.Put(ctx, "container/C1", nil, client.RequirePrefixAbsent("hold/C1/"))
		require.ErrorIs(t, err, expected)
		_, err = admin.PutRules(ctx, client.RuleSet{Rules: []client.Rule{holdRule}})
		require.ErrorIs(t, err, expected)
		_, err = admin.PutPrincipal(ctx, client.Principal{Name: "gate", Grants: []client.Grant{{Rights: []client.Right{client.RightCreate}}}, Credentials: []client.Credential{credential}})
		require.ErrorIs(t, err, expected)
	}
	useFeatures(client.ErrUpgradeRequired)
	finalizeUpgrade(ctx, t, c)
	useFeatures(nil)
}

func TestRefusalListsTheSameFailuresOnEveryNodeAfterLaterWrites(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 3, SnapshotInterval: 20})
	connection := connectToCluster(t, c.GetClientOptions())
	discharge := client.Transaction{Writes: []client.Write{{Key: "manifest", Value: []byte("refused")}}, RequestID: client.RequestID{ClientID: "crane", Number: 1}}
	var stowage, removal client.Transaction
	for index := range 500 {
		key := fmt.Sprint("container/", index)
		discharge.Conditions = append(discharge.Conditions, client.RequireValue(key, []byte("ship")))
		stowage.Writes = append(stowage.Writes, client.Write{Key: key, Value: []byte([]string{"ship", "yard"}[index%10/9])})
		removal.Writes = append(removal.Writes, client.Write{Key: key, Delete: index%20 < 10})
	}
	discharge.Conditions = append(discharge.Conditions, client.RequirePrefixAbsent("container/9"), client.RequireExists("permit"), client.RequirePrefixExists("perm"))
	removal.Writes = append(removal.Writes, client.Write{Key: "permit"})
	stowed, err := connection.Commit(ctx, stowage)
	require.NoError(t, err)
	var expected []client.FailedCheck
	for index := 9; index < 500; index += 10 {
		expected = append(expected, client.FailedCheck{Index: index, Key: fmt.Sprint("container/", index), Value: []byte("yard"), TransactionID: stowed.TransactionID})
	}
	expected = append(expected, client.FailedCheck{Index: 500, Prefix: "container/9", Key: "container/9", Value: []byte("yard"), TransactionID: stowed.TransactionID},
		client.FailedCheck{Index: 501, Key: "permit"}, client.FailedCheck{Index: 502, Prefix: "perm"})
	requireFailures := func() {
		for _, node := range c.Nodes {
			options := node.GetClientOptions()
			options.DisableDiscovery = true
			sender := connectToCluster(t, options)
			var refusal *client.Error
			// A node that is slow may end the list early.
			waitUntil(ctx, t, "the list of failures is complete", func() bool {
				_, err := sender.Commit(ctx, discharge)
				require.ErrorAs(t, err, &refusal)
				return refusal.AreFailuresComplete
			})
			require.Equal(t, expected, refusal.Failures)
		}
	}
	requireFailures()
	_, err = connection.Commit(ctx, removal)
	require.NoError(t, err)
	for range 30 {
		_, err = connection.Put(ctx, "container/19", nil)
		require.NoError(t, err)
	}
	replaceBinaries(ctx, t, c, binaryPath, c.Nodes...)
	requireFailures()
	_, err = connection.Get(ctx, "manifest")
	require.ErrorIs(t, err, client.ErrNotFound)
}
