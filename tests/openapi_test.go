//go:build process

package tests

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const containerPath = "/v1/kv/container%2FA"

func TestServerConformsToOpenAPI(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	document, router := loadOpenAPI(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true, Archive: config.ArchiveOptions{Location: filepath.Join(t.TempDir(), "archive")}})
	c := apiChecker{t: t, ctx: ctx, router: router, options: cluster.Nodes[0].GetClientOptions(), successes: map[string]apiCall{}, usedNames: map[string]bool{}}

	id := checkWriteOperations(c)
	checkStreamOperation(c)
	checkReadOperations(c, id)
	checkMemberOperations(c)
	checkLedgerOperations(c, id)
	checkBackupOperations(c)
	checkImportOperations(c)
	checkRuleOperations(c)
	checkRetentionOperations(c)
	tokenWithoutRights := checkPrincipalOperations(c)
	for _, path := range []string{"/v1/status", "/v1/status?root_at=committed", "/healthz", "/readyz", "/metrics"} {
		c.checkCall(apiCall{request: "GET " + path})
	}
	statementCall := checkSuccessionOperations(c, cluster, document)
	statementPath := document.Paths.Value("/v1/succession")
	statementOperation := statementPath.Put
	statementPath.Put = nil
	checkEveryOperation(c, document, tokenWithoutRights)
	statementPath.Put = statementOperation

	for _, node := range cluster.Nodes[1:] {
		require.NoError(t, node.Kill())
	}
	waitUntil(ctx, t, "the node is not ready", func() bool {
		_, result := c.sendCall(apiCall{request: "GET /readyz"})
		return result.Error.Code == "unavailable"
	})
	_, result := c.sendCall(apiCall{request: "PUT " + containerPath + "?timeout=1s", body: "x"})
	require.Contains(t, []string{"unavailable not_submitted", "quorum_lost unknown", "timeout unknown"}, result.Error.Code+" "+result.Outcome)
	require.Contains(t, c.checkCall(apiCall{request: "GET /v1/status"}).body, `"detail"`)
	c.checkCall(apiCall{request: "PUT /v1/succession", body: `{"statement": "unsigned"}`, status: 400, code: "invalid_request"})
	c.checkCall(statementCall)
	require.Contains(t, c.checkCall(apiCall{request: "GET /v1/status"}).body, `"successor":`)
}

// checkEveryOperation requires that each operation and parameter was in a
// successful call, and repeats that call to get the errors that all share.
func checkEveryOperation(c apiChecker, document *openapi3.T, tokenWithoutRights string) {
	for _, item := range document.Paths.Map() {
		for _, operation := range item.Operations() {
			call, found := c.successes[operation.OperationID]
			require.True(c.t, found, "no call of operation %s succeeded", operation.OperationID)
			for _, parameter := range slices.Concat(item.Parameters, operation.Parameters) {
				require.True(c.t, parameter.Value.In == openapi3.ParameterInPath || c.usedNames[parameter.Value.Name], "no call used parameter %s", parameter.Value.Name)
			}
			if operation.Security == nil {
				call.status, call.code = http.StatusUnauthorized, "unauthenticated"
				c.useToken("").checkCall(call)
			}
			if operation.Responses.Status(http.StatusForbidden) != nil {
				call.status, call.code = http.StatusForbidden, "permission_denied"
				c.useToken(tokenWithoutRights).checkCall(call)
			} else {
				c.useToken(tokenWithoutRights).checkCall(c.successes[operation.OperationID])
			}
			if operation.Responses.Status(http.StatusBadRequest) != nil {
				path, _, _ := strings.Cut(call.request, "?")
				call.request, call.status, call.code = path+"?from=1&misspelled=1", http.StatusBadRequest, "invalid_request"
				if path == "GET /v1/history" {
					call.request += "&key=a"
				}
				c.checkCall(call)
			}
		}
	}
}

