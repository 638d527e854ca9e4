package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// Raft's own election timer is never ticked on a follower. A follower keeps its
// leader, and ignores candidates, until this file suspects that leader: when its
// connection closes, or when it is silent for longer than its recent behaviour
// explains. Voters then campaign in an agreed order, so votes do not split.
// Timing here affects availability only.
const (
	// The timeout is twice the commit latency plus getSilenceTimeout, extended to cover three
	// times the worst recent heartbeat jitter of the leader, which halves per heartbeatJitterHalfLife. A silence
	// beyond maxHeartbeatJitter is a fault: to learn from it would slow the next failover.
	heartbeatJitterHalfLife = 10 * time.Second
	maxHeartbeatJitter      = 50 * time.Millisecond

	minRankDelay    = 2 * time.Millisecond
	minRoundTimeout = 20 * time.Millisecond
	// maxBackoff bounds what failed rounds add to the round timeout.
	maxBackoff = 500 * time.Millisecond
	// startupDelay lets a restarted node hear from the leader before it campaigns.
	startupDelay = 100 * time.Millisecond
	// A successor with more unapplied entries than this campaigns last.
	maxSuccessorApplyLag = 256
)

type electionTimer struct {
	// leaderID is the last leader heard from, or 0 once it is suspected.
	leaderID ledger.NodeID
	// successorID is the voter that leaderID named to campaign first, or 0.
	successorID       ledger.NodeID
	contactAt         time.Time
	heartbeatInterval time.Duration
	commitLatency     time.Duration

	heartbeatJitter        time.Duration
	heartbeatJitterDecayAt time.Time

	extension        timeoutExtension
	campaignAt       time.Time
	failedRoundCount int
	// hasWithdrawn is set if the current campaign must not start a term.
	hasWithdrawn bool
	// heldVoteRequests came from peers that suspected the leader before this node did.
	heldVoteRequests []heldVoteRequest
}

type heldVoteRequest struct {
	message    *raftpb.Message
	receivedAt time.Time
}

func (e *electionTimer) getTimeout() time.Duration {
	return 2*e.commitLatency + max(getSilenceTimeout(e.heartbeatInterval), e.heartbeatInterval+3*e.heartbeatJitter)
}

// timeoutExtension lets one pause of this process extend a timeout. If every pause
// did, a machine whose timers always fire late would never reach it.
type timeoutExtension struct{ isUsed bool }

func (e *timeoutExtension) limitPause(pause time.Duration) time.Duration {
	if e.isUsed {
		return 0
	}
	e.isUsed = pause > 0
	return pause
}

// excludePause keeps a pause of this process from counting as the leader's silence.
func (e *electionTimer) excludePause(pause time.Duration) {
	pause = e.extension.limitPause(pause)
	e.contactAt = e.contactAt.Add(pause)
	e.campaignAt = e.campaignAt.Add(pause)
}

func (e *electionTimer) recordHeartbeatGap(silence time.Duration, now time.Time) {
	if now.After(e.heartbeatJitterDecayAt) {
		e.heartbeatJitter, e.heartbeatJitterDecayAt = e.heartbeatJitter/2, now.Add(heartbeatJitterHalfLife)
	}
	if heartbeatJitter := silence - e.heartbeatInterval; heartbeatJitter > e.heartbeatJitter && heartbeatJitter <= maxHeartbeatJitter {
		e.heartbeatJitter, e.heartbeatJitterDecayAt = heartbeatJitter, now.Add(heartbeatJitterHalfLife)
	}
}

func (e *electionTimer) recordLeaderContact(leaderID ledger.NodeID, hints hints, now time.Time) {
	if leaderID == e.leaderID {
		e.recordHeartbeatGap(now.Sub(e.contactAt), now)
	}
	e.leaderID, e.contactAt, e.failedRoundCount, e.extension = leaderID, now, 0, timeoutExtension{}
	e.heartbeatInterval, e.commitLatency, e.successorID = hints.heartbeatInterval, hints.commitLatency, hints.successorID
	// If a later term removes the leader, its candidate gets a full timeout.
	e.campaignAt = now.Add(e.getTimeout())
}

func (n *Node) startElectionTimer() {
	n.election.heartbeatInterval = busyHeartbeatInterval
	n.election.campaignAt = n.now
	if !slices.Equal(n.membership.GetVoterIDs(), []ledger.NodeID{n.options.NodeID}) {
		n.election.campaignAt = n.now.Add(startupDelay + n.getRankDelay())
	}
}

// advanceElection runs on a node that does not lead.
func (n *Node) advanceElection() time.Time {
	timer := &n.election
	if n.state.LeaderID != 0 {
		if suspectAt := timer.contactAt.Add(timer.getTimeout()); n.now.Before(suspectAt) {
			return suspectAt
		}
		n.options.Logger.Info("leader is silent", "leader_id", n.state.LeaderID, "term", n.state.Term, "timeout", timer.getTimeout())
		n.suspectLeader()
	}
	if !n.now.Before(timer.campaignAt) {
		n.deferCampaign()
		timer.failedRoundCount++
		n.startCampaign()
	}
	return timer.campaignAt
}

