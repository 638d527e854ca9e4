//go:build process

package tests

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

var sessionReadCommand = conformance.Command{Operation: conformance.Get, Key: "token", Session: true}

// tokenSource is a response that shows a committed ID, for which its body has the placeholder ID.
type tokenSource struct {
	name     string
	commands []conformance.Command
	status   int
	body     string
}

func listTokenSources(hasOutbox bool) []tokenSource {
	const (
		refusal        = `{"error":{"code":"condition_failed","message":"mock","condition_index":0,"failures":[%s],"failures_complete":true},"outcome":"refused"%s}` + "\n"
		committed      = `{"transaction_id":"ID","status":"committed"}` + "\n"
		eventOfOneKey  = `data: {"transaction_id":"ID","time":"2027-01-01T00:00:00Z","writes":[{"key":"key","value":""}]}` + "\n\n"
		earlierFailure = `{"index":0,"key":"a","value":"","transaction_id":"2.1"}`
	)
	valueRefusal := fmt.Sprintf(refusal, earlierFailure+`,{"index":1,"key":"b","value":"","transaction_id":"ID"}`, "")
	deletionRefusal := fmt.Sprintf(refusal, `{"index":0,"key":"deleted"}`, `,"read_at":"ID"`)
	entry := newPutEntry("key", nil)
	commit, get := []conformance.Command{newCommit(entry)}, []conformance.Command{{Operation: conformance.Get, Key: "key"}}
	sources := []tokenSource{
		{"commit", commit, http.StatusOK, committed},
		{"refusal with a value", commit, http.StatusConflict, valueRefusal},
		{"refusal of a deleted key", commit, http.StatusConflict, deletionRefusal},
		{"item", get, http.StatusOK, `{"key":"key","value":"","transaction_id":"2.1","read_at":"ID"}`},
		{"absent item", get, http.StatusNotFound, `{"error":{"code":"not_found","message":"mock"},"read_at":"ID"}`},
		{"scan", []conformance.Command{{Operation: conformance.Scan}}, http.StatusOK, `{"items":[],"read_at":"ID"}`},
		{"count", []conformance.Command{{Operation: conformance.CountKeys}}, http.StatusOK, `{"items":[],"count":0,"read_at":"ID"}`},
		{"history", []conformance.Command{{Operation: conformance.History, Key: "key"}}, http.StatusOK, `{"key":"key","items":[],"has_more":false,"read_at":"ID"}`},
		{"event", []conformance.Command{{Operation: conformance.Watch, Position: "2.1", Number: 1}}, http.StatusOK, eventOfOneKey},
	}
	if !hasOutbox {
		return sources
	}
	createFlush := func(entries ...conformance.Entry) []conformance.Command {
		return []conformance.Command{{Operation: conformance.Append, Entries: entries}, flushCommand}
	}
	return append(sources,
		tokenSource{"refused entry", createFlush(entry), http.StatusConflict, deletionRefusal},
		tokenSource{"committed lines", createFlush(entry, entry), http.StatusOK, committed + committed},
		tokenSource{"line with a value", createFlush(entry, entry), http.StatusOK, fmt.Sprintf(refusal, earlierFailure, "") + valueRefusal},
		tokenSource{"line of a deleted key", createFlush(entry, entry), http.StatusOK, fmt.Sprintf(refusal, earlierFailure, "") + deletionRefusal})
}

