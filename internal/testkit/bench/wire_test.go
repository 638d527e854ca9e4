package bench

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestDecodeOutcomeClassifiesErrors(t *testing.T) {
	for body, isRetryable := range map[string]bool{
		`{"error":{"code":"overloaded"},"outcome":"not_submitted"}`: true,
		`{"error":{"code":"quorum_lost"},"outcome":"unknown"}`:      true,
		`{"error":{"code":"request_expired"},"outcome":"unknown"}`:  false,
		`{"error":{"code":"invalid_request"},"outcome":"refused"}`:  false,
		`{"transaction_id":"2.7","status":"pending"}`:               false,
		`{"transaction_id":"0.0","status":"committed"}`:             false,
		`<html>`: false,
	} {
		_, err := decodeOutcome([]byte(body))
		require.Error(t, err, body)
		require.Equal(t, isRetryable, errors.As(err, new(retryableError)), body)
	}
}

func FuzzDecodeResponse(f *testing.F) {
	f.Add([]byte(`{"transaction_id":"2.7","status":"committed"}` + "\n"))
	f.Add([]byte(`{"items":[{"key":"a","value":"b","transaction_id":"2.7"}],"has_more":true,"read_at":"2.9"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if actual, err := decodeOutcome(body); err == nil && !actual.IsZero() {
			var expected struct {
				ID ledger.TransactionID `json:"transaction_id"`
			}
			require.NoError(t, json.Unmarshal(body, &expected))
			require.Equal(t, expected.ID, actual)
		}
		if decodePage(http.StatusOK, body, new(Page)) == nil {
			require.True(t, json.Valid(body))
		}
	})
}

func TestRoutesSpreadTheTerminalsOfAFailedNode(t *testing.T) {
	driver := &PlainDriver{addresses: []string{"a", "b", "c", "d", "e"}, attemptTimeout: time.Second}
	countsByFirstTwo := map[string]int{}
	for terminalIndex := range 40 {
		addresses := driver.newRoute(terminalIndex).addresses
		require.ElementsMatch(t, driver.addresses, addresses)
		countsByFirstTwo[addresses[0]+addresses[1]]++
	}
	require.Len(t, countsByFirstTwo, 20)
}

func BenchmarkBuildHandoff(b *testing.B) {
	next := request{keys: newKeyspace(GetDefaultOptions())}
	var body []byte
	b.ReportAllocs()
	for b.Loop() {
		next.resetContent(newWriterID(1, 2))
		next.addConditionalWrite(77, content{writer: newWriterID(1, 1)}, 0)
		next.addUniqueEvent()
		body = appendTransactionJSON(body[:0], &next.Transaction)
	}
}
