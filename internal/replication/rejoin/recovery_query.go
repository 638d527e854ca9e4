package rejoin

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// RecoveryQuery is the state of a node that asks its peers what it may have promised.
// The first phase learns its highest incarnation; the second registers a higher
// one and collects terms and log positions. It performs no I/O.
type RecoveryQuery struct {
	nodeID ledger.NodeID
	// peerIDs are the other members of the genesis record. A known membership replaces them.
	peerIDs []ledger.NodeID
	random  *rand.Rand
	// metadata is the node's own. The recovery query merges incarnations into it.
	metadata *Metadata
	probe    Probe
	reports  map[ledger.NodeID]Report
	// previousReports all arrived before the current probe was created.
	previousReports map[ledger.NodeID]Report
	isDiskConfirmed bool
}

// NewRecoveryQuery starts the first phase.
func NewRecoveryQuery(nodeID ledger.NodeID, peerIDs []ledger.NodeID, metadata *Metadata, random *rand.Rand) *RecoveryQuery {
	query := &RecoveryQuery{nodeID: nodeID, peerIDs: peerIDs, random: random, metadata: metadata}
	query.startRound(0)
	return query
}

func (p *RecoveryQuery) startRound(incarnation Incarnation) {
	p.probe = Probe{Nonce: p.random.Uint64(), Incarnation: incarnation}
	p.previousReports, p.reports = p.reports, map[ledger.NodeID]Report{}
}

// ConfirmDisk takes an operator's statement that the disk holds every promise of
// this node. The node then counts towards its own quorum.
func (p *RecoveryQuery) ConfirmDisk() {
	p.isDiskConfirmed = true
}

// IsDiskConfirmed reports whether ConfirmDisk was called.
func (p *RecoveryQuery) IsDiskConfirmed() bool {
	return p.isDiskConfirmed
}

// GetProbe returns the current probe and the peers that should receive it. A
// peer that is recovering is asked again, since it may have finished.
func (p *RecoveryQuery) GetProbe() (Probe, []ledger.NodeID) {
	var recipients []ledger.NodeID
	for _, peerID := range p.getPeerIDs() {
		if report, found := p.reports[peerID]; !found || report.Recovering {
			recipients = append(recipients, peerID)
		}
	}
	return p.probe, recipients
}

// AddReport records a peer's answer to the current probe.
func (p *RecoveryQuery) AddReport(peerID ledger.NodeID, report Report) {
	if report.Nonce == p.probe.Nonce {
		p.reports[peerID] = report
		p.metadata.Incarnations.Merge(report.Incarnations)
	}
}

// Advance moves to the second phase when the reports suffice, and reports
// whether that phase is complete. force is the operator's override: it accepts
// whatever reports have arrived.
func (p *RecoveryQuery) Advance(own Report, force bool) (complete bool) {
	known := p.metadata.Incarnations
	// A peer that lost its disk after it answered has forgotten the registration.
	maps.DeleteFunc(p.reports, func(peerID ledger.NodeID, report Report) bool {
		return !report.Recovering && report.Incarnations[peerID] < known[peerID]
	})
	voterSets := p.getVoterSets()
	if !force && slices.ContainsFunc(voterSets, func(voters voterSet) bool { return !p.hasQuorum(voters, own) }) {
		return false
	}
	needsAllPeers := slices.ContainsFunc(voterSets, func(voters voterSet) bool { return !p.hasCurrentQuorum(voters) })
	if !force && needsAllPeers && !p.areReportsSimultaneous() {
		p.startRound(p.probe.Incarnation)
		return false
	}
	if p.probe.Incarnation != 0 && p.probe.Incarnation == known[p.nodeID] {
		return true
	}
	known[p.nodeID]++
	p.startRound(known[p.nodeID])
	return len(p.getPeerIDs()) == 0 && p.Advance(own, force)
}

// getVoterSets returns the voter sets that each need a quorum, the largest last.
func (p *RecoveryQuery) getVoterSets() (voterSets []voterSet) {
	if p.metadata.KnownMembership.Current == nil {
		return []voterSet{{peerIDs: p.peerIDs, hasSelf: true}}
	}
	for _, voterIDs := range p.metadata.KnownMembership.GetVoterSets() {
		voterSets = append(voterSets, newVoterSet(voterIDs, p.nodeID))
	}
	return voterSets
}