// checkWriteOperations returns the ID of the handoff.
func checkWriteOperations(c apiChecker) ledger.TransactionID {
	const post = "POST /v1/transactions"
	requestID := func(number string) map[string]string {
		return map[string]string{"Ledger-Client-Id": "crane-2", "Ledger-Request-Number": number}
	}
	headers := requestID("1")
	headers["If-None-Match"] = "*"
	first := c.checkCall(apiCall{request: "PUT " + containerPath, body: "ship", headers: headers})
	c.checkCall(apiCall{request: "PUT /v1/kv/binary", body: "\xff\x00", headers: map[string]string{"Idempotency-Key": "binary-1"}})
	const ordered = `{"session": "` + testSecret + `", "request_number": "%d", "after": %d, "writes": [{"key": "binary", "value_base64": "/wA="}]}`
	c.checkCall(apiCall{request: post, body: fmt.Sprintf(ordered, 2, 1), status: 409, code: "out_of_order"})
	c.checkCall(apiCall{request: post, body: fmt.Sprintf(ordered, 2, 0)})
	c.checkCall(apiCall{request: post, body: fmt.Sprintf(ordered, 1, 0), status: 409, code: "request_superseded"})
	c.checkCall(apiCall{request: "POST /v1/kv/yard", body: `{"add": "2", "max": 2}`})
	c.checkCall(apiCall{request: post, body: `{"writes": [{"key": "yard", "add": 1, "max": 2}]}`, status: 409, code: "out_of_bounds"})
	handoff := c.checkCall(apiCall{request: post + "?timeout=30s", body: formatHandoff(1, "ship", "yard")})
	c.checkCall(apiCall{request: post, body: fmt.Sprintf(`{"client_id": "c", "request_number": 1,
		"conditions": [{"key": "container/A", "transaction_id": "%s"}, {"key": "binary", "value_base64": "/wA="}],
		"writes": [{"key": "hold", "value_base64": "/w=="}, {"key": "event/1", "delete": true}]}`, handoff.TransactionID)})
	headers = requestID("2")
	headers["If-Match"] = "*"
	c.checkCall(apiCall{request: "DELETE /v1/kv/hold", headers: headers})

	// The final response replaces 202 if it is already known.
	number := 2
	waitUntil(c.ctx, c.t, "a write gets 202", func() bool {
		number++
		_, result := c.sendCall(apiCall{request: "PUT /v1/kv/accepted?wait=accepted", headers: requestID(fmt.Sprint(number))})
		return result.statusCode == http.StatusAccepted && result.Status == "pending"
	})
	require.Equal(c.t, "committed", c.checkCall(apiCall{request: "GET /v1/transactions/" + first.TransactionID.String()}).Status)
	c.checkCall(apiCall{request: "DELETE /v1/kv/accepted?wait=committed"})

	oversizedKey := strings.Repeat("k", 1025)
	for outcome, calls := range map[string][]apiCall{
		"refused": {
			{request: post, body: formatHandoff(2, "ship", "truck"), status: 409, code: "condition_failed"},
			{request: "PUT " + containerPath, headers: map[string]string{"If-Match": `"` + first.TransactionID.String() + `"`}, status: 409, code: "condition_failed"},
			{request: "DELETE " + containerPath, headers: map[string]string{"If-None-Match": "*"}, status: 409, code: "condition_failed"},
			{request: post + "?wait=accepted", body: `{"writes": [{"key": "k", "value": ""}]}`, status: 400, code: "invalid_request"},
			{request: post, body: `{"writes": [{"key": "` + oversizedKey + `", "value": ""}]}`, status: 413, code: "too_large", violatesSchema: true},
			{request: "PUT /v1/kv/" + oversizedKey, status: 413, code: "too_large", violatesSchema: true},
		},
		"not_submitted": {
			{request: post, body: formatHandoff(1, "ship", "truck"), status: 422, code: "request_conflict"},
			{request: "PUT /v1/kv/other", headers: requestID("1"), status: 422, code: "request_conflict"},
		},
	} {
		for _, call := range calls {
			require.Equal(c.t, outcome, c.checkCall(call).Outcome, call.request)
		}
	}
	for _, body := range []string{
		`{"conditons": [], "writes": [{"key": "k", "value": ""}]}`, `{"conditions": null, "writes": [{"key": "k", "value": ""}]}`,
		`{"writes": [{"key": "k", "add": 1.5}]}`, `{"writes": [{"key": "k", "value": "", "min": 1}]}`, `{"writes": [{"key": "k", "value": "", "add": 1}]}`,
		`{"writes": []}`, `{"writes": [{"key": "k"}]}`, `{"writes": [{"key": "", "value": ""}]}`, `{"writes": [{"key": "k", "delete": false}]}`,
		`{"writes": [{"key": "k", "value": "", "delete": true}]}`, `{"writes": [{"key": "k", "value_base64": "_"}]}`,
		`{"client_id": "c", "request_number": 0, "writes": [{"key": "k", "value": ""}]}`,
	} {
		c.checkCall(apiCall{request: post, body: body, status: 400, code: "invalid_request", violatesSchema: true})
	}
	return handoff.TransactionID
}

