package consensus

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
)

func (r *Rejoiner) endLogPositionRound() {
	// A configuration change among the entries that this appends ends the query.
	if r.node.DrainReady(); r.logPositionQuery == nil {
		return
	}
	minVotePosition, complete := r.logPositionQuery.EndRound(r.getReport(0))
	if !complete {
		r.sendProbes(r.logPositionQuery.GetProbe())
		return
	}
	r.logPositionQuery = nil
	if minVotePosition.Compare(r.disk.metadata.MinVoteLogPosition) < 0 {
		r.node.options.Logger.Warn("lowering a minimum vote position that no disk holds", "min_vote_position", r.disk.metadata.MinVoteLogPosition.String(), "highest_log_end", minVotePosition.String())
		r.lowerMinVotePosition(minVotePosition)
	}
}

// queryLogPositions replaces a campaign on a node below its minimum vote position.
func (r *Rejoiner) queryLogPositions() {
	n := r.node
	if r.logPositionQuery == nil {
		voterIDs := n.membership.GetVoterIDs()
		if sets := r.disk.metadata.KnownMembership.GetVoterSets(); len(sets) > 0 {
			voterIDs = sets[0]
		}
		r.logPositionQuery = rejoin.NewLogPositionQuery(n.options.NodeID, voterIDs, r.disk.metadata.Certified, n.options.Random)
	}
	if probe, recipients := r.logPositionQuery.GetProbe(); len(recipients) > 0 {
		r.sendProbes(probe, recipients)
	} else {
		r.endLogPositionRound()
	}
}

func (r *Rejoiner) lowerMinVotePosition(minVotePosition cluster.LogPosition) {
	r.disk.metadata.MinVoteLogPosition = minVotePosition
	r.node.submitWrite(&logWrite{update: wal.Update{Metadata: r.disk.metadata.Encode()}})
	r.node.refreshState()
}
