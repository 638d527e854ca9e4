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
		identity := generateIdentity("gate", &clusterClock{})
		first := RequestID{ClientID: identity.getClientID()}
		require.Regexp(t, `^gate\.[a-z2-7]{16}`+ledger.FormatClientDate(time.Now())+`$`, first.ClientID)
		time.Sleep(maxClientIDAge)
		require.Equal(t, first.ClientID, identity.getClientID())
		time.Sleep(time.Second)
		require.Equal(t, identity.base+ledger.FormatClientDate(time.Now()), identity.getClientID())
		require.True(t, identity.isTaggable(first))

		require.False(t, identity.isTaggable(RequestID{ClientID: identity.addTag("12345678")}))
		time.Sleep(ledger.DatedClientLifetime)
		require.Equal(t, identity.base+ledger.FormatClientDate(time.Now())+"@12345678", identity.getClientID())
	})
	for nameBytes := 80; nameBytes <= 102; nameBytes++ {
		require.LessOrEqual(t, len(generateIdentity(strings.Repeat("n", nameBytes), &clusterClock{}).addTag("12345678")), transaction.MaxClientIDBytes)
	}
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
