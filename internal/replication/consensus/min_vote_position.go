package consensus

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
)

func (n *Node) isBelowMinVotePosition() bool {
	return n.lastPosition.Compare(n.metadata.MinVoteLogPosition) < 0
}

func (n *Node) endLogPositionRound() {
	// A handover among the entries that this appends ends the review.
	if n.DrainReady(); n.logPositionQuery == nil {
		return
	}
	minVotePosition, complete := n.logPositionQuery.EndRound(n.getReport(0))
	if !complete {
		n.sendProbes(n.logPositionQuery.GetProbe())
		return
	}
	n.logPositionQuery = nil
	if minVotePosition.Compare(n.metadata.MinVoteLogPosition) < 0 {
		n.options.Logger.Warn("lowering a minimum vote position that no disk holds", "floor", n.metadata.MinVoteLogPosition.String(), "highest_log_end", minVotePosition.String())
		n.lowerMinVotePosition(minVotePosition)
	}
}

// queryLogPositions replaces a campaign on a node below its minimum vote position.
func (n *Node) queryLogPositions() {
	if n.logPositionQuery == nil {
		voterIDs := n.membership.GetVoterIDs()
		if sets := n.metadata.KnownMembership.GetVoterSets(); len(sets) > 0 {
			voterIDs = sets[0]
		}
		n.logPositionQuery = rejoin.NewLogPositionQuery(n.options.NodeID, voterIDs, n.metadata.Certified, n.options.Random)
	}
	if probe, recipients := n.logPositionQuery.GetProbe(); len(recipients) > 0 {
		n.sendProbes(probe, recipients)
	} else {
		n.endLogPositionRound()
	}
}

func (n *Node) lowerMinVotePosition(minVotePosition cluster.LogPosition) {
	n.metadata.MinVoteLogPosition = minVotePosition
	n.submitWrite(&logWrite{update: wal.Update{Metadata: n.metadata.Encode()}})
	n.refreshState()
}
