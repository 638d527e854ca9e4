package forward

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/linkmeter"
)

const (
	// From a control delay of minBackoffDelay, forwarded writes may share a long queue with the leader's entries.
	minBackoffDelay = 250 * time.Millisecond
	// creditPerReply doubles the requests in flight with each round trip.
	creditPerReply = 2
)

// backoff limits the forwarding to the rate of the leader's replies, once those are overdue on a slow link.
//
// The link's own budget cannot do that, because the link does deliver the writes. The leader only drops them at
// their deadlines, and they take the bandwidth from the entries that must commit before it can propose again.
type backoff struct {
	// unansweredSince is the time of the first send after the last reply, or zero.
	unansweredSince time.Time
	isActive        bool
	// While isActive, creditCount further requests may be sent. Without credit, one submission is sent at probeAt.
	creditCount int
	probeAt     time.Time
	// replyTimeout covers one round trip to the leader, and one from there to a majority.
	replyTimeout time.Duration
}

func (b *backoff) maySend(now time.Time) bool {
	return !b.isActive || b.creditCount > 0 || !now.Before(b.probeAt)
}

func (b *backoff) recordSend(now time.Time, requestCount int) {
	if b.unansweredSince.IsZero() {
		b.unansweredSince = now
	}
	b.creditCount, b.probeAt = max(b.creditCount-requestCount, 0), now.Add(b.replyTimeout)
}

// recordReplies also counts late replies. Under a backlog, the oldest submission may always expire before its reply.
func (b *backoff) recordReplies(replyCount, heldCount int) {
	if b.unansweredSince = (time.Time{}); b.isActive {
		b.creditCount += creditPerReply * replyCount
		b.isActive = b.creditCount < heldCount
	}
}

// UpdateBackoff takes the link to the next hop, before SendRequests. It reports whether the backoff holds all requests at now.
func (f *Forwarder) UpdateBackoff(now time.Time, link linkmeter.Estimate) (isHolding bool) {
	b := &f.backoff
	b.replyTimeout = initialResendInterval + 2*link.MinRoundTrip
	if link.ControlDelay >= minBackoffDelay && !b.unansweredSince.IsZero() && now.Sub(b.unansweredSince) >= b.replyTimeout {
		b.isActive, b.creditCount = true, 0
	}
	return !b.maySend(now)
}

// RecordRouteChange lets the next submission test the new route at once. A new term also ends the backoff.
func (f *Forwarder) RecordRouteChange(isNewTerm bool) {
	if f.backoff.probeAt = (time.Time{}); isNewTerm {
		f.backoff = backoff{}
	}
}
