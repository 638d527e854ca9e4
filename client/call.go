package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/succession"
)

const (
	// maxConcurrentAttempts reaches a live node while two of five are paused.
	maxConcurrentAttempts = 3
	// minHedgeWait lets a response that arrived while this process was stalled
	// be read before the request is hedged.
	minHedgeWait = time.Millisecond
	// After failoverMultiplier times the hedge delay, the nodes in use are
	// presumed dead and another attempt needs no budget. It outlasts an election,
	// during which a third attempt would only add to the new leader's backlog.
	failoverMultiplier = 20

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
	// isLinkSufficient is set if a batch timed out although a node answered it, and no attempt was pending for half of the call.
	isLinkSufficient bool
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
	case c.lifetime.Err() != nil:
		return callResult{failure: newError(ErrClosed, "the client is closed")}
	case ctx.Err() != nil:
		return callResult{failure: newContextError(ctx.Err(), nil)}
	case !now.Before(r.deadline):
		return callResult{failure: newContextError(context.DeadlineExceeded, nil)}
	}
	if c.discovery != nil && !c.discovery.hasRecentCall.Load() {
		c.discovery.hasRecentCall.Store(true)
	}
	// A change of the members or of a principal is meant for one cluster.
	pinnedID, isPinned := ctx.Value(pinnedLedgerKey{}).(string)
	r.ledgerID, r.followsLedger = cmp.Or(pinnedID, c.getLedgerID()), !isPinned && r.method == ""
	hedgeDelay := c.hedging.beginCall(r.class)
	if r.isUnrepeatable {
		hedgeDelay = hedgingDisabled
	} else if c.link.isExceeded(len(r.body)) {
		hedgeDelay = max(hedgeDelay, selectSlowLinkHedgeDelay(r.deadline.Sub(now), c.options.AttemptTimeout))
	}
	defer func() {
		if c.hedging.endCall(r.class, result.latency); result.failure == nil {
			c.link.recordResponse(len(r.body), result.latency, c.options.AttemptTimeout)
		}
	}()
	defer c.maintainStandby(now)

	first := attempt{endpoint: c.balancer.acquireEndpoint(now, nil), startTime: now}
	complete := c.runInline(ctx, &first, &r, min(hedgeDelay, c.options.AttemptTimeout, r.deadline.Sub(now)))
	if complete && first.isFinal() {
		c.balancer.releaseEndpoint(first.endpoint)
		return newCallResult(&first, 1, first.maybeSubmitted())
	}
	call := &hedgedCall{
		client:     c,
		request:    r,
		hedgeDelay: hedgeDelay,
		usage:      callUsage{},

		unsuitableLedgerID: r.ledgerID,
		awaitedLedgerID:    r.ledgerID,
		nextLookupAt:       now.Add(silenceInterval),
		completed:          make(chan *attempt, maxConcurrentAttempts),
	}
	return call.runAttempts(ctx, first, complete)
}

// hedgedCall coordinates the attempts of a call that did not complete inline.
// Only the caller's goroutine modifies it.
type hedgedCall struct {
	client     *Client
	request    request
	hedgeDelay time.Duration
	usage      callUsage
	inFlight   []*attempt
	completed  chan *attempt
	transfer   responseTransfer

	// timer fires when the next attempt is due: a retry if retryDue, else a hedge.
	timer         *time.Timer
	retryDue      bool
	lastStartTime time.Time

	attemptCount int
	failureCount int
	backoffCount int
	lastFailure  *Error
	unsuitable   unsuitableEndpoints
	// unsuitableLedgerID is the ledger for which unsuitable was collected.
	unsuitableLedgerID string
	// awaitedLedgerID and nextLookupAt belong to checkSuccession.
	awaitedLedgerID string
	nextLookupAt    time.Time
	isSerial        bool
	maybeSubmitted  bool
	// hasStreamResponse is set once an attempt has failed with errNoStreamResult.
	hasStreamResponse bool
}

