// Package ledgerclock keeps an interval that holds the true time, and derives the time of new records from it.
//
// A node measures the interval in rounds. It asks every voter for its wall clock, and each answer bounds that clock
// by the round trip. Any majority of the answers includes a right clock, so together they bound the true time. The
// monotonic clock carries the interval forward, and each round can narrow it.
//
// Invariant: if a majority's clocks are right throughout each round, the interval holds the true time. A delay, a
// pause, a restart or a silent voter can only widen it. Answers to different rounds are never combined, so clock
// errors at different times do not add up to a majority.
//
// The interval belongs to one membership. A node that is behind may have measured against former voters, whose
// majority can be a minority of the present ones, so nothing that it has measured outlasts that membership.
package ledgerclock

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// The delay between rounds is shorter while the interval is wide, and shortest while it settles.
	narrowRoundDelay, wideRoundDelay, settlingRoundDelay = 10 * time.Second, 2 * time.Second, 250 * time.Millisecond
	// settlingRoundCount rounds may narrow a new interval before records get a wide bound. A pause spoils only one or two of them.
	settlingRoundCount = 4
	// maxRoundCount rounds accept answers, which allows a round trip of 32 s.
	maxRoundCount = 128
	// maxMeasurementAge is how long a node whose rounds fail prefers its own interval to the leader's time.
	maxMeasurementAge = 3 * narrowRoundDelay
	// maxConfirmationAge outlasts the delay between two rounds.
	maxConfirmationAge = narrowRoundDelay + 3*time.Second
)

// RoundNumber pairs an answer with its request.
type RoundNumber uint32

type round struct {
	number    RoundNumber
	startedAt time.Time
	readings  map[ledger.NodeID]interval
}

// Clock belongs to the replica's loop, and outlives the replica.
type Clock struct {
	nodeID   ledger.NodeID
	now      time.Time
	wallTime ledger.Timestamp

	// membership is nil until SetMembership, which must precede StartDueRound.
	membership *ledger.Membership
	// known starts at 0 until the first round or the first heartbeat.
	known      interval
	measuredAt time.Time
	// confirmedAt is when a majority last agreed with known, or zero after a reset.
	confirmedAt time.Time
	// remainingRoundCount is the number of rounds until known has settled.
	remainingRoundCount int

	rounds           []round
	lastNumber       RoundNumber
	scheduledRoundAt time.Time
	isRoundRequested bool
}

// New returns the Clock of a node. lastNumber must be random, so that no answer to an earlier process matches a round.
func New(nodeID ledger.NodeID, lastNumber RoundNumber) *Clock {
	return &Clock{nodeID: nodeID, lastNumber: lastNumber}
}

// SetLocalTime starts a round of the loop. now is monotonic; wallTime may jump. Both are read after that round's messages arrived.
func (c *Clock) SetLocalTime(now time.Time, wallTime ledger.Timestamp) {
	isFirst, jump := c.now.IsZero(), wallTime-c.wallTime-ledger.Timestamp(now.Sub(c.now).Microseconds())
	c.now, c.wallTime = now, wallTime
	if isFirst {
		c.resetInterval(0, unbounded)
	} else if max(jump, -jump) > maxClockError {
		// The monotonic clock stops while a machine is suspended, so a jump ahead may be time that has passed.
		known := c.getInterval()
		c.resetInterval(known.earliest, min(known.latest+max(jump, 0), unbounded))
	}
}

// SetMembership names the voters that rounds ask. Another membership discards the interval and the open rounds,
// even if it has the same voters, because the node may have skipped memberships in which those were a minority.
func (c *Clock) SetMembership(membership *ledger.Membership) {
	if membership == c.membership {
		return
	}
	previous := c.membership
	c.membership = membership
	if previous == nil || previous.Version != membership.Version || !slices.Equal(previous.GetVoterIDs(), membership.GetVoterIDs()) {
		c.measuredAt = time.Time{}
		c.resetInterval(0, unbounded)
	}
}

// GetLocalTime returns the wall time of the last SetLocalTime.
func (c *Clock) GetLocalTime() ledger.Timestamp {
	return c.wallTime
}

