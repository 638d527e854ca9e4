package rejoin

import (
	"maps"
	"math/rand/v2"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// LogPositionQuery finds out whether any disk still holds a node's minimum vote position. A minimum vote position may
// be an uncommitted entry, and if its only holder loses its disk, the nodes that
// adopted it could never elect a leader. It performs no I/O.
//
// Invariant: while only a minority of disks lacks data, every committed entry is
// in some log, so the highest end of all logs at one instant is a valid minimum vote position.
type LogPositionQuery struct {
	peerIDs []ledger.NodeID
	// excludesOwnLog is set if this node is not one of the voters under review.
	excludesOwnLog bool
	random         *rand.Rand
	probe          Probe
	reports        map[ledger.NodeID]Report
	// previousReports all arrived before the current probe was created.
	previousReports map[ledger.NodeID]Report
}

// NewLogPositionQuery starts the review of nodeID, which need not be among voterIDs.
// Its probes register incarnation with every peer, so no leader counts a
// forgotten acknowledgement after the first round.
//
// During a membership change, voterIDs is the smaller set. Every majority of
// either set has more members in it than may lose their disks, and only its
// members can be elected whether or not the handover commits.
func NewLogPositionQuery(nodeID ledger.NodeID, voterIDs []ledger.NodeID, incarnation Incarnation, random *rand.Rand) *LogPositionQuery {
	voters := newVoterSet(voterIDs, nodeID)
	return &LogPositionQuery{
		peerIDs:        voters.peerIDs,
		excludesOwnLog: !voters.hasSelf,
		random:         random,
		probe:          Probe{Nonce: random.Uint64(), Incarnation: incarnation},
		reports:        map[ledger.NodeID]Report{},
	}
}

// GetProbe returns the current probe and the peers that have not answered it.
func (r *LogPositionQuery) GetProbe() (Probe, []ledger.NodeID) {
	return r.probe, slices.DeleteFunc(slices.Clone(r.peerIDs), func(peerID ledger.NodeID) bool {
		_, found := r.reports[peerID]
		return found
	})
}

// AddReport records a peer's answer, and reports whether that ended a round.
func (r *LogPositionQuery) AddReport(peerID ledger.NodeID, report Report) (endsRound bool) {
	if report.Nonce == r.probe.Nonce {
		r.reports[peerID] = report
	}
	return len(r.reports) == len(r.peerIDs)
}

// EndRound returns the minimum vote position that the node needs, which is never above
// own.MinVoteLogPosition. A process loses no committed entry while it runs, so the reports
// describe one instant only if no peer has restarted since the previous round.
// Otherwise EndRound starts another round and returns false.
func (r *LogPositionQuery) EndRound(own Report) (minVotePosition cluster.LogPosition, complete bool) {
	if !maps.EqualFunc(r.previousReports, r.reports, func(previous, current Report) bool { return previous.StartID == current.StartID }) {
		r.probe.Nonce, r.previousReports, r.reports = r.random.Uint64(), r.reports, map[ledger.NodeID]Report{}
		return own.MinVoteLogPosition, false
	}
	reports, completeCount := slices.Collect(maps.Values(r.reports)), 0
	if !r.excludesOwnLog {
		reports = append(reports, own)
	}
	for _, report := range reports {
		if report.LogEnd.Compare(minVotePosition) > 0 {
			minVotePosition = report.LogEnd
		}
		if !report.IsKnownIncomplete() {
			completeCount++
		}
	}
	if completeCount < cluster.GetMajority(len(reports)) || minVotePosition.Compare(own.MinVoteLogPosition) > 0 {
		return own.MinVoteLogPosition, true
	}
	return minVotePosition, true
}
