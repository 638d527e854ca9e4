package sequencer

import (
	"slices"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// maxQueuedCost bounds the requests that wait for evaluation. Beyond it a message is
// dropped, and its sender resends it. Entry nodes admit less, but one may be of an older release.
const maxQueuedCost transaction.Cost = 256 << 20

// priority orders jobs at the start of a prefetch and at evaluation.
type priority uint8

const (
	prioritySmall priority = iota
	priorityBulk
	priorityCount
)

// job is the unevaluated suffix of one forwarded message.
type job struct {
	origin   ledger.NodeID
	requests []forward.Request
	cost     transaction.Cost
	priority priority
	// submissionCount counts the submissions in requests that are not canceled.
	submissionCount int
	// canceled holds the numbers of the other submissions.
	canceled map[uint64]bool
	// isDiscarded tells the prefetch tasks that nothing will use their result.
	isDiscarded atomic.Bool
	// readCount counts the completed reads of those tasks that may have waited for the disk.
	readCount atomic.Uint64
	// largeValueBytes is the size of the large values that they have read.
	largeValueBytes atomic.Int64
	// isDemoted jobs have one task, which spends maxJobLargeValueBytes on the requests that are evaluated first.
	isDemoted bool
	// wait is set if the job is one submission that has needed an unknown prefix.
	wait *prefixWait
}

type submissionKey struct {
	origin ledger.NodeID
	number uint64
}

// jobQueue accounts for the jobs from their arrival until their evaluation.
type jobQueue struct {
	// waiting holds the jobs whose prefetch has not started.
	waiting [priorityCount][]*job
	// jobs has each submission with a request that will be evaluated.
	jobs map[submissionKey]*job
	cost transaction.Cost
}

func (q *jobQueue) addJob(origin ledger.NodeID, requests []forward.Request) {
	// An evaluated request is accepted again, since its answer may be lost.
	isQueued := func(request forward.Request) bool {
		queued := q.jobs[submissionKey{origin, request.CorrelationID.Submission}]
		if queued == nil {
			return false
		}
		next := queued.requests[0].CorrelationID
		return next.Submission != request.CorrelationID.Submission || next.Index <= request.CorrelationID.Index
	}
	if slices.ContainsFunc(requests, isQueued) {
		requests = slices.DeleteFunc(slices.Clone(requests), isQueued)
	}
	added := newJob(origin, requests)
	if len(requests) == 0 || q.cost > 0 && q.cost+added.cost > maxQueuedCost {
		return
	}
	q.registerJob(added)
	q.waiting[added.priority] = append(q.waiting[added.priority], added)
}

func (q *jobQueue) registerJob(added *job) {
	origin, requests := added.origin, added.requests
	if q.jobs == nil {
		q.jobs = map[submissionKey]*job{}
	}
	for index := range requests {
		if isLastOfSubmission(requests, index) {
			if key := (submissionKey{origin, requests[index].CorrelationID.Submission}); q.jobs[key] == nil {
				q.jobs[key] = added
			}
			added.submissionCount++
		}
	}
	q.cost += added.cost
}

func newJob(origin ledger.NodeID, requests []forward.Request) *job {
	created := &job{origin: origin, requests: requests}
	var submissionCost transaction.Cost
	for index := range requests {
		if submissionCost += transaction.ComputeContentCost(requests[index].Content); submissionCost.IsBulk() {
			created.priority = priorityBulk
		}
		if isLastOfSubmission(requests, index) {
			created.cost, submissionCost = created.cost+submissionCost, 0
		}
	}
	return created
}

// isLastOfSubmission relies on the requests of a submission being adjacent in their message.
func isLastOfSubmission(requests []forward.Request, index int) bool {
	return index+1 == len(requests) || requests[index+1].CorrelationID.Submission != requests[index].CorrelationID.Submission
}

// removeFirstRequest follows the evaluation of the request, or its cancellation.
func (q *jobQueue) removeFirstRequest(job *job) {
	if number := job.requests[0].CorrelationID.Submission; isLastOfSubmission(job.requests, 0) && !job.canceled[number] {
		if key := (submissionKey{job.origin, number}); q.jobs[key] == job {
			delete(q.jobs, key)
		}
		job.submissionCount--
	}
	if job.requests = job.requests[1:]; len(job.requests) == 0 {
		q.cost -= job.cost
	}
}

// splitFirstSubmission moves the rest of the submission to a new job of the same priority, which keeps its order.
func (q *jobQueue) splitFirstSubmission(source *job) *job {
	requests, count := source.requests, 0
	for isLast := false; !isLast; count++ {
		isLast = isLastOfSubmission(requests, count)
		q.removeFirstRequest(source)
	}
	split := newJob(source.origin, requests[:count])
	split.priority = source.priority
	q.registerJob(split)
	return split
}

// demoteFirstSubmission leaves the rest of the submission to a bulk job with a new prefetch.
func (q *jobQueue) demoteFirstSubmission(source *job) {
	demoted := q.splitFirstSubmission(source)
	demoted.priority, demoted.isDemoted = priorityBulk, true
	q.waiting[priorityBulk] = append(q.waiting[priorityBulk], demoted)
}

// cancelSubmission returns the submission's wait for prefixes, or nil.
func (q *jobQueue) cancelSubmission(key submissionKey) *prefixWait {
	job := q.jobs[key]
	if job == nil {
		return nil
	}
	delete(q.jobs, key)
	if job.canceled == nil {
		job.canceled = map[uint64]bool{}
	}
	job.canceled[key.number] = true
	if job.submissionCount--; job.submissionCount == 0 {
		job.isDiscarded.Store(true)
	}
	return job.wait
}

func (q *jobQueue) discardJobs() {
	for _, job := range q.jobs {
		job.isDiscarded.Store(true)
	}
	*q = jobQueue{}
}
