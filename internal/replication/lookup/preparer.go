package lookup

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
)

const (
	// maxGroupCost is that of about eight handoffs, whose keys fit in one window of a Reader.
	maxGroupCost transaction.Cost = 20 << 10
	// maxRunningGroups bounds the tasks of a Preparer, and with them its share of the disk's queue.
	maxRunningGroups = 256
	maxSpareGroups   = 32

	// A submission waits for its lookups for timeoutRoundTrips round trips to the leader, within these bounds.
	timeoutRoundTrips = 2
	minTimeout        = 4 * time.Millisecond
	maxTimeout        = 100 * time.Millisecond
	// An abandoned read is done twice, which helps only if the leader reads faster. So the timeout is also timeoutRoundTrips round trips
	// of the requests without findings, up to maxSlowLeaderTimeout, which is below the time for which the leader accepts a finding.
	maxSlowLeaderTimeout = 500 * time.Millisecond
	// To keep that round trip current, one request skips its reads for every lateRequestsPerSample whose reads needed the longer timeout.
	lateRequestsPerSample = 16
)

// EntryStore is the committed store of the entry node.
type EntryStore interface {
	Store
	// GetState returns a state that is no earlier than any completed lookup, and no later than any that begins afterwards.
	GetState() State
}

// Options holds the collaborators of a Preparer.
type Options struct {
	Store     EntryStore
	Scheduler stage.Scheduler
	Timer     stage.Timer
	Counters  *Counters
	// Forward takes ownership of a submission, with or without findings.
	Forward func(*forward.Submission)
}

// Preparer holds the entry node's small submissions while it reads their keys. It belongs to the loop.
//
// A group whose reads exceed the timeout is forwarded without findings. So is every later submission, at once, until
// a probe has read in time. A slow disk therefore delays few requests, and none by more than the timeout.
// While the leader's disk is as slow, the timeout exceeds both, and each key is read once.
type Preparer struct {
	options Options
	now     time.Time
	// timeout is at least usualTimeout, which assumes that the leader reads at once.
	timeout, usualTimeout time.Duration
	// lateCount counts the requests since the last sample whose reads exceeded usualTimeout.
	lateCount int

	// collecting, unless nil, has not started.
	collecting     *group
	collectingCost transaction.Cost
	// running holds the groups whose tasks have not completed, in start order.
	running   []*group
	spare     []*group
	heldCount int
	isSlow    bool
}

// NewPreparer returns an empty Preparer.
func NewPreparer(options Options) *Preparer {
	return &Preparer{options: options, timeout: minTimeout}
}

// StartRound precedes the events of a round. roundTrip is the usual time in which the leader answers a request,
// and unpreparedRoundTrip that for a request without findings, or 0.
func (p *Preparer) StartRound(now time.Time, roundTrip, unpreparedRoundTrip time.Duration) {
	p.now, p.usualTimeout = now, min(max(timeoutRoundTrips*roundTrip, minTimeout), maxTimeout)
	p.timeout = max(p.usualTimeout, min(timeoutRoundTrips*unpreparedRoundTrip, maxSlowLeaderTimeout))
}

// AddSubmission takes ownership of a submission that is not bulk.
func (p *Preparer) AddSubmission(submission *forward.Submission) {
	if p.lateCount >= lateRequestsPerSample {
		p.lateCount = 0
		p.SkipSubmission(submission)
		return
	}
	isProbe := p.isSlow && len(p.running) == 0
	if p.isSlow && !isProbe || len(p.running) >= maxRunningGroups || submission.GetDeadline().Sub(p.now) <= p.timeout {
		p.SkipSubmission(submission)
		return
	}
	if p.collecting == nil {
		p.collecting = p.acquireGroup()
	}
	for _, request := range submission.GetRequests() {
		p.collecting.contents = append(p.collecting.contents, request.Content)
	}
	if isProbe {
		p.startGroup()
		p.SkipSubmission(submission)
		return
	}
	p.collecting.submissions = append(p.collecting.submissions, submission)
	p.heldCount += len(submission.GetRequests())
	if p.collectingCost += submission.GetCost(); p.collectingCost >= maxGroupCost {
		p.startGroup()
	}
}

