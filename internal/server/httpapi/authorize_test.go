package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

func getToken(name string) string {
	return name + strings.Repeat("-", access.MinTokenBytes)
}

func newTokenRecord(name string, grants ...access.Grant) access.Record {
	return access.Record{Name: name, Grants: grants, Credentials: []access.Credential{{TokenSHA256: access.ComputeHash([]byte(getToken(name)))}}}
}

// applyRecord gives record to the server's table as the newest committed change.
func (f *fixture) applyRecord(record access.Record) {
	id := ledger.TransactionID{Term: 2, Version: f.principals.GetVersion() + 1}
	item := transaction.Item{Key: transaction.GetPrincipalKey(record.Name), Value: record.Encode(), ID: id}
	require.NoError(f.t, f.principals.ApplyItems([]transaction.Item{item}, id.Version))
}

// startAuthenticatedFixture returns a server that knows records. No request is in flight yet.
// version1Ledger is that of a cluster whose upgrade is not finalized. Its other methods panic.
type version1Ledger struct{ service.LedgerBackend }

func (version1Ledger) ConfirmClusterVersion(context.Context, ledger.ClusterVersion) (ledger.ClusterVersion, error) {
	return ledger.ClusterVersion1, nil
}

func startAuthenticatedFixture(t *testing.T, records ...access.Record) *fixture {
	backend, principals := newMemoryBackend(), access.NewTable(newTokenRecord("admin", access.Grant{Rights: access.AllRights}))
	f := startServer(t, service.Options{Backend: backend, Ledger: version1Ledger{}, Members: joinedMembers{}, Principals: principals}, newTestLimits(t))
	f.backend = backend
	for _, record := range records {
		f.applyRecord(record)
	}
	return f
}

func (f *fixture) sendAs(name, method, target, body string, headers ...string) response {
	f.t.Helper()
	return f.sendRequest(method, target, body, append(headers, "Content-Type", "application/json", "Authorization", "Bearer "+getToken(name))...)
}

// keyBodies holds, for each route whose keys are in its body, a body that names the key "k".
var keyBodies = map[string]string{
	"/v1/transactions":        formatPut("k", "v"),
	"/v1/transactions/stream": formatPut("k", "v"),
	"/v1/imports/search":      `{"client_id":"import.0123456789abcdef01234567","rows":[{"request_number":1,"key":"k"}]}`,
	"/v1/reads":               `{"keys":["k"]}`,
}

