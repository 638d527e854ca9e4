package cli

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

const (
	mockCommitted = `{"transaction_id":"3.7","status":"committed"}`
	mockRefusal   = `{"error":{"code":"condition_failed","message":"key \u001b[2J differs","condition_index":0},"outcome":"refused"}`
)

// mockResponder maps a request to a status code and a body.
type mockResponder func(request *http.Request, body string) (int, string)

func startMockEndpoint(t *testing.T, respond mockResponder) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/healthz" {
			return // A client asks for the ledger's ID before its first write.
		}
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		statusCode, response := respond(request, string(body))
		writer.WriteHeader(statusCode)
		fmt.Fprint(writer, response)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// useMockEndpoint makes a mock the default of --endpoints.
func useMockEndpoint(t *testing.T, respond mockResponder) {
	t.Setenv(cmdline.EndpointsVariable, startMockEndpoint(t, respond))
}

func useFixedResponse(t *testing.T, statusCode int, body string) {
	useMockEndpoint(t, func(*http.Request, string) (int, string) { return statusCode, body })
}

func runClientCommand(t *testing.T, expectedStatus int, stdin string, arguments ...string) (stdout, stderr string) {
	t.Helper()
	require.NotEmpty(t, os.Getenv(cmdline.EndpointsVariable), "a test must not use the default endpoints")
	var output, diagnostics bytes.Buffer
	require.Equal(t, expectedStatus, Run(arguments, strings.NewReader(stdin), &output, &diagnostics), diagnostics.String())
	return output.String(), diagnostics.String()
}

func TestWriteCommandsSendConditionsAndValues(t *testing.T) {
	path := filepath.Join(t.TempDir(), "value")
	require.NoError(t, os.WriteFile(path, []byte("from file"), 0o600))
	for expected, arguments := range map[string][]string{
		`[{"key":"k","exists":false}],"writes":[{"key":"k","value":"v"}]`:              {"put", "k", "v", "--if-absent"},
		`[{"key":"k","value":""}],"writes":[{"key":"k","value":""}]`:                   {"put", "k", "", "--if-value", ""},
		`[],"writes":[{"key":"k","value_base64":"/wo="}]`:                              {"put", "k", "--file", "-"},
		`[{"key":"k","exists":true}],"writes":[{"key":"k","value":"from file"}]`:       {"put", "k", "--file", path, "--if-exists"},
		`[{"key":"k","transaction_id":"2.5"}],"writes":[{"key":"k","delete":true}]`:    {"delete", "k", "--if-transaction-id", "2.5"},
		`{"client_id":"gate","request_number":9,"conditions":[],"writes":[{"key":"k",`: {"delete", "k", "--client-id", "gate", "--request-number", "9"},
	} {
		useMockEndpoint(t, func(_ *http.Request, body string) (int, string) {
			assert.Contains(t, body, expected)
			return http.StatusOK, mockCommitted
		})
		stdout, _ := runClientCommand(t, cmdline.ExitSuccess, "\xff\n", arguments...)
		require.Equal(t, "committed 3.7\n", stdout)
	}
}

func TestRefusalExitsWithFailure(t *testing.T) {
	useFixedResponse(t, http.StatusConflict, mockRefusal)
	stdout, stderr := runClientCommand(t, cmdline.ExitFailure, "", "put", "k", "v", "--json", "--client-id", "gate", "--request-number", "9")
	require.JSONEq(t, strings.TrimSuffix(mockRefusal, "}")+`,"client_id":"gate","request_number":9,"request_number_string":"9"}`, stdout)
	require.Contains(t, stderr, `key \x1b[2J differs (condition_index=0 outcome=refused)`)
}

func TestClientCommandsRejectBadInputWithoutRequest(t *testing.T) {
	useMockEndpoint(t, func(request *http.Request, _ string) (int, string) {
		t.Errorf("unexpected request %s", request.URL)
		return http.StatusBadRequest, ""
	})
	for _, commandLine := range []string{
		"get", "put k", "put k v --file -", "put k v --if-absent --if-exists", "delete k --if-transaction-id 7",
		"delete k --client-id gate", "scan --limit -1", "status 7", "get k --timeout 0s", "get k --endpoints no-scheme",
	} {
		_, stderr := runClientCommand(t, cmdline.ExitUsage, "", strings.Fields(commandLine)...)
		require.Contains(t, stderr, "Examples:")
	}
	_, stderr := runClientCommand(t, cmdline.ExitFailure, strings.Repeat("v", transaction.MaxValueBytes+1), "put", "k", "--file", "-")
	require.Contains(t, stderr, "exceeds the limit")
	_, stderr = runClientCommand(t, cmdline.ExitFailure, `{"writes":[{"key":"k","value":"v"}],"condition":[]}`, "txn")
	require.Contains(t, stderr, `unknown field "/condition"`)
	_, stderr = runClientCommand(t, cmdline.ExitFailure, "\n", "txn")
	require.Contains(t, stderr, "no transaction")
}

