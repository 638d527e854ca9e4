package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"
	"unicode/utf8"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

const (
	// watchSilenceTimeout outlasts a node's progress interval and its wait for an election.
	watchSilenceTimeout = 3 * time.Second
	// watchStartTimeout makes a node refuse a watch before the client abandons it.
	watchStartTimeout = 2 * time.Second
)

// WatchOptions selects the transactions of a watch.
type WatchOptions struct {
	Prefix string
	// After is a committed ID, such as the ReadAt of a scan or the ID of an
	// event. Zero starts with the next commit, and ledger.GenesisID with the first.
	After TransactionID
	// AfterTime, unless zero, is an alternative to After. It selects the transactions with a later time.
	AfterTime time.Time
	// IncludeProgress adds an event without writes when a connection starts, and
	// twice a second. Saving its ID shortens the search after a restart.
	IncludeProgress bool
	// OnRetry, if set, receives each failure after which the watch reconnects.
	OnRetry func(error)
}

// Event is a committed transaction, with only its writes under the watched prefix.
type Event struct {
	Provenance
	// Writes is empty in a progress event, which has only a TransactionID.
	Writes []Write
}

// watchCall is the state of one iteration of Watch.
type watchCall struct {
	client *Client
	// options.After is the ID of the last event.
	options WatchOptions
	yield   func(Event, error) bool
	// eventCount includes progress events.
	eventCount int
	// startDeadline applies until the first event.
	startDeadline time.Time
}

// getSilenceTimeout ends with Options.Timeout, until the first event.
func (w *watchCall) getSilenceTimeout() time.Duration {
	if w.eventCount > 0 {
		return watchSilenceTimeout
	}
	return min(watchSilenceTimeout, time.Until(w.startDeadline))
}

// Watch iterates over the committed transactions that write under a prefix, in
// order and each once. After a failure it resumes on another node, for as long
// as it takes. It ends with an error when ctx ends, when the client is closed,
// when a node refuses the request itself, or if it cannot start within Options.Timeout.
func (c *Client) Watch(ctx context.Context, options WatchOptions) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.lifetime, cancel)()
		call := &watchCall{client: c, options: options, yield: yield}
		if failure := call.runConnections(ctx); failure != nil {
			yield(Event{}, failure)
		}
	}
}

// runConnections returns nil if the caller ended the iteration.
func (w *watchCall) runConnections(ctx context.Context) *Error {
	if !utf8.ValidString(w.options.Prefix) {
		return newError(ErrInvalidRequest, "prefix %.64q must be valid UTF-8", w.options.Prefix)
	}
	c := w.client
	w.startDeadline = time.Now().Add(c.options.Timeout)
	if c.options.MinHedgeDelay >= 0 && len(c.balancer.listEndpoints()) > 1 {
		// A hedged probe makes the balancer avoid a paused node. The watch itself reports any failure.
		c.executeRequest(ctx, request{target: probePath, class: classLocalRead, deadline: time.Now().Add(min(watchSilenceTimeout, c.options.Timeout/2))})
	}
	usage := callUsage{}
	foreign := map[*endpoint]bool{}
	var failure *Error
	for failureCount := 0; c.lifetime.Err() == nil && ctx.Err() == nil; {
		// A watch is no attempt in flight: it must not divert this client's other calls.
		target := c.balancer.acquireEndpoint(time.Now(), usage)
		c.balancer.releaseEndpoint(target)
		previousCount, rotationCount := w.eventCount, target.dialer.rotationCount.Load()
		if failure = w.receiveEvents(ctx, target); failure == nil || !failure.Code.isRetryable() {
			return failure
		}
		if ctx.Err() != nil {
			failure = nil // It is only the effect of the cancellation.
			break
		}
		target.dialer.rotateAddresses(rotationCount)
		c.balancer.penalizeEndpoint(target, time.Now())
		if c.discovery != nil {
			c.discovery.recordFailure(target)
		}
		endpoints := c.balancer.listEndpoints()
		if isForeign(failure) && (w.eventCount == 0 || failure.Code == ErrWrongLedger) {
			if foreign[target] = true; containsAll(slices.Collect(maps.Keys(foreign)), endpoints) {
				return failure // The client trusts the wrong CA, or the ledger was replaced.
			}
		}
		if w.eventCount == 0 && !time.Now().Before(w.startDeadline) {
			return newContextError(context.DeadlineExceeded, failure)
		}
		if w.options.OnRetry != nil {
			w.options.OnRetry(failure)
		}
		// Every connection starts with a progress event, so one event shows no health.
		if w.eventCount > previousCount+1 {
			clear(usage)
			failureCount = 0
		}
		usage[target] = endpointUsage{attemptCount: usage[target].attemptCount + 1}
		if failureCount++; failureCount >= len(endpoints) {
			timing.SleepContext(ctx, computeBackoff(minRetryBackoff, maxRetryBackoff, failureCount-len(endpoints))) // The loop checks ctx.
		}
	}
	if c.lifetime.Err() != nil {
		return newError(ErrClosed, "the client is closed")
	}
	return newContextError(ctx.Err(), failure)
}

