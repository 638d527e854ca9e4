//go:build process

package tests

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestConformanceOfOutboxImages(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		admin, other := cluster.AdminDirectory, issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "other", "--grant", "read,write")
		connection := connectToCluster(t, cluster.GetClientOptions())
		startTerminal := func(t *testing.T, credentials string) *driverProcess {
			return startDriver(ctx, t, program, conformance.Configuration{Credentials: credentials})
		}
		newIncrement := func(t *testing.T) conformance.Entry { return formatEntry(`{"writes":[{"key":%q,"add":1}]}`, t.Name()) }
		// sendOriginal sends two entries. The second is pending in image, and only its claim shows who sent it.
		sendOriginal := func(t *testing.T, credentials string) (directory string, image []byte) {
			d, directory := startTerminal(t, credentials), t.TempDir()
			d.openOutbox(directory)
			for range 2 {
				d.appendEntries(newIncrement(t))
				image = readOutboxLog(t, directory)
				d.runCommand(flushCommand)
			}
			d.killProcess()
			return directory, image
		}

		t.Run("new-entry-does-not-expire", func(t *testing.T) {
			directory, _ := sendOriginal(t, admin)
			image := readOutboxLog(t, directory)
			d := startTerminal(t, admin).restoreOutbox(directory, image)
			d.appendEntries(newIncrement(t))
			d.killProcess()
			offlineLog := readOutboxLog(t, directory)
			d = startTerminal(t, admin).restoreOutbox(directory, image)
			d.appendEntries(newIncrement(t))
			d.runCommand(flushCommand)
			d.killProcess()
			expireLastRequest(ctx, t, connection, t.Name())
			results := startTerminal(t, admin).restoreOutbox(directory, offlineLog).runCommand(flushCommand)
			require.Equal(t, map[string]int64{t.Name(): 4}, results[0].Sums)
		})
		t.Run("expired-under-another-principal", func(t *testing.T) {
			directory, image := sendOriginal(t, admin)
			expireLastRequest(ctx, t, connection, t.Name())
			startTerminal(t, other).restoreOutbox(directory, image).requireFailure(flushCommand, "outbox_copied", "unknown")
		})
		t.Run("first-principal-lost-the-key", func(t *testing.T) {
			directory, image := sendOriginal(t, issueTerminalCredentials(ctx, t, admin, "moved", "--grant", "read,write"))
			restrictPrincipal(ctx, t, connection, "moved")
			startTerminal(t, other).restoreOutbox(directory, image).requireFailure(flushCommand, "outbox_copied", "unknown")
		})
	})
}

func TestConformanceOfTheSearchForABacklog(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		var header atomic.Value
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				header.Store(request.Header.Get("Ledger-Match-Principals"))
			}
			writer.Header().Set("Ledger-Id", mockLedgerID)
			fmt.Fprint(writer, `{"name":"gate","transaction_id":"2.2","status":"committed"}`)
		}))
		defer server.Close()
		configuration, directory := conformance.Configuration{Endpoints: []string{server.URL}}, t.TempDir()
		d := startDriver(ctx, t, program, configuration)
		d.openOutbox(directory)
		d.appendEntries(newPutEntry("key", nil))
		d.killProcess()
		d = startDriver(ctx, t, program, configuration)
		d.openOutbox(directory)
		d.runCommand(flushCommand)
		require.Equal(t, "retained", header.Load(), "header of a backlog")
	})
}

// restrictPrincipal leaves the principal name only the right to write other keys than those of the tests.
func restrictPrincipal(ctx context.Context, t *testing.T, admin *client.Client, name string) {
	principal, err := admin.GetPrincipal(ctx, name)
	require.NoError(t, err)
	principal.Grants = []client.Grant{{Prefix: "elsewhere/", Rights: []client.Right{client.RightWrite}}}
	_, err = admin.PutPrincipal(ctx, principal)
	require.NoError(t, err)
}

