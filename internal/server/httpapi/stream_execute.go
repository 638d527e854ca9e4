package httpapi

import (
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/server/usage"
)

// executeGroups submits one pending group at a time and queues its results.
func (s *stream) executeGroups() {
	// stopReason, once set, is the answer to every later line.
	var stopReason *service.Error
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
		if group := s.pending; group != nil && !s.isCollecting {
			if s.hasResultCapacityLocked() {
				s.pending = nil
				s.changed.Broadcast()
				return group
			}
			if s.isDeferred {
				s.isDeferred = false // Only sending the results makes room.
				s.changed.Broadcast()
			}
		}
		s.changed.Wait()
	}
	return nil
}

func (s *stream) hasResultCapacityLocked() bool {
	// The results of one batch of the Go client stay deferred however scarce memory is.
	isExempt := s.isDeferred && s.unsentBytes <= 2*streamBufferBytes
	return s.unsentBytes == 0 || (s.unsentBytes < s.server.limits.maxStreamResultBytes && (isExempt || !s.resultMemory.IsContended()))
}

// applyRateLimit starts the timeout of a group. A stream with an Idempotency-Key waits for as long as the limit
// demands, because its retry would send, and pay for, all earlier lines again, and so never get further.
func (s *stream) applyRateLimit(lineCount, sizeBytes int) *service.Error {
	for {
		s.call.RestartTimeout(s.timeout)
		failure := s.server.service.ApplyStreamRateLimit(s.call, lineCount, sizeBytes)
		if failure == nil || len(s.call.Scope.IdempotencyKey) == 0 || s.principal.IsSuperseded() || s.server.shutdownContext.Err() != nil ||
			s.preemption.Err() != nil || !timing.SleepContext(s.client, min(failure.RetryAfter, streamShutdownTimeout)) {
			return failure
		}
		s.extendWriteDeadline()
	}
}

// executeGroup answers and releases group, and returns the new stopReason.
func (s *stream) executeGroup(group *lineGroup, stopReason *service.Error) *service.Error {
	defer group.releaseGroup()
	const typicalResultBytes = 64
	var output encoder
	output.Buf = make([]byte, 0, group.GetLineCount()*typicalResultBytes)
	committedCount, refusalCount, lineBytes := 0, 0, group.sizeBytes-group.GetLineCount()*lineOverheadBytes
	if stopReason == nil {
		stopReason = s.applyRateLimit(group.GetLineCount(), lineBytes)
	}
	stopReason = s.server.service.ExecuteGroup(s.call, &group.Group, stopReason, func(writes []transaction.Write, result transaction.Result, failure *service.Error) {
		if failure == nil {
			output.writeResult(writes, result)
			committedCount++
			return
		}
		refusalCount += countRefusal(failure)
		output.writeError(failure, true)
		s.server.metrics.streamLines.WithLabelValues(failure.Code.Name).Inc()
		s.server.refusals.recordFailure(failure, s.connection, streamPattern)
	})
	s.call.Trace.EndStage(usage.StageRespond)
	s.server.service.RecordUsage(s.call, group.GetLineCount(), refusalCount, lineBytes+len(output.Buf))
	s.server.metrics.streamLines.WithLabelValues(string(transaction.StatusCommitted)).Add(float64(committedCount))
	s.updateState(func() {
		s.results = append(s.results, output.Buf...)
		s.addUnsentBytesLocked(len(output.Buf))
	})
	return stopReason
}