// receiveEvents yields the events of one connection. It returns nil if the caller ended the iteration.
func (w *watchCall) receiveEvents(ctx context.Context, target *endpoint) *Error {
	describeFailure := func(err error) *Error {
		failure := newError(ErrUnavailable, "%s: %v", target.url, err)
		failure.causes = []error{err}
		return failure
	}
	dialContext, cancel := context.WithTimeout(ctx, w.getSilenceTimeout())
	defer cancel()
	link, err := dialEndpoint(dialContext, target, &w.client.options)
	if err != nil {
		return describeFailure(err)
	}
	defer link.close()
	defer context.AfterFunc(ctx, link.close)()

	query := url.Values{"prefix": {w.options.Prefix}, "timeout": {watchStartTimeout.String()}}
	if failure := setIDOrTime(query, "after", w.options.After, w.options.AfterTime); failure != nil {
		return failure
	}
	if err := link.writeRequest(&request{target: "/v1/watch?" + query.Encode(), ledgerID: w.client.getLedgerID()}); err != nil {
		return describeFailure(err)
	}
	// The body is not closed, since that would read it to its end. The socket is.
	reply, err := http.ReadResponse(bufio.NewReader(silenceLimitedReader{link.socket, w.getSilenceTimeout}), nil)
	if err != nil {
		return describeFailure(err)
	}
	if mismatch := w.client.checkLedgerID(target, reply.Header.Get(headerLedgerID)); mismatch != nil {
		return mismatch
	}
	w.client.recordResponse(target, reply.StatusCode, reply.Header.Get(cluster.AdvertisementHeader))
	if reply.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(reply.Body, maxResponseHeadBytes)) // decodeFailure accepts any part.
		return w.client.retryWithCurrentCertificate(link, decodeFailure(target, response{statusCode: reply.StatusCode, body: body}))
	}
	for events := newEventScanner(reply.Body); ; {
		event, err := events.readEvent()
		if failure, isFailure := errors.AsType[*Error](err); isFailure {
			return failure
		} else if err = cmp.Or(err, ctx.Err()); err != nil {
			return describeFailure(err)
		}
		if !link.trust.isTrusted() {
			return describeFailure(errServerUntrusted)
		}
		isProgress, id := len(event.Writes) == 0, event.TransactionID
		if id.Version <= w.options.After.Version && (!isProgress || id != w.options.After) {
			return newError(ErrInvalidResponse, "%s: event %s does not follow %s", target.url, id, w.options.After)
		}
		w.options.After, w.options.AfterTime = id, time.Time{}
		w.eventCount++
		w.client.AdvanceSessionToken(id)
		if (!isProgress || w.options.IncludeProgress) && !w.yield(event, nil) {
			return nil
		}
	}
}

// silenceLimitedReader fails a read that receives nothing. The time between reads does not count.
type silenceLimitedReader struct {
	socket     net.Conn
	getTimeout func() time.Duration
}

func (r silenceLimitedReader) Read(buffer []byte) (int, error) {
	if err := r.socket.SetReadDeadline(time.Now().Add(r.getTimeout())); err != nil {
		return 0, err
	}
	return r.socket.Read(buffer)
}