func (h *hedgedCall) runAttempts(ctx context.Context, first attempt, firstComplete bool) callResult {
	ctx, cancel := context.WithDeadline(ctx, h.request.deadline)
	defer cancel()
	h.timer = time.NewTimer(hedgingDisabled)
	defer h.timer.Stop()

	h.registerAttempt(&first)
	if firstComplete {
		first.cancel = func() {}
		h.completed <- &first
	} else {
		h.launchAttempt(&first)
	}
	if winner := h.waitForFinalAttempt(ctx); winner != nil {
		h.detachAttempts()
		return newCallResult(winner, h.attemptCount, h.maybeSubmitted)
	}
	midpoint := first.startTime.Add(time.Since(first.startTime) / 2)
	hasSlowAttempt := slices.ContainsFunc(h.inFlight, func(a *attempt) bool { return a.startTime.Before(midpoint) })
	result := h.interruptAttempts(ctx.Err())
	result.isLinkSufficient = h.hasStreamResponse && !hasSlowAttempt
	return result
}

// detachAttempts lets the attempts that lost complete in the background.
func (h *hedgedCall) detachAttempts() {
	if len(h.inFlight) > 0 {
		h.maybeSubmitted = true
		h.client.drainAttempts(h.inFlight, h.completed, gracePeriodMultiplier*h.hedgeDelay)
	}
}

// interruptAttempts ends a call whose context has ended. It waits for the
// attempts, because only a completed attempt shows whether it was sent.
func (h *hedgedCall) interruptAttempts(contextErr error) callResult {
	for _, a := range h.inFlight {
		a.cancel()
	}
	var winner *attempt
	for len(h.inFlight) > 0 {
		a := <-h.completed
		h.releaseAttempt(a)
		if a.isFinal() {
			winner = a
			continue
		}
		h.lastFailure = cmp.Or(h.lastFailure, a.failure)
		if errors.Is(contextErr, context.DeadlineExceeded) {
			h.client.recordFailure(a.endpoint, a.failure)
		}
	}
	if winner == nil {
		return callResult{failure: newContextError(contextErr, h.lastFailure), maybeSubmitted: h.maybeSubmitted}
	}
	return newCallResult(winner, h.attemptCount, h.maybeSubmitted)
}

// waitForFinalAttempt returns the first attempt with a final response, or nil when ctx ends.
func (h *hedgedCall) waitForFinalAttempt(ctx context.Context) *attempt {
	comparison := time.NewTicker(max(min(h.client.options.AttemptTimeout, time.Until(h.request.deadline))/comparisonIntervalDivisor, minHedgeWait))
	defer comparison.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-comparison.C:
			h.compareCopies(time.Now())
			h.checkSuccession(time.Now())
		case <-h.timer.C:
			h.startDueAttempt()
		case a := <-h.completed:
			h.releaseAttempt(a)
			if a.isFinal() {
				return a
			}
			isLinkSuspected := h.recordLinkTimeout(a)
			h.scheduleRetry(a)
			if h.postponeNextCopy(a); h.recordUnsuitable(ctx, a) || isLinkSuspected && h.request.isDivisible || h.request.isUnrepeatable && h.maybeSubmitted {
				return a
			}
		}
	}
}

// recordLinkTimeout reports whether failed was a large request that timed out. The call then continues with one copy at a time.
func (h *hedgedCall) recordLinkTimeout(failed *attempt) bool {
	if !failed.sent || len(h.request.body) <= minLinkLimitBytes || !errors.Is(failed.failure, errNoResponse) {
		return false
	}
	h.client.link.recordTimeout()
	if !h.isSerial {
		h.isSerial = true
		for _, other := range h.inFlight {
			other.cancel()
		}
	}
	return true
}

// recordUnsuitable reports whether every endpoint has now shown an untrusted
// certificate, another ledger or an old release. No retry corrects that.
func (h *hedgedCall) recordUnsuitable(ctx context.Context, failed *attempt) bool {
	c, r := h.client, &h.request
	isEnded := h.unsuitable.recordFailure(failed.endpoint, failed.failure, isForeign(failed.failure) || errors.Is(failed.failure, errOldNode), c.balancer.listEndpoints())
	if isEnded && c.mayHaveSuccessor(ctx, h.unsuitableLedgerID, failed.endpoint, failed.failure) {
		h.unsuitable, h.unsuitableLedgerID, isEnded = unsuitableEndpoints{}, c.getLedgerID(), false
	}
	if !r.followsLedger && r.ledgerID != anyLedgerID && r.ledgerID != c.getLedgerID() {
		failed.failure = newError(ErrWrongLedger, "the request was meant for ledger %s, whose successor is %s", r.ledgerID, c.getLedgerID())
		return true
	}
	return isEnded
}

