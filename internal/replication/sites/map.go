// Package sites tells a leader which members share a site, and which member would commit fastest for the present clients.
//
// Each follower reports its label, if it has one, and its round trips to the others. Nothing here is replicated or durable.
//
// Invariant: no result affects safety. Each one only selects a relay, a successor, the order of campaigns, or the target of a leadership transfer.
//
// The types belong to the replica's loop and read no clock.
package sites

import (
	"cmp"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// reportInterval is the shortest time between two reports. Each travels with a message that is sent anyway.
	reportInterval = time.Second
	// Two followers without labels share a site if the leader is minDistanceRatio times further from them than they are from each other.
	minDistanceRatio = 4
	// A peer is unreachable once a message to it has been unacknowledged for minCutDuration longer than two round trips.
	minCutDuration = time.Second
)

// Options describes this node.
type Options struct {
	NodeID ledger.NodeID
	cluster.Placement
	// GetLinkEstimate describes the link to a peer.
	GetLinkEstimate func(ledger.NodeID) linkmeter.Estimate
	// IsConnected reports whether this node has a connection to a peer.
	IsConnected func(ledger.NodeID) bool
}

// Map holds the last report of each member.
type Map struct {
	options Options
	reports map[ledger.NodeID]Report
	// reportedTerm and reportedAt describe this node's last report.
	reportedTerm ledger.Term
	reportedAt   time.Time
}

// NewMap returns a Map that knows only this node's placement.
func NewMap(options Options) *Map {
	return &Map{options: options, reports: map[ledger.NodeID]Report{options.NodeID: {Placement: options.Placement}}}
}

// UpdateOwnReport measures this node's round trips, and reports whether it did: at the start of a term, and then once per reportInterval.
func (m *Map) UpdateOwnReport(membership *ledger.Membership, term ledger.Term, now time.Time) bool {
	if term == m.reportedTerm && now.Sub(m.reportedAt) < reportInterval {
		return false
	}
	report := Report{Placement: m.options.Placement}
	for _, member := range membership.Nodes {
		if member.ID == m.options.NodeID || !m.IsReachable(member.ID) {
			continue
		}
		if link := m.options.GetLinkEstimate(member.ID); link.MinRoundTrip > 0 {
			report.RoundTrips = append(report.RoundTrips, RoundTrip{member.ID, link.MinRoundTrip, link.RoundTrip})
		}
	}
	m.reports[m.options.NodeID], m.reportedTerm, m.reportedAt = report, term, now
	return true
}

// IsReachable reports whether this node's link to a peer works in both directions, as far as its traffic shows.
func (m *Map) IsReachable(peerID ledger.NodeID) bool {
	link := m.options.GetLinkEstimate(peerID)
	return m.options.IsConnected(peerID) && link.ControlDelay < 2*link.RoundTrip+minCutDuration
}

// LacksMajority reports whether the reports show that candidateID reaches fewer than majority of voters, itself included.
// A link counts unless one of its ends omits it from a report. Release 0.2.0 sends no report.
func (m *Map) LacksMajority(candidateID ledger.NodeID, voters []Voter, majority int) bool {
	omitsLink := func(from, to ledger.NodeID) bool {
		return from != to && len(m.reports[from].RoundTrips) > 0 && m.reports[from].getRoundTrip(to).Minimum == 0
	}
	reachedCount := 0
	for _, voter := range voters {
		if !omitsLink(candidateID, voter.ID) && !omitsLink(voter.ID, candidateID) {
			reachedCount++
		}
	}
	return reachedCount < min(majority, len(voters))
}

// SetReport replaces the report of a peer.
func (m *Map) SetReport(peerID ledger.NodeID, report Report) {
	m.reports[peerID] = report
}

// GetReport returns the zero Report for a member that has sent none.
func (m *Map) GetReport(id ledger.NodeID) Report {
	return m.reports[id]
}

// getRoundTrip returns the shorter measurements of the two members, and reports whether either has any.
func (m *Map) getRoundTrip(first, second ledger.NodeID) (_ RoundTrip, isKnown bool) {
	forward, backward := m.reports[first].getRoundTrip(second), m.reports[second].getRoundTrip(first)
	forward, backward = cmp.Or(forward, backward), cmp.Or(backward, forward)
	return RoundTrip{Minimum: min(forward.Minimum, backward.Minimum), Current: min(forward.Current, backward.Current)}, forward.Minimum > 0 || first == second
}

// IsRemote reports whether a peer is known to be in another site than this node.
func (m *Map) IsRemote(peerID ledger.NodeID) bool {
	roundTrip, _ := m.getRoundTrip(m.options.NodeID, peerID)
	return cluster.IsRemote(m.options.Site, m.reports[peerID].Site, roundTrip.Minimum)
}

// SharesLink reports whether two peers are in one site, and this node in another.
func (m *Map) SharesLink(first, second ledger.NodeID) bool {
	if !m.IsRemote(first) || !m.IsRemote(second) {
		return false
	}
	if firstSite, secondSite := m.reports[first].Site, m.reports[second].Site; firstSite != "" && secondSite != "" {
		return firstSite == secondSite
	}
	between, isKnown := m.getRoundTrip(first, second)
	toFirst, _ := m.getRoundTrip(m.options.NodeID, first)
	toSecond, _ := m.getRoundTrip(m.options.NodeID, second)
	distance := min(toFirst.Minimum, toSecond.Minimum)
	// Followers exchange few samples, so their minimum can long outlast a change of the path.
	return isKnown && minDistanceRatio*between.Minimum <= distance && between.Current <= distance-distance/minDistanceRatio
}
