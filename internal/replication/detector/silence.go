package detector

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// A peer is silent after missedIntervalCount contact intervals, or once a message is maxMessageDelay late.
	missedIntervalCount = 5
	maxMessageDelay     = 750 * time.Millisecond
	// Across sites, a pre-vote takes a round trip, in which a leader that was only late is heard again. So it may start earlier.
	distantMissedIntervalCount = 3

	// The jitter is the most that a recent message was late. The timeout covers jitterFactor times that.
	jitterFactor = 3
	// A message that is later than maxJitter shows a fault. To learn from it would slow the next failover.
	maxJitter = 50 * time.Millisecond
	// The jitter halves after jitterHalfLifeIntervals contact intervals, or after maxJitterHalfLife.
	jitterHalfLifeIntervals = 1000
	maxJitterHalfLife       = 10 * time.Second

	// A stall that caused a needless election is remembered for much longer than the jitter.
	falseAlarmHalfLife    = 10 * time.Minute
	falseAlarmReviewDelay = 500 * time.Millisecond
	// For settlingDuration, a new leader has cold caches and reconnecting clients. A stall in that time may not
	// recur, so it only doubles what is remembered, starting from minSettlingAlarm.
	settlingDuration = 5 * time.Second
	minSettlingAlarm = 7 * time.Millisecond

	// On a busy host, any node is undelayed for a moment. A majority counts as healthy after minHealthyMajorityTime.
	minHealthyMajorityTime = 500 * time.Millisecond

	// typicalPeerCount keeps a slice with one value for each peer on the stack.
	typicalPeerCount = 8
)

// linkMonitor times the messages from one peer. Its zero value is silent.
type linkMonitor struct {
	interval time.Duration
	// contactAt includes stall notices, and messageAt does not.
	contactAt, messageAt time.Time
	jitter               decayingMax
	timeout              Timeout
	// omitsMargin is set for a follower. When a leader loses its majority, the followers add their own margin.
	omitsMargin bool
	// isMajorityDistant is set only for a leader.
	isMajorityDistant bool
}

func (m *linkMonitor) getSilenceTimeout(interval, jitter time.Duration) time.Duration {
	missedDuration := missedIntervalCount * interval
	if m.isMajorityDistant {
		missedDuration = distantMissedIntervalCount * interval
	}
	return max(min(missedDuration, interval+maxMessageDelay), interval+jitterFactor*jitter)
}

func (m *linkMonitor) recordContact(interval, minTimeout time.Duration, current round) {
	// The delay of this node's own round says nothing about the peer.
	if jitter := current.now.Sub(m.contactAt) - m.interval - current.delay; jitter <= maxJitter {
		m.jitter.addSample(jitter, min(jitterHalfLifeIntervals*interval, maxJitterHalfLife), current.now)
	}
	m.interval, m.contactAt, m.messageAt = interval, current.now, current.now
	jitter := m.jitter.getValue(current.now)
	if m.omitsMargin {
		jitter /= jitterFactor
	}
	m.timeout = NewTimeout(current.now, max(m.getSilenceTimeout(interval, jitter), minTimeout))
}

func (m *linkMonitor) recordStallNotice(minTimeout time.Duration, current round) {
	if messageAt := m.messageAt; current.now.Sub(messageAt) <= maxLoopStall {
		m.recordContact(m.interval, minTimeout, current)
		m.messageAt = messageAt
	}
}

func (m *linkMonitor) shortenTimeout(timeout time.Duration) {
	if dueAt := m.contactAt.Add(timeout); dueAt.Before(m.timeout.DueAt) {
		m.timeout.DueAt = dueAt
	}
}

func (m *linkMonitor) forgetContact() {
	m.contactAt, m.messageAt, m.timeout = time.Time{}, time.Time{}, Timeout{}
}

