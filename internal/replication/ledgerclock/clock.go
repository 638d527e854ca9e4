// Package ledgerclock derives the time of new records from the wall clocks of a
// majority of the voters. Record times never decrease, so one time in the future
// would otherwise stay in every later record.
//
// Invariant: while a majority of the clocks is right, the time is at most Tolerance ahead, apart from the drift of the
// monotonic clock while too few right clocks answer. Errors at different times must never add up to a majority, so only
// current readings move the agreed time; an older one can at most support it. A reading is a lower bound of its clock,
// because message delays only make it older. The time is therefore unknown, not early, while further readings can decide it.
// It can be early only by a lasting delay, or on a restarted node that has learned no time, or only a delayed one.
package ledgerclock

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// Tolerance is how far the local clock may differ from the majority's and still
	// give the time. It is preferred because no message delay affects it.
	Tolerance = 250 * time.Millisecond
	// readingLifetime bounds the extrapolation of a peer's reading by monotonic time.
	readingLifetime = 5 * time.Second
	// currentReadingLifetime is how long a reading can be evidence of a later time than the agreed one.
	currentReadingLifetime = time.Second
	// Bounds are renewed every second. After currentBoundsLifetime they only support the agreed time, until boundsLifetime.
	currentBoundsLifetime, boundsLifetime = 2 * time.Second, time.Minute
	// maxUnconfirmedLead is how far matching clocks may move the agreed time ahead at once. It exceeds the usual
	// link delays, because the end of a delay also moves that time ahead, and should not make writes wait.
	maxUnconfirmedLead = 5 * time.Second
)

// Bounds is a coarse reading of a peer whose messages carry none. At the local monotonic
// time At, its clock was from Earliest to Width later.
type Bounds struct {
	Earliest ledger.Timestamp
	Width    time.Duration
	At       time.Time
}

// Clock belongs to the replica's loop.
type Clock struct {
	nodeID   ledger.NodeID
	now      time.Time
	wallTime ledger.Timestamp
	peers    map[ledger.NodeID]*peerClock
	bounds   map[ledger.NodeID]Bounds
	// agreed is the last time that a majority's readings determined, in any term. The monotonic clock continues it.
	agreed reading
	// isProvisional is set while agreed is only the first estimate after a restart, which a later record refutes.
	isProvisional bool
	recordTime    ledger.Timestamp
	// pendingEstimate is the time that waits for the peers' confirmation, or zero.
	pendingEstimate reading
}

// New returns the Clock of a node.
func New(nodeID ledger.NodeID) *Clock {
	return &Clock{nodeID: nodeID, peers: map[ledger.NodeID]*peerClock{}, bounds: map[ledger.NodeID]Bounds{}}
}

// SetLocalTime starts a round of the loop. now is monotonic; wallTime may jump.
func (c *Clock) SetLocalTime(now time.Time, wallTime ledger.Timestamp) {
	// The monotonic clock stops while a machine is suspended, which makes all readings as old as the jump.
	if wallTime.Subtract(reading{c.wallTime, c.now}.extrapolateTo(now)) > Tolerance {
		for _, peer := range c.peers {
			peer.settledAt = peer.observedTime + settlingTime
		}
	}
	c.now, c.wallTime = now, wallTime
}

// GetLocalTime returns the wall time of the last SetLocalTime.
func (c *Clock) GetLocalTime() ledger.Timestamp {
	return c.wallTime
}

// AddReading records the time that a peer's message carried.
func (c *Clock) AddReading(peerID ledger.NodeID, wallTime ledger.Timestamp) {
	added := reading{wallTime: wallTime, receivedAt: c.now}
	if peer := c.peers[peerID]; peer != nil {
		peer.addReading(added)
	} else {
		c.peers[peerID] = newPeerClock(added)
	}
}

// SetBounds replaces the bounds that AddBoundedReading uses.
func (c *Clock) SetBounds(peerID ledger.NodeID, bounds Bounds) {
	c.bounds[peerID] = bounds
}

