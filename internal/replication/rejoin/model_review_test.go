package rejoin

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// modelReviewReport is the part of a Report that a LogPositionQuery reads.
type modelReviewReport struct {
	received, isIncomplete bool
	startID, logEndTerm    uint8
}

type modelReview struct {
	reports [maxModelNodes]modelReviewReport
	// previousStartIDs is valid if hasEndedRound is set.
	previousStartIDs [maxModelNodes]uint8
	hasEndedRound    bool
}

func (n *modelNode) isBelowMinVotePosition() bool { return n.log.getLastTerm() < n.minVoteTerm }

// countsAsOutdated applies the fault model that a review needs: a lost disk
// counts until its node has caught up, not only until its recovery query completes.
func (n *modelNode) countsAsOutdated() bool {
	return n.outdated || n.hasLostDisk && n.isBelowMinVotePosition()
}

func (n *modelNode) getReviewReport() Report {
	return Report{StartID: uint64(n.startID), LogEnd: getTermPosition(n.log.getLastTerm()), Metadata: Metadata{
		Disk: n.disk, MinVoteLogPosition: getTermPosition(max(n.minVoteTerm, n.log.getLastTerm())), MinVoteCoversLoss: n.minVoteCoversLoss,
	}}
}

func getTermPosition(term uint8) cluster.LogPosition {
	return cluster.LogPosition{Term: ledger.Term(term)}
}

// loadReview rebuilds the production LogPositionQuery of a node. Its nonce is 0.
func (m *model) loadReview(stored *modelReview, index int) *LogPositionQuery {
	review := &LogPositionQuery{random: m.random, reports: map[ledger.NodeID]Report{}, previousReports: map[ledger.NodeID]Report{}}
	for peer := range m.nodeCount {
		if peer == index {
			continue
		}
		peerID, report := getNodeID(peer), stored.reports[peer]
		review.peerIDs = append(review.peerIDs, peerID)
		if stored.hasEndedRound {
			review.previousReports[peerID] = Report{StartID: uint64(stored.previousStartIDs[peer])}
		}
		if report.received {
			disk := DiskIntact
			if report.isIncomplete {
				disk = DiskLost
			}
			review.reports[peerID] = Report{StartID: uint64(report.startID), LogEnd: getTermPosition(report.logEndTerm), Metadata: Metadata{Disk: disk}}
		}
	}
	return review
}

func packReview(review *LogPositionQuery) (packed modelReview) {
	for peerID, report := range review.reports {
		packed.reports[peerID-1] = modelReviewReport{
			received: true, isIncomplete: report.IsKnownIncomplete(), startID: uint8(report.StartID), logEndTerm: uint8(report.LogEnd.Term),
		}
	}
	for peerID, report := range review.previousReports {
		packed.previousStartIDs[peerID-1], packed.hasEndedRound = uint8(report.StartID), true
	}
	return packed
}

// exchangeReviewProbe delivers a review's probe and its report. As in package
// consensus, a review starts below the minimum vote position and ends only when it completes.
func (m *model) exchangeReviewProbe(s *modelState, index, peer int) bool {
	node := &s.nodes[index]
	if node.role == roleRecovering || node.review.reports[peer].received || node.review == (modelReview{}) && !node.isBelowMinVotePosition() {
		return false
	}
	if next := slices.IndexFunc(m.reviewOrder, func(peer int) bool { return !node.review.reports[peer].received }); next >= 0 && m.reviewOrder[next] != peer {
		return false
	}
	if !m.deliverProbe(s, index, peer, node.known[index]) {
		return true
	}
	review, report := m.loadReview(&node.review, index), s.nodes[peer].getReviewReport()
	if m.removedRule == ruleReviewLogEnds {
		report.LogEnd = cluster.LogPosition{}
	}
	if review.AddReport(getNodeID(peer), report) {
		if m.removedRule == ruleReviewSimultaneous {
			review.previousReports = review.reports
		}
		if minVotePosition, complete := review.EndRound(node.getReviewReport()); complete {
			node.minVoteTerm, node.review = min(node.minVoteTerm, uint8(minVotePosition.Term)), modelReview{}
			return true
		}
	}
	node.review = packReview(review)
	return true
}