func TestEveryRouteRefusesMissingAndInsufficientCredentials(t *testing.T) {
	f := startAuthenticatedFixture(t, newTokenRecord("no-rights"), newTokenRecord("revoked", access.Grant{Rights: access.AllRights}),
		newTokenRecord("other-prefix", access.Grant{Prefix: "other/", Rights: access.AllRights}))
	f.applyRecord(access.Record{Name: "revoked", Revoked: true})
	// The succession key authorizes these; tests/TestSuccessionNeedsTheKey checks that.
	signedPatterns := []string{"/v1/succession", "/v1/promotion/steps/{step}", "/v1/promotion/records"}
	var publicPatterns []string
	for _, route := range f.server.routes {
		target, body := route.prefix, keyBodies[route.pattern]
		if route.pattern == keyPattern && route.method == http.MethodPost {
			body = `{"add":1}`
		}
		if route.prefix != route.pattern {
			target += cmp.Or(map[string]string{"{id}": "2.1"}[route.pattern[len(route.prefix):min(len(route.prefix)+4, len(route.pattern))]], "k")
			_, suffix, _ := strings.Cut(route.pattern, "}")
			target += suffix
		}
		if slices.Contains(route.parameters, parameterKey) {
			target += "?key=k"
		}
		// The checks below follow the declaration, so a wrong one must fail here.
		if strings.HasPrefix(route.pattern, "/v1/backup") {
			require.Equal(t, service.OperationBackUp, route.operation, route.pattern)
		} else if route.method != http.MethodGet && route.pattern != "/v1/reads" && !slices.Contains(signedPatterns, route.pattern) {
			require.Contains(t, []access.Rights{access.Write | access.Create, access.Admin}, route.operation.Rights, route.pattern)
		}
		if strings.HasPrefix(route.pattern, "/v1/principals") || strings.HasPrefix(route.pattern, "/v1/profiles") {
			require.Equal(t, access.Admin, route.operation.Rights, route.pattern)
		}
		if strings.Contains(route.pattern, "{key}") || slices.Contains(route.parameters, parameterPrefix) || body != "" {
			require.Equal(t, service.ScopeKeys, route.operation.Scope, route.pattern)
		}
		if route.operation.Scope == service.ScopePublic {
			publicPatterns = append(publicPatterns, route.pattern)
			continue
		}
		t.Run(route.method+" "+route.pattern, func(t *testing.T) {
			f := &fixture{t: t, principals: f.principals, server: f.server, address: f.address, client: f.client}
			outcome := map[bool]string{true: "not_submitted"}[route.isWrite]
			missing := f.sendRequest(route.method, target, body, "Content-Type", "application/json")
			missing.requireError(http.StatusUnauthorized, "unauthenticated", outcome, "no credential")
			require.Contains(t, missing.header.Get("WWW-Authenticate"), "Bearer")
			f.sendRequest(route.method, target, body, "Authorization", "Bearer short").requireError(http.StatusUnauthorized, "unauthenticated", outcome, "malformed")
			for _, name := range []string{"unknown", "revoked"} {
				f.sendAs(name, route.method, target, body).requireError(http.StatusUnauthorized, "unauthenticated", outcome, "no principal")
			}
			if route.operation.Scope == service.ScopeLocal {
				require.Equal(t, http.StatusOK, f.sendAs("no-rights", route.method, target, body).statusCode)
				return
			}
			insufficientNames := []string{"no-rights"}
			if otherRights := (access.AllRights | access.Create) &^ route.operation.Rights; otherRights != 0 {
				f.applyRecord(newTokenRecord("other-rights", access.Grant{Rights: otherRights}))
				insufficientNames = append(insufficientNames, "other-rights")
			}
			namesKey := body != "" || slices.Contains(route.parameters, parameterKey) || strings.Contains(route.pattern, "{key}") || slices.Contains(route.parameters, parameterPrefix)
			if route.operation.Scope == service.ScopeAllKeys || route.operation.Scope == service.ScopeKeys && namesKey {
				insufficientNames = append(insufficientNames, "other-prefix")
			}
			for _, name := range insufficientNames {
				actual := f.sendAs(name, route.method, target, body)
				require.Equal(t, "permission_denied", parseResult(t, actual.body).Error.Code, "%s: %s", name, actual.body)
				if actual.header.Get("Content-Type") != "application/x-ndjson" {
					actual.requireError(http.StatusForbidden, "permission_denied", outcome, name)
				}
			}
		})
	}
	require.Empty(t, f.backend.getWrittenKeys())
	require.ElementsMatch(t, append(signedPatterns, "/healthz", "/readyz", "/v1/succession"), publicPatterns)
}

// joinedMembers is the backend of a node that does not wait to rejoin.
type joinedMembers struct{ service.MemberBackend }

func (joinedMembers) ListLoggedAdmins(context.Context) []transaction.Item {
	return nil
}

func TestPrincipalListHasTheChangesAfterAVersion(t *testing.T) {
	grant := access.Grant{Prefix: "yard/", Rights: access.AllRights}
	f := startSharedFixture(t, func(*testLimits) {})
	for _, name := range []string{"manager", "kept", "moved"} {
		f.applyRecord(newTokenRecord(name, grant))
	}
	changedAfter := ledger.TransactionID{Term: 2, Version: f.principals.GetVersion()}
	requireChanges := func(expectedNames ...string) {
		var page service.PrincipalPage
		require.NoError(t, json.Unmarshal([]byte(f.sendAs("manager", "GET", "/v1/principals?changed_after="+changedAfter.String(), "").body), &page))
		var names []string
		for _, item := range page.Items {
			names = append(names, item.Name)
		}
		require.Equal(t, expectedNames, names, "changed principals")
		require.Equal(t, 3, page.ManagedCount)
	}
	requireChanges()
	f.applyRecord(newTokenRecord("added", grant))
	f.applyRecord(newTokenRecord("moved", access.Grant{Prefix: "gate/", Rights: access.Read}))
	requireChanges("added")
	f.applyRecord(newTokenRecord("manager", grant))
	requireChanges("added", "kept", "manager")
}
