package httpapi

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// FindLastID always fails, so a response shows whether its time was resolved.
func (version1Ledger) FindLastID(context.Context, ledger.Timestamp) (ledger.TransactionID, error) {
	return ledger.TransactionID{}, cluster.ErrFutureTime
}

func TestKeysAreAuthorizedBeforeATimeIsResolved(t *testing.T) {
	f := startAuthenticatedFixture(t, clerkRecord)
	const session = "consistency=session&min_transaction_id="
	for _, request := range [][3]string{
		{"GET", "/v1/kv/KEY?as_of="}, {"GET", "/v1/kv/KEY?" + session},
		{"GET", "/v1/kv?prefix=KEY&as_of="}, {"GET", "/v1/kv?prefix=KEY&" + session},
		{"GET", "/v1/history/KEY?before="}, {"GET", "/v1/history/KEY?" + session},
		{"POST", "/v1/reads?as_of=", `{"keys":["own/2","KEY"]}`}, {"POST", "/v1/reads?" + session, `{"keys":["own/2","KEY"]}`},
		{"GET", "/v1/watch?prefix=KEY&after="},
	} {
		t.Run(request[1], func(t *testing.T) {
			for key, expected := range map[string]string{"drop/1": "permission_denied", "own/1": cluster.ErrFutureTime.Error()} {
				path, body := strings.ReplaceAll(request[1], "KEY", key), strings.ReplaceAll(request[2], "KEY", key)
				require.Contains(t, f.sendAs("clerk", request[0], path+"2027-01-01T00:00:00Z", body).body, expected)
			}
		})
	}
}
