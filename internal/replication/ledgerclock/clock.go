// Package ledgerclock derives the time of new records from the wall clocks of a
// majority of the voters. Record times never decrease, so one time in the future
// would otherwise stay in every later record.
//
// Invariant: the time exceeds the clocks of a majority by at most Tolerance. A
// reading is a lower bound of its clock, because message delays only make it older.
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
)

// reading is a peer's wall clock, received at a local monotonic time.
type reading struct {
	wallTime   ledger.Timestamp
	receivedAt time.Time
}

// peerClock keeps the least delayed recent reading, and the newest one to succeed it.
type peerClock struct {
	highest, newest reading
}

// Clock belongs to the replica's loop.
type Clock struct {
	nodeID   ledger.NodeID
	now      time.Time
	wallTime ledger.Timestamp
	peers    map[ledger.NodeID]peerClock
}

// New returns the Clock of a node.
func New(nodeID ledger.NodeID) *Clock {
	return &Clock{nodeID: nodeID, peers: map[ledger.NodeID]peerClock{}}
}

// SetLocalTime starts a round of the loop. now is monotonic; wallTime may jump.
func (c *Clock) SetLocalTime(now time.Time, wallTime ledger.Timestamp) {
	c.now, c.wallTime = now, wallTime
}

// GetLocalTime returns the wall time of the last SetLocalTime.
func (c *Clock) GetLocalTime() ledger.Timestamp {
	return c.wallTime
}

// AddReading records the time that a peer's message carried.
func (c *Clock) AddReading(peerID ledger.NodeID, wallTime ledger.Timestamp) {
	peer := c.peers[peerID]
	peer.newest = reading{wallTime: wallTime, receivedAt: c.now}
	if highest, isValid := c.extrapolateReading(peer.highest); !isValid || wallTime >= highest {
		peer.highest = peer.newest
	}
	c.peers[peerID] = peer
}

// DiscardReadings forgets all peers. A leader's messages carry the majority's time and
// a follower's its own, so the readings of one term must not count in the next.
func (c *Clock) DiscardReadings() {
	clear(c.peers)
}

func (c *Clock) extrapolateReading(r reading) (_ ledger.Timestamp, isValid bool) {
	age := c.now.Sub(r.receivedAt)
	return r.wallTime + ledger.Timestamp(age.Microseconds()), !r.receivedAt.IsZero() && age <= readingLifetime
}

// GetPeerTime returns the present value of a peer's readings, if it has a recent one.
func (c *Clock) GetPeerTime(peerID ledger.NodeID) (_ ledger.Timestamp, isKnown bool) {
	peer := c.peers[peerID]
	if highest, isValid := c.extrapolateReading(peer.highest); isValid {
		return highest, true
	}
	return c.extrapolateReading(peer.newest)
}

// GetMajorityTime returns the latest time that the clocks of a majority of the voters
// have reached, or the local time if that is within Tolerance of it.
func (c *Clock) GetMajorityTime(membership *ledger.Membership) (_ ledger.Timestamp, isKnown bool) {
	times, voterCount := make([]ledger.Timestamp, 0, 16), 0
	for index := range membership.Nodes {
		member := &membership.Nodes[index]
		if member.IsLearner {
			continue
		}
		voterCount++
		if member.ID == c.nodeID {
			times = append(times, c.wallTime)
		} else if peerTime, isKnown := c.GetPeerTime(member.ID); isKnown {
			times = append(times, peerTime)
		}
	}
	index := len(times) - cluster.GetMajority(voterCount)
	if index < 0 {
		return 0, false
	}
	slices.Sort(times)
	if c.wallTime.Subtract(times[index]).Abs() <= Tolerance {
		return c.wallTime, true
	}
	return times[index], true
}
