package sequencer

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/keyrange"
)

// prefixWait belongs to a submission from its first missing prefix until its last request is evaluated.
type prefixWait struct {
	attempt *prefetch
	// isSuspended is set while attempt is in no ready queue.
	isSuspended bool
	// held has a reference for each miss, of which missingCount are still unknown.
	held         []*trackedPrefix
	missingCount int
	// The requests before the last uncheckedCount have had their prefixes looked up.
	uncheckedCount int
	// reservedBytes counts toward WaitBytes. It includes admittedBytes, which the next suspension uses.
	reservedBytes, admittedBytes int
	// neededBytes is set while the submission waits for memory.
	neededBytes int
}

// prefixQueue serves the waits of one priority in the order of their arrival.
type prefixQueue struct {
	// unloaded holds the prefixes that wait for a task.
	unloaded  []*trackedPrefix
	taskCount int
	// unadmitted holds the submissions that wait for memory.
	unadmitted    []*prefixWait
	reservedBytes int
	// oversized may exceed WaitBytes until it ends, so that the others cannot block one another.
	oversized *prefixWait
}

func (q *prefixQueue) tryReserve(wait *prefixWait, sizeBytes, limitBytes int) bool {
	if q.reservedBytes+sizeBytes > limitBytes && q.oversized != wait {
		if q.oversized != nil {
			return false
		}
		q.oversized = wait
	}
	q.addReservation(wait, sizeBytes)
	return true
}

func (q *prefixQueue) addReservation(wait *prefixWait, sizeBytes int) {
	q.reservedBytes, wait.reservedBytes = q.reservedBytes+sizeBytes, wait.reservedBytes+sizeBytes
}

// suspendForPrefixes checks the prefixes of the next request of ready. If one is unknown,
// it takes the request's submission out of ready, and reports true. The others of its message stay.
func (s *Sequencer) suspendForPrefixes(ready *[]*prefetch) bool {
	state, attempt := s.speculation, (*ready)[0]
	p := &state.prefixes
	p.missing = p.missing[:0]
	failedIndex, checkCount := state.checkPrefixes(&attempt.requests[0])
	isMissing := len(p.missing) > 0
	if request := &attempt.requests[0]; !isMissing {
		request.failedPrefixIndex = failedIndex
		request.cost += transaction.PrefixCheckCost * transaction.Cost(checkCount)
	} else {
		wait := s.suspendFirstSubmission(ready)
		requests := wait.attempt.requests
		if len(requests) <= wait.uncheckedCount {
			// The held prefixes were those of evaluated requests. The next lines of a stream share their loads with this one.
			p.releasePrefixes(wait)
			checkedCount := 1
			for ; checkedCount < len(requests) && checkCount < p.limits.StepPrefixCount; checkedCount++ {
				_, count := state.checkPrefixes(&requests[checkedCount])
				checkCount += count
			}
			wait.uncheckedCount = len(requests) - checkedCount
		}
		state.trackMissingPrefixes(wait)
		// The bulk budget counts only the last pass, as the entry node's admission does.
		state.advanceCost += transaction.PrefixCheckCost * transaction.Cost(checkCount)
	}
	return isMissing
}

// suspendFirstSubmission gives the submission a job and a prefetch of its own, unless it has them.
func (s *Sequencer) suspendFirstSubmission(ready *[]*prefetch) *prefixWait {
	state, source := s.speculation, (*ready)[0]
	wait := source.job.wait
	if wait != nil {
		popFront(ready)
	} else {
		job := s.queue.splitFirstSubmission(source.job)
		count := len(job.requests)
		wait = &prefixWait{attempt: &prefetch{job: job, parent: source, requests: source.requests[:count], startedAt: source.startedAt, readyAt: source.readyAt}, uncheckedCount: count}
		job.wait, source.requests, source.childCount = wait, source.requests[count:], source.childCount+1
		if len(source.requests) == 0 {
			popFront(ready)
		}
	}
	wait.isSuspended = true
	state.readyRequestCounts[wait.attempt.job.priority] -= len(wait.attempt.requests)
	return wait
}

