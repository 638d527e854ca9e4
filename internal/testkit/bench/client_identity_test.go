package bench

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestASessionsRequestHasItsDatedLabelAndItsSecret(t *testing.T) {
	var sent Transaction
	sent.ClientID, sent.Session = generateSessionIdentity()
	var actual struct {
		Label   string `json:"client_id"`
		Session string `json:"session"`
	}
	require.NoError(t, json.Unmarshal(appendTransactionJSON(nil, &sent), &actual))
	require.Equal(t, sent.ClientID, ledger.FormatSessionID(actual.Label, actual.Session))
	_, isDated := ledger.ParseClientDate([]byte(actual.Label))
	require.True(t, isDated)
}
