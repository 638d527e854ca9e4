package service

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	minRetryInterval = time.Millisecond
	maxRetryInterval = 50 * time.Millisecond
)

var errEarlierLine = NewError(CodeUnavailable, "not executed, because an earlier line of this stream was not decided; continue from that line in a new stream")

// Group holds consecutive lines of a stream of transactions.
type Group struct {
	// failures has an element per line. It is nil for a valid line, which has
	// an element in requests and in results.
	failures []*Error
	requests []transaction.Request
	results  []transaction.Result
}

// AddLine adds request or, if it is not nil, the failure to decode it.
func (g *Group) AddLine(request transaction.Request, failure *Error) {
	if failure == nil {
		failure = ValidateTransaction(&request)
	}
	if failure == nil {
		g.requests = append(g.requests, request)
	}
	g.failures = append(g.failures, failure)
}

// GetLineCount returns the number of lines, valid or not.
func (g *Group) GetLineCount() int {
	return len(g.failures)
}

// RemoveLines prepares g for reuse.
func (g *Group) RemoveLines() {
	clear(g.failures)
	clear(g.requests)
	g.failures, g.requests = g.failures[:0], g.requests[:0]
}

// ExecuteGroup executes the lines in order, and passes each one's ID or failure to answer.
// stopReason, unless nil, is the answer to every line. The result is the stopReason
// of the stream's next group. The principal of call is fixed: a change of it stops the stream.
func (s *Service) ExecuteGroup(call *Call, group *Group, stopReason *Error, answer func(ledger.TransactionID, *Error)) *Error {
	var results []transaction.Result
	if stopReason == nil {
		s.authorizeGroup(call, group)
		results = s.submitGroup(call, group)
	}
	for _, failure := range group.failures {
		var id ledger.TransactionID
		switch {
		case failure == nil && len(results) > 0:
			// A submitted line gets its own result even after stopReason is set: it may have committed.
			id, failure, results = results[0].ID, s.convertResult(results[0]), results[1:]
		case stopReason != nil:
			failure = stopReason
		}
		answer(id, failure)
		if stopReason == nil && failure != nil && stopsStream(failure) {
			stopReason = errEarlierLine
		}
	}
	return stopReason
}

// StartStream precedes the calls of ExecuteGroup, which authorize the keys.
func (s *Service) StartStream(call *Call) {
	call.hasAuthorizedKeys = true
}

// authorizeGroup gives a failure to the first valid line that the principal may
// not submit. That stops the stream, so the requests from there on are never used.
func (s *Service) authorizeGroup(call *Call, group *Group) {
	isCurrent := s.attributeRequests(call.principal, group.requests)
	requests := group.requests
	for index, failure := range group.failures {
		if failure != nil {
			continue
		}
		if failure = checkTransactionRights(call.principal, &requests[0]); failure == nil && isCurrent {
			requests = requests[1:]
			continue
		}
		// This node may not yet have applied a new grant.
		if syncFailure := s.syncPrincipals(call); syncFailure != nil {
			failure = syncFailure
		} else if call.principal.IsSuperseded() {
			failure = ErrPrincipalChanged
		}
		group.failures[index] = failure
		return
	}
}

// stopsStream reports whether a line with this failure may execute later, by
// itself or when the client sends it again. No later line may then precede it.
func stopsStream(failure *Error) bool {
	switch failure.Code {
	case CodeOverloaded, CodeUnavailable, CodeTimeout, CodeQuorumLost, CodeInternal, CodeUnauthenticated, CodePermissionDenied:
		return true
	default:
		return false
	}
}

// submitGroup submits the valid lines before the first failure that stops the
// stream, and returns their results. It retries while the backend is overloaded.
func (s *Service) submitGroup(call *Call, group *Group) []transaction.Result {
	requestCount := 0
	for _, failure := range group.failures {
		if failure == nil {
			requestCount++
		} else if stopsStream(failure) {
			break
		}
	}
	if requestCount == 0 {
		return nil
	}
	group.results = slices.Grow(group.results[:0], requestCount)[:requestCount]
	requests, results := group.requests[:requestCount], group.results
	retryWithBackoff(call, func() bool {
		clear(results)
		s.backend.SubmitRequests(call, requests, results, false)
		retryIndex := findRetryIndex(results)
		requests, results = requests[retryIndex:], results[retryIndex:]
		return len(requests) == 0
	})
	return group.results
}

// findRetryIndex returns the start of the Overloaded results at the end of
// results. It returns len(results) if a retry could overtake an undecided request.
func findRetryIndex(results []transaction.Result) int {
	retryIndex := len(results)
	for retryIndex > 0 && results[retryIndex-1].Code == transaction.Overloaded {
		retryIndex--
	}
	if retryIndex == len(results) {
		return retryIndex
	}
	for _, result := range results[:retryIndex] {
		if failure := getResultError(result); failure != nil && stopsStream(failure) {
			return len(results)
		}
	}
	return retryIndex
}

// retryWithBackoff calls attempt until it succeeds or call ends.
func retryWithBackoff(call *Call, attempt func() bool) {
	for interval := minRetryInterval; !attempt(); interval = min(2*interval, maxRetryInterval) {
		// The last attempt needs time to finish, or it would turn a request
		// that was never submitted into one of unknown outcome.
		if call.Err() != nil || time.Until(call.deadline) < 2*interval {
			return
		}
		time.Sleep(interval)
	}
}