// Every kind of response raises the token and none lowers it, in a seeded order.
func TestConformanceOfTheSessionToken(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		var current atomic.Pointer[tokenSource]
		endpoint := startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			writer.Header().Set("Ledger-Id", mockLedgerID)
			switch query := request.URL.Query(); request.URL.Path {
			case "/healthz":
			case "/v1/kv/token":
				fmt.Fprintf(writer, `{"key":"token","value":"%s %s","transaction_id":"1.1","read_at":"1.1"}`, query.Get("consistency"), query.Get("min_transaction_id"))
			default:
				writer.WriteHeader(current.Load().status)
				fmt.Fprint(writer, current.Load().body)
			}
		})
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{endpoint}})
		require.Equal(t, "session 1.1", string(d.runCommand(sessionReadCommand)[0].Value), "the first session read")
		if hasOutbox(t) {
			d.openOutbox(t.TempDir())
		}
		sources, random, highestVersion := listTokenSources(hasOutbox(t)), rand.New(rand.NewPCG(17, 0)), 10
		for _, index := range random.Perm(2 * len(sources)) {
			source, version := sources[index/2], highestVersion+1+random.IntN(10)
			if index%2 == 1 && highestVersion > 10 {
				version = 2 + random.IntN(8)
			}
			source.body, highestVersion = strings.ReplaceAll(source.body, `"ID"`, fmt.Sprintf(`"2.%d"`, version)), max(highestVersion, version)
			current.Store(&source)
			for _, command := range source.commands {
				_, completion := d.tryCommand(command)
				require.True(t, completion.Error == "" || completion.Outcome == "refused", "%s: %s", source.name, completion.Error)
			}
			require.Equal(t, fmt.Sprint("session 2.", highestVersion), string(d.runCommand(sessionReadCommand)[0].Value), "the token after the %s", source.name)
		}
	})
}

func TestRefusalNamesAnIDThatIncludesADeletion(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	endpoint := startCluster(ctx, t, localcluster.Options{NodeCount: 1}).GetEndpoints()[0]
	type responseBody struct {
		ID     ledger.TransactionID `json:"transaction_id"`
		ReadAt ledger.TransactionID `json:"read_at"`
	}
	postTransaction := func(content string) (body responseBody) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint+"/v1/transactions", strings.NewReader(content))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.NoError(t, json.NewDecoder(response.Body).Decode(&body))
		return body
	}
	postTransaction(`{"writes":[{"key":"permit","value":"valid"}]}`)
	deletionID := postTransaction(`{"writes":[{"key":"permit","delete":true}]}`).ID
	require.False(t, deletionID.IsZero())
	readAt := postTransaction(`{"conditions":[{"key":"permit","exists":true}],"writes":[{"key":"gate","value":"open"}]}`).ReadAt
	require.GreaterOrEqual(t, readAt.Version, deletionID.Version, "read_at of the refusal")
}

// mockSuccession is a ledger with one node, and its standby with a signed statement.
type mockSuccession struct {
	credentials, oldURL string
	// isReplaced makes the old address serve a ledger without statements.
	isReplaced atomic.Bool
	// isPromoted makes the standby give its statement.
	isPromoted atomic.Bool
	// successorWrite is the body of the standby's last write.
	successorWrite atomic.Pointer[string]
	// watchStarted receives a value for each watch of the old ledger. That gets an event once the standby has served a write.
	watchStarted, successorWritten chan struct{}
}

