package httpapi

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/watch"
)

var clerkRecord = newTokenRecord("clerk", access.Grant{Prefix: "own/", Rights: access.Read | access.Write}, access.Grant{Prefix: "drop/", Rights: access.Write})

func TestConditionNeedsTheRightToRead(t *testing.T) {
	f := startAuthenticatedFixture(t, clerkRecord)
	for _, header := range []string{"If-Match", "If-None-Match"} {
		f.sendAs("clerk", "PUT", "/v1/kv/drop/1", "v", header, "*").requireError(403, "permission_denied", "not_submitted", `condition: principal "clerk" lacks the right read on "drop/1"`)
	}
	f.sendAs("clerk", "POST", "/v1/transactions", `{"conditions":[{"key":"other","value":"guess"}],"writes":[{"key":"own/1","value":"v"}]}`).
		requireError(403, "permission_denied", "not_submitted", "condition")
	f.sendAs("clerk", "POST", "/v1/transactions", `{"writes":[{"key":"own/1","value":"v"},{"key":"other","delete":true}]}`).
		requireError(403, "permission_denied", "not_submitted", `write on "other"`)
	f.sendAs("clerk", "POST", "/v1/reads", `{"keys":["own/1","drop/1"]}`).requireError(403, "permission_denied", "", `"drop/1"`)
	f.sendAs("clerk", "GET", "/v1/kv?prefix=own", "").requireError(403, "permission_denied", "", `"own"`)
	require.Empty(t, f.backend.getWrittenKeys())
	require.Equal(t, http.StatusOK, f.sendAs("clerk", "PUT", "/v1/kv/drop/1", "v").statusCode)
	require.Equal(t, http.StatusOK, f.sendAs("clerk", "GET", "/v1/kv?prefix=own/", "").statusCode)
}

func TestNoRequestCanNameASystemKey(t *testing.T) {
	f := startAuthenticatedFixture(t, newTokenRecord("root", access.Grant{Rights: access.AllRights}))
	for _, request := range [][3]string{
		{"GET", "/v1/kv/%FFprincipals"}, {"PUT", "/v1/kv/%FFprincipals"}, {"GET", "/v1/history/%FFprincipals"},
		{"GET", "/v1/kv?prefix=%FF"}, {"GET", "/v1/watch?prefix=%FF"},
		{"POST", "/v1/reads", "{\"keys\":[\"\xffprincipals\"]}"}, {"POST", "/v1/transactions", formatPut("\xffprincipals", "v")},
	} {
		require.Equal(t, http.StatusBadRequest, f.sendAs("root", request[0], request[1], request[2]).statusCode, "%q", request)
	}
}

func TestDeniedLineStopsTheStream(t *testing.T) {
	f := startAuthenticatedFixture(t, clerkRecord)
	body := strings.Join([]string{formatPut("own/1", "v"), "{", formatPut("other", "v"), formatPut("own/2", "v")}, "\n")
	var codes []string
	for line := range strings.Lines(f.sendAs("clerk", "POST", "/v1/transactions/stream", body).body) {
		codes = append(codes, parseResult(t, line).Error.Code)
	}
	require.Equal(t, []string{"", "invalid_request", "permission_denied", "unavailable"}, codes)
	require.Equal(t, []string{"own/1"}, f.backend.getWrittenKeys())
}

func TestAdditionBeforeTheUpgradeStopsTheStream(t *testing.T) {
	f := startAuthenticatedFixture(t, clerkRecord)
	body := strings.Join([]string{formatPut("own/1", "v"), `{"writes":[{"key":"own/count","add":1}]}`, formatPut("other", "v"), formatPut("own/2", "v")}, "\n")
	results := summarizeResults(t, f.sendAs("clerk", "POST", streamPath, body).body)
	require.Equal(t, []string{"own/1"}, f.backend.getWrittenKeys())
	require.Equal(t, []string{"committed", "upgrade_required/not_submitted", "unavailable/not_submitted", "unavailable/not_submitted"}, results)
}

func TestRevocationEndsAnIdleStream(t *testing.T) {
	f := startAuthenticatedFixture(t, clerkRecord)
	connection := f.dialServer().sendHeader("POST /v1/transactions/stream", "Transfer-Encoding: chunked", "Authorization: Bearer "+getToken("clerk"))
	header := connection.receiveHeader()
	defer header.Body.Close()
	f.applyRecord(access.Record{Name: "clerk", Revoked: true})
	require.Contains(t, readResponse(t, header).body, "changed or revoked")
}

func TestChangeDuringARequestIsChecked(t *testing.T) {
	widened := newTokenRecord("clerk", access.Grant{Rights: access.AllRights})
	narrowed := newTokenRecord("clerk", access.Grant{Prefix: "drop/", Rights: access.Read | access.Write})
	for _, testCase := range []struct {
		record                                  access.Record
		expectedReadStatus, expectedWriteStatus int
	}{{widened, 404, 200}, {narrowed, 503, 403}, {access.Record{Name: "clerk", Revoked: true}, 401, 401}} {
		f := startAuthenticatedFixture(t, clerkRecord)
		f.syncPrincipals()
		f.backend.beforeRead = sync.OnceFunc(func() { f.applyRecord(testCase.record) })
		f.backend.getOverride = func(request transaction.Request) transaction.ResultCode {
			if request.AuthorizedAt > 3 {
				return 0
			}
			f.applyRecord(testCase.record)
			return transaction.PrincipalChanged
		}
		require.Equal(t, testCase.expectedReadStatus, f.sendAs("clerk", "GET", "/v1/kv/own/1", "").statusCode)
		f.applyRecord(clerkRecord)
		require.Equal(t, testCase.expectedWriteStatus, f.sendAs("clerk", "PUT", "/v1/kv/own/1", "v").statusCode)
	}
}