// getMaxAttemptCount limits the attempts that one call has in flight.
func (c *Client) getMaxAttemptCount() int {
	return min(maxConcurrentAttempts, len(c.balancer.listEndpoints()))
}

func (h *hedgedCall) startDueAttempt() {
	if len(h.inFlight) >= h.client.getMaxAttemptCount() || h.isSerial && len(h.inFlight) > 0 {
		return // The next failure resets the timer.
	}
	if delay := h.getTransferDelay(); delay > 0 {
		h.timer.Reset(delay)
		return
	}
	now := time.Now()
	presumedDead := now.Sub(h.lastStartTime) >= failoverMultiplier*h.hedgeDelay
	if !h.retryDue && !presumedDead && !h.client.hedging.tryAcquireHedge(now) {
		h.timer.Reset(h.hedgeDelay)
		return
	}
	a := &attempt{endpoint: h.client.balancer.acquireEndpoint(now, h.usage), startTime: now}
	if a.endpoint != nil { // A member may have been removed since the check above.
		h.registerAttempt(a)
		h.launchAttempt(a)
	}
}

// launchAttempt runs a on its own goroutine, which can outlive the call.
func (h *hedgedCall) launchAttempt(a *attempt) {
	ctx, cancel := context.WithCancel(context.Background())
	a.cancel, a.progress = cancel, &responseProgress{}
	go func() {
		defer cancel()
		h.client.runAttempt(ctx, a, &h.request)
		h.completed <- a
	}()
}

// registerAttempt counts a started attempt and schedules its hedge.
func (h *hedgedCall) registerAttempt(a *attempt) {
	h.usage[a.endpoint] = endpointUsage{attemptCount: h.usage[a.endpoint].attemptCount + 1, inFlight: true}
	h.attemptCount++
	h.inFlight = append(h.inFlight, a)
	h.retryDue, h.lastStartTime = false, a.startTime
	delay := h.hedgeDelay
	if len(h.inFlight) > 1 && h.client.balancer.hasFartherEndpoint(a.endpoint) {
		delay *= siteFailoverMultiplier
	} else if len(h.inFlight) > 1 {
		delay *= failoverMultiplier
	}
	h.timer.Reset(max(delay-time.Since(a.startTime), minHedgeWait))
}

func (h *hedgedCall) releaseAttempt(a *attempt) {
	h.usage[a.endpoint] = endpointUsage{attemptCount: h.usage[a.endpoint].attemptCount}
	h.inFlight = slices.DeleteFunc(h.inFlight, func(other *attempt) bool { return other == a })
	h.maybeSubmitted = h.maybeSubmitted || a.maybeSubmitted()
	h.client.balancer.releaseEndpoint(a.endpoint)
}

// recordFailure moves later attempts away from an endpoint that failed.
// An overload concerns the whole cluster, and suspends hedging instead.
func (c *Client) recordFailure(source *endpoint, failure *Error) {
	if errors.Is(failure, errRedundantResponse) {
		return
	}
	if failure.Code == ErrOverloaded {
		c.hedging.recordOverload(time.Now())
		return
	}
	c.balancer.penalizeEndpoint(source, time.Now())
	if errors.Is(failure, errNoResponse) && c.options.MinHedgeDelay >= 0 {
		c.balancer.markSilent(source)
	}
	if source.discovery != nil {
		c.discovery.recordFailure(source)
		// Only a node of the predecessor sends a statement with its error.
		if !c.followStatement(succession.SignedStatement(failure.statement), source.url, c.getLedgerID()) {
			c.startLookup(source, failure)
		}
	}
}

// scheduleRetry replaces a failed attempt: at once while other nodes are
// untried, and after a backoff if all have failed or the cluster is overloaded.
func (h *hedgedCall) scheduleRetry(failed *attempt) {
	h.lastFailure = failed.failure
	h.hasStreamResponse = h.hasStreamResponse || errors.Is(failed.failure, errNoStreamResult)
	h.failureCount++
	h.client.recordFailure(failed.endpoint, failed.failure)
	overloaded := failed.failure.Code == ErrOverloaded
	// During an overload, an attempt that is still in flight is not duplicated.
	h.retryDue = !overloaded || len(h.inFlight) == 0
	var delay time.Duration
	if overloaded || h.failureCount >= len(h.client.balancer.listEndpoints()) {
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