// checkStreamOperation sends enough lines to expire the first one's outcome.
func checkStreamOperation(c apiChecker) {
	formatLine := func(number int) string {
		return fmt.Sprintf(`{"client_id": "stream", "request_number": %d, "conditions": [{"key": "row/%d", "exists": false}], "writes": [{"key": "row/%[2]d", "value": ""}]}`+"\n", number, number%1090)
	}
	var lines strings.Builder
	for number := 1; number <= 1100; number++ {
		lines.WriteString(formatLine(number))
	}
	results := c.checkCall(apiCall{request: "POST /v1/transactions/stream?timeout=60s", body: lines.String()})
	require.Equal(c.t, 1090, strings.Count(results.body, `"committed"`))
	require.Equal(c.t, 10, strings.Count(results.body, `"condition_failed"`))
	require.Equal(c.t, "unknown", c.checkCall(apiCall{request: "POST /v1/transactions", body: formatLine(1), status: 410, code: "request_expired"}).Outcome)
	c.checkCall(apiCall{request: "POST /v1/transactions/stream", body: formatLine(1101)})
}

func checkReadOperations(c apiChecker, id ledger.TransactionID) {
	require.Equal(c.t, "yard", c.checkCall(apiCall{request: "GET " + containerPath + "?as_of=" + id.String()}).Value)
	require.Contains(c.t, c.checkCall(apiCall{request: "GET /v1/kv/binary"}).body, `"value_base64":"/wA="`)
	require.NotZero(c.t, c.checkCall(apiCall{request: "GET /v1/kv/absent", status: 404, code: "not_found"}).ReadAt)
	require.True(c.t, c.checkCall(apiCall{request: "GET /v1/kv?prefix=row/&start_after=row/1&limit=2"}).HasMore)
	require.NotContains(c.t, c.checkCall(apiCall{request: "GET /v1/kv?prefix=row/&reverse=true&end_before=row/1&keys_only=true"}).body, `"value"`)
	require.Contains(c.t, c.checkCall(apiCall{request: "GET /v1/kv?count_only=true&limit=2"}).body, `"count":2,"has_more":true,"next_start_after"`)
	c.checkCall(apiCall{request: "GET /v1/kv?count_only=true&keys_only=true", status: 400, code: "invalid_request"})
	require.Len(c.t, c.checkCall(apiCall{request: "GET /v1/kv"}).Items, 100)
	c.checkCall(apiCall{request: "GET /v1/kv?limit=10001", status: 400, code: "invalid_request", violatesSchema: true})
	require.Len(c.t, c.checkCall(apiCall{request: "GET /v1/history/container%2FA?before=" + id.String()}).Items, 1)
	require.Len(c.t, c.checkCall(apiCall{request: "GET /v1/history?key=container%2FA&before=" + id.String()}).Items, 1)

	const session = "?consistency=session&min_transaction_id="
	invalidID, undecidedID := ledger.TransactionID{Term: id.Term + 1000, Version: id.Version}, ledger.TransactionID{Term: id.Term + 1000, Version: 1 << 40}
	for _, call := range []apiCall{
		{request: "GET " + containerPath}, {request: "GET /v1/kv"}, {request: "GET /v1/history/hold"},
		{request: "POST /v1/reads", body: `{"keys": ["container/A", "binary", "absent"]}`},
	} {
		c.checkCall(apiCall{request: call.request + session + id.String(), body: call.body})
		c.checkCall(apiCall{request: call.request + session + invalidID.String(), body: call.body, status: 409, code: "transaction_invalid"})
		c.checkCall(apiCall{request: call.request + session + undecidedID.String() + "&timeout=20ms", body: call.body, status: 504, code: "timeout"})
	}
	c.checkCall(apiCall{request: "GET /v1/watch?after=" + invalidID.String(), status: 409, code: "transaction_invalid"})
	c.checkCall(apiCall{request: "GET /v1/transactions/" + invalidID.String() + "/receipt", status: 409, code: "transaction_invalid"})
}

