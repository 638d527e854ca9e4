package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/fanout"
	"hubbard.example/ledgerkv/internal/replication/sites"
	"hubbard.example/ledgerkv/ledger"
)

// This file connects a leader's Raft to its fanout.Sender.

// A proposal that is maxPacedCommitDelay late shows that the current followers cannot commit.
// One with a stalled disk still answers heartbeats and holds every applied entry.
const maxPacedCommitDelay = 200 * time.Millisecond

func (n *Node) newSender() *fanout.Sender {
	return fanout.NewSender(fanout.Options{
		Send:            n.sendAppend,
		GetLinkEstimate: n.detector.GetLinkEstimate,
		SharesLink:      n.sites.SharesLink,
		IsRemote:        n.sites.IsRemote,
		IsConnected:     n.detector.IsConnected,
		SupportsRelay:   n.supportsVersion3,
		OnRelayFailure: func(relayID, followerID ledger.NodeID) {
			n.options.Logger.Info("relay passes no entries on; sending them directly", "relay_id", relayID, "follower_id", followerID)
		},
	})
}

// getSender returns the Sender of a leader, set to the present round.
func (n *Node) getSender() *fanout.Sender {
	n.leadership.sender.SetRound(fanout.Round{
		Now: n.now, AppliedIndex: n.applied.index, IsBacklogUrgent: n.leadership.isBacklogUrgent, CommitIndex: n.state.CommitIndex,
		CommitLatency: n.detector.GetCommitLatency(), HeartbeatInterval: n.detector.GetHeartbeatInterval(),
	})
	return n.leadership.sender
}

// routeMessage queues an append of the present leadership for flushAppends, and sends any other message.
func (n *Node) routeMessage(message *raftpb.Message) {
	if message.GetType() != raftpb.MsgApp || n.state.Role != cluster.RoleLeader || ledger.Term(message.GetTerm()) != n.state.Term {
		n.outbox.sendRaftMessage(message)
	} else if _, isMember := n.membership.GetNode(ledger.NodeID(message.GetTo())); isMember {
		n.getSender().Enqueue(message)
	} else {
		// The last appends tell a removed member of its removal.
		n.outbox.sendRaftMessage(message)
	}
}

func (n *Node) flushAppends() {
	if n.state.Role == cluster.RoleLeader {
		n.getSender().Flush()
	}
}

// sendAppend counts only a direct append as contact, so that heartbeats and keep-alives do not depend on a relay.
func (n *Node) sendAppend(message *raftpb.Message, relayID ledger.NodeID) {
	if relayID != 0 {
		n.options.Network.Send(relayID, cluster.DataStream, newRelayOrder(n.outbox.newEnvelope(message)).encode())
		return
	}
	n.leadership.getPacedFollower(ledger.NodeID(message.GetTo())).appendSentAt = n.now
	n.outbox.sendRaftMessage(message)
}

// recordResponse takes a follower's message in this leader's term.
func (l *leadership) recordResponse(followerID ledger.NodeID, envelope *Envelope) {
	n, message := l.node, envelope.message
	if _, isMember := n.membership.GetNode(followerID); !isMember {
		return
	}
	if len(envelope.siteReport) > 0 {
		if report, err := sites.DecodeReport(envelope.siteReport); err == nil {
			n.sites.SetReport(followerID, report)
			l.sender.UpdateSites()
		}
	}
	switch {
	case message.GetType() == raftpb.MsgAppResp && !message.GetReject():
		l.appendTimers.recordAcknowledgement(followerID, cluster.LogIndex(message.GetIndex()), n.now)
		n.getSender().RecordAcknowledgement(followerID, cluster.LogIndex(message.GetIndex()))
	case message.GetType() == raftpb.MsgHeartbeatResp:
		n.detector.RecordQueuedRequestRate(followerID, envelope.hints.requestBytesPerSecond)
		var sentAt time.Time
		if elapsed := envelope.hints.heartbeatTime; elapsed > 0 && elapsed <= n.now.Sub(l.startedAt) {
			sentAt = l.startedAt.Add(elapsed)
		}
		n.getSender().RecordHeartbeatResponse(followerID, envelope.hints.receivedIndex, sentAt)
	}
}

// takeSiteReport returns the report that travels with a follower's message, or nil if none is due.
func (n *Node) takeSiteReport(message *raftpb.Message) []byte {
	isResponse := message.GetType() == raftpb.MsgAppResp || message.GetType() == raftpb.MsgHeartbeatResp
	if !isResponse || ledger.NodeID(message.GetTo()) != n.state.LeaderID || !n.sites.UpdateOwnReport(n.membership, n.state.Term, n.now) {
		return nil
	}
	n.probePeers()
	if n.detector.HasSlowWrites() {
		n.ExcludeVoter(n.options.NodeID, sites.SlowWrites)
	}
	return n.sites.GetReport(n.options.NodeID).Encode()
}

// probePeers renews the round trips to the other followers, which need traffic to be measured.
// An idle cluster needs none, except to find whether a preferred voter reaches a majority, and that an unreachable peer has returned.
func (n *Node) probePeers() {
	const minBusyEntryCount = 4
	probesAll := n.disk.lastPosition.Index >= n.probedIndex+minBusyEntryCount || n.options.Placement.LeaderPriority > 0
	n.probedIndex = n.disk.lastPosition.Index
	for _, member := range n.membership.Nodes {
		if member.ID != n.options.NodeID && member.ID != n.state.LeaderID && n.supportsVersion3(member.ID) && (probesAll || !n.sites.IsReachable(member.ID)) {
			n.options.Network.Send(member.ID, cluster.ControlStream, []byte{byte(cluster.LinkProbeMessage)})
		}
	}
}

func (n *Node) supportsVersion3(id ledger.NodeID) bool {
	return n.options.GetPeerBuild(id).MaxClusterVersion >= ledger.ClusterVersion3
}

// updateBacklogUrgency lifts the limit on old entries while commits wait for a lagging follower.
func (l *leadership) updateBacklogUrgency() {
	n := l.node
	voterCount, currentCount := 0, 0
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.IsLearner {
			return
		}
		voterCount++
		if n.detector.IsResponsive(ledger.NodeID(id)) && cluster.LogIndex(progress.Match) >= n.applied.index {
			currentCount++
		}
	})
	isStalled := l.timedIndex != 0 && n.now.Sub(l.timedAt) > maxPacedCommitDelay+2*n.detector.GetCommitLatency()
	l.isBacklogUrgent = currentCount < cluster.GetMajority(voterCount) || isStalled
}
