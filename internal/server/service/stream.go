package service

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
)

var errEarlierLine = NewError(CodeUnavailable, "not executed, because an earlier line of this stream was not decided; continue from that line in a new stream")

// Group holds consecutive lines of a stream of transactions.
type Group struct {
	// failures has an element per line. It is nil for a valid line, which has
	// an element in requests and in results.
	failures []*Error
	requests []transaction.Request
	results  []transaction.Result
	cost     transaction.Cost
}

// AddLine adds request or, if it is not nil, the failure to decode it.
func (g *Group) AddLine(request transaction.Request, failure *Error) {
	if failure == nil {
		failure = ValidateTransaction(&request)
	}
	if failure == nil {
		g.requests = append(g.requests, request)
		g.cost += request.EstimateCost()
	}
	g.failures = append(g.failures, failure)
}

// GetLineCount returns the number of lines, valid or not.
func (g *Group) GetLineCount() int {
	return len(g.failures)
}

// IsFull reports whether g has reached the lines or the cost of one submission.
func (g *Group) IsFull() bool {
	return len(g.failures) == transaction.MaxGroupRequests || g.cost >= transaction.MaxGroupBytes
}

// RemoveLines prepares g for reuse.
func (g *Group) RemoveLines() {
	clear(g.failures)
	clear(g.requests)
	g.failures, g.requests, g.cost = g.failures[:0], g.requests[:0], 0
}

// ExecuteGroup executes the lines in order, and passes each one's writes and result, or its failure, to answer.
// stopReason, unless nil, is the answer to every line. The result is the stopReason
// of the stream's next group. The principal of call is fixed: a change of it stops the stream.
func (s *Service) ExecuteGroup(call *Call, group *Group, stopReason *Error, answer func([]transaction.Write, transaction.Result, *Error)) *Error {
	var results []transaction.Result
	if stopReason == nil {
		s.authorizeGroup(call, group)
		results = s.submitGroup(call, group)
	}
	call.explanations = explanationBudget{}
	requests := group.requests
	for _, failure := range group.failures {
		var writes []transaction.Write
		var result transaction.Result
		switch {
		case failure == nil && len(results) > 0:
			// A submitted line gets its own result even after stopReason is set: it may have committed.
			result, failure = s.completeResult(call, &requests[0], results[0])
			writes, requests, results = requests[0].Writes, requests[1:], results[1:]
		case stopReason != nil:
			failure = stopReason
		}
		answer(writes, result, failure)
		if stopReason == nil && failure != nil && stopsStream(failure) {
			stopReason = errEarlierLine
		}
	}
	return stopReason
}

// StartStream admits a stream. It precedes the calls of ExecuteGroup, which authorize the keys.
func (s *Service) StartStream(call *Call) *Error {
	call.hasAuthorizedKeys, call.isStream = true, true
	return call.AcquireLease(admission.Streams)
}

// authorizeGroup gives a failure to the first valid line that the principal may
// not submit, and to every later line, so that no unchecked request is submitted.
func (s *Service) authorizeGroup(call *Call, group *Group) {
	isCurrent := s.attributeRequests(call, group.requests)
	requests := group.requests
	for index, failure := range group.failures {
		if call.lines.count++; failure != nil {
			call.lines.hasInvalidLine = true
			continue
		}
		if failure = checkTransactionRights(call.principal, &requests[0]); failure == nil && isCurrent {
			if failure = s.checkFeatureSupport(call, &requests[0]); failure == nil {
				failure = s.resolveIdentity(call, &requests[0])
			}
			if failure == nil {
				requests = requests[1:]
				continue
			}
		} else if syncFailure := s.syncPrincipals(call); syncFailure != nil { // This node may not yet have applied a new grant.
			failure = syncFailure
		} else if s.GetAuthentication(call).IsSuperseded() {
			failure = ErrPrincipalChanged
		}
		for ; index < len(group.failures); index++ {
			group.failures[index], failure = failure, errEarlierLine
		}
		return
	}
}

// stopsStream reports whether a line with this failure may execute later, by
// itself or when the client sends it again. No later line may then precede it.
func stopsStream(failure *Error) bool {
	switch failure.Code {
	case CodeOverloaded, CodeUnavailable, CodeTimeout, CodeQuorumLost, CodeInternal, CodeUnauthenticated, CodePermissionDenied, CodeUpgradeRequired, CodeUpgradeRequiredForKey, CodeOutOfOrder:
		return true
	default:
		return failure.GetPart() == PartHeader
	}
}

// submitGroup submits the valid lines before the first failure that stops the
// stream, and returns their results. Those may end early, after a result that stops it.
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
	for start := 0; start < requestCount; {
		end := start + countJointRequests(group.requests[start:requestCount])
		s.submitAdmitted(call, group.requests[start:end], group.results[start:end], false)
		if end < requestCount && slices.ContainsFunc(group.results[start:end], isUndecided) {
			return group.results[:end]
		}
		start = end
	}
	return group.results
}

// countJointRequests returns how many of requests may share a submission. A leader rejects unconverted entries
// once the upgrade has committed, and would execute any other request that followed them.
func countJointRequests(requests []transaction.Request) int {
	for index := 1; index < len(requests); index++ {
		previous, next := &requests[index-1], &requests[index]
		if transaction.MayBeUnconvertedEntry(previous.ClientID, previous.Origin) && !transaction.MayBeUnconvertedEntry(next.ClientID, next.Origin) {
			return index
		}
	}
	return len(requests)
}

func isUndecided(result transaction.Result) bool {
	failure := getResultError(result)
	return failure != nil && stopsStream(failure)
}