func TestGetPrintsExactBytesOrJSON(t *testing.T) {
	const item = `{"key":"k","value_base64":"G/8=","transaction_id":"2.5","read_at":"3.7"}`
	useFixedResponse(t, http.StatusOK, item)
	stdout, _ := runClientCommand(t, cmdline.ExitSuccess, "", "get", "k")
	require.Equal(t, "\x1b\xff", stdout)
	stdout, _ = runClientCommand(t, cmdline.ExitSuccess, "", "get", "k", "--json")
	require.JSONEq(t, item, stdout)

	useMockEndpoint(t, func(request *http.Request, _ string) (int, string) {
		assert.Equal(t, "consistency=session&min_transaction_id=3.7", request.URL.RawQuery)
		return http.StatusNotFound, `{"error":{"code":"not_found","message":"no such key"},"read_at":"3.7"}`
	})
	stdout, stderr := runClientCommand(t, cmdline.ExitFailure, "", "get", "k", "--min-transaction-id", "3.7")
	require.Empty(t, stdout)
	require.Contains(t, stderr, "not_found")
}

func TestScanReadsEveryPage(t *testing.T) {
	useMockEndpoint(t, func(request *http.Request, _ string) (int, string) {
		assert.Equal(t, "a", request.URL.Query().Get("prefix"))
		if request.URL.Query().Get("start_after") == "a\t1" {
			assert.Equal(t, "3.7", request.URL.Query().Get("as_of"))
			return http.StatusOK, `{"items":[{"key":"a2","value_base64":"/w==","transaction_id":"2.6"}],"read_at":"3.7"}`
		}
		return http.StatusOK, `{"items":[{"key":"a\t1","value":"v w","transaction_id":"2.5"}],"has_more":true,"read_at":"3.7"}`
	})
	stdout, _ := runClientCommand(t, cmdline.ExitSuccess, "", "scan", "a")
	require.Equal(t, "\"a\\t1\"\t2.5\tv w\na2\t2.6\t\"\\xff\"\n", stdout)
	stdout, _ = runClientCommand(t, cmdline.ExitSuccess, "", "scan", "a", "--limit", "1", "--json")
	require.JSONEq(t, `{"key":"a\t1","value":"v w","transaction_id":"2.5","read_at":"3.7"}`, stdout)
}

func TestTxnPrintsOneResultPerTransaction(t *testing.T) {
	const unconditional = `{"writes":[{"key":"k","value":"v"}]}` + "\r\n"
	const conditional = `{"conditions":[{"key":"k","exists":false}],"writes":[{"key":"k","value":"v"}]}` + "\r\n"
	useMockEndpoint(t, func(_ *http.Request, body string) (_ int, response string) {
		for line := range strings.Lines(body) {
			if strings.Contains(line, "exists") {
				response += mockRefusal + "\n"
			} else {
				response += mockCommitted + "\n"
			}
		}
		return http.StatusOK, response
	})
	stdout, _ := runClientCommand(t, cmdline.ExitSuccess, "\ufeff"+unconditional, "txn", "--json")
	require.JSONEq(t, mockCommitted, stdout)
	stdout, _ = runClientCommand(t, cmdline.ExitSuccess, strings.Repeat(unconditional, 2500), "txn")
	require.Equal(t, strings.Repeat("committed 3.7\n", 2500), stdout)

	stdout, stderr := runClientCommand(t, cmdline.ExitFailure, unconditional+conditional+unconditional, "txn")
	require.Regexp(t, `^committed 3.7\ncondition_failed: .*\ncommitted 3.7\n$`, stdout)
	require.Contains(t, stderr, "2 of 3 transactions")
	stdout, stderr = runClientCommand(t, cmdline.ExitFailure, unconditional+unconditional+"{]\n"+unconditional, "txn")
	require.Equal(t, "committed 3.7\ncommitted 3.7\n", stdout)
	require.Contains(t, stderr, "decode transaction 3")
}

func TestStatusOfTransaction(t *testing.T) {
	for status, expectedStatus := range map[string]int{"committed": cmdline.ExitSuccess, "invalid": cmdline.ExitFailure} {
		useFixedResponse(t, http.StatusOK, fmt.Sprintf(`{"transaction_id":"3.7","status":%q}`, status))
		stdout, _ := runClientCommand(t, expectedStatus, "", "status", "3.7")
		require.Equal(t, status+" 3.7\n", stdout)
	}
}
