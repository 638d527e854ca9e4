package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/ledger"
)

const (
	minRankDelay    = 2 * time.Millisecond
	minRoundTimeout = 20 * time.Millisecond
	// maxBackoff bounds what failed rounds add to the round timeout.
	maxBackoff = 500 * time.Millisecond
	// startupDelay lets a restarted node hear from the leader before it campaigns.
	startupDelay = 100 * time.Millisecond
)

// election decides when a node that does not lead campaigns.
//
// Raft's own election timer is never ticked on a follower. A follower keeps its leader, and
// ignores candidates, until that leader's connection closes or the detector finds it silent.
// Voters then campaign in an agreed order, so votes do not split. Timing affects availability only.
type election struct {
	node *Node
	// leaderID is the last leader heard from, or 0 once it is suspected.
	leaderID ledger.NodeID
	// successorID is the voter that leaderID named to campaign first, or 0.
	successorID ledger.NodeID
	// preferredID is successorID during the first campaigns after the suspicion.
	preferredID ledger.NodeID

	campaignTimeout  detector.Timeout
	failedRoundCount int
	// campaignLatency is the latency from which deferCampaign last derived campaignTimeout.
	campaignLatency time.Duration
	// firstCampaignAt is the start of the first campaign since a leader was heard. It is zero once a late answer has been ignored.
	firstCampaignAt time.Time
	// hasWithdrawn is set if the current campaign must not start a term.
	hasWithdrawn bool
	// heldVoteRequests came from peers that suspected the leader before this node did.
	heldVoteRequests []heldVoteRequest
}

type heldVoteRequest struct {
	message    *raftpb.Message
	receivedAt time.Time
}

func (e *election) startTimer() {
	if n := e.node; !slices.Equal(n.membership.GetVoterIDs(), []ledger.NodeID{n.options.NodeID}) {
		e.campaignTimeout = detector.NewTimeout(n.now, startupDelay+e.getRankDelay())
	}
}

func (e *election) recordLeaderContact(leaderID, successorID ledger.NodeID) {
	e.leaderID, e.successorID, e.preferredID, e.failedRoundCount = leaderID, successorID, 0, 0
	e.firstCampaignAt, e.node.rejoiner.logCopy = time.Time{}, logCopyProgress{}
	// If a later term removes the leader, its candidate gets a full timeout.
	e.campaignTimeout = detector.NewTimeout(e.node.now, max(e.node.detector.GetLeaderTimeout(), minRoundTimeout))
}

// checkTimers returns when the next timer is due.
func (e *election) checkTimers() time.Time {
	n := e.node
	if n.state.LeaderID != 0 {
		isSilent, dueAt := n.detector.CheckLeader()
		if !isSilent {
			return dueAt
		}
		n.options.Logger.Info("leader is silent", "leader_id", n.state.LeaderID, "term", n.state.Term, "timeout", n.detector.GetLeaderTimeout())
		e.suspectLeader()
	}
	e.shortenOutdatedTimeout()
	if n.detector.CheckExpiry(&e.campaignTimeout) {
		e.deferCampaign()
		if e.failedRoundCount++; e.failedRoundCount > 1 {
			e.preferredID = 0
		} else if n.detector.IsMajorityDistant() {
			e.firstCampaignAt = n.now
		}
		e.startCampaign()
	}
	return e.campaignTimeout.DueAt
}

func (e *election) startCampaign() {
	n := e.node
	e.hasWithdrawn = false
	if n.disk.isBelowMinVotePosition() {
		n.rejoiner.queryLogPositions()
		if e.failedRoundCount >= minLogCopyRoundCount {
			n.rejoiner.startLogCopy()
		}
	} else if e.mayCampaign() {
		_ = n.raft.Campaign()
		n.refreshState()
	}
}

func (e *election) mayCampaign() bool {
	return !e.node.disk.isBelowMinVotePosition() && !e.node.isResigning
}

func (e *election) suspectLeader() {
	n := e.node
	e.campaignTimeout = detector.Timeout{DueAt: n.now.Add(e.getRankDelay())}
	e.leaderID, e.successorID, e.preferredID = 0, 0, e.successorID
	_ = n.raft.ForgetLeader()
	n.refreshState()

	held := e.heldVoteRequests
	e.heldVoteRequests = nil
	for _, request := range held {
		if n.now.Sub(request.receivedAt) <= max(n.detector.GetLeaderTimeout(), n.detector.GetLeaderSilence()) {
			e.handleVoteRequest(request.message)
		}
	}
}

// getRankDelay orders the voters by node ID, cyclically, from the named successor
// or else from the node after the last leader. The excluded voters follow all others.
func (e *election) getRankDelay() time.Duration {
	members := e.node.membership.GetVoterIDs()
	firstIndex := slices.Index(members, e.successorID)
	if firstIndex < 0 {
		firstIndex = slices.Index(members, e.leaderID) + 1
	}
	var preferredIDs, excludedIDs []ledger.NodeID
	for offset := range members {
		if id := members[(firstIndex+offset)%len(members)]; e.isExcluded(id) {
			excludedIDs = append(excludedIDs, id)
		} else {
			preferredIDs = append(preferredIDs, id)
		}
	}
	rank := slices.Index(append(preferredIDs, excludedIDs...), e.node.options.NodeID)
	if rank < 0 {
		rank = (len(members) - 1 - firstIndex + len(members)) % len(members) // This node is no voter.
	}
	latencyCount := rank
	if e.successorID != 0 && e.node.detector.IsMajorityDistant() {
		// The successor may have failed with the leader's site. If not, its pre-vote arrives before the next voter's ends.
		latencyCount = max(rank-1, 0)
	}
	return time.Duration(rank)*minRankDelay + time.Duration(latencyCount)*e.node.detector.GetCommitLatency()/2 + e.getExclusionDelay()
}