// leaderMonitor is a follower's view of its leaders. What it has learned of one applies to the next.
type leaderMonitor struct {
	link linkMonitor
	// term and report are those of the last message from a leader.
	term        ledger.Term
	report      Report
	termStartAt time.Time
	suspicion   suspicion
	// ownStallAt is the last time that this node's loop was late.
	ownStallAt time.Time
	// roundTrip is this node's own measurement. A report that has waited in a queue is older than that queue.
	roundTrip time.Duration
	// falseAlarm is that of Report.
	falseAlarm decayingMax
}

// suspicion describes the last leader that was silent.
type suspicion struct {
	leaderID  ledger.NodeID
	contactAt time.Time
	// silence is 0 until its next message.
	silence time.Duration
}

func (s *suspicion) recordMessage(peerID ledger.NodeID, now time.Time) {
	if peerID == s.leaderID && s.silence == 0 {
		s.silence = now.Sub(s.contactAt)
	}
}

// recordReport treats a leader without a quorum as silent, so the followers replace one that can send but not receive.
func (m *leaderMonitor) recordReport(term ledger.Term, report Report, current round) {
	isNewLeader := term != m.term
	if isNewLeader {
		m.link.forgetContact()
		m.termStartAt = current.now
	}
	m.term, m.report, m.suspicion = term, report, suspicion{}
	m.falseAlarm.addSample(min(report.FalseAlarm, maxJitter), falseAlarmHalfLife, current.now)
	switch {
	case report.Flags&FlagResigned != 0:
		m.link.timeout = Timeout{}
	case isNewLeader || report.Flags&FlagLacksQuorum == 0:
		m.recordContact(current)
	case current.now.Sub(m.ownStallAt) > maxJitter:
		// This node has sent its messages on time, and the leader's timeout has passed. Only the margin for jitter remains.
		margin := max((jitterFactor-1)*m.link.jitter.getValue(current.now), m.falseAlarm.getValue(current.now))
		m.link.shortenTimeout(margin)
	}
}

func (m *leaderMonitor) recordContact(current round) {
	m.link.recordContact(m.report.Interval, m.getMinTimeout(current.now), current)
}

func (m *leaderMonitor) getMinTimeout(now time.Time) time.Duration {
	return max(getElectionCost(m.report.CommitLatency), m.roundTrip, m.falseAlarm.getValue(now)*3/2)
}

// shareSuspicion halves the margin for jitter in the current silence, which a peer has found too long. Most
// jitter arises on one link or at its receiver, and the follower with the most would otherwise delay each election.
func (m *leaderMonitor) shareSuspicion(now time.Time) {
	m.link.shortenTimeout(max(m.link.getSilenceTimeout(m.link.interval, m.link.jitter.getValue(now)/2), m.getMinTimeout(now)))
}

// reviewSuspicion runs on the node that has replaced a suspected leader. That was a false alarm
// if the silence was short, and was not the start of a lasting lack of CPU time.
func (d *Detector) reviewSuspicion() {
	last, now := &d.leader.suspicion, d.round.now
	if last.leaderID == 0 || now.Sub(last.contactAt) < falseAlarmReviewDelay {
		return
	}
	if member := d.findPeer(last.leaderID); member != nil && member.flags&FlagDelayed == 0 && last.silence <= maxJitter {
		if last.contactAt.Sub(d.leader.termStartAt) < settlingDuration {
			last.silence = min(last.silence, max(2*d.leader.falseAlarm.getValue(now), minSettlingAlarm))
		}
		d.leader.falseAlarm.addSample(last.silence, falseAlarmHalfLife, now)
	}
	*last = suspicion{}
}

// CheckLeader runs on a follower. Unless the leader is silent, it returns when to call it again.
func (d *Detector) CheckLeader() (isSilent bool, dueAt time.Time) {
	monitor := &d.leader
	if !monitor.link.timeout.checkExpiry(d.round) {
		return false, SelectEarlier(monitor.link.timeout.DueAt, d.sendDueKeepAlives())
	}
	if !monitor.report.RequestsElection() {
		monitor.suspicion = suspicion{leaderID: d.leaderID, contactAt: monitor.link.contactAt}
	}
	return true, time.Time{}
}

