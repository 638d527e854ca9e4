package consensus

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
)

func (n *Node) isBelowFloor() bool {
	return n.lastPosition.Compare(n.metadata.Floor) < 0
}

func (n *Node) endReviewRound() {
	// A handover among the entries that this appends ends the review.
	if n.Flush(); n.floorReview == nil {
		return
	}
	floor, complete := n.floorReview.EndRound(n.getReport(0))
	if !complete {
		n.sendProbes(n.floorReview.GetProbe())
		return
	}
	n.floorReview = nil
	if floor.Compare(n.metadata.Floor) < 0 {
		n.options.Logger.Warn("lowering a floor that no disk holds", "floor", n.metadata.Floor.String(), "highest_log_end", floor.String())
		n.lowerFloor(floor)
	}
}

// reviewFloor replaces a campaign on a node below its floor.
func (n *Node) reviewFloor() {
	if n.floorReview == nil {
		voterIDs := n.membership.GetVoterIDs()
		if sets := n.metadata.Roster.GetVoterSets(); len(sets) > 0 {
			voterIDs = sets[0]
		}
		n.floorReview = rejoin.NewFloorReview(n.options.NodeID, voterIDs, n.metadata.Certified, n.options.Random)
	}
	if probe, recipients := n.floorReview.GetProbe(); len(recipients) > 0 {
		n.sendProbes(probe, recipients)
	} else {
		n.endReviewRound()
	}
}

func (n *Node) lowerFloor(floor cluster.LogPosition) {
	n.metadata.Floor = floor
	n.submitWrite(&logWrite{update: wal.Update{Metadata: n.metadata.Encode()}})
	n.refreshState()
}