// trackMissingPrefixes queues the loads of p.missing, or else wait for their memory.
func (s *speculation) trackMissingPrefixes(wait *prefixWait) {
	p, priority := &s.prefixes, wait.attempt.job.priority
	queue, sizeBytes := &p.queues[priority], 0
	for _, prefix := range p.missing {
		// A window has two bounds, and keys that are usually little longer than its prefix.
		sizeBytes += (2 + p.limits.FirstLoadKeys) * (len(prefix) + keyrange.ElementOverheadBytes)
	}
	if wait.admittedBytes > 0 {
		queue.addReservation(wait, sizeBytes-wait.admittedBytes)
		wait.admittedBytes = 0
	} else if len(queue.unadmitted) > 0 && queue.oversized != wait || !queue.tryReserve(wait, sizeBytes, p.limits.WaitBytes) {
		// The lines after the first are looked up again once there is memory.
		if wait.neededBytes, queue.unadmitted = sizeBytes, append(queue.unadmitted, wait); len(wait.held) == 0 {
			wait.uncheckedCount = len(wait.attempt.requests)
		}
		s.admitWaits(queue)
		return
	}
	for _, prefix := range p.missing {
		tracked, found := p.tracked.Get(prefix)
		if !found {
			tracked = &trackedPrefix{prefix: prefix}
			p.tracked.Set(prefix, tracked)
			p.cache.RecordMiss(prefix)
		}
		tracked.referenceCount, tracked.waits = tracked.referenceCount+1, append(tracked.waits, wait)
		wait.missingCount, wait.held = wait.missingCount+1, append(wait.held, tracked)
		p.queueLoad(tracked, priority)
	}
	s.admitWaits(queue)
}

// admitWaits resumes the submissions for which queue has memory. They then look their prefixes up again.
func (s *speculation) admitWaits(queue *prefixQueue) {
	for ; len(queue.unadmitted) > 0; popFront(&queue.unadmitted) {
		if wait := queue.unadmitted[0]; wait.isSuspended {
			if !queue.tryReserve(wait, wait.neededBytes, s.prefixes.limits.WaitBytes) {
				return
			}
			wait.admittedBytes = wait.neededBytes
			s.resumeWait(wait)
		}
	}
}

// resumeWait does nothing if a cancellation has already resumed wait.
func (s *speculation) resumeWait(wait *prefixWait) {
	if wait.isSuspended {
		wait.isSuspended = false
		s.addReadyPrefetch(wait.attempt)
	}
}

// notifyWaits follows the moment at which the presence of tracked has become known.
func (s *speculation) notifyWaits(tracked *trackedPrefix) {
	for _, wait := range tracked.waits {
		if wait.missingCount--; wait.missingCount == 0 {
			s.resumeWait(wait)
		}
	}
	tracked.waits = nil
}

func (p *prefixState) releasePrefixes(wait *prefixWait) {
	for _, tracked := range wait.held {
		if tracked.referenceCount--; tracked.referenceCount == 0 {
			p.tracked.Delete(tracked.prefix)
			tracked.waits = nil
		}
	}
	wait.held = nil
	p.queues[wait.attempt.job.priority].addReservation(wait, wait.admittedBytes-wait.reservedBytes)
}

// finishWait follows the evaluation or the cancellation of the submission's last request.
func (s *speculation) finishWait(wait *prefixWait) {
	queue := &s.prefixes.queues[wait.attempt.job.priority]
	wait.admittedBytes = 0
	if s.prefixes.releasePrefixes(wait); queue.oversized == wait {
		queue.oversized = nil
	}
	// The prefixes of a canceled submission may still name wait.
	wait.attempt = nil
	s.admitWaits(queue)
}
