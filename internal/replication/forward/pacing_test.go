package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

func TestPacingDelaysOnlyFewRequestsBehindUnansweredOnes(t *testing.T) {
	forwarder := newTestForwarder(1)
	forwarder.PacingInterval = 5 * time.Millisecond
	sendRequests := func(count int) []Request {
		submitRequests(forwarder, newRequests(count, 1))
		return collectRequests(forwarder, startTime)
	}
	answerRequests(forwarder, transaction.ConditionFailed, sendRequests(1)...)
	require.Len(t, sendRequests(1), 1, "no earlier request is unanswered")
	require.Empty(t, sendRequests(maxPacedRequests-1))
	require.Len(t, sendRequests(1), maxPacedRequests)

	require.Empty(t, sendRequests(1))
	dueAt := forwarder.CheckDeadlines(startTime)
	require.Equal(t, startTime.Add(forwarder.PacingInterval), dueAt)
	require.Len(t, collectRequests(forwarder, dueAt), 1)

	forwarder.ExtraPacedRequests = 2
	require.Empty(t, sendRequests(maxPacedRequests+1))
	require.Len(t, sendRequests(1), maxPacedRequests+2)
}
