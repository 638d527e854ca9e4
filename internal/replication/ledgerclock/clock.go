// Package ledgerclock derives the time of new records from the wall clocks of a
// majority of the voters. Record times never decrease, so one time in the future
// would otherwise stay in every later record.
//
// Invariant: the time exceeds the clocks of a majority by at most Tolerance, and the drift of the
// monotonic clock while too few right clocks answer. A reading is a lower bound of its clock, because message delays only make it older.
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
	boundsLifetime         = time.Minute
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
	agreed     reading
	recordTime ledger.Timestamp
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
	if bounds, found := c.bounds[peerID]; found && c.now.Sub(bounds.At) <= boundsLifetime {
		earliest := reading{bounds.Earliest, bounds.At}.extrapolateTo(c.now)
		c.AddReading(peerID, min(max(c.wallTime, earliest), earliest+ledger.Timestamp(bounds.Width.Microseconds())))
	}
}

// DiscardReadings forgets all peers. A leader's messages carry the majority's time and
// a follower's its own, so the readings of one term must not count in the next.
func (c *Clock) DiscardReadings() {
	clear(c.peers)
}

// SetRecordTime takes the time of the newest record, which no right clock is behind.
func (c *Clock) SetRecordTime(recordTime ledger.Timestamp) {
	c.recordTime = recordTime
}

// AddLeaderReading is AddReading for the majority's time, as the leader has stated it.
func (c *Clock) AddLeaderReading(leaderID ledger.NodeID, majorityTime ledger.Timestamp) {
	c.AddReading(leaderID, majorityTime)
	agreedTime, _ := c.GetPeerTime(leaderID)
	c.agreed = reading{agreedTime, c.now}
}

// GetPeerTime returns the present value of a peer's readings, if it has a recent one.
func (c *Clock) GetPeerTime(peerID ledger.NodeID) (_ ledger.Timestamp, isKnown bool) {
	peer := c.peers[peerID]
	if peer == nil || c.now.Sub(peer.newest.receivedAt) > readingLifetime {
		return 0, false
	}
	peerTime := peer.getHighestTime(c.now)
	if c.agreed.receivedAt.IsZero() {
		return peerTime, true
	}
	// The peer's clock may have been corrected since an earlier reading, so only a current one can lead beyond the agreed time.
	peerTime = min(peerTime, c.agreed.extrapolateTo(c.now))
	if peer.isCurrent(c.now) {
		peerTime = max(peerTime, peer.newest.extrapolateTo(c.now))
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
			if peer := c.peers[member.ID]; peer.observedTime < peer.settledAt && peer.isCurrent(c.now) {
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
	if possibleMedian, _ := c.estimateMedian(possibleTimes, majority); possibleMedian.Subtract(median) > Tolerance {
		return 0, false
	}
	if isAgreed {
		c.agreed = reading{median, c.now}
	}
	if c.wallTime.Subtract(median).Abs() <= Tolerance {
		return c.wallTime, true
	}
	return median, true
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
		return min(max(c.agreed.extrapolateTo(c.now), earliest), latest), false
	}
	index := slices.IndexFunc(candidates, func(candidate ledger.Timestamp) bool { return c.recordTime.Subtract(candidate) <= Tolerance })
	return candidates[max(index, 0)], false
}
