package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
)

const (
	// maxBatchTransactions is below maxRequestSpan, so the cluster retains every
	// outcome of a batch until the next batch is sent.
	maxBatchTransactions = 1000
	// maxBatchBytes bounds a batch of more than one transaction.
	maxBatchBytes = 1 << 20

	streamPath = "/v1/transactions/stream"
)

// errNoStreamResult is the cause of each failure from decodeStreamFailure.
var errNoStreamResult = errors.New("the response has no final result for the first transaction")

// Stream executes transactions in order, without waiting for each one.
//
// Transactions queue while one batch is in flight, and form the next batch.
// After a failure, the batch is resent to another node from its first
// transaction without a final result, under the same request IDs.
type Stream struct {
	client       *Client
	handleResult func(Result, error)
	// identity is the stream's own, so that other calls cannot evict its outcomes.
	identity *clientIdentity
	// acceptsUntagged is set once the ledger has committed a request of identity without a tag, after committedBefore.
	acceptsUntagged bool
	// committedBefore bounds the outcomes that identity may have from earlier streams.
	committedBefore TransactionID
	// executedNumber is a request of identity that an earlier stream has executed, so nothing can overtake a lower one.
	executedNumber uint64
	// matching is that of every request.
	matching requestMatching
	// requestLimitBytes, unless zero, is half of the last request that a proxy refused for its size.
	requestLimitBytes int
	class             latencyClass
	// requiresOutcomes ends a batch at a result that is no final outcome, so that no later entry is sent again.
	requiresOutcomes bool
	done             chan struct{}

	mutex      sync.Mutex
	changed    sync.Cond
	queue      []streamEntry
	queueBytes int
	lastNumber uint64
	closed     bool
	failure    *Error // ends the stream
}

type streamEntry struct {
	requestID   RequestID
	line        []byte
	hasAddition bool
	// hasAssignedID is set if Send, and not its caller, chose requestID.
	hasAssignedID bool
}

func (e *streamEntry) setClientID(clientID string) {
	if clientID != e.requestID.ClientID {
		content := e.line[len(e.requestID.appendJSONPrefix(nil)):]
		e.requestID.ClientID = clientID
		e.line = append(e.requestID.appendJSONPrefix(nil), content...)
	}
}

func newStreamEntry(transaction *Transaction) streamEntry {
	return streamEntry{requestID: transaction.RequestID, line: append(transaction.appendJSON(nil), '\n'), hasAddition: transaction.hasAddition()}
}

// NewStream starts a stream, which the caller must close. handleResult runs on
// the stream's goroutine, in order, exactly once for each successful Send, and
// must not call Send or Close. A refused transaction does not end the stream.
// The stream fails when ctx ends or, if ctx has no deadline, when a batch gets
// no result for Options.Timeout.
func (c *Client) NewStream(ctx context.Context, handleResult func(Result, error)) *Stream {
	s := &Stream{client: c, handleResult: handleResult, identity: generateIdentity(c.options.ClientID, &c.clock), class: classBulk, done: make(chan struct{})}
	s.changed.L = &s.mutex
	go s.sendBatches(ctx)
	return s
}

// Send queues a transaction, and blocks while the queue is full. If it returns
// an error, the transaction is not sent. It is safe for concurrent use.
func (s *Stream) Send(transaction Transaction) error {
	if failure := cmp.Or(transaction.validate(), s.client.checkCallerRequestID(transaction.RequestID)); failure != nil {
		return failure
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.failure == nil && !s.closed && !s.hasCapacityLocked(transaction.estimateJSONBytes()) {
		s.changed.Wait()
	}
	switch {
	case s.failure != nil:
		return s.failure.attributeToWrite(transaction.RequestID, false)
	case s.closed:
		return newError(ErrClosed, "the stream is closed").attributeToWrite(transaction.RequestID, false)
	}
	needsID := transaction.RequestID.Number == 0
	if needsID {
		s.lastNumber++
		transaction.RequestID = RequestID{ClientID: s.identity.getClientID(), Number: s.lastNumber}
	}
	entry := newStreamEntry(&transaction)
	entry.hasAssignedID = needsID
	s.queue = append(s.queue, entry)
	s.queueBytes += len(entry.line)
	s.changed.Broadcast()
	return nil
}

func (s *Stream) hasCapacityLocked(sizeBytes int) bool {
	return len(s.queue) == 0 || (len(s.queue) < maxBatchTransactions && s.queueBytes+sizeBytes <= maxBatchBytes)
}

// Close waits until every queued transaction has been reported to handleResult.
// It returns the failure that ended the stream early, if any.
func (s *Stream) Close() error {
	s.mutex.Lock()
	s.closed = true
	s.changed.Broadcast()
	s.mutex.Unlock()
	<-s.done
	if s.failure != nil {
		return s.failure
	}
	return nil
}

func (s *Stream) sendBatches(ctx context.Context) {
	defer close(s.done)
	for batch := s.takeBatch(); len(batch) > 0; batch = s.takeBatch() {
		remainder, result := batch, callResult{failure: s.dateEntries(ctx, batch)}
		if result.failure == nil {
			remainder, result = s.executeBatch(ctx, batch)
		}
		if result.failure == nil {
			continue
		}
		// The outcome of the HTTP request does not describe its transactions.
		result.failure.Outcome = ""
		s.mutex.Lock()
		s.failure = result.failure
		s.mutex.Unlock()
		s.reportFailure(remainder, result.maybeSubmitted)
		s.reportFailure(s.takeBatch(), false)
		return
	}
}

// dateEntries gives the current client ID to the entries that Send numbered. None of batch has been sent.
func (s *Stream) dateEntries(ctx context.Context, batch []streamEntry) *Error {
	failure := s.client.probeCluster(ctx, s.client.getDeadline(ctx), s.identity.isDated)
	clientID := s.identity.getClientID()
	for index := range batch {
		if batch[index].hasAssignedID {
			batch[index].setClientID(clientID)
		}
	}
	return failure
}

// takeBatch empties the queue. It waits for a transaction while the stream is open.
func (s *Stream) takeBatch() []streamEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue) == 0 && !s.closed && s.failure == nil {
		s.changed.Wait()
	}
	batch := s.queue
	s.queue, s.queueBytes = nil, 0
	s.changed.Broadcast()
	return batch
}

