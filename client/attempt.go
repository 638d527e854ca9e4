package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/valyala/fasthttp"
)

var (
	errNoResponse     = errors.New("no response")
	errOldNode        = errors.New("the node runs release 0.2.0 or earlier, which has no sessions and few options of reads; upgrade the nodes before their clients")
	errProxyBodyLimit = errors.New("the request exceeds the body size limit of a proxy")
)

// attempt is one transmission of a request to one endpoint.
type attempt struct {
	endpoint  *endpoint
	startTime time.Time
	// connection is nil before the attempt connects and after it completes.
	connection *connection
	// rotationCount is that of the endpoint's dialer before the dial, also if that fails.
	rotationCount uint64
	// ledgerID is the Ledger-Id header that was sent.
	ledgerID string
	// sent is set once any byte of the request may have left this process.
	sent bool
	// cancel interrupts an attempt that runs on its own goroutine.
	cancel context.CancelFunc
	// progress is nil unless a call compares this attempt with others.
	progress *responseProgress

	// The result: a latency if there was a response, and a body or a failure.
	latency time.Duration
	body    []byte
	failure *Error
	// membersHeader and successionHeader are those of the response.
	membersHeader, successionHeader string
}

func (a *attempt) isFinal() bool {
	return a.failure == nil || !a.failure.Code.isRetryable() && !errors.Is(a.failure, errOldNode)
}

// maybeSubmitted reports whether the completed attempt can have entered a log.
func (a *attempt) maybeSubmitted() bool {
	return a.sent && (a.failure == nil || a.failure.Outcome != OutcomeNotSubmitted)
}

func (c *Client) sendAttempt(a *attempt, r *request) error {
	if a.sent, a.ledgerID = true, r.ledgerID; r.followsLedger {
		a.ledgerID = c.getLedgerID()
	}
	return a.connection.writeRequest(r, a.ledgerID)
}

// runInline tries to complete an attempt on an idle connection within timeout,
// without a goroutine or a channel. If it does not, runAttempt continues it.
func (c *Client) runInline(ctx context.Context, a *attempt, r *request, timeout time.Duration) (complete bool) {
	// A larger request could block in the socket, where it cannot be interrupted.
	if len(r.target)+len(r.body) > connectionBufferBytes {
		return false
	}
	if a.connection = c.pool.takeConnection(a.endpoint); a.connection == nil {
		return false
	}
	if err := c.sendAttempt(a, r); err != nil {
		c.completeAttempt(a, r, response{}, err)
		return true
	}
	result, complete := a.connection.pollResponse(ctx, a.startTime.Add(timeout))
	if complete {
		c.completeAttempt(a, r, result, nil)
	}
	return complete
}

// runAttempt starts or continues an attempt, and completes it.
func (c *Client) runAttempt(ctx context.Context, a *attempt, r *request) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline := a.startTime.Add(c.options.AttemptTimeout)
	timeout := time.AfterFunc(time.Until(deadline), cancel)
	defer timeout.Stop()
	if a.progress != nil {
		a.progress.timeout.Store(timeout)
	}
	a.rotationCount = a.endpoint.dialer.rotationCount.Load()
	result, err := c.exchangeMessages(ctx, a, r, deadline)
	switch {
	case err != nil && a.progress != nil && a.progress.isRedundant.Load():
		err = errRedundantResponse
	case err != nil && (ctx.Err() != nil || a.connection == nil && !time.Now().Before(deadline)):
		err = fmt.Errorf("%w after %v", errNoResponse, time.Since(a.startTime).Round(time.Millisecond))
	}
	c.completeAttempt(a, r, result, err)
}