func TestLaggingNodeRefusesARevokedAdmin(t *testing.T) {
	for _, request := range [][2]string{{"DELETE", "/v1/members/2"}, {"PUT", "/v1/leader"}, {"DELETE", "/v1/principals/clerk"}, {"GET", "/v1/principals"}} {
		f := startAuthenticatedFixture(t, clerkRecord, newTokenRecord("root", access.Grant{Rights: access.Admin}))
		f.syncPrincipals()
		f.backend.beforeRead = func() { f.applyRecord(access.Record{Name: "root", Revoked: true}) }
		require.Equal(t, http.StatusUnauthorized, f.sendAs("root", request[0], request[1], "").statusCode, request)
	}
}

func TestInvalidPrincipalChangesAreRefused(t *testing.T) {
	f := startAuthenticatedFixture(t, clerkRecord, newTokenRecord("root", access.Grant{Rights: access.Admin}))
	const credentials = `"credentials":[{"common_name":"c"}]`
	for body, expected := range map[string]string{
		`{}`:                                   "credentials: has 0 elements",
		`{"grant":[],` + credentials + `}`:     `"grant"`,
		`{"name":"other",` + credentials + `}`: "differs from the name in the path",
		`{"revoked":true}`:                     "use DELETE",
		`{"grants":[{"rights":["read"]}],` + credentials + `}`: "prefix is missing",
	} {
		f.sendAs("root", "PUT", "/v1/principals/new", body).requireError(400, "invalid_request", "refused", expected)
	}
	f.sendAs("root", "PUT", "/v1/principals/a%00", "{}").requireError(400, "invalid_request", "refused", "name is")
	f.sendAs("root", "PUT", "/v1/principals/clerk", "{"+credentials+"}").requireError(409, "principal_conflict", "not_submitted", "exists")
	f.sendAs("root", "PUT", "/v1/principals/clerk", `{"transaction_id":"2.9",`+credentials+"}").requireError(409, "principal_conflict", "not_submitted", "not the current version")
	f.sendAs("root", "DELETE", "/v1/principals/clerk", "", "If-Match", "2.1").requireError(400, "invalid_request", "refused", "If-Match")
	f.sendAs("root", "DELETE", "/v1/principals/unknown", "").requireError(404, "not_found", "not_submitted", "unknown")
	require.Empty(t, f.backend.getWrittenKeys())
	require.Contains(t, f.sendAs("root", "GET", "/v1/principals?limit=1&start_after=admin", "").body, `"transaction_id":"2.1"}],"has_more":true`)
	startFixture(t).sendRequest("GET", "/v1/principals", "").requireError(400, "invalid_request", "", "--insecure")
}

func TestPrefixAdminSeesOnlyThePrincipalsThatItManages(t *testing.T) {
	f := startAuthenticatedFixture(t, clerkRecord, newTokenRecord("manager", access.Grant{Prefix: "own/", Rights: access.Admin}),
		newTokenRecord("reader", access.Grant{Prefix: "own/1", Rights: access.Read}))
	require.Equal(t, http.StatusOK, f.sendAs("manager", "GET", "/v1/principals/reader", "").statusCode)
	for _, name := range []string{"clerk", "absent"} {
		f.sendAs("manager", "GET", "/v1/principals/"+name, "").requireError(404, "not_found", "", "no principal that the caller manages")
	}
}

// The watcher has an event before monitorWatcher can end it, as after a revocation in the middle of a batch.
func TestWatchSendsNoEventOnceItsPrincipalIsSuperseded(t *testing.T) {
	f := startAuthenticatedFixture(t, clerkRecord)
	principal := f.principals.GetPrincipal("clerk")
	f.applyRecord(access.Record{Name: "clerk", Revoked: true})
	for range 20 {
		watcher, err := idleLedger{}.StartWatcher(t.Context(), watch.Filter{}, nil)
		require.NoError(t, err)
		var sent strings.Builder
		_, err = (&eventStream{server: f.server, watcher: watcher, principal: access.Authentication{Principal: principal}, connection: f.dialServer()}).WriteTo(&sent)
		require.NoError(t, err)
		require.Regexp(t, "^event: error\n", sent.String())
	}
}

// syncPrincipals makes a first read, after which the next request is authorized from the local table.
func (f *fixture) syncPrincipals() {
	f.sendAs("clerk", "GET", "/v1/kv/own/1", "")
}

// A gateway sends the requests of several principals on one connection, which caches the last lookup.
func TestEachRequestOfAConnectionHasItsOwnPrincipal(t *testing.T) {
	f := startAuthenticatedFixture(t, newTokenRecord("first"), newTokenRecord("other"))
	connection := f.dialServer()
	askAs := func(name string) response {
		return connection.sendHeader("GET /v1/status", "Authorization: Bearer "+getToken(name), "Ledger-Principal: "+name).receiveResponse()
	}
	for _, name := range []string{"first", "first", "other", "first"} {
		require.Equal(t, 200, askAs(name).statusCode, "status of principal %s", name)
	}
	require.Equal(t, 401, askAs("later").statusCode)
	f.applyRecord(newTokenRecord("later"))
	require.Equal(t, 200, askAs("later").statusCode, "status after a change")
	f.applyRecord(access.Record{Name: "later", Revoked: true})
	require.Equal(t, 401, askAs("later").statusCode, "status after a change")
}
