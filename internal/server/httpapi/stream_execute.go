package httpapi

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

const (
	minRetryInterval = time.Millisecond
	maxRetryInterval = 50 * time.Millisecond
)

// executeGroups submits one pending group at a time and queues its results.
func (s *stream) executeGroups() {
	// stopReason, once set, is the answer to every later line.
	var stopReason *apiError
	for group := s.takeGroup(); group != nil; group = s.takeGroup() {
		if stopReason == nil && s.server.shutdownContext.Err() != nil {
			stopReason = errShutdown
		}
		stopReason = s.executeGroup(group, stopReason)
	}
	s.updateState(func() { s.isExecutionDone = true })
}

// takeGroup waits for lines, and for room for their results. It returns nil at the end of the stream.
func (s *stream) takeGroup() *lineGroup {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.isAborted && (s.pending != nil || !s.isInputDone) {
		if group := s.pending; group != nil && !s.isCollecting && s.hasResultCapacityLocked() {
			s.pending = nil
			s.changed.Broadcast()
			return group
		}
		s.changed.Wait()
	}
	return nil
}

func (s *stream) hasResultCapacityLocked() bool {
	budget := &s.server.budget
	return s.unsentBytes == 0 || (s.unsentBytes < s.server.limits.maxStreamResultBytes && budget.usedBytes.Load() < budget.limitBytes)
}

// executeGroup answers and releases group, and returns the new stopReason.
func (s *stream) executeGroup(group *lineGroup, stopReason *apiError) *apiError {
	defer group.releaseGroup()
	var submittedResults []transaction.Result
	if stopReason == nil {
		s.authorizeGroup(group)
		submittedResults = s.submitGroup(group)
	}

	const typicalResultBytes = 64
	var output encoder
	output.Buf = make([]byte, 0, len(group.failures)*typicalResultBytes)
	committedCount := 0
	for _, failure := range group.failures {
		switch {
		case failure == nil && len(submittedResults) > 0:
			// A submitted line gets its own result even after stopReason is set: it may have committed.
			result := submittedResults[0]
			submittedResults = submittedResults[1:]
			if failure = getResultError(result); failure == nil {
				output.writeStatus(result.ID, transaction.StatusCommitted)
				committedCount++
				continue
			}
		case stopReason != nil:
			failure = stopReason
		}
		output.writeError(failure, true)
		s.server.metrics.streamLines.WithLabelValues(failure.code.name).Inc()
		if stopReason == nil && stopsStream(failure) {
			stopReason = errEarlierLine
		}
	}
	s.server.metrics.streamLines.WithLabelValues(string(transaction.StatusCommitted)).Add(float64(committedCount))
	s.updateState(func() {
		s.results = append(s.results, output.Buf...)
		s.addUnsentBytesLocked(len(output.Buf))
	})
	return stopReason
}

// authorizeGroup gives a failure to the first valid line that the principal may
// not submit. That stops the stream, so the requests from there on are never used.
func (s *stream) authorizeGroup(group *lineGroup) {
	isCurrent := s.server.attributeRequests(s.principal, group.requests)
	requests := group.requests
	for index, failure := range group.failures {
		if failure != nil {
			continue
		}
		if failure = checkTransactionRights(s.principal, &requests[0]); failure == nil && isCurrent {
			requests = requests[1:]
			continue
		}
		// This node may not yet have applied a new grant.
		if syncFailure := s.server.syncPrincipals(time.Now().Add(s.timeout)); syncFailure != nil {
			failure = syncFailure
		} else if s.principal.IsSuperseded() {
			failure = errPrincipalChanged
		}
		group.failures[index] = failure
		return
	}
}

// stopsStream reports whether a line with this failure may execute later, by
// itself or when the client sends it again. No later line may then precede it.
func stopsStream(failure *apiError) bool {
	switch failure.code {
	case codeOverloaded, codeUnavailable, codeTimeout, codeQuorumLost, codeInternal, codeUnauthenticated, codePermissionDenied:
		return true
	default:
		return false
	}
}

// submitGroup submits the valid lines before the first failure that stops the
// stream, and returns their results. It retries while the backend is overloaded.
func (s *stream) submitGroup(group *lineGroup) []transaction.Result {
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
	deadline := time.Now().Add(s.timeout)
	s.retryUntil(deadline, func() bool {
		clear(results)
		s.server.backend.SubmitRequests(requests, results, deadline, false)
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

// retryUntil calls attempt with exponential backoff until it succeeds, and
// reports whether it did. It stops at the deadline, at shutdown and on abort.
func (s *stream) retryUntil(deadline time.Time, attempt func() bool) bool {
	for interval := minRetryInterval; !attempt(); interval = min(2*interval, maxRetryInterval) {
		s.mutex.Lock()
		isAborted := s.isAborted
		s.mutex.Unlock()
		// The last attempt needs time to finish, or it would turn a request
		// that was never submitted into one of unknown outcome.
		if isAborted || s.server.shutdownContext.Err() != nil || time.Until(deadline) < 2*interval {
			return false
		}
		time.Sleep(interval)
	}
	return true
}
