package forward

import (
	"container/list"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// Submission is a group of requests that execute in order.
//
// The order holds across elections because the undecided requests always
// travel in one message: a leader commits a prefix of it, and the next leader
// finds that prefix in the request table.
type Submission struct {
	requests []Request
	// soleRequest backs requests if there is one.
	soleRequest [1]Request
	// results[i].Code is zero while request i is unanswered.
	results         []transaction.Result
	unansweredCount int
	sizeBytes       int
	cost            transaction.Cost
	deadline        time.Time
	onComplete      func()
	// arrivedAt is zero unless the submission is one small write that waits for its commit.
	arrivedAt time.Time

	element     *list.Element
	reservation *reservedClient
	// resendAt is zero until the first send.
	resendAt       time.Time
	resendInterval time.Duration
	lastSentAt     time.Time
	// sentAt is a time of Forwarder.Timer. Only the last submission of a message has it.
	sentAt time.Time
}

// NewSubmission copies requests; any goroutine may call it. The loop fills
// results and then calls onComplete, at the deadline at the latest.
func NewSubmission(requests []transaction.Request, results []transaction.Result, waitAccepted bool, deadline time.Time, onComplete func()) *Submission {
	clear(results)
	s := &Submission{
		results:         results,
		unansweredCount: len(requests),
		deadline:        deadline,
		onComplete:      onComplete,
	}
	s.requests = slices.Grow(s.soleRequest[:0], len(requests))[:len(requests)]
	for index := range requests {
		request := &requests[index]
		buffer := make([]byte, 0, request.EstimateSizeBytes())
		buffer = request.AppendContent(append(append(buffer, request.Principal...), request.ClientID...))
		clientOffset := len(request.Principal)
		contentOffset := clientOffset + len(request.ClientID)
		s.requests[index] = Request{
			WaitAccepted: waitAccepted,
			Reserved:     len(request.ClientID) == 0,
			Principal:    buffer[:clientOffset],
			ClientID:     buffer[clientOffset:contentOffset],
			AuthorizedAt: request.AuthorizedAt,
			Credential:   request.Credential,
			Number:       request.Number,
			Order:        request.Order,
			Origin:       request.Origin,
			CreateOnly:   request.CreateOnly,
			Content:      buffer[contentOffset:],
		}
		s.sizeBytes += len(buffer)
		s.cost += request.EstimateCost()
	}
	return s
}

// SetArrivalTime starts the time that Forwarder.TakeWriteSample reports. It ignores a submission whose time is not comparable between nodes.
func (s *Submission) SetArrivalTime(now time.Time) {
	if len(s.requests) == 1 && !s.cost.IsBulk() && !s.requests[0].WaitAccepted {
		s.arrivedAt = now
	}
}

// GetRequests returns the requests, whose Findings the owner may set before Forwarder.AddSubmission. Their Content never changes.
func (s *Submission) GetRequests() []Request {
	return s.requests
}

// GetCost returns the estimated cost of all requests.
func (s *Submission) GetCost() transaction.Cost {
	return s.cost
}

// GetDeadline returns the time by which the submission completes.
func (s *Submission) GetDeadline() time.Time {
	return s.deadline
}

// Reject completes the submission, with code for every unanswered request.
// Only the owner of the submission may call it.
func (s *Submission) Reject(code transaction.ResultCode) {
	for index := range s.results {
		if s.results[index].Code == 0 {
			s.results[index].Code = code
		}
	}
	s.onComplete()
}

// appendUnanswered first withdraws each answer that decided nothing. A later request whose answer was lost would otherwise travel alone, and execute first.
func (s *Submission) appendUnanswered(requests []Request) []Request {
	for index := range s.requests {
		if s.results[index].Code.IsUndecided() {
			s.results[index] = transaction.Result{}
			s.unansweredCount++
		}
		if s.results[index].Code == 0 {
			requests = append(requests, s.requests[index])
		}
	}
	return requests
}