// isExcluded is false for a named successor, which is excluded only if no other voter is current.
func (e *election) isExcluded(id ledger.NodeID) bool {
	return id != e.successorID && e.node.IsExcluded(id)
}

// getExclusionDelay leaves the other voters the time for one election, if they are a majority. An excluded voter often has the
// longest log, and would then win. It still campaigns and votes, so an exclusion never prevents an election.
func (e *election) getExclusionDelay() time.Duration {
	if !e.isExcluded(e.node.options.NodeID) || !e.node.hasUnexcludedMajority(e.leaderID) {
		return 0
	}
	return minRoundTimeout + 3*e.getLatency()
}

// deferCampaign allows time for one election: two round trips and two syncs.
func (e *election) deferCampaign() {
	const maxDoublingCount = 8
	n := e.node
	backoff := min(minRoundTimeout<<min(e.failedRoundCount, maxDoublingCount), maxBackoff)
	e.campaignLatency = e.getLatency()
	timeout := backoff + 3*e.campaignLatency
	e.campaignTimeout = detector.NewTimeout(n.now, timeout+time.Duration(n.options.Random.Int64N(int64(timeout)))+e.getExclusionDelay())
}

func (e *election) getLatency() time.Duration {
	return max(e.node.detector.GetMajorityLatency(), e.node.disk.writer.syncLatency)
}

// shortenOutdatedTimeout follows a round trip that has fallen. A long queue drains while no node leads,
// and a timeout of up to six of its round trips would leave the idle link without an election.
func (e *election) shortenOutdatedTimeout() {
	if previous := e.campaignTimeout; e.campaignLatency > max(2*e.getLatency(), maxBackoff) {
		if e.deferCampaign(); previous.DueAt.Before(e.campaignTimeout.DueAt) {
			e.campaignTimeout = previous
		}
	}
}

func (e *election) handleVoteRequest(message *raftpb.Message) {
	n := e.node
	candidateLog := cluster.LogPosition{Term: ledger.Term(message.GetLogTerm()), Index: cluster.LogIndex(message.GetIndex())}
	if candidateLog.Compare(n.disk.metadata.MinVoteLogPosition) < 0 {
		return
	}
	if n.state.Role == cluster.RoleLeader {
		n.leadership.quorumCheck.recordCandidate(ledger.NodeID(message.GetFrom()))
	}
	n.stepRaft(message)
	// A granted vote defers this node's own campaign, which may be due in this round.
	n.DrainReady()
	// Two pre-votes that overlap would both succeed, and then split the vote.
	// Only the candidate with the longer log, or else the named successor, or else the lower node ID, continues.
	if message.GetType() == raftpb.MsgPreVote && ledger.Term(message.GetTerm()) == n.state.Term+1 &&
		cmp.Or(candidateLog.Compare(n.disk.lastPosition), cmp.Compare(e.getTieBreaker(n.options.NodeID), e.getTieBreaker(ledger.NodeID(message.GetFrom())))) > 0 {
		e.hasWithdrawn = true
	}
	if n.state.LeaderID == 0 || n.state.Role == cluster.RoleLeader {
		return
	}
	// Raft ignored the request, as this node still has a leader. Each follower has its own
	// timeout, so keeping the request saves a round if that leader is suspected a moment later.
	isEarlierRequest := func(request heldVoteRequest) bool { return request.message.GetFrom() == message.GetFrom() }
	e.heldVoteRequests = append(slices.DeleteFunc(e.heldVoteRequests, isEarlierRequest), heldVoteRequest{message: message, receivedAt: n.now})
}

// getTieBreaker is lowest for the candidate that continues.
func (e *election) getTieBreaker(id ledger.NodeID) ledger.NodeID {
	if id == e.preferredID {
		return 0
	}
	return id
}

// HasSyncedTerm reports whether this node has synced, and so acknowledged, an entry of its present term.
func (n *Node) HasSyncedTerm() bool {
	return n.disk.writer.syncedPosition.Term >= n.state.Term
}

// ignoresPreVoteResponse is also true of a rejection that announces no later term.
// Raft counts only each voter's first response, and would take a rejection of the
// previous campaign, which a dying leader's last entries ended, for one of this campaign.
func (e *election) ignoresPreVoteResponse(response *raftpb.Message) bool {
	if response.GetReject() {
		return ledger.Term(response.GetTerm()) <= e.node.state.Term
	}
	// A late answer from another site may mark the end of a stall, behind which the leader's messages follow. They get one round trip.
	n := e.node
	if latency := n.detector.GetMajorityLatency(); !e.firstCampaignAt.IsZero() && n.now.Sub(e.firstCampaignAt) > 2*latency+minRankDelay && n.detector.IsDistant(ledger.NodeID(response.GetFrom())) {
		e.firstCampaignAt, e.hasWithdrawn, e.campaignTimeout = time.Time{}, true, detector.NewTimeout(n.now, latency)
	}
	return e.hasWithdrawn
}
