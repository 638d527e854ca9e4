package client

import (
	"context"
	"sync"
)

const (
	contentTypeJSON = "application/json"
	// bulkBodyBytes is the body size from which transfer time dominates latency.
	bulkBodyBytes = 64 << 10
)

// bodyBuffers hold encoded transactions, which would be most of a commit's garbage.
var bodyBuffers = sync.Pool{New: func() any { return new([connectionBufferBytes]byte) }}

// Result identifies a transaction and the request that produced it. It is comparable.
type Result struct {
	TransactionID TransactionID
	RequestID     RequestID
	// sums encodes the result of GetSums in key order. A map would make Result incomparable.
	sums string
}

func newResult(id TransactionID, requestID RequestID) Result {
	return Result{TransactionID: id, RequestID: RequestID{ClientID: requestID.ClientID, Number: requestID.Number}}
}

// resultBody is the JSON form of a transaction's status.
type resultBody struct {
	TransactionID TransactionID          `json:"transaction_id"`
	Status        TransactionStatus      `json:"status"`
	Sums          map[string]jsonInteger `json:"sums"`
}

// Commit executes a transaction. A nil error means that it is durable on a
// majority of the nodes. Any other error is an *Error with an Outcome.
func (c *Client) Commit(ctx context.Context, transaction Transaction) (Result, error) {
	body, failure := c.sendTransaction(ctx, &transaction, StatusCommitted)
	if failure != nil {
		if failure.Outcome == OutcomeUnknown {
			failure.Transaction = new(transaction)
		}
		return newResult(TransactionID{}, transaction.RequestID), failure
	}
	return body.convertToResult(transaction.RequestID), nil
}

// Put sets key to value if every condition holds.
func (c *Client) Put(ctx context.Context, key string, value []byte, conditions ...Condition) (Result, error) {
	return c.Commit(ctx, Transaction{Conditions: conditions, Writes: []Write{{Key: key, Value: value}}})
}

// Delete removes key if every condition holds.
func (c *Client) Delete(ctx context.Context, key string, conditions ...Condition) (Result, error) {
	return c.Commit(ctx, Transaction{Conditions: conditions, Writes: []Write{{Key: key, Delete: true}}})
}

// sendTransaction assigns a request ID if there is none, and waits until the
// transaction has minStatus, which is StatusPending or StatusCommitted.
func (c *Client) sendTransaction(ctx context.Context, transaction *Transaction, minStatus TransactionStatus) (resultBody, *Error) {
	if failure := transaction.checkTransaction(); failure != nil {
		return resultBody{}, failure
	}
	r := request{target: transactionsPath, contentType: contentTypeJSON, class: classWrite, deadline: c.getDeadline(ctx)}
	hasCallerID := transaction.RequestID.Number != 0
	if !hasCallerID {
		number, err := c.window.acquireNumber(ctx, r.deadline)
		if err != nil {
			return resultBody{}, newContextError(err, nil).attributeToWrite(RequestID{}, false)
		}
		defer c.window.releaseNumber(number)
		failure := c.probeCluster(ctx, r.deadline, c.session.secret != "")
		transaction.RequestID = c.session.getRequestID(number)
		if failure != nil {
			return resultBody{}, failure.attributeToWrite(transaction.RequestID, false)
		}
	} else if failure := c.completeCallerRequestID(&transaction.RequestID); failure != nil {
		return resultBody{}, failure
	}
	if minStatus == StatusPending {
		r.target += "?wait=accepted"
	}
	buffer := bodyBuffers.Get().(*[connectionBufferBytes]byte)
	if r.body = transaction.appendJSON(buffer[:0]); len(r.body) >= bulkBodyBytes {
		r.class = classBulk
	}
	r.needsSessions = transaction.RequestID.Session != ""
	result := c.executeTransactions(ctx, r, !r.needsSessions)
	if result.attemptCount == 1 { // Otherwise an attempt that lost may still read the buffer.
		bodyBuffers.Put(buffer)
	}
	body, failure := c.decodeWriteResult(result, transaction.RequestID, minStatus)
	if failure != nil && hasCallerID {
		failure = failure.includeEarlierCalls()
	}
	return body, failure
}

// decodeWriteResult returns the response to a write, or a failure that covers every attempt of the call.
func (c *Client) decodeWriteResult(result callResult, requestID RequestID, minStatus TransactionStatus) (resultBody, *Error) {
	var body resultBody
	if result.failure == nil {
		result.failure = decodeBody(result.body, &body)
	}
	if result.failure == nil {
		result.failure = c.acceptResult(body, minStatus)
	}
	if result.failure != nil {
		return resultBody{}, result.failure.attributeToWrite(requestID, result.maybeSubmitted)
	}
	return body, nil
}

// completeCallerRequestID adds the session to an ID of this client. It refuses one that the client would later assign to another request.
func (c *Client) completeCallerRequestID(id *RequestID) *Error {
	if !c.session.hasClientID(id.ClientID) {
		return nil
	}
	if id.Session = c.session.secret; id.Number < c.window.getNextNumber() {
		return nil
	}
	return newError(ErrInvalidRequest, "request_number=%d of client_id=%q is reserved for this client's own requests; use another client_id",
		id.Number, id.ClientID).attributeToWrite(*id, false)
}

// acceptResult checks a successful write's response and advances the session token.
func (c *Client) acceptResult(body resultBody, minStatus TransactionStatus) *Error {
	if body.TransactionID.IsZero() || (body.Status != StatusCommitted && body.Status != minStatus) {
		return newError(ErrInvalidResponse, "response has transaction_id=%s status=%.32q, expected status=%q", body.TransactionID, body.Status, minStatus)
	}
	if body.Status == StatusCommitted {
		c.AdvanceSessionToken(body.TransactionID)
	}
	return nil
}

// Submission is a transaction in the leader's log. It is not durable, and its
// ID is provisional, until WaitForCommit succeeds.
type Submission struct {
	TransactionID TransactionID
	// Transaction includes the request ID. Its content must not be modified.
	Transaction Transaction
}

// Submit returns as soon as the leader has accepted the transaction.
func (c *Client) Submit(ctx context.Context, transaction Transaction) (Submission, error) {
	body, failure := c.sendTransaction(ctx, &transaction, StatusPending)
	if failure != nil {
		return Submission{}, failure
	}
	return Submission{TransactionID: body.TransactionID, Transaction: transaction}, nil
}

// WaitForCommit returns the final result of a submission. If an election has
// invalidated its ID, the request executes afresh and receives another ID.
func (c *Client) WaitForCommit(ctx context.Context, submission Submission) (Result, error) {
	ctx, cancel := context.WithDeadline(ctx, c.getDeadline(ctx))
	defer cancel()
	requestID := submission.Transaction.RequestID
	if requestID.Number == 0 {
		return Result{}, newError(ErrInvalidRequest, "Submission.Transaction has no request ID").attributeToWrite(requestID, false)
	}
	// A repeated request waits for the commit on the node, so no polling is needed.
	body, failure := c.sendTransaction(ctx, &submission.Transaction, StatusCommitted)
	if failure == nil {
		return body.convertToResult(requestID), nil
	}
	// The status of an ID outlives the retained outcome of its request.
	if failure.Code == ErrRequestExpired {
		if status, err := c.GetTransactionStatus(ctx, submission.TransactionID); err == nil && status == StatusCommitted {
			return newResult(submission.TransactionID, requestID), nil
		}
	}
	return newResult(TransactionID{}, requestID), failure.attributeToWrite(requestID, true)
}
