package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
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

// errRateLimited is the cause of an ErrOverloaded that the principal's rate limit gave.
var errRateLimited = errors.New("the principal is over its rate limit")

// Stream executes transactions in order, without waiting for each one.
//
// Transactions queue while one batch is in flight, and form the next batch.
// After a failure, the batch is resent to another node from its first
// transaction without a final result, under the same request IDs.
type Stream struct {
	client       *Client
	handleResult func(Result, error)
	// session is the stream's own, so that other calls cannot evict its outcomes.
	session *clientSession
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
	requestID RequestID
	// content follows the request ID in the entry's line.
	content []byte
	// isOrdered is set if the sender, and not its caller, chose requestID. The entry then executes only after its predecessor.
	isOrdered bool
	// firstLedger, unless empty, identifies the first ledger to which the entry was sent.
	firstLedger string
	// isLegacy marks an outbox entry of format 2.
	isLegacy bool
}

func newStreamEntry(id RequestID, transaction *Transaction) streamEntry {
	return streamEntry{requestID: id, content: append(transaction.appendContentJSON(make([]byte, 0, transaction.estimateJSONBytes()), appendValue), '\n')}
}

// attributeFailure returns failure as the error of the entry.
func (e *streamEntry) attributeFailure(failure *Error, maybeSubmitted bool) *Error {
	if failure = failure.attributeToWrite(e.requestID, maybeSubmitted); !e.isOrdered {
		return failure.includeEarlierCalls()
	}
	return failure
}

// estimateLineBytes is an upper bound, unless the client ID needs escapes.
func (e *streamEntry) estimateLineBytes() int {
	const syntaxBytes = 128
	return syntaxBytes + len(e.requestID.ClientID) + len(e.requestID.Session) + len(e.content)
}

func countEntryBytes(entries []streamEntry) (sizeBytes int) {
	for index := range entries {
		sizeBytes += entries[index].estimateLineBytes()
	}
	return sizeBytes
}

// NewStream starts a stream, which the caller must close. handleResult runs on
// the stream's goroutine, in order, exactly once for each successful Send, and
// must not call Send or Close. A refused transaction does not end the stream.
// The stream fails when ctx ends or, if ctx has no deadline, when a batch gets
// no result for Options.Timeout. It waits longer for the principal's rate limit.
func (c *Client) NewStream(ctx context.Context, handleResult func(Result, error)) *Stream {
	s := &Stream{client: c, handleResult: handleResult, session: generateSession(c.options.ClientID, &c.clock), class: classBulk, done: make(chan struct{})}
	s.changed.L = &s.mutex
	go s.sendBatches(ctx)
	return s
}