func startMockSuccession(t *testing.T) *mockSuccession {
	oldID, newID := strings.Repeat("a", 32), strings.Repeat("b", 32)
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	m := &mockSuccession{credentials: t.TempDir(), watchStarted: make(chan struct{}, 16), successorWritten: make(chan struct{})}
	reportRequest := sync.OnceFunc(func() { close(m.successorWritten) })
	standbyURL := startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Ledger-Id", newID)
		text := fmt.Sprintf("ledgerkv-succession-v1 %s %s 2.1 %s %s", oldID, newID, strings.Repeat("0", 64), request.Host)
		switch path := request.URL.Path; {
		case !m.isReplaced.Load() && !m.isPromoted.Load():
			fmt.Fprint(writer, `{"statements":[]}`)
		case path == "/v1/succession":
			fmt.Fprintf(writer, `{"statements":["%s %s"]}`, base64.StdEncoding.EncodeToString(ed25519.Sign(privateKey, []byte(text))), text)
		case path == "/v1/watch":
			writeMockEvent(writer, "3.2", "successor")
		case path == "/v1/transactions":
			content, _ := io.ReadAll(request.Body)
			defer reportRequest()
			m.successorWrite.Store(new(string(content)))
			fmt.Fprint(writer, `{"transaction_id":"3.2","status":"committed"}`)
		default:
			fmt.Fprint(writer, `{"key":"token","value":"successor","transaction_id":"3.2","read_at":"3.2"}`)
		}
	})
	m.oldURL = startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == "/v1/watch" && !m.isPromoted.Load():
			m.serveOldWatch(writer, request)
		case m.isPromoted.Load() || request.URL.Path == "/v1/transactions" && !m.isReplaced.Load():
			http.Error(writer, `{"error":{"code":"unavailable","message":"mock"},"outcome":"not_submitted"}`, http.StatusServiceUnavailable)
		case !m.isReplaced.Load():
			writer.Header().Set("Ledger-Id", oldID)
			writer.Header().Set("Ledger-Members", "1.a "+request.Host)
			writer.Header().Set("Ledger-Succession", fmt.Sprint("1 ", base64.StdEncoding.EncodeToString(publicKey), " ", strings.TrimPrefix(standbyURL, "http://")))
			fmt.Fprint(writer, `{"key":"token","value":"predecessor","transaction_id":"2.1","read_at":"2.1"}`)
		case request.URL.Path == "/v1/succession":
			fmt.Fprint(writer, `{"statements":[]}`)
		default:
			http.Error(writer, `{"error":{"code":"wrong_ledger","message":"mock"}}`, http.StatusMisdirectedRequest)
		}
	})
	require.NoError(t, os.WriteFile(filepath.Join(m.credentials, "endpoints"), []byte(m.oldURL), 0o600))
	return m
}

func writeMockEvent(writer http.ResponseWriter, id, key string) {
	fmt.Fprintf(writer, `data: {"transaction_id":%q,"time":"2027-01-01T00:00:00Z","writes":[{"key":%q,"value":""}]}`+"\n\n", id, key)
}

func (m *mockSuccession) serveOldWatch(writer http.ResponseWriter, request *http.Request) {
	m.watchStarted <- struct{}{}
	for {
		fmt.Fprint(writer, "event: progress\n"+`data: {"transaction_id":"2.1"}`+"\n\n")
		_ = http.NewResponseController(writer).Flush()
		select {
		case <-m.successorWritten:
			writeMockEvent(writer, "2.2", "predecessor")
			return
		case <-request.Context().Done():
			return
		case <-time.After(200 * time.Millisecond):
		}
	}
}

// The sender of an outbox leads the client to the successor, while the old ledger keeps serving its watch.
// The TypeScript driver runs one call at a time, so it cannot take part.
func TestConformanceOfAWatchWhoseClientLeavesItsLedger(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		m := startMockSuccession(t)
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: m.credentials})
		d.runCommand(conformance.Command{Operation: conformance.Get, Key: "token"})
		d.openOutbox(t.TempDir())
		d.appendEntries(newPutEntry("key", nil))
		d.runCommand(conformance.Command{Operation: conformance.StartSender})
		d.sendCommand(conformance.Command{Operation: conformance.Watch, Position: "2.1", Number: 1})
		select {
		case <-m.watchStarted:
		case <-ctx.Done():
		}
		m.isPromoted.Store(true)
		message := d.readMessage()
		for message.Sequence != 0 { // It is the result of the entry.
			message = d.readMessage()
		}
		require.Equal(t, "successor", message.Key, "the ledger of the event; %s", message.Error)
	})
}

