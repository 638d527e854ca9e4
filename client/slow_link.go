package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// minLinkLimitBytes is the size up to which a timeout is not attributed to the link.
	minLinkLimitBytes = 4 << 10
	// Three copies of a request of twice the size still fit the attempt timeout if one needed an eighth of it.
	linkMarginDivisor = 8
)

// linkLimit is the size above which a request is hedged late or never and a batch is divided, or 0 for none.
//
// A client cannot see how much of a request has arrived, and copies share its link. So the limit
// falls to the minimum when a larger request times out, and doubles with each fast response.
type linkLimit struct {
	sizeBytes atomic.Int64
}

func (l *linkLimit) isExceeded(requestBytes int) bool {
	limit := int(l.sizeBytes.Load())
	return limit != 0 && requestBytes > limit
}

// selectSlowLinkHedgeDelay returns the hedge delay of a request above the limit. It fails over after attemptTimeout, unless callTimeout
// leaves no time for that. An early hedge then starves a shared link, and a late one cannot replace a slow node. The client cannot
// distinguish the two, and its process may end with the call, so the delay is random: repeated calls succeed in either case.
func selectSlowLinkHedgeDelay(callTimeout, attemptTimeout time.Duration) time.Duration {
	if callTimeout/2 >= attemptTimeout {
		return hedgingDisabled
	}
	return rand.N(callTimeout)
}

func (l *linkLimit) recordTimeout() {
	l.sizeBytes.Store(minLinkLimitBytes)
}

// recordCallFailure covers a call whose deadline precedes the timeout of its attempts.
func (l *linkLimit) recordCallFailure(requestBytes int, failure *Error, maybeSubmitted bool) {
	if failure.Code == ErrTimeout && maybeSubmitted && requestBytes > minLinkLimitBytes {
		l.recordTimeout()
	}
}

func (l *linkLimit) recordResponse(requestBytes int, latency, attemptTimeout time.Duration) {
	limit, raised := l.sizeBytes.Load(), 2*int64(requestBytes)
	if limit == 0 || raised <= limit || latency > attemptTimeout/linkMarginDivisor {
		return
	}
	if raised > maxBatchBytes {
		raised = 0
	}
	l.sizeBytes.CompareAndSwap(limit, raised)
}