func (p *RecoveryQuery) getPeerIDs() []ledger.NodeID {
	voterSets := p.getVoterSets()
	return voterSets[len(voterSets)-1].peerIDs
}

// hasQuorum reports whether every majority of voters that this node belonged to
// has a member among the reports that still holds what the majority decided.
func (p *RecoveryQuery) hasQuorum(voters voterSet, own Report) bool {
	if p.hasCurrentQuorum(voters) {
		return true
	}
	if len(p.getSilentPeerIDs(voters)) > 0 {
		return false
	}
	newCount, lostCount := p.countEmptyDisks(voters, own)
	if term, _ := p.GetResult(own); term == ledger.GenesisID.Term && lostCount == 0 && p.metadata.KnownMembership.Current == nil {
		// First start. A node that joined before and now lacks its disk forbids it.
		return true
	}
	return newCount+lostCount <= voters.getToleratedCount()
}

// hasCurrentQuorum reports whether the peers that are not recovering suffice.
func (p *RecoveryQuery) hasCurrentQuorum(voters voterSet) bool {
	return p.countCurrentVoters(voters) >= p.getQuorumSize(voters)
}

func (p *RecoveryQuery) getQuorumSize(voters voterSet) int {
	if p.isDiskConfirmed && voters.hasSelf {
		// Nothing was forgotten, but a majority must still store the new incarnation for a later query to find.
		return cluster.GetMajority(voters.getVoterCount()) - 1
	}
	return voters.getQuorumSize()
}

func (p *RecoveryQuery) getSilentPeerIDs(voters voterSet) (silent []ledger.NodeID) {
	for _, peerID := range voters.peerIDs {
		if _, found := p.reports[peerID]; !found {
			silent = append(silent, peerID)
		}
	}
	return silent
}

// areReportsSimultaneous reports whether every recovering peer has run since the
// previous round. Their reports then describe the disks at one instant, at which
// only a minority is outdated. Otherwise each could follow a separate loss.
func (p *RecoveryQuery) areReportsSimultaneous() bool {
	for peerID, report := range p.reports {
		if previous, found := p.previousReports[peerID]; report.Recovering && (!found || previous.StartID != report.StartID) {
			return false
		}
	}
	return true
}

func (p *RecoveryQuery) countCurrentVoters(voters voterSet) (count int) {
	for _, peerID := range voters.peerIDs {
		if report, found := p.reports[peerID]; found && !report.Recovering {
			count++
		}
	}
	return count
}

// countEmptyDisks requires a report from every peer.
func (p *RecoveryQuery) countEmptyDisks(voters voterSet, own Report) (newCount, lostCount int) {
	var counts [DiskIntact + 1]int
	if voters.hasSelf {
		counts[own.Disk]++
	}
	for _, peerID := range voters.peerIDs {
		counts[p.reports[peerID].Disk]++
	}
	return counts[DiskNew], counts[DiskLost]
}

// GetResult returns the term in which the node must not vote, and its minimum vote position.
func (p *RecoveryQuery) GetResult(own Report) (ledger.Term, cluster.LogPosition) {
	term, minVotePosition := own.Term, own.MinVoteLogPosition
	for _, report := range p.reports {
		term = max(term, report.Term)
		if report.MinVoteLogPosition.Compare(minVotePosition) > 0 {
			minVotePosition = report.MinVoteLogPosition
		}
	}
	return term, minVotePosition
}

// DescribeWait says whom the recovery query waits for.
func (p *RecoveryQuery) DescribeWait(own Report) string {
	voterSets := p.getVoterSets()
	voters := voterSets[max(slices.IndexFunc(voterSets, func(voters voterSet) bool { return !p.hasQuorum(voters, own) }), 0)]
	if silent := p.getSilentPeerIDs(voters); len(silent) > 0 {
		return fmt.Sprintf("cannot prove that its disk is current; waiting for nodes %v (needs an answer from every peer, or from %d that are not recovering; has %d); if they stay down, see `ledgerkv rejoin --help`",
			silent, p.getQuorumSize(voters), p.countCurrentVoters(voters))
	}
	newCount, lostCount := p.countEmptyDisks(voters, own)
	return fmt.Sprintf("%d of %d nodes have an empty, outdated or damaged disk, so committed writes may be missing; restore the data directories, or see `ledgerkv force-rejoin --help`",
		newCount+lostCount, voters.getVoterCount())
}
