// Package forward carries requests from the node that received them to the
// leader, and holds them until they are answered. An election therefore costs a
// client a short delay and no error: the Forwarder resubmits under the same
// request ID, and the request table makes that exactly-once.
package forward

import (
	"cmp"
	"container/list"
	"math/rand/v2"
	"time"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxMessageBytes ends a message at the next submission boundary.
	maxMessageBytes = 256 << 10
	// Resending by timer is a fallback: a new leader, a new connection and a
	// rollback each cause a resend at once.
	initialResendInterval = time.Second
	// minScanInterval bounds the cost of the scans for deadlines and resends.
	minScanInterval = 10 * time.Millisecond

	// Under a backlog, new requests wait until they are one in backlogPerMessage of
	// the held ones, but at most maxSendInterval after the last send. Messages then
	// grow with the queue, and the wait stays a small share of the time in it.
	backlogPerMessage = 24
	maxSendInterval   = time.Millisecond
	// PacingInterval does not delay maxPacedRequests new requests.
	maxPacedRequests = 6

	// roundTripSampleCount is the inverse of the weight of one sample in the mean round trip.
	roundTripSampleCount = 32
	// Requests without findings can be rare, so their mean has fewer samples, and ends unpreparedSampleLifetime after the last.
	unpreparedSampleCount    = 8
	unpreparedSampleLifetime = time.Second
)

// Forwarder holds a node's unanswered submissions. It belongs to the loop.
// The caller bounds their total cost.
type Forwarder struct {
	// Timer may be nil.
	Timer stage.Timer
	// PacingInterval is the minimum time between small messages while earlier requests are unanswered.
	PacingInterval time.Duration
	// ExtraPacedRequests raises maxPacedRequests.
	ExtraPacedRequests int

	reservedClients reservedClientPool
	nextSubmission  uint64
	submissions     map[uint64]*Submission
	arrivalOrder    list.List
	// firstUnsent starts the suffix of arrivalOrder that the leader lacks.
	firstUnsent  *list.Element
	heldRequests int
	// No submission expires or is overdue before scanDueAt, so a node that waits
	// for a slow commit sleeps. See journal/decisions/34-fleet.md.
	scannedAt, scanDueAt time.Time
	// No answer is overdue before resendsDeferredUntil.
	resendsDeferredUntil time.Time

	// addedRequests have arrived since the last send, and are due at sendAt.
	addedRequests int
	sendAt        time.Time
	// unsentSince is a time of Timer.
	unsentSince time.Time

	// abandoned holds the numbers of the submissions that ended unanswered after they were sent.
	abandoned []uint64

	// A large message may be in transit until transmittedAt. Only one that exceeds largestSentBytes,
	// the maximum since the last reply, postpones that, so retries cannot hide a stalled leader.
	transmittedAt    time.Time
	largestSentBytes int

	backoff         backoff
	roundTrip       time.Duration
	answeredVersion ledger.Version
	writeSample     detector.WriteSample
	// unpreparedRoundTrip is roundTrip for the submissions without findings, as of unpreparedSampledAt.
	unpreparedRoundTrip time.Duration
	unpreparedSampledAt time.Time
}

// NewForwarder returns an empty Forwarder. random must be unique to this process start.
func NewForwarder(random *rand.Rand) *Forwarder {
	return &Forwarder{
		reservedClients: reservedClientPool{random: random},
		nextSubmission:  random.Uint64(),
		submissions:     map[uint64]*Submission{},
	}
}

// AddSubmission takes ownership of submission.
func (f *Forwarder) AddSubmission(submission *Submission) {
	f.heldRequests += len(submission.requests)
	f.addedRequests += len(submission.requests)
	f.reservedClients.assignRequestIDs(submission)
	f.nextSubmission++
	for index := range submission.requests {
		submission.requests[index].CorrelationID = CorrelationID{Submission: f.nextSubmission, Index: index}
	}
	f.submissions[f.nextSubmission] = submission
	f.scheduleScanBy(submission.deadline)
	submission.resendInterval = initialResendInterval
	submission.element = f.arrivalOrder.PushBack(submission)
	if f.firstUnsent == nil {
		f.firstUnsent = submission.element
	}
}

// ResubmitAll makes the next SendRequests include every unanswered request.
func (f *Forwarder) ResubmitAll() {
	f.firstUnsent, f.sendAt = f.arrivalOrder.Front(), time.Time{}
}

// HasUnsentRequests reports whether a request waits for SendRequests.
func (f *Forwarder) HasUnsentRequests() bool {
	return f.firstUnsent != nil
}

// DeferResends notes that sent requests are still in transit at now, so that their answers are not overdue.
func (f *Forwarder) DeferResends(now time.Time) {
	f.resendsDeferredUntil = now.Add(initialResendInterval)
}

