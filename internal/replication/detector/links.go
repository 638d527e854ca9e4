package detector

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

// The transport measures every link. This file derives from that what the other parts of the detector need.
const (
	// Periodic messages to a peer are at least its control delay over messagesPerRoundTrip apart, up to idleInterval.
	// They would otherwise fill a slow link, and so sustain the delay that makes them look necessary.
	messagesPerRoundTrip = 4
	// Links between sites stall together, for example while a route changes. maxPathStall is how long a node that needs them holds its requests and
	// its leadership. A refusal would not help, since the clients' paths to the other sites stall too. It is below a terminal's attempt timeout.
	maxPathStall = 200 * time.Millisecond
)

// linkSummary describes the links that a majority needs.
type linkSummary struct {
	updatedAt time.Time
	// majorityRoundTrip is that of the nearest majority of connected voters, or 0.
	majorityRoundTrip time.Duration
	isMajorityDistant bool
}

// GetLinkEstimate describes the link to a peer at the start of the current round.
func (d *Detector) GetLinkEstimate(peerID ledger.NodeID) linkmeter.Estimate {
	return d.options.GetLinkEstimate(peerID, d.round.now)
}

// updateLinks copies the estimates at most once per minInterval.
func (d *Detector) updateLinks() {
	if d.round.now.Sub(d.links.updatedAt) < minInterval {
		return
	}
	roundTrips := make([]time.Duration, 0, typicalPeerCount)
	if d.isVoter {
		roundTrips = append(roundTrips, 0)
	}
	for _, member := range d.peers {
		if member.estimate = d.GetLinkEstimate(member.id); member.isVoter && d.IsConnected(member.id) {
			roundTrips = append(roundTrips, member.estimate.RoundTrip)
		}
	}
	if leader := d.findPeer(d.leaderID); leader != nil {
		d.leader.roundTrip = leader.estimate.RoundTrip
	}
	d.links = linkSummary{updatedAt: d.round.now, isMajorityDistant: !d.isMajority(true, func(member *peer) bool { return !member.estimate.IsDistant })}
	d.leader.link.isMajorityDistant = d.links.isMajorityDistant
	if slices.Sort(roundTrips); d.majority > 0 && len(roundTrips) >= d.majority {
		d.links.majorityRoundTrip = roundTrips[d.majority-1]
		d.subtractDrainedQueue(d.links.majorityRoundTrip)
	}
}

// getMinSpacing returns the shortest time between two periodic messages to the peer.
func (p *peer) getMinSpacing() time.Duration {
	return min(p.estimate.ControlDelay/messagesPerRoundTrip, idleInterval)
}

// GetMinHeartbeatSpacing returns the time that must lie between two heartbeats to a follower.
func (d *Detector) GetMinHeartbeatSpacing(peerID ledger.NodeID) time.Duration {
	if member := d.findPeer(peerID); member != nil && member.getMinSpacing() > MinHeartbeatInterval {
		return member.getMinSpacing()
	}
	return 0
}

// GetReportFor is GetReport for a message to peerID. A leader announces the interval of that link.
func (d *Detector) GetReportFor(peerID ledger.NodeID) Report {
	report := d.GetReport()
	if member := d.findPeer(peerID); member != nil && d.isLeading() {
		report.Interval = max(report.Interval, member.getMinSpacing())
	}
	return report
}

// GetMajorityLatency returns the commit latency, or else the round trip to the nearest majority, if that is longer.
// The latter also rises while nothing commits.
func (d *Detector) GetMajorityLatency() time.Duration {
	return max(d.commitLatency, d.links.majorityRoundTrip)
}

// getAnswerLatency returns the time that an answer of the leader, or else of a majority, is expected to take.
// The commit latency does not show the distance of a follower that is outside the fastest majority.
func (d *Detector) getAnswerLatency() time.Duration {
	if leader := d.findPeer(d.leaderID); leader != nil {
		return max(d.commitLatency, leader.estimate.RoundTrip)
	}
	return d.GetMajorityLatency()
}

// IsDistant reports whether the link to a peer leaves this node's site.
func (d *Detector) IsDistant(peerID ledger.NodeID) bool {
	member := d.findPeer(peerID)
	return member != nil && member.estimate.IsDistant
}

// IsMajorityDistant reports whether every majority with this node needs a link that leaves its site.
func (d *Detector) IsMajorityDistant() bool {
	return d.links.isMajorityDistant
}

// getPathStallAllowance returns how much longer a silent majority may only have stalled.
func (d *Detector) getPathStallAllowance() time.Duration {
	if d.links.isMajorityDistant {
		return maxPathStall
	}
	return 0
}
