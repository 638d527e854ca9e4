package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"net"
	"time"
	"unicode/utf8"

	"hubbard.example/ledgerkv/ledger"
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
	// Prefixes is an alternative to Prefix, with up to 32 elements.
	Prefixes []string
	// PartitionCount, unless 0, selects the keys whose CRC-32 modulo PartitionCount is PartitionIndex. It is at most 256.
	PartitionIndex, PartitionCount int
	// Cursor, unless zero, is an alternative to After that another ledger refuses with ErrTransactionInvalid.
	Cursor Cursor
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

// Event is a committed transaction, with only the writes that the watch selects.
type Event struct {
	Provenance
	// LedgerID is the ledger that sent the event.
	LedgerID string
	// Writes is empty in a progress event, which has only a TransactionID.
	Writes []Write
}

// Cursor is the position of a watch in one ledger. Its text form is ID@LEDGER_ID.
type Cursor = ledger.Cursor

// GetCursor returns the WatchOptions.Cursor that resumes a watch after e.
func (e *Event) GetCursor() Cursor {
	return Cursor{TransactionID: e.TransactionID, LedgerID: e.LedgerID}
}

// normalizeOptions leaves the prefixes in Prefixes, and the ID of Cursor in After.
func (o *WatchOptions) normalizeOptions() *Error {
	switch {
	case len(o.Prefixes) == 0:
		o.Prefixes = []string{o.Prefix}
	case o.Prefix != "":
		return newError(ErrInvalidRequest, "the options have both Prefix and Prefixes, expected one")
	}
	for _, prefix := range o.Prefixes {
		if !utf8.ValidString(prefix) {
			return newError(ErrInvalidRequest, "prefix %.64q must be valid UTF-8", prefix)
		}
	}
	if o.Cursor != (Cursor{}) {
		if !o.After.IsZero() || !o.AfterTime.IsZero() {
			return newError(ErrInvalidRequest, "the options have both Cursor and After or AfterTime, expected one")
		}
		o.After = o.Cursor.TransactionID
	}
	return nil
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
	// inFlight holds the requests that await their response, each of which arrives on completed.
	inFlight  map[*endpoint]*watchConnection
	completed chan *watchConnection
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
		call := &watchCall{client: c, options: options, yield: yield, inFlight: map[*endpoint]*watchConnection{}, completed: make(chan *watchConnection, maxConcurrentAttempts)}
		if failure := call.runConnections(ctx); failure != nil {
			yield(Event{}, failure)
		}
	}
}

// runConnections returns nil if the caller ended the iteration.
func (w *watchCall) runConnections(ctx context.Context) *Error {
	if failure := w.options.normalizeOptions(); failure != nil {
		return failure
	}
	c := w.client
	w.startDeadline = time.Now().Add(c.options.Timeout)
	defer w.cancelConnections(time.Time{})
	usage := callUsage{}
	foreign, foreignLedgerID := unsuitableEndpoints{}, c.getLedgerID()
	var failure *Error
	var delay time.Duration
	for failureCount := 0; c.lifetime.Err() == nil && ctx.Err() == nil; {
		opened := w.waitForConnection(ctx, usage, delay)
		if opened == nil {
			break
		}
		target, previousCount := opened.endpoint, w.eventCount
		if failure = opened.failure; failure == nil {
			failure = w.receiveEvents(ctx, opened)
		}
		if failure == nil || !failure.Code.isRetryable() {
			return failure
		}
		if ctx.Err() != nil {
			failure = nil // It is only the effect of the cancellation.
			break
		}
		w.penalizeConnection(opened)
		if c.discovery != nil {
			c.discovery.recordFailure(target)
			c.startLookup(target, failure)
		}
		endpoints := c.balancer.listEndpoints()
		if foreign.recordFailure(target, failure, isForeign(failure) && (w.eventCount == 0 || failure.Code == ErrWrongLedger), endpoints) {
			if !c.mayHaveSuccessor(ctx, foreignLedgerID, target, failure) {
				return failure // The client trusts the wrong CA, or the ledger was replaced without a statement.
			}
			foreign, foreignLedgerID = unsuitableEndpoints{}, c.getLedgerID()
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
		delay = 0
		// An endpoint with a request in flight cannot take the next one.
		if failureCount++; failureCount+len(w.inFlight) >= len(endpoints) {
			delay = computeBackoff(minRetryBackoff, maxRetryBackoff, max(failureCount-len(endpoints), 0))
		}
	}
	if c.lifetime.Err() != nil {
		return newError(ErrClosed, "the client is closed")
	}
	return newContextError(ctx.Err(), failure)
}

// receiveEvents yields the events of one connection. It returns nil if the caller ended the iteration.
func (w *watchCall) receiveEvents(ctx context.Context, opened *watchConnection) *Error {
	defer opened.cancel()
	target := opened.endpoint
	for events := newEventScanner(opened.body); ; {
		event, err := events.readEvent()
		if failure, isFailure := errors.AsType[*Error](err); isFailure {
			return failure
		} else if err = cmp.Or(err, ctx.Err()); err != nil {
			return newConnectionError(target, err)
		}
		if !opened.link.trust.isTrusted() {
			return newConnectionError(target, errServerUntrusted)
		}
		isProgress, id := len(event.Writes) == 0, event.TransactionID
		if id.Version <= w.options.After.Version && (!isProgress || id != w.options.After) {
			return newError(ErrInvalidResponse, "%s: event %s does not follow %s", target.url, id, w.options.After)
		}
		// The client may have left the ledger of this connection since it was opened.
		if mismatch := w.client.acceptResponse(target, opened.ledgerID, id); mismatch != nil {
			return mismatch
		}
		// From now on the client is bound to a ledger that has accepted the cursor.
		w.options.After, w.options.AfterTime, w.options.Cursor = id, time.Time{}, Cursor{}
		event.LedgerID = opened.ledgerID
		w.eventCount++
		if (!isProgress || w.options.IncludeProgress) && !w.yield(event, nil) {
			return nil
		}
	}
}

// silenceLimitedSocket fails a read that receives nothing. The time between reads does not count.
// It belongs below TLS, which delivers only complete records.
type silenceLimitedSocket struct {
	net.Conn
	getTimeout func() time.Duration
}

func (s silenceLimitedSocket) Read(buffer []byte) (int, error) {
	if err := s.SetReadDeadline(time.Now().Add(s.getTimeout())); err != nil {
		return 0, err
	}
	return s.Conn.Read(buffer)
}