// GetLeaderSilence returns the time since the last contact with a leader.
func (d *Detector) GetLeaderSilence() time.Duration {
	return d.round.now.Sub(d.leader.link.contactAt)
}

// GetLeaderTimeout returns the silence after which this node suspects a leader.
func (d *Detector) GetLeaderTimeout() time.Duration {
	return max(d.leader.link.getSilenceTimeout(d.pacer.interval, d.leader.link.jitter.getValue(d.round.now)), d.leader.getMinTimeout(d.round.now))
}

// quorumMonitor is a leader's view of its majority.
type quorumMonitor struct {
	// wasReached is unset for the first round trip of a term, whose duration may be unknown.
	wasReached, isLost, isHealthy             bool
	unreachedSince, lostSince, undelayedSince time.Time
}

// CheckFollowers runs on the leader. It returns when to call it again, or the zero time.
func (d *Detector) CheckFollowers() time.Time {
	d.pacer.adaptInterval(d.round.now)
	d.reviewSuspicion()
	d.updateQuorum()
	return d.sendDueKeepAlives()
}

func (d *Detector) updateQuorum() {
	quorum, now := &d.quorum, d.round.now
	isResponsive := func(member *peer) bool { return !member.link.timeout.checkExpiry(d.round) }
	isReached := d.isMajority(true, isResponsive)
	// A starved leader reads its followers' messages late, so their silence does not restart the time.
	isUndelayed := d.isMajority(!d.stalls.isDelayed(now), func(member *peer) bool { return member.flags&FlagDelayed == 0 })
	trackCondition(&quorum.undelayedSince, isUndelayed, now)
	quorum.isHealthy = isUndelayed && now.Sub(quorum.undelayedSince) >= minHealthyMajorityTime &&
		d.isMajority(!d.stalls.isDelayed(now), func(member *peer) bool { return member.flags&FlagDelayed == 0 && isResponsive(member) })
	trackCondition(&quorum.unreachedSince, quorum.wasReached && !isReached, now)
	quorum.isLost = !quorum.unreachedSince.IsZero() && now.Sub(quorum.unreachedSince) >= d.getPathStallAllowance()
	trackCondition(&quorum.lostSince, quorum.isLost, now)
	quorum.wasReached = quorum.wasReached || isReached
}

// getFollowerTimeout returns the shortest silence after which a leader does not count on a follower.
func (d *Detector) getFollowerTimeout() time.Duration {
	return getElectionCost(d.GetMajorityLatency())
}

// GetQuorumLossDuration returns for how long this leader has lacked a majority, or 0.
func (d *Detector) GetQuorumLossDuration() time.Duration {
	if !d.quorum.isLost {
		return 0
	}
	return d.round.now.Sub(d.quorum.lostSince)
}

// HasResponsiveMajority returns the result of the last CheckFollowers.
func (d *Detector) HasResponsiveMajority() bool {
	return d.quorum.wasReached && !d.quorum.isLost
}

// IsResponsive reports whether id is this leader, or a follower that is not silent.
func (d *Detector) IsResponsive(id ledger.NodeID) bool {
	if member := d.findPeer(id); member != nil {
		return !member.link.timeout.checkExpiry(d.round)
	}
	return id == d.options.NodeID
}

// getJitter returns the jitter of the leader or, on the leader, that of the median follower.
func (d *Detector) getJitter() time.Duration {
	if !d.isLeading() || len(d.peers) == 0 {
		return d.leader.link.jitter.getValue(d.round.now)
	}
	jitters := make([]time.Duration, 0, typicalPeerCount)
	for _, member := range d.peers {
		jitters = append(jitters, member.link.jitter.getValue(d.round.now))
	}
	slices.Sort(jitters)
	return jitters[len(jitters)/2]
}
