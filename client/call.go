package client

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// maxInlineWait bounds the time for which a call ignores its context.
	maxInlineWait = 20 * time.Millisecond
	// maxConcurrentAttempts reaches a live node while two of five are paused.
	maxConcurrentAttempts = 3
	// minHedgeWait lets a response that arrived while this process was stalled
	// be read before the request is hedged.
	minHedgeWait = time.Millisecond
	// secondHedgeMultiplier times the hedge delay separates the second hedge from the first.
	secondHedgeMultiplier = 4
	// After failoverMultiplier times the hedge delay, a node is presumed dead
	// and another attempt needs no budget.
	failoverMultiplier = 30

	minRetryBackoff = 10 * time.Millisecond
	maxRetryBackoff = 500 * time.Millisecond
)

// callResult is the final response to a request, or the reason why there is none.
type callResult struct {
	body    []byte
	failure *Error
	// maybeSubmitted is set if any attempt can have entered a log.
	maybeSubmitted bool
	attemptCount   int
	// The endpoint and the latency of the final attempt.
	endpoint *endpoint
	latency  time.Duration
}

func newCallResult(final *attempt, attemptCount int, maybeSubmitted bool) callResult {
	return callResult{
		body: final.body, failure: final.failure, endpoint: final.endpoint, latency: final.latency,
		attemptCount: attemptCount, maybeSubmitted: maybeSubmitted,
	}
}

// executeRequest sends r until a node gives a final response or the call ends.
func (c *Client) executeRequest(ctx context.Context, r request) (result callResult) {
	now := time.Now()
	switch {
	case c.pool.isClosed():
		return callResult{failure: newError(ErrClosed, "the client is closed")}
	case ctx.Err() != nil:
		return callResult{failure: newContextError(ctx.Err(), nil)}
	case !now.Before(r.deadline):
		return callResult{failure: newContextError(context.DeadlineExceeded, nil)}
	}
	hedgeDelay := c.hedging.beginCall(r.class)
	defer func() { c.hedging.endCall(r.class, result.latency) }()

	first := attempt{endpoint: c.balancer.acquireEndpoint(now, nil), startTime: now}
	complete := c.runInline(&first, &r, now.Add(min(hedgeDelay, maxInlineWait)))
	if complete && first.isFinal() {
		c.balancer.releaseEndpoint(first.endpoint)
		return newCallResult(&first, 1, first.maybeSubmitted())
	}
	call := &hedgedCall{
		client:     c,
		request:    r,
		hedgeDelay: hedgeDelay,
		usage:      make([]endpointUsage, len(c.balancer.endpoints)),
		completed:  make(chan *attempt, maxConcurrentAttempts),
	}
	return call.runAttempts(ctx, first, complete)
}

// hedgedCall coordinates the attempts of a call that did not complete inline.
// Only the caller's goroutine modifies it.
type hedgedCall struct {
	client     *Client
	request    request
	hedgeDelay time.Duration
	usage      []endpointUsage
	completed  chan *attempt

	// timer fires when the next attempt is due: a retry if retryDue, else a hedge.
	timer         *time.Timer
	retryDue      bool
	lastStartTime time.Time

	attemptCount   int
	inFlightCount  int
	failureCount   int
	backoffCount   int
	lastFailure    *Error
	maybeSubmitted bool
}

func (h *hedgedCall) runAttempts(ctx context.Context, first attempt, firstComplete bool) callResult {
	ctx, cancel := context.WithDeadline(ctx, h.request.deadline)
	defer cancel()
	h.timer = time.NewTimer(hedgingDisabled)
	defer h.timer.Stop()

	h.registerAttempt(&first)
	if firstComplete {
		h.completed <- &first
	} else {
		go h.reportAttempt(ctx, &first)
	}
	winner := h.waitForFinalAttempt(ctx)
	contextErr := ctx.Err()
	cancel()

	// Only a completed attempt shows whether it was sent.
	for h.inFlightCount > 0 {
		loser := <-h.completed
		h.releaseAttempt(loser)
		outrun := winner != nil && loser.startTime.Before(winner.startTime)
		timedOut := winner == nil && errors.Is(contextErr, context.DeadlineExceeded)
		if !loser.isFinal() && (outrun || timedOut) {
			h.client.recordFailure(loser.endpoint, loser.failure)
		}
		if winner == nil && loser.isFinal() {
			winner = loser
		} else if h.lastFailure == nil {
			h.lastFailure = loser.failure
		}
	}
	if winner == nil {
		return callResult{failure: newContextError(contextErr, h.lastFailure), maybeSubmitted: h.maybeSubmitted}
	}
	return newCallResult(winner, h.attemptCount, h.maybeSubmitted)
}

