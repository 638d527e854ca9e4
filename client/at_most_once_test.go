package client

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// The conformance suite checks these rules in both clients. It builds its drivers separately, so mutations need tests in this package.

func TestFirstWriteWaitsForTheLedgerID(t *testing.T) {
	node := startMockNode(t, respondCommitted)
	putKey(t, newMockClient(t, Options{}, node))
	require.NotZero(t, node.probeCount.Load(), "count of requests for the ledger ID")

	node = startMockNode(t, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "{}") })
	_, err := newMockClient(t, Options{}, node).RemoveMember(t.Context(), 2)
	require.NoError(t, err)
	require.NotZero(t, node.probeCount.Load(), "count of requests for the ledger ID before a change of members")
}

func TestOutboxKeepsTheEntriesThatAnOldNodeRejects(t *testing.T) {
	for _, entryCount := range []int{1, 2} {
		c, node := newOutboxClient(t)
		outbox, respond := openTestOutbox(t, c, t.TempDir()), node.handler
		rejection := formatFailure(ErrInvalidRequest, OutcomeRefused) + "\n"
		node.setHandler(respondWith([]int{http.StatusBadRequest, http.StatusOK}[entryCount-1], strings.Repeat(rejection, entryCount)))
		appendTestEntries(t, outbox, slices.Repeat([]OutboxEntry{newTestEntry("", 1)}, entryCount)...)
		var results []TransactionID
		handleResult := func(result OutboxResult) error { results = append(results, result.TransactionID); return nil }
		require.ErrorIs(t, outbox.Flush(t.Context(), handleResult), ErrUpgradeRequired)
		node.setHandler(respond)
		require.NoError(t, outbox.Flush(t.Context(), handleResult))
		require.Equal(t, slices.Repeat([]TransactionID{committedID}, entryCount), results)
	}
}

func TestOutboxNamesThePredecessorAndTheFirstLedger(t *testing.T) {
	c, node := newOutboxClient(t)
	directory := t.TempDir()
	for range 2 {
		outbox := openTestOutbox(t, c, directory)
		appendTestEntries(t, outbox, newTestEntry("", 1), newTestEntry("", 1))
		require.NoError(t, outbox.Close())
	}
	require.NoError(t, openTestOutbox(t, c, directory).Flush(t.Context(), func(OutboxResult) error { return nil }))
	requests := node.getRequests()
	require.Len(t, requests, 2, "one request for each session")
	var sessions []string
	for _, request := range requests {
		lines := regexp.MustCompile(`"session":"(\w{26})","request_number":"(\d+)","after":"(\d+)","first_ledger":"01234567"`).FindAllStringSubmatch(request, -1)
		require.Len(t, lines, 2, "lines with an order and a first ledger")
		require.Equal(t, []string{"0", lines[0][2]}, []string{lines[0][3], lines[1][3]}, "predecessors of the lines")
		sessions = append(sessions, lines[0][1])
	}
	require.NotEqual(t, sessions[0], sessions[1], "sessions of two openings")
}

func TestOutboxRequestNumbersRiseAndDifferModuloTheBatchSize(t *testing.T) {
	numbers := []uint64{generateRequestNumber(0, false)}
	for index := 1; index < 1000; index++ {
		numbers = append(numbers, generateRequestNumber(numbers[index-1], true))
		require.Greater(t, numbers[index], numbers[index-1])
		require.EqualValues(t, index%maxOutboxBatchEntries, numbers[index]%maxOutboxBatchEntries)
	}
}

func TestRequestIDOfASessionNeedsItsOwnSecret(t *testing.T) {
	node := startMockNode(t, respondInSequence(respondCommitted, respondCommitted, respondWith(http.StatusOK, "{}"), respondCommitted))
	c, other := newMockClient(t, Options{}, node), newMockClient(t, Options{}, node)
	transaction := Transaction{Writes: []Write{{Key: "key", Value: []byte("value")}}, RequestID: putKey(t, c).RequestID}
	require.Empty(t, transaction.RequestID.Session, "session in a result")
	_, err := c.Commit(t.Context(), transaction)
	require.NoError(t, err)
	_, err = c.Put(t.Context(), "key", nil)
	failure := requireFailure(t, err, ErrInvalidResponse, OutcomeUnknown)
	require.NotContains(t, err.Error(), failure.RequestID.Session)
	_, err = other.Commit(t.Context(), *failure.Transaction)
	require.NoError(t, err)
	requests := node.getRequests()
	require.Equal(t, []string{requests[0], requests[2]}, []string{requests[1], requests[3]}, "repeated requests")

	failure.Transaction.RequestID.Session += "x"
	_, err = other.Commit(t.Context(), *failure.Transaction)
	requireFailure(t, err, ErrInvalidRequest, OutcomeNotSubmitted)
	require.Len(t, node.getRequests(), len(requests), "requests with a mistyped session")
}

func TestOutboxReportsMissingRecords(t *testing.T) {
	c, _ := newOutboxClient(t)
	directory := t.TempDir()
	outbox, path := openTestOutbox(t, c, directory), filepath.Join(directory, outboxLogName)
	headerBytes := outbox.log.sizeBytes
	appendTestEntries(t, outbox, newTestEntry("1", 1))
	require.NoError(t, outbox.Close())
	require.NoError(t, os.Truncate(path, headerBytes))
	_, err := c.OpenOutbox(directory)
	require.ErrorContains(t, err, "damaged or missing", "a truncated log")
	require.NoError(t, os.Remove(path))
	_, err = c.OpenOutbox(directory)
	require.ErrorContains(t, err, "is missing", "a missing log")
}

func TestOnlyAVerdictOnTheContentIsARefusal(t *testing.T) {
	for part, expected := range map[string]Outcome{"header": OutcomeUnknown, "query": OutcomeUnknown, "syntax": OutcomeUnknown, "content": OutcomeRefused} {
		rejection := fmt.Sprintf(`{"error":{"code":"invalid_request","message":"mock","part":%q},"outcome":"refused"}`, part)
		_, err := newMockClient(t, Options{}, startMockNode(t, respondInSequence(abortConnection, respondWith(http.StatusBadRequest, rejection)))).Put(t.Context(), "key", nil)
		require.Equal(t, expected, GetOutcome(err), "outcome after a rejection of the %s", part)
	}
}

func TestChosenIDNamesTheFirstPrincipal(t *testing.T) {
	var actualName atomic.Value
	node := startMockNode(t, func(writer http.ResponseWriter, request *http.Request) {
		if name := request.Header.Get(headerPrincipal); name == "" || name == actualName.Load() {
			respondCommitted(writer, request)
			return
		}
		respondWith(http.StatusUnauthorized, fmt.Sprintf(`{"error":{"code":"unauthenticated","principal":%q},"outcome":"not_submitted"}`, actualName.Load()))(writer, request)
	})
	c := newMockClient(t, Options{ClientID: "gate", FirstRequestNumber: 1}, node)
	actualName.Store("first")
	putKey(t, c)
	require.EqualValues(t, 1, node.acceptCount.Load(), "count of connections")
	actualName.Store("second")
	_, err := c.Put(t.Context(), "key", nil)
	require.Equal(t, OutcomeUnknown, GetOutcome(err), "outcome under a second principal")
}
