package clientport

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	// anonymousUnitsPerSecond lets 4,000 terminals probe one node each second. A unit is a request, or anonymousUnitBytes of its body.
	anonymousUnitsPerSecond = 5000
	anonymousBurstUnits     = 256
	anonymousUnitBytes      = 256
	// maxAnonymousRequestUnits keeps the large body of a promotion, which has a signature in place of a credential, from delaying the next step.
	maxAnonymousRequestUnits = 32
	// maxConsecutiveRequests is the number of requests after which a task lets the others run, although it has more input.
	maxConsecutiveRequests = 16
)

// anonymousShare paces all connections that have never authenticated as one principal.
type anonymousShare struct {
	limiter *rate.Limiter
	// turn admits one waiter to limiter at a time, in order of arrival, so a connection that closes leaves no reservation behind.
	turn chan struct{}
}

func newAnonymousShare() anonymousShare {
	return anonymousShare{rate.NewLimiter(anonymousUnitsPerSecond, anonymousBurstUnits), make(chan struct{}, 1)}
}

func (s anonymousShare) waitForUnits(ctx context.Context, unitCount int) {
	select {
	case s.turn <- struct{}{}:
		_ = s.limiter.WaitN(ctx, unitCount) // It fails only if ctx ends.
		<-s.turn
	case <-ctx.Done():
	}
}

// PaceRequest follows the response to any request but an accepted write, and delays the next one.
// The first request of a connection thus never waits.
func (c *Connection) PaceRequest(bodyBytes int) {
	if c.secured.tls == nil || c.isAuthenticated.Load() {
		if c.pacedCount++; c.pacedCount%maxConsecutiveRequests == 0 {
			c.Task.Wake()
			c.Task.Suspend()
		}
		return
	}
	share, unitCount := c.port.anonymous, min(1+bodyBytes/anonymousUnitBytes, maxAnonymousRequestUnits)
	if len(share.turn) == 0 && share.limiter.AllowN(time.Now(), unitCount) {
		return
	}
	c.Task.Detach()
	ctx, cancel := context.WithCancel(c.Client.Context)
	defer cancel()
	defer context.AfterFunc(c.port.shutdownContext, cancel)()
	share.waitForUnits(ctx, unitCount)
}