// SendRequests passes the unsent requests to send, one message per call. It stops after the submission that reaches budgetBytes.
func (f *Forwarder) SendRequests(now time.Time, budgetBytes int, send func([]Request)) {
	if f.firstUnsent == nil {
		f.unsentSince = time.Time{}
		return
	}
	if f.unsentSince.IsZero() {
		f.unsentSince = f.Timer.StartStep()
	}
	if f.isSendDeferred(now) || budgetBytes <= 0 || !f.backoff.maySend(now) {
		return
	}
	f.Timer.FinishStep(stage.StepForward, f.unsentSince)
	f.unsentSince = time.Time{}
	requests := make([]Request, 0, min(f.addedRequests, f.heldRequests))
	f.addedRequests, f.sendAt = 0, now.Add(max(maxSendInterval, f.PacingInterval))
	messageBytes := 0
	for f.firstUnsent != nil && budgetBytes > 0 {
		submission := f.firstUnsent.Value.(*Submission)
		f.firstUnsent = f.firstUnsent.Next()
		submission.lastSentAt, submission.resendAt = now, now.Add(submission.resendInterval)
		requests = submission.appendUnanswered(requests)
		messageBytes, budgetBytes = messageBytes+submission.sizeBytes, budgetBytes-submission.sizeBytes
		if f.backoff.recordSend(now, submission.unansweredCount); !f.backoff.maySend(now) {
			budgetBytes = 0
		}
		// The leader evaluates a message when it has read all of its keys, so a bulk submission shares none.
		if f.firstUnsent == nil || budgetBytes <= 0 || messageBytes >= maxMessageBytes || submission.cost.IsBulk() || f.firstUnsent.Value.(*Submission).cost.IsBulk() {
			submission.sentAt = f.Timer.StartStep()
			f.recordTransmission(now, messageBytes)
			send(requests)
			requests, messageBytes = nil, 0
		}
	}
}

func (f *Forwarder) recordTransmission(now time.Time, messageBytes int) {
	if endAt := now.Add(detector.GetTransmissionTime(messageBytes)); messageBytes > f.largestSentBytes && endAt.After(f.transmittedAt) {
		f.transmittedAt, f.largestSentBytes = endAt, messageBytes
	}
}

// IsWaitingForLeader reports whether a request is unanswered, unless a large one may still be in transit.
func (f *Forwarder) IsWaitingForLeader(now time.Time) bool {
	return f.heldRequests > 0 && !now.Before(f.transmittedAt)
}

func (f *Forwarder) isSendDeferred(now time.Time) bool {
	isPaced := f.PacingInterval > maxSendInterval && f.addedRequests < min(maxPacedRequests+f.ExtraPacedRequests, f.heldRequests)
	return f.firstUnsent != nil && now.Before(f.sendAt) && (isPaced || f.addedRequests*backlogPerMessage < f.heldRequests)
}

// HandleReplies records answers. Duplicates and late answers are ignored.
func (f *Forwarder) HandleReplies(now time.Time, replies []Reply) {
	f.backoff.recordReplies(len(replies), f.heldRequests)
	for _, reply := range replies {
		submission, index := f.submissions[reply.CorrelationID.Submission], reply.CorrelationID.Index
		if submission == nil || index < 0 || index >= len(submission.results) || submission.results[index].Code != 0 {
			continue
		}
		submission.results[index] = reply.Result
		if reply.Result.Code == transaction.Committed {
			f.answeredVersion = max(f.answeredVersion, reply.Result.ID.Version)
		}
		if submission.unansweredCount--; submission.unansweredCount == 0 {
			f.removeSubmission(submission)
			if !submission.cost.IsBulk() && !submission.lastSentAt.IsZero() {
				f.recordRoundTrip(submission, now)
			}
			if !reply.Result.Code.IsUndecided() {
				f.recordWrite(submission, now)
			}
			f.Timer.FinishStep(stage.StepRoundTrip, submission.sentAt)
			submission.onComplete()
		}
	}
	if f.largestSentBytes = 0; f.heldRequests == 0 {
		f.transmittedAt = time.Time{}
	}
}

func (f *Forwarder) recordRoundTrip(submission *Submission, now time.Time) {
	roundTrip := now.Sub(submission.lastSentAt)
	f.roundTrip += (roundTrip - f.roundTrip) / roundTripSampleCount
	if len(submission.requests[0].Findings) == 0 {
		mean := cmp.Or(f.GetUnpreparedRoundTrip(now), f.roundTrip)
		f.unpreparedRoundTrip, f.unpreparedSampledAt = mean+(roundTrip-mean)/unpreparedSampleCount, now
	}
}

