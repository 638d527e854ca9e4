package client

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The tests of the protocol are in the conformance suite, in tests/. These cover the file and the Go API.

func newOutboxClient(t *testing.T) (*Client, *mockNode) {
	node := startMockNode(t, func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/v1/transactions":
			fmt.Fprint(writer, committedBody)
		default:
			fmt.Fprint(writer, strings.Repeat(committedBody+"\n", maxOutboxBatchEntries))
		}
	})
	return newMockClient(t, Options{LedgerID: "0123456789abcdef"}, node), node
}

func openTestOutbox(t *testing.T, c *Client, directory string) *Outbox {
	outbox, err := c.OpenOutbox(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, outbox.Close()) })
	return outbox
}

func newTestEntry(reference string, valueBytes int) OutboxEntry {
	return OutboxEntry{Reference: reference, Transaction: Transaction{Writes: []Write{{Key: "key", Value: make([]byte, valueBytes)}}}}
}

func appendTestEntries(t *testing.T, outbox *Outbox, entries ...OutboxEntry) {
	_, err := outbox.Append(entries...)
	require.NoError(t, err)
}

func TestOutboxDropsOnlyAnUnsyncedTail(t *testing.T) {
	c, _ := newOutboxClient(t)
	directory := t.TempDir()
	path, outbox := filepath.Join(directory, outboxLogName), openTestOutbox(t, c, directory)
	appendTestEntries(t, outbox, newTestEntry("1", 1))
	markerPath := filepath.Join(directory, outboxSyncMarkerName)
	markerBeforeSync, err := os.ReadFile(markerPath)
	require.NoError(t, err)
	appendTestEntries(t, outbox, newTestEntry("2", 1), newTestEntry("3", 1))
	markerAfterSync, err := os.ReadFile(markerPath)
	require.NoError(t, errors.Join(err, outbox.Close()))
	content, err := os.ReadFile(path)
	require.NoError(t, err)

	for offset := 0; offset < len(content); offset += 7 {
		if content[offset] == '\n' {
			continue
		}
		lineIndex, damaged := bytes.Count(content[:offset], []byte{'\n'}), bytes.Clone(content)
		damaged[offset] = 0
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		require.NoError(t, os.WriteFile(markerPath, markerAfterSync, 0o600))
		_, err := c.OpenOutbox(directory)
		require.ErrorContains(t, err, "is damaged", "offset %d", offset)

		require.NoError(t, os.WriteFile(markerPath, markerBeforeSync, 0o600))
		reopened, err := c.OpenOutbox(directory)
		if lineIndex < 2 {
			require.ErrorContains(t, err, "is damaged", "offset %d", offset)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, OutboxStatus{LastSequence: uint64(lineIndex - 1), LastReference: fmt.Sprint(lineIndex - 1), PendingCount: lineIndex - 1}, reopened.GetStatus())
		require.NoError(t, reopened.Close())
	}
}

func TestOutboxCompactionKeepsItsState(t *testing.T) {
	c, node := newOutboxClient(t)
	directory, errHandler := t.TempDir(), errors.New("handler failed")
	outbox := openTestOutbox(t, c, directory)
	appendTestEntries(t, outbox, newTestEntry("1", minCompactedBytes), newTestEntry("2", 1))
	require.ErrorIs(t, outbox.Flush(t.Context(), func(result OutboxResult) error { return map[uint64]error{2: errHandler}[result.Sequence] }), errHandler)
	require.NoError(t, outbox.Close())
	info, err := os.Stat(filepath.Join(directory, outboxLogName))
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(1<<10))

	outbox = openTestOutbox(t, c, directory)
	require.Equal(t, OutboxStatus{LastSequence: 2, LastReference: "2", PendingCount: 1}, outbox.GetStatus())
	require.NoError(t, outbox.Flush(t.Context(), func(OutboxResult) error { return nil }))
	requests := node.getRequests()
	require.Len(t, requests, 3)
	require.Equal(t, requests[1], requests[2])
}