func (c *Client) exchangeMessages(ctx context.Context, a *attempt, r *request, dialDeadline time.Time) (result response, err error) {
	if a.connection == nil {
		a.connection = c.pool.takeConnection(a.endpoint)
	}
	if a.connection == nil {
		dialCtx, cancel := context.WithDeadline(ctx, dialDeadline)
		defer cancel()
		if a.connection, err = dialEndpoint(dialCtx, a.endpoint, &c.options); err != nil {
			return response{}, err
		}
	}
	stopWatching := context.AfterFunc(ctx, a.connection.closeSocket)
	if !a.sent {
		err = c.sendAttempt(a, r)
	}
	// A node may refuse a request and close the connection before it has read the body.
	result, readErr := a.connection.readResponse(a.progress)
	result.keepAlive = stopWatching() && result.keepAlive && err == nil
	return result, readErr
}

// completeAttempt stores the result and disposes of the connection.
func (c *Client) completeAttempt(a *attempt, r *request, result response, err error) {
	now, link := time.Now(), a.connection
	if link != nil && link.probeTarget != "" && result.statusCode >= http.StatusInternalServerError {
		a.endpoint.avoidsProbePath.Store(link.probeTarget == probePath)
	}
	var failure *Error
	switch {
	case err != nil:
	case result.statusCode != http.StatusOK && result.statusCode != http.StatusAccepted:
		failure = decodeFailure(a.endpoint, result)
	case r.target == streamPath:
		failure = decodeStreamFailure(result.body)
	}
	// Only release 0.2.0 and its predecessors omit the part. They reject every line of a stream too.
	isOldNode := failure != nil && failure.Code == ErrInvalidRequest && failure.part == "" &&
		(r.needsSessions || r.contentType == "" && strings.Contains(failure.Message, "unknown query parameter"))
	if isOldNode {
		failure = newError(ErrUpgradeRequired, "%s: %v", a.endpoint.url, errOldNode)
		if failure.causes = []error{errOldNode}; r.needsSessions {
			failure.Outcome = OutcomeNotSubmitted
		}
	}
	needsOtherNode := result.statusCode == http.StatusMisdirectedRequest || isOldNode ||
		failure != nil && failure.Code.isRetryable() && failure.Code != ErrOverloaded && !a.endpoint.isSingleNode()
	if link != nil {
		a.rotationCount = link.rotationCount
	}
	if needsOtherNode || isAddressFailure(link, err) {
		a.endpoint.dialer.rotateAddresses(a.rotationCount)
	}
	isNameAnswered := r.principalName == unknownPrincipal && failure != nil && failure.principalName != nil
	// A new connection can present another certificate, or reach another node.
	if result.keepAlive && (result.statusCode != http.StatusUnauthorized || isNameAnswered) && !needsOtherNode {
		c.pool.putConnection(a.connection, now)
	} else if a.connection != nil {
		a.connection.closeSocket()
	}
	a.connection, a.membersHeader, a.successionHeader = nil, result.members, result.succession

	// A node answers only for the ledger that a request names. The client may have left that since.
	ledgerID := cmp.Or(result.ledgerID, strings.TrimPrefix(a.ledgerID, anyLedgerID))
	mismatch := c.acceptResponse(a.endpoint, ledgerID, failure.getCommittedID())
	if mismatch == nil {
		c.recordResponse(a.endpoint, ledgerID, result.statusCode, result.members, result.succession)
	}
	if mismatch == nil && err == nil && result.statusCode < http.StatusInternalServerError {
		c.clock.recordResponse(now, result.date[:])
	}
	switch {
	case mismatch != nil:
		a.failure = mismatch
	case errors.Is(err, fasthttp.ErrBodyTooLarge):
		a.failure = newError(ErrInvalidResponse, "%s: response body exceeds %d bytes", a.endpoint.url, maxResponseBodyBytes)
	case err != nil:
		a.failure = newConnectionError(a.endpoint, err)
		if !errors.Is(err, errNoResponse) && !errors.Is(err, errRedundantResponse) {
			c.pool.closeConnections(a.endpoint) // A restart of the node has broken them too.
		}
	case failure == nil:
		a.latency, a.body = now.Sub(a.startTime), result.body
	case isNameAnswered:
		a.latency, a.failure = now.Sub(a.startTime), failure
	default:
		a.latency, a.failure = now.Sub(a.startTime), c.retryWithCurrentCertificate(link, failure)
	}
}