// checkMemberOperations adds and removes a learner that never starts.
func checkMemberOperations(c apiChecker) {
	var list client.MemberList
	require.NoError(c.t, json.Unmarshal([]byte(c.checkCall(apiCall{request: "GET /v1/members"}).body), &list))
	keyName, _, _ := strings.Cut(list.Members[0].PublicKey, "+")
	_, publicKey, err := note.GenerateKey(rand.Reader, strings.TrimSuffix(keyName, "1")+"4")
	require.NoError(c.t, err)
	addresses, releaseAddresses, err := localcluster.ReserveAddresses(2)
	require.NoError(c.t, err)
	c.t.Cleanup(releaseAddresses)
	member := fmt.Sprintf(`{"public_key": %q, "peer_address": %q, "client_address": %q, "replaces": 3}`, publicKey, addresses[0], addresses[1])

	require.Contains(c.t, c.checkCall(apiCall{request: "PUT /v1/members/4?timeout=60s", body: member}).body, `"replaces":3`)
	c.checkCall(apiCall{request: "DELETE /v1/members/4?timeout=60s"})
	c.checkCall(apiCall{request: "DELETE /v1/members/4?timeout=60s&disk_lost=true"})
	c.checkCall(apiCall{request: "PUT /v1/members/4", body: member, status: 409, code: "change_refused"})
	c.checkCall(apiCall{request: "DELETE /v1/members/9", status: 409, code: "change_refused"})
	c.checkCall(apiCall{request: "PUT /v1/leader", body: `{"id": 9}`, status: 409, code: "change_refused"})
	c.checkCall(apiCall{request: "PUT /v1/leader", body: `{"id": 2}`})
	c.checkCall(apiCall{request: "GET /v1/rejoin"})
	c.checkCall(apiCall{request: "PUT /v1/rejoin", body: `{"no_disk_restored": true}`})
	c.checkCall(apiCall{request: "PUT /v1/rejoin", body: `{}`, status: 400, code: "invalid_request", violatesSchema: true})
	c.checkCall(apiCall{request: "PUT /v1/cluster-version", body: fmt.Sprintf(`{"cluster_version": %d}`, ledger.MaxClusterVersion)})
	c.checkCall(apiCall{request: "PUT /v1/cluster-version", body: `{"cluster_version": 1}`, status: 409, code: "change_refused"})
	c.checkCall(apiCall{request: "PUT /v1/cluster-version", body: `{"cluster_version": 99}`, status: 409, code: "change_refused"})
	c.checkCall(apiCall{request: "PUT /v1/cluster-version", body: `{"cluster_version": 258}`, status: 400, code: "invalid_request", violatesSchema: true})
	c.checkCall(apiCall{request: "PUT /v1/cluster-version", body: `{}`, status: 400, code: "invalid_request", violatesSchema: true})
}

func checkLedgerOperations(c apiChecker, id ledger.TransactionID) {
	require.Contains(c.t, c.checkCall(apiCall{request: "GET /v1/transactions/" + id.String() + "/receipt"}).body, `"chain"`)
	c.checkCall(apiCall{request: "GET /v1/checkpoint"})
	c.checkCall(apiCall{request: "GET /v1/checkpoint/consistency"})
	c.checkCall(apiCall{request: fmt.Sprint("GET /v1/checkpoint/consistency?from=", id.Version)})
	for _, call := range []apiCall{
		{request: "GET /v1/watch?after=1.1", lastEvent: `"row/1"`},
		{request: "GET /v1/watch?after=1.1&prefix=hold&prefix=row/&partition=0/1", lastEvent: `"row/1"`},
		{request: "GET /v1/watch?prefix=hold", headers: map[string]string{"Last-Event-ID": id.String()}, lastEvent: `"delete":true`},
	} {
		waitUntil(c.ctx, c.t, "a watch sends "+call.lastEvent, func() bool { return strings.Contains(c.checkCall(call).body, call.lastEvent) })
	}
}