func (c *Clock) getInterval() interval {
	return c.known.advanceTo(c.now)
}

// resetInterval replaces the interval by one that only new rounds may narrow.
func (c *Clock) resetInterval(earliest, latest ledger.Timestamp) {
	c.known, c.remainingRoundCount = interval{earliest, latest, c.now}, settlingRoundCount
	c.rounds, c.scheduledRoundAt, c.confirmedAt = nil, time.Time{}, time.Time{}
}

// RequestRound asks for an additional round if the interval is wide.
func (c *Clock) RequestRound() {
	c.isRoundRequested = c.isWide()
}

// GetNextRoundTime returns when StartDueRound must be called at the latest.
func (c *Clock) GetNextRoundTime() time.Time {
	switch {
	case !c.isWide():
		return c.scheduledRoundAt.Add(narrowRoundDelay)
	case c.remainingRoundCount == 0:
		return c.scheduledRoundAt.Add(wideRoundDelay)
	}
	return c.scheduledRoundAt.Add(settlingRoundDelay)
}

// StartDueRound starts a round if one is due. The caller then asks the other voters for their clocks.
// recordTime is that of the newest record.
func (c *Clock) StartDueRound(recordTime ledger.Timestamp) (_ RoundNumber, isStarted bool) {
	if !c.now.Before(c.GetNextRoundTime()) {
		c.excludeWrongClocks(recordTime)
		if c.known.latest < unbounded && !c.scheduledRoundAt.IsZero() {
			c.remainingRoundCount = max(c.remainingRoundCount-1, 0)
		}
		c.scheduledRoundAt = c.now
	} else if !c.isRoundRequested {
		return 0, false
	}
	c.lastNumber, c.isRoundRequested = c.lastNumber+1, false
	c.rounds = append(c.rounds[max(len(c.rounds)+1-maxRoundCount, 0):], round{c.lastNumber, c.now, map[ledger.NodeID]interval{}})
	number := c.lastNumber
	c.AddAnswer(c.nodeID, number, c.wallTime)
	return number, true
}

// AddAnswer takes the time that a node's clock showed when it received the request of a round.
func (c *Clock) AddAnswer(nodeID ledger.NodeID, number RoundNumber, wallTime ledger.Timestamp) {
	index := slices.IndexFunc(c.rounds, func(candidate round) bool { return candidate.number == number })
	if index < 0 {
		return
	}
	c.rounds[index].readings[nodeID] = newReading(wallTime, c.rounds[index].startedAt, c.now)
	readings, majority := c.listReadings(c.rounds[index])
	if len(readings) < majority {
		return
	}
	c.measuredAt = c.now
	if known, measured := c.getInterval(), combineReadings(readings, majority); known.isDisjointFrom(measured) {
		// A majority's clocks have jumped, or the monotonic clock has stopped, or this round joins two errors. The next round decides.
		c.resetInterval(min(known.earliest, measured.earliest), max(known.latest, measured.latest))
	} else {
		c.confirmedAt = c.now
		c.narrowInterval(measured)
	}
}

func (c *Clock) listReadings(answered round) (readings []interval, majority int) {
	voterIDs := c.membership.GetVoterIDs()
	for _, id := range voterIDs {
		if reading, found := answered.readings[id]; found {
			readings = append(readings, reading.advanceTo(c.now))
		}
	}
	return readings, cluster.GetMajority(len(voterIDs))
}

func (c *Clock) narrowInterval(other interval) {
	known := c.getInterval()
	c.known = interval{max(known.earliest, other.earliest), min(known.latest, other.latest), c.now}
	if !c.isWide() {
		c.remainingRoundCount = 0
	}
}