func (s *Stream) reportFailure(entries []streamEntry, maybeSubmitted bool) {
	for _, entry := range entries {
		s.handleResult(Result{RequestID: entry.requestID}, s.failure.attributeToWrite(entry.requestID, maybeSubmitted))
	}
}

// executeBatch reports the batch's results. On failure it returns the entries without one.
func (s *Stream) executeBatch(ctx context.Context, batch []streamEntry) ([]streamEntry, callResult) {
	deadline := s.client.getDeadline(ctx)
	maybeSubmitted, hasRenewedDeadline := false, false
	for retryCount := 0; ; retryCount++ {
		sent := s.selectOrderedPrefix(s.selectFittingPrefix(batch))
		r := request{target: streamPath, contentType: "application/x-ndjson", body: joinLines(sent), class: s.class, deadline: deadline, matching: s.matching}
		r.isDivisible = len(sent) > 1
		result := s.client.executeTransactions(ctx, r)
		if result.failure != nil {
			maybeSubmitted = maybeSubmitted || result.maybeSubmitted
			s.client.link.recordCallFailure(len(r.body), result.failure, result.maybeSubmitted && !result.isLinkSufficient)
			isUnanswered := result.failure.Code == ErrUnavailable && errors.Is(result.failure, errNoResponse)
			// The first part of a batch that the link cannot carry may need a whole timeout itself.
			if (isUnanswered || result.failure.Code == ErrTimeout) && !hasRenewedDeadline && ctx.Err() == nil && len(s.selectFittingPrefix(sent)) < len(sent) {
				deadline, hasRenewedDeadline = s.client.getDeadline(ctx), true
				continue
			}
			if len(sent) > 1 && errors.Is(result.failure, errProxyBodyLimit) {
				s.requestLimitBytes = len(r.body) / 2
				continue
			}
			if r.isDivisible && isUnanswered {
				continue
			}
			result.maybeSubmitted = maybeSubmitted
			return batch, result
		}
		reportedCount, lineFailure := s.reportResults(sent, result.body, maybeSubmitted || result.attemptCount > 1)
		if batch = batch[reportedCount:]; len(batch) == 0 {
			return nil, callResult{}
		}
		if reportedCount > 0 {
			retryCount, deadline, hasRenewedDeadline = 0, s.client.getDeadline(ctx), false
		}
		if lineFailure == nil {
			continue
		}
		maybeSubmitted = true
		if !lineFailure.Code.isRetryable() {
			return batch, callResult{failure: lineFailure, maybeSubmitted: true}
		}
		s.client.recordFailure(result.endpoint, lineFailure)
		timing.SleepContext(ctx, min(computeBackoff(minRetryBackoff, maxRetryBackoff, retryCount), time.Until(deadline)))
		if ctx.Err() != nil || !time.Now().Before(deadline) {
			return batch, callResult{failure: newContextError(cmp.Or(ctx.Err(), context.DeadlineExceeded), lineFailure), maybeSubmitted: true}
		}
	}
}

