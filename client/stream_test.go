package client

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// executeMockBatch sends three transactions as one batch, after a first batch
// of one, and returns the errors of the three and the error of Close.
func executeMockBatch(ctx context.Context, t *testing.T, c *Client) ([]error, error) {
	var errs []error
	firstReported, queued := make(chan struct{}), make(chan struct{})
	stream := c.NewStream(ctx, func(result Result, err error) {
		require.EqualValues(t, len(errs)+1, result.RequestID.Number)
		if errs = append(errs, err); len(errs) == 1 {
			close(firstReported)
			<-queued
		}
	})
	transaction := Transaction{Writes: []Write{{Key: "key"}}}
	require.NoError(t, stream.Send(transaction))
	<-firstReported
	for range 3 {
		require.NoError(t, stream.Send(transaction))
	}
	close(queued)
	err := stream.Close()
	require.Equal(t, OutcomeNotSubmitted, GetOutcome(stream.Send(transaction)))
	require.Len(t, errs, 4)
	return errs[1:], err
}

func TestStreamResumesOnAnotherNode(t *testing.T) {
	for name, suffix := range map[string]string{
		"missing lines":   "",
		"truncated line":  committedBody[:10],
		"retryable error": formatFailure(ErrQuorumLost, OutcomeUnknown) + "\n",
	} {
		t.Run(name, func(t *testing.T) {
			refusal := formatFailure(ErrConditionFailed, OutcomeRefused)
			first := startMockNode(t, respondInSequence(respondCommitted, respondWith(200, refusal+"\n"+suffix)))
			second := startMockNode(t, respondWith(200, committedBody+"\n"+committedBody+"\n"))
			errs, err := executeMockBatch(t.Context(), t, newMockClient(t, withoutHedging, first, second))
			require.NoError(t, err)
			require.Equal(t, 2, requireFailure(t, errs[0], ErrConditionFailed, OutcomeRefused).ConditionIndex)
			require.Equal(t, []error{nil, nil}, errs[1:])
			_, remainder, _ := strings.Cut(first.getRequests()[1], "\n")
			remainder = strings.Replace(remainder, `"after":"2"`, `"after":"0"`, 1)
			require.Equal(t, []string{"/v1/transactions/stream " + remainder}, second.getRequests())
		})
	}
}

func TestFailedStreamReportsEveryTransaction(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	node := startMockNode(t, respondInSequence(respondCommitted, respondCommitted, func(writer http.ResponseWriter, request *http.Request) {
		cancel()
		blockUntilDisconnect(writer, request)
	}))
	errs, err := executeMockBatch(ctx, t, newMockClient(t, Options{}, node))
	require.ErrorIs(t, err, context.Canceled)
	require.NoError(t, errs[0])
	for index, err := range errs[1:] {
		require.EqualValues(t, index+3, requireFailure(t, err, ErrCanceled, OutcomeUnknown).RequestID.Number)
	}
}
