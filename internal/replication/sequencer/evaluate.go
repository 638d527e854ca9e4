package sequencer

import (
	"time"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// selectReadyQueue returns the queue whose first request is evaluated next, or nil.
func (s *speculation) selectReadyQueue() *[]*prefetch {
	small, bulk := &s.ready[prioritySmall], &s.ready[priorityBulk]
	switch {
	case len(*bulk) > 0 && s.overtakingCost >= maxOvertakingCost:
		return bulk
	case len(*small) > 0:
		return small
	case len(*bulk) > 0 && s.mayEvaluateBulk():
		return bulk
	}
	return nil
}

// isLargeRequestNext reports whether the request that is evaluated next has at least minSeparateCost.
func (s *speculation) isLargeRequestNext() bool {
	ready := s.selectReadyQueue()
	return ready == &s.ready[priorityBulk] && (*ready)[0].requests[0].cost >= minSeparateCost
}

func (s *speculation) mayEvaluateBulk() bool {
	return s.unappliedBytes < maxBulkUnappliedBytes && !s.isStoreBehind && !s.isBulkDelayed && (!s.isBulkPaced || s.batchBulkCost < s.pacedBatchCost)
}

// hasPacedBacklog reports whether a bulk prefetch that started now would wait long for its evaluation.
func (s *Sequencer) hasPacedBacklog() bool {
	const maxPrefetchLead, maxStartedCost = 10 * time.Millisecond, 768 << 10
	state := s.speculation
	if !state.isBulkPaced {
		return false
	}
	if state.isBulkDelayed && state.bulkDueAt.Sub(state.lastProposedAt) > maxPrefetchLead || len(state.ready[priorityBulk]) >= maxPacedBacklog {
		return true
	}
	var startedCost transaction.Cost
	for _, attempt := range state.started {
		// A submission that waits for a prefix has left its job, and must not hold up the others.
		if !attempt.finished && attempt.job.priority == priorityBulk && len(attempt.job.requests) > 0 {
			startedCost += attempt.job.cost
		}
	}
	return startedCost >= maxStartedCost
}

// countUnpacedRequests returns the number of ready requests that could fill a batch now.
func (s *speculation) countUnpacedRequests() int {
	if s.isBulkPaced || !s.mayEvaluateBulk() {
		return s.readyRequestCounts[prioritySmall]
	}
	return s.readyRequestCounts[prioritySmall] + s.readyRequestCounts[priorityBulk]
}

// evaluateNextRequest decides the next ready request and arranges its answer.
func (s *Sequencer) evaluateNextRequest(builder *batchBuilder) {
	state := s.speculation
	ready := state.selectReadyQueue()
	attempt := (*ready)[0]
	job := attempt.job
	if job.priority == prioritySmall && builder.pending.smallJobStartedAt.IsZero() {
		builder.pending.smallJobStartedAt = attempt.startedAt
	}
	switch request := &job.requests[0]; {
	case job.canceled[request.CorrelationID.Submission]:
		s.queue.removeFirstRequest(job)
	case attempt.requests[0].needsBulkJob:
		s.queue.demoteFirstSubmission(job)
	case s.suspendForPrefixes(ready):
		return
	default:
		isDecided := s.answerRequest(builder, job.origin, request, &attempt.requests[0], true)
		state.addEvaluatedCost(job.priority, attempt.requests[0].cost)
		// The client sends an undecided request again, so the rest of its submission must not precede it.
		for index := 1; !isDecided && !isLastOfSubmission(job.requests, 0); index++ {
			s.queue.removeFirstRequest(job)
			s.answerRequest(builder, job.origin, &job.requests[0], &attempt.requests[index], false)
		}
		s.queue.removeFirstRequest(job)
	}
	removedCount := len(attempt.requests) - len(job.requests)
	attempt.requests = attempt.requests[removedCount:]
	state.readyRequestCounts[job.priority] -= removedCount
	if len(job.requests) == 0 {
		s.options.Timer.FinishStep(stage.StepBatching, attempt.readyAt)
		popFront(ready)
		state.finishPrefetch(attempt)
	}
}

func (s *speculation) addEvaluatedCost(priority priority, cost transaction.Cost) {
	s.advanceCost += cost
	if priority == priorityBulk {
		s.batchBulkCost += cost
		s.overtakingCost = max(0, s.overtakingCost-smallCostPerBulkCost*cost)
	} else if len(s.ready[priorityBulk]) > 0 {
		s.overtakingCost += cost
	}
}

// answerRequest reports whether the answer is final. Without mayDecide it adds no decision, and needs none of the request's keys.
func (s *Sequencer) answerRequest(builder *batchBuilder, origin ledger.NodeID, request *forward.Request, prepared *preparedRequest, mayDecide bool) (isDecided bool) {
	reply := forward.Reply{CorrelationID: request.CorrelationID}
	// What the committed request table says is final, whoever leads now.
	switch prepared.state {
	case transaction.RequestDecided:
		reply.Result = getResult(prepared.outcome, prepared.fingerprint)
		// A restore derives fingerprints from records, in which an addition is a put. The entry node compares the two.
		if prepared.outcome.ID.Version < s.options.Genesis.GetID().Version {
			reply.Result.ID = prepared.outcome.ID
		}
		s.options.Reply(origin, reply)
		return true
	case transaction.RequestEvicted:
		reply.Result.Code = transaction.RequestExpired
		s.options.Reply(origin, reply)
		return true
	case transaction.RequestNew:
		// Such an entry must not execute under its old key, which its retries no longer read.
		if s.speculation.clusterVersion >= ledger.ClusterVersion3 && !request.Reserved && transaction.MayBeUnconvertedEntry(request.ClientID, request.Origin) {
			reply.Result.Code = transaction.Unavailable
			s.options.Reply(origin, reply)
			return false
		}
	case transaction.RequestRetired:
	}

	decision, isDuplicate := s.speculation.findDecision(prepared.key)
	if !isDuplicate {
		lastNumber := s.speculation.getLastNumber(prepared)
		switch {
		case (s.speculation.isFenced || s.options.IsSuspended != nil && s.options.IsSuspended()) && !succession.IsFenceChange(prepared.Writes):
			// The outcome is unknown: a delayed copy may commit after the fence is lifted or rolled back.
			reply.Result.Code = transaction.Timeout
			s.options.Reply(origin, reply)
			return false
		case prepared.state == transaction.RequestNew && s.speculation.hasPrincipalChanged(request, prepared):
			s.refuseOutdatedRequest(origin, reply)
			return false
		case request.Order.After > lastNumber:
			reply.Result = transaction.Result{Code: transaction.OutOfOrder, LastNumber: lastNumber}
			builder.replyAtCommit(origin, reply)
			return false
		case prepared.state == transaction.RequestRetired:
			reply.Result.Code = transaction.LedgerRestored
			builder.replyAtCommit(origin, reply)
			return true
		case !mayDecide:
			// Another copy of the submission may decide the predecessor, and then this request.
			reply.Result.Code = transaction.Timeout
			s.options.Reply(origin, reply)
			return false
		}
		prepared.CreateOnly = request.CreateOnly
		s.speculation.hideExpiredEntries(prepared)
		decision = builder.decideRequest(prepared, request.Origin == transaction.OriginEarlier || request.Order.IsOrdered && request.Number < lastNumber)
		builder.setLastNumber(prepared, max(lastNumber, request.Number))
	}
	reply.Result = getResult(decision.outcome, prepared.fingerprint)
	switch {
	case decision.batch.committed:
		s.options.Reply(origin, reply)
	case !request.WaitAccepted || reply.Result.Code != transaction.Committed:
		reply.Result.Sums = prepared.sums
		decision.batch.waiters = append(decision.batch.waiters, waiter{origin, reply})
	case decision.batch == builder.pending:
		reply.Result.Code = transaction.Accepted
		builder.acceptWaiters = append(builder.acceptWaiters, waiter{origin, reply})
	default:
		reply.Result.Code = transaction.Accepted
		s.options.Reply(origin, reply)
	}
	return true
}

func (s *speculation) findDecision(key layerKey) (_ speculativeDecision, found bool) {
	if decision := s.decisions.findEntry(key); decision != nil {
		return decision.value, true
	}
	return speculativeDecision{}, false
}

// getResult returns the answer to a request with the given fingerprint, once outcome has committed.
func getResult(outcome transaction.Outcome, fingerprint transaction.Fingerprint) transaction.Result {
	switch {
	case outcome == transaction.VoidOutcome:
		return transaction.Result{Code: transaction.RequestVoid}
	case outcome.Fingerprint != fingerprint:
		return transaction.Result{Code: transaction.RequestConflict}
	case outcome.ID.IsZero():
		return transaction.Result{Code: transaction.ConditionFailed, ConditionIndex: outcome.ConditionIndex, RefusedAt: outcome.RefusedAt}
	default:
		return transaction.Result{Code: transaction.Committed, ID: outcome.ID}
	}
}

// findFailedCondition returns the index of the first condition that does not
// hold in the speculative state, or -1. The checks of the writes are its last conditions. It changes no state, so a refusal needs no undo.
func (s *speculation) findFailedCondition(request *preparedRequest) int {
	for index := range request.Conditions {
		condition := &request.Conditions[index]
		holds := request.conditionResults[index].Holds
		if condition.IsOnPrefix() {
			holds = index != request.failedPrefixIndex
		} else if write := s.writes.findEntry(layerKey{condition.Key, request.conditionHashes[index]}); write != nil {
			holds = write.value.satisfiesCondition(condition)
		}
		if !holds {
			return index
		}
	}
	if index := s.findRefusedWrite(request); index >= 0 {
		return index
	}
	return s.resolveAdditions(request)
}

// findRefusalVersion returns Outcome.RefusedAt. For conditions on keys it is as early as the layer can prove,
// so that the entry node has usually applied it when the refusal arrives.
func (s *speculation) findRefusalVersion(request *preparedRequest, conditionIndex uint32) ledger.Version {
	switch failure, _ := transaction.SplitConditionIndex(conditionIndex); {
	case s.clusterVersion < ledger.ClusterVersion3 || failure != 0 && failure < transaction.AlreadyExists:
		return 0
	case failure != 0 || request.HasPrefixCondition():
		return s.lastVersion
	}
	version := max(s.evictedVersion, s.retention.State.GetCutsVersion())
	for index := range request.Conditions {
		if write := s.writes.findEntry(layerKey{request.Conditions[index].Key, request.conditionHashes[index]}); write != nil {
			version = max(version, write.value.entry.ID.Version)
		}
	}
	return version
}

// applyWrite links write to the key's latest entry and makes it the new one.
func (s *speculation) applyWrite(record *ledger.Record, write *ledger.Write, keyHash uint64) {
	id := record.ID
	next := s.writes.allocateEntry(&s.builder.pending.writes, layerKey{write.Key, keyHash}, speculativeWrite{entry: transaction.Entry{ID: id, Value: write.Value, Deleted: write.Delete}})
	if replaced := s.writes.putEntry(next); replaced != nil {
		previous := &replaced.value
		write.PreviousVersion, write.Replaces, write.ReplacedHash = previous.entry.ID.Version, previous.entry.HasValue(), previous.getHash()
	}
	if write.Replaces {
		s.partialDigest.SubtractHash(write.ReplacedHash)
	}
	if !write.Delete {
		s.hashWrite(write.Key, &next.value)
	}
	write.Expires = s.retention.State.IsExpiring(write, id.Version)
	s.applyRetention(record, write, next.value.hash)
	s.prefixes.applyWrite(write.Key, &next.value.entry)
	// A cut changes no principal, and would make every request in flight read its own again.
	if transaction.IsSystemKey(write.Key) && string(write.Key) != ledger.CutsKey {
		s.lastSystemWrite = systemWrite{version: id.Version, batch: s.builder.pending}
		if string(write.Key) == succession.FenceKey {
			s.isFenced = len(write.Value) > 0
		}
		if string(write.Key) == ledger.RulesKey {
			s.rules.setRules(write.Value)
		}
	}
}
