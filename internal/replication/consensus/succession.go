package consensus

import (
	"cmp"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/ledger"
)

const (
	minTransferTimeout = 50 * time.Millisecond
	// A follower is current if it has applied what the foremost one had this many heartbeats ago.
	currentHeartbeatCount = 2

	// These reasons for a transfer are not slowness. After a request, the successor keeps the leadership for sites.RequestedLeaderHold.
	reasonRequest, reasonPlacement = "request", "placement"
)

// succession chooses the next leader, and transfers the leadership to it.
type succession struct {
	node *Node
	// successorID is named to the followers as the one that campaigns first. It is 0 if none responds.
	successorID ledger.NodeID
	// foremostIndexes holds the highest applied index of a follower at the last heartbeats, oldest first.
	foremostIndexes [currentHeartbeatCount]cluster.LogIndex

	slowness           detector.SlownessMonitor
	stalls             detector.StallMonitor
	saturation         detector.SaturationMonitor
	transferAbortAt    time.Time
	lastTransfereeID   ledger.NodeID
	lastTransferReason string
}

// updateSuccessor runs before each heartbeat.
func (s *succession) updateSuccessor() {
	if !s.node.state.Transferring {
		s.successorID = s.chooseSuccessor()
	}
	var foremostIndex cluster.LogIndex
	for _, contact := range s.node.leadership.followers {
		foremostIndex = max(foremostIndex, contact.appliedIndex)
	}
	copy(s.foremostIndexes[:], s.foremostIndexes[1:])
	s.foremostIndexes[currentHeartbeatCount-1] = foremostIndex
}

// chooseSuccessor returns the responsive voter that can serve soonest, or 0. Of equal ones it returns the best
// placed, and then the next in the cyclic order of node IDs, which after repeated failures has run longest.
func (s *succession) chooseSuccessor() (successorID ledger.NodeID) {
	n := s.node
	voterIDs := n.membership.GetVoterIDs()
	nextIndex := slices.Index(voterIDs, n.options.NodeID) + 1
	maxSilence := 2 * (n.detector.GetHeartbeatInterval() + n.detector.GetCommitLatency())
	isCandidate := func(id ledger.NodeID) bool {
		contact, found := n.leadership.followers[id]
		return found && n.detector.IsResponsive(id) && n.now.Sub(contact.at) <= maxSilence
	}
	// Without a current alternative, an excluded voter may be the only one that a transfer or an election can make the leader.
	omitsExcluded := slices.ContainsFunc(voterIDs, n.IsExcluded) && slices.ContainsFunc(s.getCurrentFollowerIDs(), func(id ledger.NodeID) bool {
		return isCandidate(id) && !n.IsExcluded(id) && id != s.lastTransfereeID
	})
	var bestScore cluster.LogIndex
	for offset := range voterIDs {
		id := voterIDs[(nextIndex+offset)%len(voterIDs)]
		if !isCandidate(id) || omitsExcluded && n.IsExcluded(id) {
			continue
		}
		contact := n.leadership.followers[id]
		const failedScore, delayedScore, minUsableScore = 1, 2, 3
		score := minUsableScore + min(contact.appliedIndex, s.foremostIndexes[0])
		if id == s.lastTransfereeID {
			score = failedScore
		} else if contact.report.Flags&detector.FlagDelayed != 0 {
			score = delayedScore
		}
		if score > bestScore || score == bestScore && n.planner.IsBetterSuccessor(id, successorID) {
			successorID, bestScore = id, score
		}
	}
	return successorID
}

// advanceTransfer starts or aborts a transfer. It returns when to call it again, or the zero time.
func (s *succession) advanceTransfer() time.Time {
	n := s.node
	progress := detector.Progress{
		LastIndex: n.disk.lastPosition.Index, CommitIndex: n.state.CommitIndex, SyncedIndex: n.disk.writer.syncedPosition.Index, AppliedIndex: n.applied.index,
		TransmissionTime: n.leadership.transmissionTime, ReplicatedAt: n.leadership.replication.replicatedAt,
	}
	if stall := cmp.Or(n.detector.CheckStall(&s.stalls, progress, n.requestProgress), s.saturation.CheckProgress(progress, n.getFirstHopID)); stall != detector.NotSlow {
		s.replaceStalledLeader(stall)
	} else if !n.state.Transferring {
		s.startTransferIfNeeded(progress)
		s.startTransferAfterReadError()
	} else if !n.now.Before(s.transferAbortAt) {
		n.endPlacement(n.options.NodeID)
		n.raft.TransferLeader(uint64(n.options.NodeID))
		n.refreshState()
	}
	if !n.state.Transferring {
		return time.Time{}
	}
	return s.transferAbortAt
}