// SkipSubmission forwards submission without findings.
func (p *Preparer) SkipSubmission(submission *forward.Submission) {
	p.options.Counters[Skipped].Add(uint64(len(submission.GetRequests())))
	p.options.Forward(submission)
}

// Advance starts the reads of the new submissions, and forwards those whose timeout has passed.
// It returns when to call it again at the latest, or the zero time.
func (p *Preparer) Advance() time.Time {
	if p.collecting != nil {
		p.startGroup()
	}
	for _, waiting := range p.running {
		if len(waiting.submissions) == 0 {
			continue
		}
		if dueAt := waiting.startedAt.Add(p.timeout); p.now.Before(dueAt) {
			return dueAt
		}
		p.isSlow = true
		p.abandonGroup(waiting)
	}
	return time.Time{}
}

// ForwardAll forwards every held submission without findings.
func (p *Preparer) ForwardAll() {
	for _, waiting := range p.running {
		p.abandonGroup(waiting)
	}
	if p.collecting != nil {
		p.abandonGroup(p.collecting)
		p.collecting, p.collectingCost = nil, 0
	}
}

// GetHeldCount returns the number of requests that wait for their lookups.
func (p *Preparer) GetHeldCount() int {
	return p.heldCount
}

func (p *Preparer) acquireGroup() *group {
	if last := len(p.spare) - 1; last >= 0 {
		acquired := p.spare[last]
		p.spare = p.spare[:last]
		return acquired
	}
	created := &group{store: p.options.Store}
	created.completion = stage.NewEvent(func() { p.completeGroup(created) })
	return created
}

func (p *Preparer) startGroup() {
	started := p.collecting
	p.collecting, p.collectingCost, p.running = nil, 0, append(p.running, started)
	started.startedAt, started.timerStartedAt = p.now, p.options.Timer.StartStep()
	started.reader.Reset(p.options.Store, started)
	started.reader.ScheduleTask(p.options.Scheduler, true, started.startReads)
}

func (p *Preparer) abandonGroup(abandoned *group) {
	abandoned.isAbandoned.Store(true)
	p.forwardGroup(abandoned, nil)
}

// forwardGroup takes the findings of each request of the group, or none.
func (p *Preparer) forwardGroup(forwarded *group, findings [][]byte) {
	hasFindings := len(findings) > 0
	for _, submission := range forwarded.submissions {
		requests := submission.GetRequests()
		if p.heldCount -= len(requests); !hasFindings {
			p.SkipSubmission(submission)
			continue
		}
		for index := range requests {
			requests[index].Findings, findings = findings[0], findings[1:]
		}
		p.options.Counters[Prepared].Add(uint64(len(requests)))
		p.options.Forward(submission)
	}
	clear(forwarded.submissions)
	forwarded.submissions = forwarded.submissions[:0]
}

func (p *Preparer) completeGroup(completed *group) {
	p.running = slices.DeleteFunc(p.running, func(other *group) bool { return other == completed })
	p.options.Timer.FinishStep(stage.StepLookup, completed.timerStartedAt)
	if len(completed.findings) > 0 && p.now.Sub(completed.startedAt) < p.timeout {
		p.isSlow = false
	}
	if len(completed.submissions) > 0 && p.now.Sub(completed.startedAt) > p.usualTimeout {
		p.lateCount += len(completed.contents)
	}
	p.forwardGroup(completed, completed.findings)
	if len(p.spare) < maxSpareGroups {
		completed.contents, completed.findings = completed.contents[:0], completed.findings[:0]
		completed.isAbandoned.Store(false)
		p.spare = append(p.spare, completed)
	}
}