// AddBoundedReading takes a message without a reading. It records the time within the peer's
// bounds that is nearest to the local one, so the peer may count as up to their width too late.
func (c *Clock) AddBoundedReading(peerID ledger.NodeID) {
	bounds, found := c.bounds[peerID]
	age := c.now.Sub(bounds.At)
	if !found || age > boundsLifetime {
		return
	}
	earliest := reading{bounds.Earliest, bounds.At}.extrapolateTo(c.now)
	peerTime := min(max(c.wallTime, earliest), earliest+ledger.Timestamp(bounds.Width.Microseconds()))
	if age > currentBoundsLifetime {
		// The peer's clock may have been corrected since.
		if c.agreed.receivedAt.IsZero() {
			return
		}
		peerTime = c.agreed.extrapolateTo(c.now)
	}
	c.AddReading(peerID, peerTime)
}

// DiscardReadings forgets all peers. A leader's messages carry the majority's time and
// a follower's its own, so the readings of one term must not count in the next.
func (c *Clock) DiscardReadings() {
	clear(c.peers)
	c.pendingEstimate = reading{}
}

// SetRecordTime takes the time of the newest record, which no right clock is behind.
func (c *Clock) SetRecordTime(recordTime ledger.Timestamp) {
	c.recordTime = recordTime
	if c.isProvisional && recordTime.Subtract(c.agreed.extrapolateTo(c.now)) > Tolerance {
		c.agreed, c.isProvisional = reading{}, false
	}
}

// AddLeaderReading is AddReading for the majority's time, as the leader has stated it.
func (c *Clock) AddLeaderReading(leaderID ledger.NodeID, majorityTime ledger.Timestamp) {
	c.AddReading(leaderID, majorityTime)
	agreedTime, _ := c.GetPeerTime(leaderID)
	// The first heartbeats of a term may have waited, so they do not move the agreed time back.
	if peer := c.peers[leaderID]; c.agreed.receivedAt.IsZero() || agreedTime >= c.agreed.extrapolateTo(c.now) || peer.observedTime >= peer.settledAt {
		c.agreed, c.isProvisional = reading{agreedTime, c.now}, false
	}
}

// GetPeerTime returns the present value of a peer's readings, if it has a recent one.
func (c *Clock) GetPeerTime(peerID ledger.NodeID) (_ ledger.Timestamp, isKnown bool) {
	peer := c.peers[peerID]
	if peer == nil || c.now.Sub(peer.newest.receivedAt) > readingLifetime {
		return 0, false
	}
	// The peer's clock may have been corrected since an earlier reading, so only a current one can lead away from the agreed time.
	if c.agreed.receivedAt.IsZero() {
		return peer.newest.extrapolateTo(c.now), peer.isCurrent(c.now)
	}
	peerTime := peer.getHighestTime(c.now)
	peerTime = min(peerTime, c.agreed.extrapolateTo(c.now))
	switch {
	case peer.isCurrent(c.now):
		peerTime = max(peerTime, peer.newest.extrapolateTo(c.now))
	case peer.observedTime < peer.settledAt:
		return 0, false
	case !c.isProvisional:
		peerTime = c.agreed.extrapolateTo(c.now)
	}
	return peerTime, true
}

// GetMajorityTime returns the median of the voters' clocks, or the local time if that is within Tolerance of it.
// An earlier time than the local one is unknown until enough readings show that it does not come from delayed messages.
func (c *Clock) GetMajorityTime(membership *ledger.Membership) (_ ledger.Timestamp, isKnown bool) {
	// possibleTimes has the local time in place of each earlier one that further readings are about to settle.
	times, possibleTimes, voterCount := make([]ledger.Timestamp, 0, 16), make([]ledger.Timestamp, 0, 16), 0
	for index := range membership.Nodes {
		member := &membership.Nodes[index]
		if member.IsLearner {
			continue
		}
		voterCount++
		if member.ID == c.nodeID {
			times, possibleTimes = append(times, c.wallTime), append(possibleTimes, c.wallTime)
		} else if peerTime, isKnown := c.GetPeerTime(member.ID); isKnown {
			times = append(times, peerTime)
			peer := c.peers[member.ID]
			if peer.observedTime < peer.settledAt {
				peerTime = max(peerTime, c.wallTime)
			}
			possibleTimes = append(possibleTimes, peerTime)
		}
	}
	majority := cluster.GetMajority(voterCount)
	if len(times) < majority {
		return 0, false
	}
	median, isAgreed := c.estimateMedian(times, majority)
	hasAgreedTime, lead := !c.agreed.receivedAt.IsZero(), median.Subtract(c.agreed.extrapolateTo(c.now))
	// A reading that waited may be from a clock that has been corrected since. It then matches no other clock, unless by coincidence.
	isUnmatched := (!hasAgreedTime || lead > Tolerance) && countMatchingTimes(times, median) < majority
	// Even a current reading may be from a clock that was corrected just before another became wrong.
	isJump := hasAgreedTime && lead > maxUnconfirmedLead
	// Readings that waited for the end of one pause match each other, and no agreed time exposes them. They can be early although ahead of a slow local clock.
	isEarlyFirstTime := !hasAgreedTime && c.wallTime.Subtract(median).Abs() > Tolerance
	if (isUnmatched || isJump || isEarlyFirstTime) && !c.confirmEstimate(median, membership, isJump) {
		return 0, false
	}
	if possibleMedian, _ := c.estimateMedian(possibleTimes, majority); possibleMedian.Subtract(median) > Tolerance {
		return 0, false
	}
	c.pendingEstimate = reading{}
	if isAgreed || !hasAgreedTime || lead > 0 {
		c.agreed, c.isProvisional = reading{median, c.now}, !isAgreed && (c.isProvisional || !hasAgreedTime)
	}
	if c.wallTime.Subtract(median).Abs() <= Tolerance {
		return c.wallTime, true
	}
	return median, true
}