// replaceStalledLeader tries both ways: a transfer needs a follower with the whole log, and an election needs a majority without this node.
func (s *succession) replaceStalledLeader(stall detector.Slowness) {
	n := s.node
	n.options.Logger.Warn("asking the followers for an election", "term", n.state.Term, "reason", stall)
	n.excludeSlowLeader(stall)
	if s.successorID = s.chooseSuccessor(); s.successorID != 0 {
		s.startTransfer(s.successorID, string(stall))
	}
	n.leadership.sendHeartbeat()
}

// SetRequestProgress takes the state of a leader's requests, before CheckTimers.
func (n *Node) SetRequestProgress(progress detector.RequestProgress) {
	n.requestProgress = progress
}

func (s *succession) startTransferIfNeeded(progress detector.Progress) {
	n := s.node
	slowness := s.slowness.CheckProgress(progress)
	if !n.isResigning && slowness == detector.NotSlow {
		return
	}
	switch successorID := s.chooseSuccessor(); {
	case successorID == 0:
	case n.isResigning:
		s.startTransfer(successorID, "resignation")
	// A stall that all nodes share, such as a large flush, is no reason.
	case slowness != detector.StalledDisk || n.leadership.followers[successorID].appliedIndex > n.applied.index:
		n.excludeSlowLeader(slowness)
		s.startTransfer(successorID, string(slowness))
		if slowness == detector.StalledDisk {
			n.detector.RecordStalledDiskTransfer()
		}
		// Every follower learns of the successor, and of the detector's flags, in this round.
		s.successorID = successorID
		n.leadership.sendHeartbeat()
	}
}

func (s *succession) startTransfer(successorID ledger.NodeID, reason string) {
	n := s.node
	n.options.Logger.Info("transferring leadership", "successor_id", successorID, "term", n.state.Term, "reason", reason)
	s.lastTransfereeID, s.lastTransferReason, s.slowness = successorID, reason, n.detector.NewSlownessMonitor()
	s.transferAbortAt = n.now.Add(minTransferTimeout + 4*n.detector.GetCommitLatency())
	n.raft.TransferLeader(uint64(successorID))
	n.refreshState()
}

// Resign transfers the leadership to a follower, and stops this node from campaigning.
// It continues to vote and to acknowledge.
func (n *Node) Resign() {
	n.isResigning = true
}

// TransferLeadership starts a transfer to successorID, or to the best voter if
// that is 0, and reports whether it did. The attempt may fail without notice.
func (n *Node) TransferLeadership(successorID ledger.NodeID) bool {
	if n.state.Role != cluster.RoleLeader || n.state.Transferring {
		return false
	}
	if successorID == 0 {
		successorID = n.leadership.succession.chooseSuccessor()
	}
	if successorID == 0 || successorID == n.options.NodeID {
		return false
	}
	n.leadership.succession.startPlannedTransfer(successorID, reasonRequest)
	return true
}

// startPlannedTransfer is startTransfer to a successor that may be distant.
func (s *succession) startPlannedTransfer(successorID ledger.NodeID, reason string) {
	n := s.node
	// The commit latency is that of the nearest majority. Its multiples would end the transfer and the election too early.
	latency := n.leadership.appendTimers.getLatency(successorID)
	isDistant := latency > max(n.detector.GetCommitLatency(), minRoundTimeout/2)
	if isDistant {
		n.detector.RaiseCommitLatency(latency)
	}
	s.startTransfer(successorID, reason)
	if isDistant {
		n.leadership.sendHeartbeat()
	}
}