func checkBackupOperations(c apiChecker) {
	newBackupHeaders := func(selection string) map[string]string {
		return map[string]string{"Ledger-Max-Cluster-Version": fmt.Sprint(ledger.MaxClusterVersion), "Ledger-Snapshot": selection}
	}
	var plan archive.BackupPlan
	waitUntil(c.ctx, c.t, "a backup plan has a snapshot", func() bool {
		require.NoError(c.t, json.Unmarshal([]byte(c.checkCall(apiCall{request: "GET /v1/backup", headers: newBackupHeaders("newest")}).body), &plan))
		return len(plan.Snapshot.Files) > 0
	})
	c.checkCall(apiCall{request: "GET /v1/backup/files/" + plan.GetFileID(0) + "?offset=0"})
	c.checkCall(apiCall{request: "GET /v1/backup", headers: map[string]string{"Ledger-Max-Cluster-Version": "0"}, status: 400, code: "invalid_request", violatesSchema: true})
	c.checkCall(apiCall{request: "GET /v1/backup", headers: newBackupHeaders("oldest")})
	c.checkCall(apiCall{request: "GET /v1/backup", headers: map[string]string{"Ledger-Max-Cluster-Version": "2", "Ledger-Snapshot": "newest"}, status: 400, code: "invalid_request"})
	c.checkCall(apiCall{request: "GET /v1/backup/files/absent", status: 404, code: "not_found"})
	c.checkCall(apiCall{request: fmt.Sprintf("GET /v1/backup/statements/%d.%d", plan.Snapshot.NodeID, plan.Snapshot.Manifest.LogIndex)})
	c.checkCall(apiCall{request: "GET /v1/backup/statements/1", status: 400, code: "invalid_request", violatesSchema: true})
	c.checkCall(apiCall{request: "GET /v1/backup/records?from=2"})
	for _, kind := range []string{"cpu", "heap", "goroutine", "trace"} {
		c.checkCall(apiCall{request: "GET /v1/profiles/" + kind + "?seconds=1"})
	}
	for _, invalid := range []string{"threads", "cpu?seconds=0", "cpu?seconds=61"} {
		c.checkCall(apiCall{request: "GET /v1/profiles/" + invalid, status: 400, code: "invalid_request", violatesSchema: true})
	}
	c.checkCall(apiCall{request: "PUT /v1/backup/completions/2"})
	c.checkCall(apiCall{request: "PUT /v1/backup/completions/0", status: 400, code: "invalid_request", violatesSchema: true})
	c.checkCall(apiCall{request: "GET /v1/status"})
}