func TestOutboxEntryExecutesUnderOnePrincipal(t *testing.T) {
	t.Parallel()
	const firstNumber, entryCount = 1 << 40, 20
	c := startSecuredCluster(t)
	var options [2]client.Options
	var httpClients [2]*http.Client
	for index := range options {
		options[index] = c.loadOptions(c.addPrincipal(fmt.Sprint("gate-", index), "--grant", "read,write"), c.Nodes[index%len(c.Nodes)])
		httpClients[index] = options[index].NewHTTPClient(1)
		defer httpClients[index].CloseIdleConnections()
	}
	// sendEntry returns the first final status, or 0 if the test's context ends.
	sendEntry := func(index int, matching, clientID string, number int) int {
		body := fmt.Sprintf(`{"client_id":%q,"request_number":%d,"writes":[{"key":%[1]q,"add":1}]}`, clientID, number)
		for c.ctx.Err() == nil {
			request, _ := http.NewRequestWithContext(c.ctx, http.MethodPost, options[index].Endpoints[0]+"/v1/transactions", strings.NewReader(body)) // The URL is valid.
			request.Header = http.Header{"Content-Type": {"application/json"}, "Ledger-Match-Principals": {matching}}
			if response, err := httpClients[index].Do(request); err == nil {
				_, _ = io.Copy(io.Discard, response.Body) // Only the status matters.
				if response.Body.Close(); response.StatusCode < http.StatusTooManyRequests {
					return response.StatusCode
				}
			}
		}
		return 0
	}
	for offset := range entryCount {
		statusCodes := make(chan int, len(options))
		for index := range options {
			go func() {
				statusCodes <- sendEntry(index, []string{"retained", "claimed"}[offset%2], "concurrent.0", firstNumber+offset)
			}()
		}
		require.ElementsMatch(t, []int{http.StatusOK, http.StatusUnprocessableEntity}, []int{<-statusCodes, <-statusCodes}, "statuses of concurrent copies")
	}
	connection := c.newClient(options[0])
	item, err := connection.Get(c.ctx, "concurrent.0")
	require.NoError(t, err)
	require.Equal(t, strconv.Itoa(entryCount), string(item.Value))

	require.Equal(t, http.StatusOK, sendEntry(0, "claimed", "batch.0", firstNumber))
	_, err = c.newClient(options[1]).Get(c.ctx, "batch.0") // The copy's node applies the claim.
	require.NoError(t, err)
	const lineFormat = `{"client_id":"batch.%d","request_number":%d,"writes":[{"key":"batch","add":1}]}` + "\n"
	request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, options[1].Endpoints[0]+"/v1/transactions/stream",
		strings.NewReader(fmt.Sprintf(lineFormat+lineFormat, 0, firstNumber, 1, firstNumber)))
	require.NoError(t, err)
	request.Header = http.Header{"Content-Type": {"application/x-ndjson"}, "Ledger-Match-Principals": {"claimed"}}
	response, err := httpClients[1].Do(request)
	require.NoError(t, err)
	lines, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	require.Contains(t, string(lines), "request_conflict")
	require.Equal(t, http.StatusOK, sendEntry(0, "claimed", "batch.1", firstNumber), "status of an entry that follows a copy's conflict")

	// A client or a node of an earlier release leaves no claim.
	require.Equal(t, http.StatusOK, sendEntry(0, "", "unclaimed.0", firstNumber))
	expireLastRequest(c.ctx, t, connection, "unclaimed.0")
	require.Equal(t, http.StatusUnprocessableEntity, sendEntry(1, "retained", "unclaimed.0", firstNumber), "status of an expired entry")

	require.Equal(t, http.StatusOK, sendEntry(0, "", "restricted.0", firstNumber))
	restrictPrincipal(c.ctx, t, c.admin, "gate-0")
	require.Equal(t, http.StatusUnprocessableEntity, sendEntry(1, "retained", "restricted.0", firstNumber), "status of an entry of a restricted principal")

	// A principal that could never write the key cannot stop the entry.
	outsider := c.newClient(c.loadOptions(c.addPrincipal("outsider", "--grant", "write:elsewhere/")))
	_, err = outsider.Commit(c.ctx, client.Transaction{RequestID: client.RequestID{ClientID: "unsent.0", Number: firstNumber}, Writes: []client.Write{{Key: "elsewhere/key"}}})
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, sendEntry(1, "retained", "unsent.0", firstNumber), "status of an entry whose ID a writer of other keys has used")
}

func TestEntryOfAnEarlierOutboxIsClaimed(t *testing.T) {
	t.Parallel()
	const number = 1_800_000_000_000 << 20
	c := startSecuredCluster(t)
	first := c.newClient(c.loadOptions(c.addPrincipal("first", "--grant", "read,write")))
	second := c.newClient(c.loadOptions(c.addPrincipal("second", "--grant", "read,write")))
	// Commit sends no matching header, like the outbox of release 0.2.0-dev.
	sendEntry := func(sender *client.Client, clientID string, number uint64) error {
		_, err := sender.Commit(c.ctx, client.Transaction{RequestID: client.RequestID{ClientID: clientID, Number: number}, Writes: []client.Write{{Key: "key"}}})
		return err
	}
	for _, clientID := range []string{"gate.k3f7abcdefgh2345.0", "0123456789abcdef0123.31"} {
		require.NoError(t, sendEntry(first, clientID, number))
		require.ErrorIs(t, sendEntry(second, clientID, number), client.ErrRequestConflict, "result of the second copy")
		require.NoError(t, sendEntry(first, clientID, number), "result of a retry")
	}
	for _, id := range []client.RequestID{{ClientID: "gate.1", Number: number}, {ClientID: "containerscanner.1", Number: number >> 20}} {
		require.NoError(t, sendEntry(first, id.ClientID, id.Number))
		require.NoError(t, sendEntry(second, id.ClientID, id.Number), "result of an ID that no outbox generates")
	}

	const sharedClientID = "image.k3f7abcdefgh2345.0"
	stream := first.NewStream(c.ctx, func(client.Result, error) {})
	for offset := range uint64(1100) {
		require.NoError(t, stream.Send(client.Transaction{RequestID: client.RequestID{ClientID: sharedClientID, Number: number + 1 + offset}, Writes: []client.Write{{Key: "key"}}}))
	}
	require.NoError(t, stream.Close())
	require.ErrorIs(t, sendEntry(first, sharedClientID, number), client.ErrRequestExpired)
	require.NoError(t, sendEntry(second, sharedClientID, number), "result of an unsent entry of another image")
}