func TestConformanceOfAnUnsentBatchAfterARestartAndAPromotion(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		m, directory := startMockSuccession(t), t.TempDir()
		require.Equal(t, "predecessor", m.readOnce(ctx, t, program))
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: m.credentials})
		d.openOutbox(directory)
		d.appendEntries(newPutEntry("key", nil))
		d.runCommand(conformance.Command{Operation: conformance.StartSender})
		waitUntil(ctx, t, "the log has a batch", func() bool { return strings.Contains(string(readOutboxLog(t, directory)), "@aaaaaaaa") })
		d.killProcess()
		m.isPromoted.Store(true)
		d = startDriver(ctx, t, program, conformance.Configuration{Credentials: m.credentials})
		d.openOutbox(directory)
		d.runCommand(flushCommand)
		require.Contains(t, *m.successorWrite.Load(), `"first_ledger":"bbbbbbbb"`, "the first ledger of an undisclosed entry")
		log := string(readOutboxLog(t, directory))
		require.NotContains(t, log[strings.LastIndex(log, `"batch"`):], `"undisclosed":true`, "the last batch record after a result")
	})
}

func TestConformanceOfAPartialDeletionByPrefix(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		endpoint := startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Ledger-Id", mockLedgerID)
			if content, _ := io.ReadAll(request.Body); strings.Contains(string(content), "a/1") {
				http.Error(writer, `{"error":{"code":"rule_violated","message":"mock"},"outcome":"refused"}`, http.StatusConflict)
			} else {
				fmt.Fprint(writer, `{"deleted_count":1,"has_more":true,"next_start_after":"a/1","transaction_id":"2.2"}`)
			}
		})
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{endpoint}})
		d.requireFailure(conformance.Command{Operation: conformance.DeletePrefix, Key: "a/", Confirm: "a/", Position: "2.1"}, "rule_violated", "unknown")
	})
}

func (m *mockSuccession) readOnce(ctx context.Context, t *testing.T, program []string, endpoints ...string) string {
	d := startDriver(ctx, t, program, conformance.Configuration{Credentials: m.credentials, Endpoints: endpoints})
	defer d.stopProcess()
	messages, completion := d.tryCommand(conformance.Command{Operation: conformance.Get, Key: "token"})
	require.Empty(t, completion.Error, "the read does not follow the successor")
	return string(messages[0].Value)
}

func TestConformanceOfSuccessionWhenTheOldAddressesKnowNoStatement(t *testing.T) {
	runWithClientsThatHave(t, featureSuccession, func(ctx context.Context, t *testing.T, program []string) {
		m := startMockSuccession(t)
		require.Equal(t, "predecessor", m.readOnce(ctx, t, program))
		m.isReplaced.Store(true)
		require.Equal(t, "successor", m.readOnce(ctx, t, program))
	})
}

func TestConformanceOfSuccessionAfterARunWithOtherEndpoints(t *testing.T) {
	runWithClientsThatHave(t, featureSuccession, func(ctx context.Context, t *testing.T, program []string) {
		m := startMockSuccession(t)
		otherURL := strings.Replace(m.oldURL, "127.0.0.1", "localhost", 1)
		// The Go client shows that the languages share the displaced file.
		require.Equal(t, "predecessor", m.readOnce(ctx, t, program))
		require.Equal(t, "predecessor", m.readOnce(ctx, t, getDriverCommand(t, "go"), otherURL))
		m.isReplaced.Store(true)
		require.Equal(t, "successor", m.readOnce(ctx, t, program))
		require.Equal(t, "successor", m.readOnce(ctx, t, getDriverCommand(t, "go"), otherURL))
	})
}

func TestConformanceOfEmptyCredentialFiles(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		for _, name := range []string{"ca.crt", "ledger_id"} {
			directory := t.TempDir()
			require.NoError(t, os.WriteFile(filepath.Join(directory, "endpoints"), []byte("https://127.0.0.1:1"), 0o600))
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("\n"), 0o600))
			argument, err := json.Marshal(conformance.Configuration{Credentials: directory, TimeoutSeconds: 1, AttemptTimeoutSeconds: 1, DiscoveryIntervalSeconds: 1})
			require.NoError(t, err)
			output, _ := exec.CommandContext(ctx, program[0], slices.Concat(program[1:], []string{string(argument)})...).CombinedOutput()
			require.Contains(t, string(output), name+" is empty")
		}
	})
}