// CheckDeadlines answers the submissions whose deadline has passed, and
// schedules a resend if an answer is overdue. It returns when to call it and
// SendRequests again, or the zero time.
func (f *Forwarder) CheckDeadlines(now time.Time) time.Time {
	if f.arrivalOrder.Len() == 0 {
		return time.Time{}
	}
	if !now.Before(f.getNextScanTime()) {
		f.scanSubmissions(now)
	}
	nextScanAt := f.getNextScanTime()
	if f.isSendDeferred(now) && f.sendAt.Before(nextScanAt) {
		return f.sendAt
	}
	return nextScanAt
}

func (f *Forwarder) getNextScanTime() time.Time {
	if earliest := f.scannedAt.Add(minScanInterval); f.scanDueAt.Before(earliest) {
		return earliest
	}
	return f.scanDueAt
}

func (f *Forwarder) scheduleScanBy(dueAt time.Time) {
	if dueAt.Before(f.scanDueAt) {
		f.scanDueAt = dueAt
	}
}

func (f *Forwarder) scanSubmissions(now time.Time) {
	// A request that is sent after this scan cannot be overdue before scanDueAt.
	f.scannedAt, f.scanDueAt = now, now.Add(initialResendInterval)
	overdue := false
	for element := f.arrivalOrder.Front(); element != nil; {
		submission := element.Value.(*Submission)
		element = element.Next()
		if !now.Before(submission.deadline) {
			f.recordWrite(submission, now)
			f.abandonSubmission(submission, transaction.Timeout)
			continue
		}
		f.scheduleScanBy(submission.deadline)
		if submission.resendAt.IsZero() {
			continue
		}
		if submission.resendAt.Before(f.resendsDeferredUntil) {
			submission.resendAt = f.resendsDeferredUntil
		}
		if now.After(submission.resendAt) {
			submission.resendInterval *= 2
			submission.resendAt = now.Add(submission.resendInterval)
			overdue = true
		}
		f.scheduleScanBy(submission.resendAt)
	}
	if overdue {
		f.ResubmitAll()
	}
}

// CancelSubmission ends submission as if its deadline were now. It may already be complete.
func (f *Forwarder) CancelSubmission(submission *Submission, now time.Time) {
	submission.deadline = now
	f.scheduleScanBy(now)
}

// TakeAbandoned returns the submissions since the last call whose work the leader can drop.
func (f *Forwarder) TakeAbandoned() []uint64 {
	abandoned := f.abandoned
	f.abandoned = nil
	return abandoned
}

// AbandonAll answers every submission, because no leader can be reached.
func (f *Forwarder) AbandonAll() {
	for f.arrivalOrder.Len() > 0 {
		f.abandonSubmission(f.arrivalOrder.Front().Value.(*Submission), transaction.QuorumLost)
	}
}

// abandonSubmission answers codeIfSent, whose outcome is unknown, unless no
// copy of the submission has left the forwarder.
func (f *Forwarder) abandonSubmission(submission *Submission, codeIfSent transaction.ResultCode) {
	f.removeSubmission(submission)
	if submission.resendAt.IsZero() {
		submission.Reject(transaction.Unavailable)
	} else {
		f.abandoned = append(f.abandoned, submission.requests[0].CorrelationID.Submission)
		submission.Reject(codeIfSent)
	}
}

func (f *Forwarder) removeSubmission(submission *Submission) {
	if f.firstUnsent == submission.element {
		f.firstUnsent = submission.element.Next()
	}
	f.arrivalOrder.Remove(submission.element)
	delete(f.submissions, submission.requests[0].CorrelationID.Submission)
	f.heldRequests -= len(submission.requests)
	if submission.reservation != nil {
		submission.reservation.submissionCount--
	}
}

// GetHeldCount returns the number of requests in unanswered submissions.
func (f *Forwarder) GetHeldCount() int {
	return f.heldRequests
}

// GetRoundTrip returns the recent mean time from the sending of a small submission to its answer.
func (f *Forwarder) GetRoundTrip() time.Duration {
	return f.roundTrip
}

// GetUnpreparedRoundTrip is GetRoundTrip for the submissions whose keys the leader has read. It is 0 if there were none recently.
func (f *Forwarder) GetUnpreparedRoundTrip(now time.Time) time.Duration {
	if now.Sub(f.unpreparedSampledAt) >= unpreparedSampleLifetime {
		return 0
	}
	return f.unpreparedRoundTrip
}

func (f *Forwarder) recordWrite(submission *Submission, now time.Time) {
	if !submission.arrivedAt.IsZero() {
		f.writeSample.Count++
		f.writeSample.TotalDuration += now.Sub(submission.arrivedAt)
	}
}

// TakeWriteSample returns the small writes that were decided, or that timed out or were canceled, since the last call.
func (f *Forwarder) TakeWriteSample() detector.WriteSample {
	sample := f.writeSample
	f.writeSample = detector.WriteSample{}
	return sample
}

// GetAnsweredVersion returns the highest version that an answer has reported committed.
func (f *Forwarder) GetAnsweredVersion() ledger.Version {
	return f.answeredVersion
}