// selectFittingPrefix returns the entries within requestLimitBytes and the limit of the link, and at least one.
func (s *Stream) selectFittingPrefix(batch []streamEntry) []streamEntry {
	sizeBytes := len(batch[0].line)
	for index := 1; index < len(batch); index++ {
		if sizeBytes += len(batch[index].line); s.requestLimitBytes > 0 && sizeBytes > s.requestLimitBytes || s.client.link.isExceeded(sizeBytes) {
			return batch[:index]
		}
	}
	return batch
}

// selectOrderedPrefix ends a request before an entry that could overtake an earlier one. A node continues
// after a line that lacks the ledger's tag, and release 0.1.0 after an addition, although both may execute later.
func (s *Stream) selectOrderedPrefix(batch []streamEntry) []streamEntry {
	supportsAdditions := s.client.supportsAdditions.Load()
	for index := 1; index < len(batch); index++ {
		previous := &batch[index-1]
		mayNeedTag := !s.acceptsUntagged && previous.requestID.Number >= s.executedNumber &&
			s.identity.isUntaggedID(previous.requestID.ClientID) && !s.identity.isUntaggedID(batch[index].requestID.ClientID)
		if mayNeedTag || previous.hasAddition && !supportsAdditions {
			return batch[:index]
		}
	}
	return batch
}

// tagEntries adds the ledger's tag to each of the stream's own entries whose result line in body is ErrLedgerRestored.
func (s *Stream) tagEntries(batch []streamEntry, body []byte) {
	s.acceptsUntagged = false
	for index := range batch {
		var line []byte
		var decoded failureBody
		line, body, _ = bytes.Cut(body, []byte{'\n'})
		if entry := &batch[index]; s.identity.isTaggable(entry.requestID) && decodeBody(line, &decoded) == nil && decoded.Error.Code == ErrLedgerRestored {
			entry.setClientID(s.identity.addTag(s.client.getLedgerID()))
		}
	}
}

func joinLines(batch []streamEntry) []byte {
	lines := make([][]byte, len(batch))
	for index := range batch {
		lines[index] = batch[index].line
	}
	return bytes.Join(lines, nil)
}

// decodeStreamFailure returns a retryable failure if body, a response with status 200, lets a batch make no progress.
// A node without a majority gives such a response. The failure has no Outcome, since later lines may have been submitted.
func decodeStreamFailure(body []byte) *Error {
	line, _, isComplete := bytes.Cut(body, []byte{'\n'})
	var decoded failureBody
	var failure *Error
	if decodeBody(line, &decoded) == nil {
		failure = decoded.convertToError()
	} else if !isComplete {
		failure = newError(ErrUnavailable, "response has 0 result lines")
	}
	if failure == nil || !failure.Code.isRetryable() {
		return nil
	}
	failure.Outcome, failure.causes = "", []error{errNoStreamResult}
	return failure
}

// reportResults reports the leading final results in body. Unless they cover
// the batch, it also returns why the next entry has none, or nil if that entry now has the
// ledger's tag. resent states that another copy of the batch may be in a log.
func (s *Stream) reportResults(batch []streamEntry, body []byte, resent bool) (reportedCount int, failure *Error) {
	for index, entry := range batch {
		var line []byte
		var isComplete bool
		unread := body
		if line, body, isComplete = bytes.Cut(body, []byte{'\n'}); len(line) == 0 {
			return index, newError(ErrUnavailable, "response has %d result lines, expected %d", index, len(batch))
		}
		var decoded struct {
			resultBody
			failureBody
		}
		if failure := decodeBody(line, &decoded); failure != nil {
			if !isComplete {
				failure.Code = ErrUnavailable // A proxy that uses HTTP/1.0 passes a truncated response on as a complete one.
			}
			return index, failure
		}
		if code := decoded.Error.Code; entry.hasAddition && (code == "" || decoded.Outcome == OutcomeRefused && code != ErrInvalidRequest && code != ErrTooLarge) {
			s.client.supportsAdditions.Store(true) // The leader has evaluated it.
		}
		switch code := decoded.Error.Code; {
		case code.isRetryable() || s.requiresOutcomes && code != "" && !isFinalOutcome(decoded.convertToError()):
			return index, decoded.convertToError()
		case code == ErrLedgerRestored && s.identity.isTaggable(entry.requestID):
			s.tagEntries(batch[index:], unread)
			return index, nil
		case code != "":
			s.handleResult(Result{RequestID: entry.requestID}, decoded.convertToError().attributeToWrite(entry.requestID, resent))
		default:
			if failure := s.client.acceptResult(decoded.resultBody, StatusCommitted); failure != nil {
				return index, failure
			}
			s.acceptsUntagged = s.acceptsUntagged || s.identity.isUntaggedID(entry.requestID.ClientID) && decoded.TransactionID.IsAfter(s.committedBefore)
			s.handleResult(decoded.convertToResult(entry.requestID), nil)
		}
	}
	return len(batch), nil
}