// isAddressFailure reports whether err counts against the IP address of link, which is nil if the dial failed.
// A healthy server closes idle connections, so a reused connection counts only if it timed out.
func isAddressFailure(link *connection, err error) bool {
	isReused := link != nil && !link.lastUsed.IsZero()
	return err != nil && !errors.Is(err, errRedundantResponse) && (!isReused || errors.Is(err, errNoResponse))
}

func newConnectionError(source *endpoint, err error) *Error {
	failure := newError(ErrUnavailable, "%s: %v", source.url, err)
	failure.causes = []error{err}
	return failure
}

// failureBody is the JSON form of an error.
type failureBody struct {
	Error struct {
		Code                Code              `json:"code"`
		Message             string            `json:"message"`
		ConditionIndex      int               `json:"condition_index"`
		WriteIndex          int               `json:"write_index"`
		Failures            []failedCheckBody `json:"failures"`
		AreFailuresComplete bool              `json:"failures_complete"`
		Part                string            `json:"part"`
		Principal           *string           `json:"principal"`
		LastRequestNumber   jsonRequestNumber `json:"last_request_number"`
		TransactionID       TransactionID     `json:"transaction_id"`
		Statement           string            `json:"statement"`
		RetryAfterMs        int64             `json:"retry_after_ms"`
	} `json:"error"`
	Outcome Outcome       `json:"outcome"`
	ReadAt  TransactionID `json:"read_at"`
}

// The parts of a request that a node can reject, as far as the client distinguishes them.
const (
	partHTTP    = "http"
	partContent = "content"
)

// convertToError keeps OutcomeRefused only for a verdict that every attempt of the request would get.
// A proxy can alter the headers or the syntax of one attempt, since the client encodes every write itself.
func (b *failureBody) convertToError() *Error {
	failure := &Error{
		Code: b.Error.Code, Message: b.Error.Message, ConditionIndex: b.Error.ConditionIndex, WriteIndex: b.Error.WriteIndex, Outcome: b.Outcome, ReadAt: b.ReadAt,
		Failures: convertFailedChecks(b.Error.Failures), AreFailuresComplete: b.Error.AreFailuresComplete,
		part: b.Error.Part, principalName: b.Error.Principal, lastRequestNumber: uint64(b.Error.LastRequestNumber), committedID: b.Error.TransactionID,
		statement: b.Error.Statement,
	}
	if b.Outcome == OutcomeRefused && (failure.Code == ErrInvalidRequest || failure.Code == ErrTooLarge) && failure.part != partContent {
		failure.Outcome = OutcomeNotSubmitted
	}
	if b.Error.RetryAfterMs > 0 {
		failure.causes = []error{errRateLimited}
	}
	if failure.part == partHTTP {
		failure.Code, failure.Message = ErrUnavailable, "the request was truncated or altered in transit: "+failure.Message
	}
	return failure
}

// decodeFailure interprets an error response, which may come from a proxy.
func decodeFailure(source *endpoint, result response) *Error {
	var body failureBody
	code := ErrInvalidResponse
	switch {
	case json.Unmarshal(result.body, &body) == nil && body.Error.Code != "":
		return body.convertToError()
	case result.statusCode == http.StatusRequestEntityTooLarge:
		failure := newError(ErrTooLarge, "%s: HTTP status 413: %v, such as client_max_body_size of nginx", source.url, errProxyBodyLimit)
		failure.Outcome, failure.causes = OutcomeNotSubmitted, []error{errProxyBodyLimit}
		return failure
	case result.statusCode == http.StatusTooManyRequests:
		code = ErrOverloaded
	case result.statusCode >= http.StatusInternalServerError || result.statusCode == http.StatusRequestTimeout:
		code = ErrUnavailable
	}
	return newError(code, "%s: HTTP status %d with body %.128q", source.url, result.statusCode, result.body)
}

func decodeBody(body []byte, result any) *Error {
	if err := json.Unmarshal(body, result); err != nil {
		return newError(ErrInvalidResponse, "decode response %.128q: %v", body, err)
	}
	return nil
}