func (n *Node) startCampaign() {
	n.election.hasWithdrawn = false
	if n.isBelowMinVotePosition() {
		n.queryLogPositions()
	} else if n.mayCampaign() {
		_ = n.raft.Campaign()
		n.refreshState()
	}
}

func (n *Node) mayCampaign() bool {
	return !n.isBelowMinVotePosition() && !n.leadership.resigning
}

// HandleDisconnect reports that a peer's connection has closed.
func (n *Node) HandleDisconnect(peerID ledger.NodeID) {
	if n.raft != nil && n.state.LeaderID == peerID {
		n.options.Logger.Info("leader closed its connection", "leader_id", peerID, "term", n.state.Term)
		n.suspectLeader()
	}
}

// HandleConnect reports a new connection to a peer; earlier messages may be lost.
func (n *Node) HandleConnect() {
	n.nextProbeAt = n.now
	n.election.failedRoundCount = 0
	if n.state.Role == cluster.RoleLeader {
		n.leadership.heartbeatAt = n.now
	}
}

func (n *Node) suspectLeader() {
	timer := &n.election
	timer.campaignAt = n.now.Add(n.getRankDelay())
	timer.leaderID, timer.successorID = 0, 0
	_ = n.raft.ForgetLeader()
	n.refreshState()

	held := timer.heldVoteRequests
	timer.heldVoteRequests = nil
	for _, request := range held {
		if n.now.Sub(request.receivedAt) < timer.getTimeout() {
			n.handleVoteRequest(request.message)
		}
	}
}

// getRankDelay orders the voters by node ID, cyclically, from the named successor
// or else from the node after the last leader.
func (n *Node) getRankDelay() time.Duration {
	members := n.membership.GetVoterIDs()
	firstIndex := slices.Index(members, n.election.successorID)
	if firstIndex < 0 {
		firstIndex = slices.Index(members, n.election.leaderID) + 1
	}
	rank := (slices.Index(members, n.options.NodeID) - firstIndex + len(members)) % len(members)
	if n.state.CommitIndex > n.appliedIndex+maxSuccessorApplyLag {
		rank += len(members)
	}
	return time.Duration(rank) * (minRankDelay + n.election.commitLatency/2)
}

// deferCampaign allows time for one election: two round trips and two syncs.
func (n *Node) deferCampaign() {
	const maxDoublingCount = 8
	timer := &n.election
	timer.extension = timeoutExtension{}
	backoff := min(minRoundTimeout<<min(timer.failedRoundCount, maxDoublingCount), maxBackoff)
	timeout := backoff + 3*max(timer.commitLatency, n.writer.syncLatency)
	timer.campaignAt = n.now.Add(timeout + time.Duration(n.options.Random.Int64N(int64(timeout))))
}

func (n *Node) handleVoteRequest(message *raftpb.Message) {
	candidateLog := cluster.LogPosition{Term: ledger.Term(message.GetLogTerm()), Index: cluster.LogIndex(message.GetIndex())}
	if candidateLog.Compare(n.metadata.MinVoteLogPosition) < 0 {
		return
	}
	n.stepRaft(message)
	// A granted vote defers this node's own campaign, which may be due in this round.
	n.DrainReady()
	// Two pre-votes that overlap would both succeed, and then split the vote.
	// Only the candidate with the longer log, or else the lower node ID, continues.
	if message.GetType() == raftpb.MsgPreVote && ledger.Term(message.GetTerm()) == n.state.Term+1 &&
		cmp.Or(candidateLog.Compare(n.lastPosition), cmp.Compare(n.options.NodeID, ledger.NodeID(message.GetFrom()))) > 0 {
		n.election.hasWithdrawn = true
	}
	if n.state.LeaderID == 0 || n.state.Role == cluster.RoleLeader {
		return
	}
	// Raft ignored the request, as this node still has a leader. Keeping it
	// saves a round if that leader is suspected a moment later.
	isEarlierRequest := func(request heldVoteRequest) bool { return request.message.GetFrom() == message.GetFrom() }
	n.election.heldVoteRequests = append(slices.DeleteFunc(n.election.heldVoteRequests, isEarlierRequest), heldVoteRequest{message: message, receivedAt: n.now})
}

// ignoresPreVoteResponse is also true of a rejection that announces no later term.
// Raft counts only each voter's first response, and would take a rejection of the
// previous campaign, which a dying leader's last entries ended, for one of this campaign.
func (n *Node) ignoresPreVoteResponse(response *raftpb.Message) bool {
	if response.GetReject() {
		return ledger.Term(response.GetTerm()) <= n.state.Term
	}
	return n.election.hasWithdrawn
}
