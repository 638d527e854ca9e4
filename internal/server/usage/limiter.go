package usage

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
)

// burstDuration is how far a principal may be ahead of its rate.
const burstDuration = time.Second

// limiter is a token bucket that can go into debt. A request above the burst therefore passes, and so does a
// response whose size is known only afterwards; later requests pay for both. rate.Limiter refuses such a size.
type limiter struct {
	limit access.RateLimit
	// These are the ages of the tracker at which the rates have covered all that was charged.
	requestsPaidAt, bytesPaidAt time.Duration
}

func (l *limiter) chargeRequests(age time.Duration, requestCount, sizeBytes int) {
	addCost := func(paidAt time.Duration, amount int, perSecond uint64) time.Duration {
		if perSecond == 0 {
			return 0
		}
		return max(paidAt, age) + time.Duration(float64(amount)*float64(time.Second)/float64(perSecond))
	}
	l.requestsPaidAt = addCost(l.requestsPaidAt, requestCount, l.limit.RequestsPerSecond)
	l.bytesPaidAt = addCost(l.bytesPaidAt, sizeBytes, l.limit.BytesPerSecond)
}

// AdmitRequests charges requests to limit, which is that of the principal, and returns 0. If the principal
// is over its limit, it charges nothing and returns the time until it is not. A changed limit starts without debt.
func (a *Account) AdmitRequests(now time.Time, limit access.RateLimit, requestCount, sizeBytes int) (delay time.Duration) {
	if limit == (access.RateLimit{}) {
		return 0
	}
	age, l := now.Sub(a.tracker.startedAt), &a.limiter
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if l.limit != limit {
		*l = limiter{limit: limit}
	}
	if delay = max(l.requestsPaidAt, l.bytesPaidAt) - age - burstDuration; delay >= 0 {
		return delay + 1
	}
	l.chargeRequests(age, requestCount, sizeBytes)
	return 0
}
