package client

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestTransferToAnyVoterIsSubmittedOnce(t *testing.T) {
	transferLeadership := func(id ledger.NodeID) (requestCount int64, err error) {
		var transferCount atomic.Int64
		transfer := respondInSequence(respondWith(http.StatusServiceUnavailable, formatFailure(ErrUnavailable, OutcomeNotSubmitted)), abortConnection, respondWith(http.StatusOK, "{}"))
		node := startMockNode(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet {
				respondWith(http.StatusOK, "{}")(writer, request)
				return
			}
			transferCount.Add(1)
			transfer(writer, request)
		})
		_, err = newMockClient(t, Options{}, node).TransferLeadership(t.Context(), id)
		return transferCount.Load(), err
	}
	requestCount, err := transferLeadership(0)
	require.EqualValues(t, 2, requestCount, "count of transfer requests")
	requireFailure(t, err, ErrUnavailable, OutcomeUnknown)
	_, err = transferLeadership(2)
	require.NoError(t, err)
}