// checkSuccessionOperations removes the operations from document that checkEveryOperation cannot repeat on a member that serves.
// It returns the last call, which stops the member.
func checkSuccessionOperations(c apiChecker, cluster *localcluster.Cluster, document *openapi3.T) apiCall {
	standby := startStandby(c.ctx, c.t, cluster, localcluster.Options{NodeCount: 1})
	key, err := provision.LoadSuccessionKey(getSuccessionKeyPath(cluster))
	require.NoError(c.t, err)
	status := getStatus(c.ctx, c.t, standby.Nodes[0])
	for _, path := range []string{"/v1/backup/position", "/v1/backup/position?barrier=true", "/v1/backup/refusals", "/v1/succession", "/v1/succession/settings"} {
		c.checkCall(apiCall{request: "GET " + path})
	}
	c.checkCall(apiCall{request: "PUT /v1/succession/settings", body: `{"remove_standby_addresses": ["127.0.0.1:1"]}`})
	c.checkCall(apiCall{request: "PUT /v1/succession/fence", body: fmt.Sprintf(`{"successor_id": %q, "fenced": false}`, status.Standby.SuccessorID)})
	proof := map[string]string{"Ledger-Promotion-Proof": succession.SignProof(key, status.Standby.SuccessorID)}
	c.checkCall(apiCall{request: "PUT /v1/promotion/steps/resume", body: "{}", headers: proof, status: 404, code: "not_found"})

	c.options.Endpoints, c.successes = standby.GetEndpoints(), map[string]apiCall{}
	c.checkCall(apiCall{request: "PUT /v1/promotion/steps/resume", body: "{}", headers: proof})
	c.checkCall(apiCall{request: "GET /v1/promotion/records?from=" + fmt.Sprint(status.Committed.Version), headers: proof})
	require.Contains(c.t, c.checkCall(apiCall{request: "GET /v1/status"}).body, `"standby":`)
	require.NoError(c.t, standby.Stop(c.ctx))
	document.Paths.Value("/v1/promotion/steps/{step}").Put = nil
	document.Paths.Value("/v1/promotion/records").Get = nil
	statement := succession.Statement{
		PredecessorID: status.LedgerID, SuccessorID: strings.Repeat("a", 32), LastKeptID: status.Committed, GenesisHash: strings.Repeat("b", 64), Addresses: []string{"127.0.0.1:1"},
	}
	return apiCall{request: "PUT /v1/succession", body: fmt.Sprintf(`{"statement": %q}`, statement.Sign(key))}
}

func checkPrincipalOperations(c apiChecker) (tokenWithoutRights string) {
	formatPrincipal := func(grants string) (token, body string) {
		token, credential := client.GenerateToken()
		return token, fmt.Sprintf(`{"grants": [%s], "credentials": [{"token_sha256": %q}]}`, grants, credential.TokenSHA256)
	}
	tokenWithoutRights, monitor := formatPrincipal("")
	_, gate := formatPrincipal(`{"prefix": "container/", "rights": ["read", "write"]}`)
	c.checkCall(apiCall{request: "PUT /v1/principals/monitor", body: monitor})
	c.checkCall(apiCall{request: "PUT /v1/principals/gate-17", body: gate})
	c.checkCall(apiCall{request: "PUT /v1/principals/gate-17", body: c.checkCall(apiCall{request: "GET /v1/principals/gate-17"}).body})
	c.checkCall(apiCall{request: "PUT /v1/principals/copy", body: gate, status: 409, code: "principal_conflict"})
	c.checkCall(apiCall{request: "DELETE /v1/principals/admin", status: 409, code: "principal_conflict"})
	revocation := c.checkCall(apiCall{request: "DELETE /v1/principals/gate-17"})
	require.Contains(c.t, c.checkCall(apiCall{request: "GET /v1/principals?limit=1"}).body, fmt.Sprintf(`"changed_at":"%s"`, revocation.TransactionID))
	changes := c.checkCall(apiCall{request: fmt.Sprintf("GET /v1/principals?changed_after=%s", revocation.TransactionID)})
	require.Empty(c.t, changes.Items)
	require.Contains(c.t, changes.body, `"managed_count":3`)
	c.checkCall(apiCall{request: "GET /v1/principals/absent", status: 404, code: "not_found"})
	c.checkCall(apiCall{request: "DELETE /v1/principals/absent", status: 404, code: "not_found"})
	require.Len(c.t, c.checkCall(apiCall{request: "GET /v1/principals?start_after=admin&limit=5"}).Items, 2)
	c.checkCall(apiCall{request: "GET /v1/whoami"})
	_, limited := formatPrincipal("")
	c.checkCall(apiCall{request: "PUT /v1/principals/limited", body: `{"rate_limit": {"requests_per_second": 5},` + limited[1:]})
	require.Contains(c.t, c.checkCall(apiCall{request: "GET /v1/principals/limited"}).body, `"rate_limit":{"requests_per_second":5}`)
	require.Contains(c.t, c.checkCall(apiCall{request: "GET /v1/usage?by=bytes&limit=3"}).body, `"name":"admin"`)
	return tokenWithoutRights
}