func TestOutboxSyncsBeforeItSends(t *testing.T) {
	c, node := newOutboxClient(t)
	outbox, respond := openTestOutbox(t, c, t.TempDir()), node.handler
	assertSynced := func() {
		outbox.mutex.Lock()
		defer outbox.mutex.Unlock()
		assert.Equal(t, outbox.log.sizeBytes, outbox.log.syncedBytes)
	}
	node.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		assertSynced()
		respond(writer, request)
	})
	appendTestEntries(t, outbox, slices.Repeat([]OutboxEntry{newTestEntry("", 1)}, 2*maxOutboxBatchEntries+1)...)
	assertSynced()
	require.NoError(t, outbox.Flush(t.Context(), func(OutboxResult) error { return nil }))
	require.Len(t, node.getRequests(), 3)
}

func TestOutboxRunsUntilItIsClosed(t *testing.T) {
	c, node := newOutboxClient(t)
	outbox, results, done := openTestOutbox(t, c, t.TempDir()), make(chan OutboxResult), make(chan error)
	go func() {
		done <- outbox.Run(t.Context(), func(result OutboxResult) error {
			results <- result
			return nil
		})
	}()
	for sequence := uint64(1); sequence <= 3; sequence++ {
		appendTestEntries(t, outbox, newTestEntry("scan", 1))
		result := <-results
		require.Equal(t, OutboxResult{OutboxEntry: newTestEntry("scan", 1), Sequence: sequence, RequestNumber: result.RequestNumber, TransactionID: committedID}, result)
		require.Contains(t, fmt.Sprint(node.getRequests()[sequence-1]), fmt.Sprintf(`"request_number":"%d",`, result.RequestNumber))
	}
	require.NoError(t, outbox.Close())
	require.ErrorIs(t, <-done, ErrClosed)
	_, err := outbox.Append(newTestEntry("late", 1))
	require.ErrorIs(t, err, ErrClosed)
}

func TestOutboxSyncsAnAbandonmentBeforeItsResult(t *testing.T) {
	c, node := newOutboxClient(t)
	directory, errHandler := t.TempDir(), errors.New("handler failed")
	outbox := openTestOutbox(t, c, directory)
	appendTestEntries(t, outbox, newTestEntry("1", 1))
	require.ErrorIs(t, outbox.AbandonEntry(t.Context(), 1, func(OutboxResult) error { return errHandler }), errHandler)
	require.Equal(t, outbox.log.sizeBytes, outbox.log.syncedBytes)
	entries, err := outbox.log.readPendingEntries(minCompactedBytes)
	require.NoError(t, errors.Join(err, outbox.log.rewriteFile(entries), outbox.Close()))

	require.ErrorIs(t, openTestOutbox(t, c, directory).Flush(t.Context(), func(result OutboxResult) error {
		require.NotNil(t, result.Failure)
		return result.Failure
	}), ErrAbandoned)
	require.Empty(t, node.getRequests())
}

func TestOutboxRefusesInvalidEntries(t *testing.T) {
	c, _ := newOutboxClient(t)
	outbox, withID := openTestOutbox(t, c, t.TempDir()), newTestEntry("", 1)
	withID.Transaction.RequestID = RequestID{ClientID: "gate", Number: 1}
	for expected, entry := range map[string]OutboxEntry{"RequestID": withID, "Reference": newTestEntry("\xff", 1), "bytes of JSON": newTestEntry("", 8<<20)} {
		_, err := outbox.Append(newTestEntry("valid", 1), entry)
		require.ErrorContains(t, err, expected)
	}
	require.Zero(t, outbox.GetStatus())
}

func FuzzDecodeOutboxRecord(f *testing.F) {
	f.Add([]byte(`{"type":"entry","sequence":1,"transaction":{"writes":[{"key":"a","value":"b"}]}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		line := append(append(appendChecksum(nil, body), body...), '\n')
		record, isIntact, err := decodeRecord(line)
		require.True(t, isIntact)
		if log := (outboxLog{sizeBytes: 1}); err == nil && log.applyRecord(record) == nil {
			require.LessOrEqual(t, log.acknowledgedSequence, log.lastSequence)
		}
		line[len(line)/2] ^= 1
		_, isIntact, _ = decodeRecord(line)
		require.False(t, isIntact)
	})
}
