package clientport

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A unit is a request, or anonymousUnitBytes of its body.
	anonymousUnitBytes       = 256
	maxAnonymousRequestUnits = 32
	// The reserved rate belongs to each connection, so that no flood delays a health probe. Its burst holds any one request.
	reservedUnitsPerSecond = 2
	// The shared rate serves what exceeds the reserved one.
	sharedUnitsPerSecond = 5000
	sharedBurstUnits     = 256
	// maxConsecutiveRequests is the number of requests after which a task lets the others run, although it has more input.
	maxConsecutiveRequests = 16
)

// anonymousShare paces the requests of all connections that have never authenticated.
//
// Invariant: the wait of a request has a bound that no other connection affects: its units at reservedUnitsPerSecond.
// It precedes that request's response and leaves no debt, so it never delays a later request with a credential.
type anonymousShare struct {
	limiter *rate.Limiter
	// turn admits one caller to limiter at a time, in order of arrival, so a connection that closes leaves no reservation behind.
	// Only its holder reads the clock for limiter, which would credit an interval twice if it got the times out of order.
	turn chan struct{}
}

func newAnonymousShare() anonymousShare {
	return anonymousShare{rate.NewLimiter(sharedUnitsPerSecond, sharedBurstUnits), make(chan struct{}, 1)}
}

// takeUnits reports false if the request would have to wait.
func (s anonymousShare) takeUnits(getTime func() time.Time, unitCount int) (hasUnits bool) {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
		return s.limiter.AllowN(getTime(), unitCount)
	default:
		return false
	}
}

// waitForUnits reports false if ctx ends first.
func (s anonymousShare) waitForUnits(ctx context.Context, unitCount int) (hasUnits bool) {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
		return s.limiter.WaitN(ctx, unitCount) == nil
	case <-ctx.Done():
		return false
	}
}

// PaceAnonymousRequest precedes a response, and reports whether it has waited. It calls hasCredential before a wait,
// because a request can be answered without a check of its credential.
func (c *Connection) PaceAnonymousRequest(bodyBytes int, hasCredential func() bool) (hasWaited bool) {
	if c.secured.tls == nil || c.isAuthenticated.Load() {
		return false
	}
	if c.reservedRate == nil {
		c.reservedRate = rate.NewLimiter(reservedUnitsPerSecond, maxAnonymousRequestUnits)
	}
	share, unitCount, now := c.port.anonymous, min(1+bodyBytes/anonymousUnitBytes, maxAnonymousRequestUnits), time.Now()
	if c.reservedRate.AllowN(now, unitCount) || share.takeUnits(time.Now, unitCount) {
		return false
	}
	if hasCredential() {
		c.MarkAuthenticated()
		return false
	}
	c.Task.Detach()
	ctx, cancel := context.WithCancel(c.Client.Context)
	defer cancel()
	defer context.AfterFunc(c.port.shutdownContext, cancel)()
	// A deadline in ctx would make WaitN fail early.
	reservation := c.reservedRate.ReserveN(now, unitCount)
	defer time.AfterFunc(reservation.DelayFrom(now), cancel).Stop()
	if share.waitForUnits(ctx, unitCount) {
		reservation.Cancel()
	}
	return true
}

// YieldPeriodically follows the response to any request but an accepted write.
func (c *Connection) YieldPeriodically() {
	if c.pacedCount++; c.pacedCount%maxConsecutiveRequests == 0 {
		c.Task.Wake()
		c.Task.Suspend()
	}
}