// confirmEstimate reports whether no voter's current reading can have waited since before estimate arose. Either its readings are continuous,
// or they have been observed for settlingTime since then. Jitter does not extend the latter wait; only a rise of estimate restarts it.
// That wait does not confirm a lower estimate, which may come from a reading that waited. One replaces pendingEstimate after a further settlingTime.
// With needsNewReadings, continuity does not suffice.
func (c *Clock) confirmEstimate(estimate ledger.Timestamp, membership *ledger.Membership, needsNewReadings bool) bool {
	checkCurrentVoters := func(predicate func(*peerClock) bool) bool {
		return !slices.ContainsFunc(membership.Nodes, func(member ledger.Node) bool {
			peer := c.peers[member.ID]
			return !member.IsLearner && peer != nil && peer.isCurrent(c.now) && !predicate(peer)
		})
	}
	hasFallen := c.pendingEstimate.extrapolateTo(c.now).Subtract(estimate) > Tolerance
	isExpired := hasFallen && checkCurrentVoters(func(peer *peerClock) bool { return peer.observedTime >= peer.estimateConfirmedAt+settlingTime })
	if c.pendingEstimate.receivedAt.IsZero() || isExpired || estimate.Subtract(c.pendingEstimate.extrapolateTo(c.now)) > Tolerance {
		c.pendingEstimate = reading{estimate, c.now}
		for _, peer := range c.peers {
			peer.estimateConfirmedAt = peer.observedTime + settlingTime
		}
	}
	return checkCurrentVoters(func(peer *peerClock) bool {
		return peer.isConfirmed(hasFallen) && (!needsNewReadings || peer.observedTime >= peer.estimateConfirmedAt)
	})
}

func countMatchingTimes(times []ledger.Timestamp, target ledger.Timestamp) (count int) {
	for _, candidate := range times {
		if candidate.Subtract(target).Abs() <= Tolerance {
			count++
		}
	}
	return count
}

// estimateMedian sorts times. A majority of them is at least earliest, and a majority is at most latest, so the right
// time is between the two. They differ only if a clock is wrong and a voter is silent; earlier knowledge then decides.
func (c *Clock) estimateMedian(times []ledger.Timestamp, majority int) (_ ledger.Timestamp, isAgreed bool) {
	slices.Sort(times)
	candidates := times[len(times)-majority : majority]
	earliest, latest := candidates[0], candidates[len(candidates)-1]
	if latest.Subtract(earliest) <= Tolerance {
		return earliest, true
	}
	if !c.agreed.receivedAt.IsZero() {
		latest = min(max(c.agreed.extrapolateTo(c.now), earliest), latest)
		if !c.isProvisional {
			return latest, false
		}
	}
	// A delayed reading of a right clock can be behind the records of this term, so the provisional time limits the result.
	index := slices.IndexFunc(candidates, func(candidate ledger.Timestamp) bool { return c.recordTime.Subtract(candidate) <= Tolerance })
	return min(candidates[max(index, 0)], latest), false
}
