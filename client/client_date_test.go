package client

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func TestGeneratedClientIDKeepsARecentDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := generateSession("gate", &clusterClock{})
		first := session.getRequestID(1)
		require.Equal(t, ledger.FormatSessionID("gate"+ledger.FormatClientDate(time.Now()), first.Session), first.ClientID)
		time.Sleep(maxClientIDAge)
		require.Equal(t, first, session.getRequestID(1))
		time.Sleep(time.Second)
		require.Equal(t, "gate"+ledger.FormatClientDate(time.Now()), session.getRequestID(2).getLabel())
		require.True(t, session.hasClientID(first.ClientID))
		require.False(t, generateSession("gate", &clusterClock{}).hasClientID(first.ClientID))
	})
	require.Len(t, generateSession(strings.Repeat("n", maxClientNameBytes), &clusterClock{}).getRequestID(1).ClientID, transaction.MaxClientIDBytes)
	_, err := New(Options{Endpoints: []string{"http://127.0.0.1:1"}, ClientID: strings.Repeat("n", maxClientNameBytes+1)})
	require.ErrorContains(t, err, "the limit is 82")
}

func TestStreamTakesTheClusterDateAfterAStepOfTheLocalClock(t *testing.T) {
	clusterTime := time.Now().Round(0).Add(2 * ledger.DatedClientLifetime)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Date", clusterTime.UTC().Format(http.TimeFormat))
		respondCommitted(writer, request)
	}))
	t.Cleanup(server.Close)
	c := newMockClient(t, Options{Endpoints: []string{server.URL}, LedgerID: "12345678"})
	c.clock.recordResponse(clusterTime, nil)
	var date ledger.Timestamp
	stream := c.NewStream(t.Context(), func(result Result, _ error) { date, _ = ledger.ParseClientDate([]byte(result.RequestID.ClientID)) })
	require.NoError(t, stream.Send(Transaction{Writes: []Write{{Key: "key"}}}))
	require.NoError(t, stream.Close())
	require.WithinDuration(t, clusterTime, time.UnixMicro(int64(date)), time.Hour, "date of the client ID")
}
