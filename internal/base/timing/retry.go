package timing

import "time"

const (
	minBackoffDelay = 50 * time.Millisecond
	// backoffResetInterval without a failure makes the next retry immediate again.
	backoffResetInterval = time.Minute
)

// Backoff spaces the retries of an operation that keeps failing.
type Backoff struct {
	retryCount int
	resetAt    time.Time
}

// GetNextDelay returns zero at first, then delays that double up to maxDelay.
func (b *Backoff) GetNextDelay(maxDelay time.Duration) (delay time.Duration) {
	if time.Now().After(b.resetAt) {
		b.retryCount = 0
	} else {
		delay = ComputeBackoff(minBackoffDelay, maxDelay, b.retryCount)
		b.retryCount++
	}
	b.resetAt = time.Now().Add(delay + backoffResetInterval)
	return delay
}