// excludeWrongClocks combines the last complete round again, without the clocks that the interval or recordTime proves wrong.
// Each of those leaves one wrong clock fewer among the rest, so a right clock beside a wrong one and a silent voter suffices.
func (c *Clock) excludeWrongClocks(recordTime ledger.Timestamp) {
	possible := c.getInterval()
	if recordTime-maxLead <= possible.latest {
		possible.earliest = max(possible.earliest, recordTime-maxLead)
	}
	for _, answered := range slices.Backward(c.rounds) {
		readings, majority := c.listReadings(answered)
		if len(readings) < majority || c.now.Sub(answered.startedAt) < settlingRoundDelay {
			continue
		}
		plausible := slices.DeleteFunc(slices.Clone(readings), possible.isDisjointFrom)
		if rank := majority - (len(readings) - len(plausible)); rank > 0 {
			if measured := combineReadings(plausible, rank); measured.earliest <= measured.latest {
				c.narrowInterval(measured)
			}
		}
		return
	}
}

// AddLeaderTime takes the result of the leader's GetRecordTime. Its age is unknown, so it is only a lower bound.
// It is all that a node has whose rounds reach no majority.
func (c *Clock) AddLeaderTime(leaderTime ledger.Timestamp) {
	if known, earliest := c.getInterval(), leaderTime-maxLead; earliest > known.latest || c.now.Sub(c.measuredAt) > maxMeasurementAge {
		c.measuredAt = c.now
		c.resetInterval(earliest, unbounded)
	} else if earliest > known.earliest {
		c.narrowInterval(interval{earliest, unbounded, c.now})
	}
}

// estimateTime prefers the local clock, which no delay affects. The result is at most maxLead after the interval's start.
func (c *Clock) estimateTime() (estimate, latest ledger.Timestamp) {
	known := c.getInterval()
	if c.wallTime < known.earliest || c.wallTime > known.latest {
		return min(known.earliest+maxClockError, known.latest), known.latest
	}
	return min(c.wallTime, known.earliest+maxLead), known.latest
}

func (c *Clock) isWide() bool {
	estimate, latest := c.estimateTime()
	return latest-estimate > maxLead
}

// GetRecordTime returns the time of a new record, and the latest that the true time can be.
// isReady is unset while further rounds may still narrow a wide interval.
func (c *Clock) GetRecordTime() (recordTime, latest ledger.Timestamp, isReady bool) {
	recordTime, latest = c.estimateTime()
	return recordTime, latest, c.remainingRoundCount == 0 || !c.isWide()
}

// Status is what a node knows about the time. It is zero if that is nothing.
type Status struct {
	// MajorityTime is at most ledger.TimeTolerance ahead of the true time.
	MajorityTime time.Time
	// TimeBound is the ledger.Record.TimeBound of MajorityTime, or 0 if only the leader's time is known.
	TimeBound time.Duration
	// ClockOffset is how far the local clock is ahead of the majority's at least, or behind if it is negative.
	ClockOffset time.Duration
	// LedgerTimeLead is how far the newest record is ahead of the majority's clocks at least.
	LedgerTimeLead time.Duration
	// MeasuredAt is the monotonic time of MajorityTime.
	MeasuredAt time.Time
	// ConfirmedAt is the monotonic time of the last round that agreed with MajorityTime, or zero if a clock has jumped since.
	ConfirmedAt time.Time
}

// GetConfirmedTime returns MajorityTime while rounds confirm it, and otherwise zero. now is monotonic.
// Only this time may refuse a peer: a wrong one would otherwise exclude the peers whose answers correct it.
func (s Status) GetConfirmedTime(now time.Time) time.Time {
	if now.Sub(s.ConfirmedAt) > maxConfirmationAge {
		return time.Time{}
	}
	return s.MajorityTime
}

// GetStatus compares the local clock and recordTime, the time of the newest record, with the interval.
func (c *Clock) GetStatus(recordTime ledger.Timestamp) (status Status) {
	if c.measuredAt.IsZero() {
		return status
	}
	known := c.getInterval()
	earliestClock, latestClock := known.earliest+maxClockError, known.latest-maxClockError
	estimate, latest := c.estimateTime()
	if latest < unbounded {
		status.TimeBound = ledger.NewTimeBound(estimate, latest)
	}
	status.MajorityTime, status.LedgerTimeLead = estimate.GetTime(), max(recordTime.Subtract(latestClock), 0)
	status.MeasuredAt, status.ConfirmedAt = c.now, c.confirmedAt
	status.ClockOffset = c.wallTime.Subtract(max(min(c.wallTime, latestClock), earliestClock))
	return status
}
