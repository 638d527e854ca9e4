package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

var slowLink = linkmeter.Estimate{ControlDelay: minBackoffDelay}

// startOverdueForwarder returns a Forwarder with 20 unsent requests, and the time at which the reply to an earlier one is overdue.
func startOverdueForwarder() (*Forwarder, time.Time) {
	forwarder := newTestForwarder(1)
	submitRequests(forwarder, newRequests(1, 1))
	forwardRequests(forwarder, startTime, linkmeter.Estimate{})
	for range 20 {
		submitRequests(forwarder, newRequests(1, 1))
	}
	return forwarder, startTime.Add(initialResendInterval)
}

func forwardRequests(forwarder *Forwarder, now time.Time, link linkmeter.Estimate) []Request {
	forwarder.UpdateBackoff(now, link)
	return collectRequests(forwarder, now)
}

func TestOverdueRepliesOnASlowLinkLimitTheForwardingToTheReplies(t *testing.T) {
	forwarder, now := startOverdueForwarder()
	require.Len(t, forwardRequests(forwarder, now, slowLink), 1, "the first probe")
	// The queue drains because the forwarding has stopped, so a short delay must not end the backoff.
	require.Empty(t, forwardRequests(forwarder, now.Add(initialResendInterval/2), linkmeter.Estimate{}))
	now = now.Add(initialResendInterval)
	sent := forwardRequests(forwarder, now, slowLink)
	require.Len(t, sent, 1, "the second probe")
	for _, expectedCount := range []int{2, 4, 8, 4} {
		now = now.Add(slowLink.ControlDelay)
		answerRequests(forwarder, transaction.Committed, sent...)
		sent = forwardRequests(forwarder, now, slowLink)
		require.Len(t, sent, expectedCount)
	}
	require.False(t, forwarder.backoff.isActive, "the backoff once the backlog has been sent")
}

func TestBackoffNeedsASlowLinkAndEndsWithTheTerm(t *testing.T) {
	forwarder, now := startOverdueForwarder()
	require.Len(t, forwardRequests(forwarder, now, linkmeter.Estimate{}), 20, "the requests on a fast link")

	forwarder, now = startOverdueForwarder()
	forwardRequests(forwarder, now, slowLink)
	now = now.Add(time.Millisecond)
	forwarder.RecordRouteChange(false)
	require.Len(t, forwardRequests(forwarder, now, slowLink), 1, "the requests on a new route")
	forwarder.RecordRouteChange(true)
	require.Len(t, forwardRequests(forwarder, now.Add(time.Millisecond), slowLink), 18, "the requests in a new term")
}