// Send queues a transaction, and blocks while the queue is full. If it returns
// an error, the transaction is not sent. It is safe for concurrent use.
func (s *Stream) Send(transaction Transaction) error {
	if failure := cmp.Or(transaction.checkTransaction(), s.client.completeCallerRequestID(&transaction.RequestID)); failure != nil {
		return failure
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.failure == nil && !s.closed && !s.hasCapacityLocked(transaction.estimateJSONBytes()) {
		s.changed.Wait()
	}
	needsID := transaction.RequestID.Number == 0
	if s.failure != nil || s.closed {
		unsent := streamEntry{requestID: transaction.RequestID, isOrdered: needsID}
		return unsent.attributeFailure(cmp.Or(s.failure, newError(ErrClosed, "the stream is closed")), false)
	}
	if needsID {
		s.lastNumber++
		transaction.RequestID = s.session.getRequestID(s.lastNumber)
	}
	entry := newStreamEntry(transaction.RequestID, &transaction)
	entry.isOrdered = needsID
	s.queue = append(s.queue, entry)
	s.queueBytes += entry.estimateLineBytes()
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
	failure := s.client.probeCluster(ctx, s.client.getDeadline(ctx), true)
	id := s.session.getRequestID(0)
	for index := range batch {
		if batch[index].isOrdered {
			batch[index].requestID.ClientID = id.ClientID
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
		s.handleResult(newResult(TransactionID{}, entry.requestID), entry.attributeFailure(s.failure, maybeSubmitted))
	}
}

// executeBatch reports the batch's results. On failure it returns the entries without one.
func (s *Stream) executeBatch(ctx context.Context, batch []streamEntry) ([]streamEntry, callResult) {
	deadline := s.client.getDeadline(ctx)
	maybeSubmitted, hasRenewedDeadline, statesOrder := false, false, true
	for retryCount := 0; ; retryCount++ {
		sent := s.selectFittingPrefix(batch)
		r := request{target: streamPath, contentType: "application/x-ndjson", body: joinLines(sent, statesOrder), class: s.class, deadline: deadline, needsSessions: true}
		r.isDivisible = len(sent) > 1
		result := s.client.executeTransactions(ctx, r, slices.ContainsFunc(sent, func(entry streamEntry) bool { return entry.requestID.Session == "" }))
		if result.failure != nil {
			maybeSubmitted = maybeSubmitted || result.maybeSubmitted
			if isAwaitingRateLimit(ctx, result.failure) {
				deadline = s.client.getDeadline(ctx)
				continue
			}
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
		reportedCount, lineFailure := s.reportResults(sent, result.body, maybeSubmitted || result.attemptCount > 1, statesOrder)
		if batch = batch[reportedCount:]; len(batch) == 0 {
			return nil, callResult{}
		}
		if reportedCount > 0 {
			retryCount, deadline, hasRenewedDeadline = 0, s.client.getDeadline(ctx), false
		}
		if lineFailure == nil {
			continue
		}
		if statesOrder && batch[0].isOrderRefused(lineFailure.Code) {
			maybeSubmitted, statesOrder = maybeSubmitted || result.attemptCount > 1, false
			continue
		}
		maybeSubmitted = true
		if !isResendable(lineFailure.Code) {
			return batch, callResult{failure: lineFailure, maybeSubmitted: true}
		}
		s.client.recordFailure(result.endpoint, lineFailure)
		timing.SleepContext(ctx, min(computeBackoff(minRetryBackoff, maxRetryBackoff, retryCount), time.Until(deadline)))
		if ctx.Err() != nil || !time.Now().Before(deadline) {
			return batch, callResult{failure: newContextError(cmp.Or(ctx.Err(), context.DeadlineExceeded), lineFailure), maybeSubmitted: true}
		}
	}
}

// isAwaitingRateLimit reports whether a call reached Options.Timeout while its principal was over its rate limit. A node admits
// a batch whole, so paying for it can take longer than any timeout. That wait ends by itself, and only ctx bounds it.
func isAwaitingRateLimit(ctx context.Context, failure *Error) bool {
	return !hasDeadline(ctx) && ctx.Err() == nil && failure.Code == ErrTimeout && errors.Is(failure, errRateLimited)
}

// isOrderRefused reports whether code can be the answer to the field after. Until an upgrade is finalized, a
// node refuses that field, and the entry is sent without it. The lines of one request still execute in order.
func (e *streamEntry) isOrderRefused(code Code) bool {
	return e.isOrdered && code == ErrUpgradeRequired
}

// selectFittingPrefix returns the entries within requestLimitBytes and the limit of the link, and at least one.
func (s *Stream) selectFittingPrefix(batch []streamEntry) []streamEntry {
	sizeBytes := batch[0].estimateLineBytes()
	for index := 1; index < len(batch); index++ {
		if sizeBytes += batch[index].estimateLineBytes(); s.requestLimitBytes > 0 && sizeBytes > s.requestLimitBytes || s.client.link.isExceeded(sizeBytes) {
			return batch[:index]
		}
	}
	return batch
}

// joinLines, with statesOrder, makes each ordered entry name the preceding line, if that has the same client ID. Any earlier entry has its result.
// The numbers are strings, which release 0.2.0 rejects, so no line overtakes another there.
func joinLines(batch []streamEntry, statesOrder bool) []byte {
	appendNumber := func(body []byte, name string, number uint64) []byte {
		return append(strconv.AppendUint(append(append(body, name...), `:"`...), number, 10), `",`...)
	}
	body := make([]byte, 0, countEntryBytes(batch))
	var previous RequestID
	for _, entry := range batch {
		body = appendNumber(entry.requestID.appendClientJSON(body), `"request_number"`, entry.requestID.Number)
		if entry.isOrdered && statesOrder {
			if previous.ClientID != entry.requestID.ClientID || previous.Number >= entry.requestID.Number {
				previous.Number = 0
			}
			body = appendNumber(body, `"after"`, previous.Number)
		}
		if entry.firstLedger != "" {
			body = append(appendString(append(body, `"first_ledger":`...), entry.firstLedger), ',')
		}
		if entry.isLegacy {
			body = append(body, `"legacy_outbox":true,`...)
		}
		body, previous = append(body, entry.content...), entry.requestID
	}
	return body
}

// isResendable reports whether the entry of a result line with code goes first in another request.
func isResendable(code Code) bool {
	return code.isRetryable() || code == ErrOutOfOrder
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
	if failure != nil && failure.Code == ErrInvalidRequest && failure.part == "" {
		return failure // The node is too old for any line.
	} else if failure == nil || !failure.Code.isRetryable() {
		return nil
	}
	failure.Outcome, failure.causes = "", append(failure.causes, errNoStreamResult)
	return failure
}

// reportResults reports the leading final results in body. Unless they cover
// the batch, it also returns why the next entry has none.
// resent states that another copy of the batch may be in a log.
func (s *Stream) reportResults(batch []streamEntry, body []byte, resent, statesOrder bool) (reportedCount int, failure *Error) {
	for index, entry := range batch {
		var line []byte
		var isComplete bool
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
		switch code := decoded.Error.Code; {
		case isResendable(code) || statesOrder && entry.isOrderRefused(code) || s.requiresOutcomes && code != "" && !isFinalOutcome(decoded.convertToError()):
			return index, decoded.convertToError()
		case code != "":
			s.client.AdvanceSessionToken(decoded.convertToError().getCommittedID())
			s.handleResult(newResult(TransactionID{}, entry.requestID), entry.attributeFailure(decoded.convertToError(), resent))
		default:
			if failure := s.client.acceptResult(decoded.resultBody, StatusCommitted); failure != nil {
				return index, failure
			}
			s.handleResult(decoded.convertToResult(entry.requestID), nil)
		}
	}
	return len(batch), nil
}
