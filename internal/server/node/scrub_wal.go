package node

import (
	"context"
	"time"
)

// scrubLog verifies the WAL segments that only a lagging peer needs, which no start reads.
func (m *maintainer) scrubLog(ctx context.Context) {
	throttle := newThrottle(ctx, m.scrubLimiter, m.repairs.metrics.scrubbedBytes.WithLabelValues(kindWAL))
	for dueAt := time.Now(); waitForScrub(ctx, dueAt); dueAt = time.Now().Add(scrubInterval) {
		if !m.checkScrubResult(ctx, m.current.replica.ScrubLog(throttle)) {
			return
		}
	}
}