// waitForFinalAttempt returns the first attempt with a final response, or nil when ctx ends.
func (h *hedgedCall) waitForFinalAttempt(ctx context.Context) *attempt {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-h.timer.C:
			h.startDueAttempt(ctx)
		case a := <-h.completed:
			switch {
			case a.isFinal():
				h.releaseAttempt(a)
				return a
			case ctx.Err() != nil:
				h.completed <- a // Interrupted, which is no evidence against the endpoint.
				return nil
			}
			h.scheduleRetry(a)
		}
	}
}

func (h *hedgedCall) startDueAttempt(ctx context.Context) {
	if h.inFlightCount >= min(maxConcurrentAttempts, len(h.usage)) {
		return // The next failure resets the timer.
	}
	now := time.Now()
	presumedDead := now.Sub(h.lastStartTime) >= failoverMultiplier*h.hedgeDelay
	if !h.retryDue && !presumedDead && !h.client.hedging.tryAcquireHedge(now) {
		h.timer.Reset(h.hedgeDelay)
		return
	}
	a := &attempt{endpoint: h.client.balancer.acquireEndpoint(now, h.usage), startTime: now}
	h.registerAttempt(a)
	go h.reportAttempt(ctx, a)
}

func (h *hedgedCall) reportAttempt(ctx context.Context, a *attempt) {
	h.client.runAttempt(ctx, a, &h.request)
	h.completed <- a
}

// registerAttempt counts a started attempt and schedules its hedge.
func (h *hedgedCall) registerAttempt(a *attempt) {
	usage := &h.usage[a.endpoint.index]
	usage.attemptCount++
	usage.inFlight = true
	h.attemptCount++
	h.inFlightCount++
	h.retryDue, h.lastStartTime = false, a.startTime
	delay := h.hedgeDelay
	if h.inFlightCount > 1 {
		delay *= secondHedgeMultiplier
	}
	h.timer.Reset(max(delay-time.Since(a.startTime), minHedgeWait))
}

func (h *hedgedCall) releaseAttempt(a *attempt) {
	h.usage[a.endpoint.index].inFlight = false
	h.inFlightCount--
	h.maybeSubmitted = h.maybeSubmitted || a.maybeSubmitted()
	h.client.balancer.releaseEndpoint(a.endpoint)
}

// recordFailure moves later attempts away from an endpoint that failed or was
// outrun. An overload concerns the whole cluster, and suspends hedging instead.
func (c *Client) recordFailure(source *endpoint, failure *Error) {
	if failure.Code == ErrOverloaded {
		c.hedging.recordOverload(time.Now())
		return
	}
	c.balancer.penalizeEndpoint(source, time.Now())
	c.pool.closeConnections(source)
}

// scheduleRetry replaces a failed attempt: at once while other nodes are
// untried, and after a backoff if all have failed or the cluster is overloaded.
func (h *hedgedCall) scheduleRetry(failed *attempt) {
	h.lastFailure = failed.failure
	h.failureCount++
	h.releaseAttempt(failed)
	h.client.recordFailure(failed.endpoint, failed.failure)
	overloaded := failed.failure.Code == ErrOverloaded
	// During an overload, an attempt that is still in flight is not duplicated.
	h.retryDue = !overloaded || h.inFlightCount == 0
	var delay time.Duration
	if overloaded || h.failureCount >= len(h.usage) {
		delay = computeBackoff(minRetryBackoff, maxRetryBackoff, h.backoffCount)
		h.backoffCount++
	}
	h.timer.Reset(delay)
}

// newContextError describes a call that ended without a final response.
func newContextError(contextErr error, lastFailure *Error) *Error {
	failure := &Error{Code: ErrTimeout, Message: "no final response before the deadline", causes: []error{contextErr}}
	if errors.Is(contextErr, context.Canceled) {
		failure.Code, failure.Message = ErrCanceled, "the context was canceled"
	}
	if lastFailure != nil {
		failure.Message += fmt.Sprintf("; last attempt: %s: %s", lastFailure.Code, lastFailure.Message)
		failure.causes = append(failure.causes, lastFailure.Unwrap()...)
	}
	return failure
}

// sleepContext waits for duration, or until ctx ends.
func sleepContext(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
