package rejoin

import (
	"fmt"
	"maps"
	"math/rand/v2"

	"hubbard.example/ledgerkv/internal/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// Poll is the state of a node that asks its peers what it may have promised.
// The first phase learns its highest incarnation; the second registers a higher
// one and collects terms and log positions. It performs no I/O.
type Poll struct {
	nodeID  ledger.NodeID
	peerIDs []ledger.NodeID
	random  *rand.Rand
	// metadata is the node's own. The poll merges incarnations into it.
	metadata *Metadata
	probe    Probe
	reports  map[ledger.NodeID]Report
	// previousReports all arrived before the current probe was created.
	previousReports map[ledger.NodeID]Report
}

// NewPoll starts the first phase.
func NewPoll(nodeID ledger.NodeID, peerIDs []ledger.NodeID, metadata *Metadata, random *rand.Rand) *Poll {
	poll := &Poll{nodeID: nodeID, peerIDs: peerIDs, random: random, metadata: metadata}
	poll.startRound(0)
	return poll
}

func (p *Poll) startRound(incarnation Incarnation) {
	p.probe = Probe{Nonce: p.random.Uint64(), Incarnation: incarnation}
	p.previousReports, p.reports = p.reports, map[ledger.NodeID]Report{}
}

// GetProbe returns the current probe and the peers that should receive it. A
// peer that is polling is asked again, since it may have finished.
func (p *Poll) GetProbe() (Probe, []ledger.NodeID) {
	var recipients []ledger.NodeID
	for _, peerID := range p.peerIDs {
		if report, found := p.reports[peerID]; !found || report.Polling {
			recipients = append(recipients, peerID)
		}
	}
	return p.probe, recipients
}

// AddReport records a peer's answer to the current probe.
func (p *Poll) AddReport(peerID ledger.NodeID, report Report) {
	if report.Nonce == p.probe.Nonce {
		p.reports[peerID] = report
		p.metadata.Incarnations.Merge(report.Incarnations)
	}
}

// Advance moves to the second phase when the reports suffice, and reports
// whether that phase is complete. force is the operator's override: it accepts
// whatever reports have arrived.
func (p *Poll) Advance(own Report, force bool) (complete bool) {
	known := p.metadata.Incarnations
	// A peer that lost its disk after it answered has forgotten the registration.
	maps.DeleteFunc(p.reports, func(peerID ledger.NodeID, report Report) bool {
		return !report.Polling && report.Incarnations[peerID] < known[peerID]
	})
	if !force && !p.hasQuorum(own) {
		return false
	}
	if !force && !p.hasCurrentQuorum() && !p.areReportsSimultaneous() {
		p.startRound(p.probe.Incarnation)
		return false
	}
	if p.probe.Incarnation != 0 && p.probe.Incarnation == known[p.nodeID] {
		return true
	}
	known[p.nodeID]++
	p.startRound(known[p.nodeID])
	return len(p.peerIDs) == 0 && p.Advance(own, force)
}

// getToleratedCount returns the number of disks whose loss no majority depends on.
func (p *Poll) getToleratedCount() int {
	memberCount := len(p.peerIDs) + 1
	return memberCount - cluster.GetMajority(memberCount)
}

// hasQuorum reports whether every majority that this node belonged to has a
// member among the reports that still holds what the majority decided.
func (p *Poll) hasQuorum(own Report) bool {
	if p.hasCurrentQuorum() {
		return true
	}
	if len(p.reports) < len(p.peerIDs) {
		return false
	}
	newCount, lostCount := p.countEmptyDisks(own)
	if term, _ := p.GetResult(own); term == ledger.GenesisID.Term && lostCount == 0 {
		// First start. A node that joined before and now lacks its disk forbids it.
		return true
	}
	return newCount+lostCount <= p.getToleratedCount()
}

// hasCurrentQuorum reports whether the peers that are not polling suffice.
func (p *Poll) hasCurrentQuorum() bool {
	return p.countCurrentReports() > p.getToleratedCount()
}

// areReportsSimultaneous reports whether every polling peer has run since the
// previous round. Their reports then describe the disks at one instant, at which
// only a minority is outdated. Otherwise each could follow a separate loss.
func (p *Poll) areReportsSimultaneous() bool {
	for peerID, report := range p.reports {
		if previous, found := p.previousReports[peerID]; report.Polling && (!found || previous.StartID != report.StartID) {
			return false
		}
	}
	return true
}

func (p *Poll) countCurrentReports() (count int) {
	for _, report := range p.reports {
		if !report.Polling {
			count++
		}
	}
	return count
}

func (p *Poll) countEmptyDisks(own Report) (newCount, lostCount int) {
	var counts [DiskIntact + 1]int
	counts[own.Disk]++
	for _, report := range p.reports {
		counts[report.Disk]++
	}
	return counts[DiskNew], counts[DiskLost]
}

// GetResult returns the term in which the node must not vote, and its floor.
func (p *Poll) GetResult(own Report) (ledger.Term, cluster.LogPosition) {
	term, floor := own.Term, own.Floor
	for _, report := range p.reports {
		term = max(term, report.Term)
		if report.Floor.Compare(floor) > 0 {
			floor = report.Floor
		}
	}
	return term, floor
}

// DescribeWait says whom the poll waits for.
func (p *Poll) DescribeWait(own Report) string {
	var silent []ledger.NodeID
	for _, peerID := range p.peerIDs {
		if _, found := p.reports[peerID]; !found {
			silent = append(silent, peerID)
		}
	}
	if len(silent) > 0 {
		return fmt.Sprintf("cannot prove that its disk is current; waiting for nodes %v (needs an answer from every peer, or from %d that are not recovering; has %d)",
			silent, p.getToleratedCount()+1, p.countCurrentReports())
	}
	newCount, lostCount := p.countEmptyDisks(own)
	return fmt.Sprintf("%d of %d nodes have an empty, outdated or damaged disk, so committed writes may be missing; restore the data directories, or see `ledgerkv force-rejoin --help`",
		newCount+lostCount, len(p.peerIDs)+1)
}
