package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// HandleEnvelope steps Raft with a peer's message, unless a rejoin rule forbids it.
func (n *Node) HandleEnvelope(peerID ledger.NodeID, envelope *Envelope) error {
	message := envelope.message
	// A forwarded proposal would carry a batch evaluated in another term.
	if n.raft == nil || message.GetFrom() != uint64(peerID) || message.GetType() == raftpb.MsgProp || raft.IsLocalMsg(message.GetType()) {
		return nil
	}
	if isCurrent, err := n.rejoiner.checkIncarnations(peerID, envelope); err != nil || !isCurrent {
		return err
	}
	n.takeClockReading(peerID, envelope)
	if len(envelope.exclusions) > 0 {
		_ = n.exclusions.Merge(envelope.exclusions, n.now) // A malformed hint equals an absent one.
	}
	term, report := ledger.Term(message.GetTerm()), envelope.hints.report
	if report.RequestsElection() && n.state.LeaderID == 0 && term == n.state.Term {
		// To step the message would end the election that replaces its sender. If the
		// link has recovered, the response restores the sender's quorum. It acknowledges nothing.
		switch {
		case message.GetType() == raftpb.MsgHeartbeat:
			n.outbox.sendEmptyResponse(peerID, term)
		case len(message.Entries) > 0 && n.election.failedRoundCount > 1:
			// No election succeeds, so this leader may stay, and would send the entries again over links that may be slow.
			n.stepDeferredAppends(message)
			n.stepRaft(message)
			_ = n.raft.ForgetLeader()
			n.refreshState()
		case len(message.Entries) > 0:
			n.deferAppend(envelope)
		}
		return nil
	}

	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		n.election.handleVoteRequest(message)
		return nil
	case raftpb.MsgPreVoteResp:
		if n.election.ignoresPreVoteResponse(message) {
			return nil
		}
	case raftpb.MsgTimeoutNow:
		if !n.election.mayCampaign() {
			return nil
		}
		if term == n.state.Term {
			// This message may overtake the heartbeat of TransferLeadership.
			n.detector.RaiseCommitLatency(report.CommitLatency)
		}
		if envelope.hints.isRequestedTransfer {
			n.planner.HoldLeadership(term+1, n.now)
		}
		n.election.deferCampaign()
	case raftpb.MsgReadIndex:
		// Raft lets a sole voter answer a learner before it has committed in its term.
		if n.state.Role == cluster.RoleLeader && n.state.CommitIndex < n.leadership.firstIndex && !isReadQueryMessage(message) {
			return nil
		}
	case raftpb.MsgApp:
		n.stepDeferredAppends(message)
		n.trimCommittedEntries(message)
	case raftpb.MsgSnap:
		if mayStep, err := n.checkSnapshotNotice(message); !mayStep {
			return err
		}
	default:
	}
	if isReadQueryMessage(message) {
		n.handleReadQueryMessage(peerID, message)
	} else {
		n.stepRaft(message)
	}

	if report.Interval == 0 && peerID == n.state.LeaderID {
		report.Interval = envelope.hints.heartbeatInterval
	}
	n.detector.RecordMessage(peerID, term, report)
	if term != n.state.Term {
		return nil
	}
	if n.state.Role == cluster.RoleLeader {
		n.leadership.followers[peerID] = followerContact{at: n.now, hints: envelope.hints, isLedgerIncomplete: envelope.isLedgerIncomplete}
		n.leadership.recordResponse(peerID, envelope)
	} else if n.state.LeaderID == peerID {
		n.election.recordLeaderContact(peerID, envelope.hints.successorID)
		if message.GetType() == raftpb.MsgHeartbeat {
			n.outbox.heartbeatTime = envelope.hints.heartbeatTime
		}
		if peak := envelope.hints.peakBytesPerSecond; peak > 0 {
			n.detector.RecordLeaderThroughput(peak - 1)
		}
		n.replicatedIndex = envelope.hints.replicatedIndex
		n.applied.recordLeaderIndex(term, envelope.hints.appliedIndex)
	}
	return nil
}

// trimCommittedEntries makes an append start at the commit index. Raft ignores one that starts earlier, with its new entries, and
// then rejects all that follow. That happens after a change of the route, when the old one still delivers the same entries.
// The result is a run of the leader's entries with its true predecessor, so Raft's check of the log applies as to any append.
func (n *Node) trimCommittedEntries(message *raftpb.Message) {
	previousIndex, commitIndex := message.GetIndex(), uint64(n.state.CommitIndex)
	if previousIndex >= commitIndex || commitIndex-previousIndex >= uint64(len(message.Entries)) {
		return
	}
	count := commitIndex - previousIndex
	previous := message.Entries[count-1]
	message.Index, message.LogTerm, message.Entries = new(previous.GetIndex()), new(previous.GetTerm()), message.Entries[count:]
}

// HandleDisconnect reports that a peer's connection has closed.
func (n *Node) HandleDisconnect(peerID ledger.NodeID) {
	n.detector.HandleDisconnect(peerID)
	if n.raft != nil && n.state.LeaderID == peerID {
		n.options.Logger.Info("leader closed its connection", "leader_id", peerID, "term", n.state.Term)
		n.election.suspectLeader()
	}
}

// HandleConnect reports a new connection to a peer; earlier messages may be lost.
func (n *Node) HandleConnect(peerID ledger.NodeID) {
	n.detector.HandleConnect()
	n.options.Clock.RequestRound()
	n.rejoiner.resumeLogCopy(peerID)
	n.rejoiner.nextProbeAt, n.leadership.heartbeatAt, n.election.failedRoundCount = n.now, n.now, 0
}

// checkSnapshotNotice handles a leader's statement of where its WAL starts.
// Raft sees the notice only if the local log reaches that point, so it never
// installs a snapshot.
func (n *Node) checkSnapshotNotice(message *raftpb.Message) (mayStep bool, err error) {
	start := message.GetSnapshot().GetMetadata()
	if ledger.Term(message.GetTerm()) < n.state.Term || cluster.LogIndex(start.GetIndex()) <= n.state.CommitIndex {
		return true, nil
	}
	if n.DrainReady(); n.disk.writer.pendingCount > 0 {
		// The WAL may not show the log's end yet. The leader repeats the notice.
		return false, nil
	}
	if term, err := n.options.Log.Term(start.GetIndex()); err == nil && term == start.GetTerm() {
		return true, nil
	}
	return false, &BehindError{LeaderID: ledger.NodeID(message.GetFrom()), RequiredIndex: cluster.LogIndex(start.GetIndex())}
}

// BehindError reports that the node lacks entries that no WAL still supplies.
// It must stop, and copy committed state through RequiredIndex from a peer.
type BehindError struct {
	// LeaderID is 0 if the gap is between the node's own store and WAL.
	LeaderID      ledger.NodeID
	RequiredIndex cluster.LogIndex
}

func (e *BehindError) Error() string {
	return fmt.Sprintf("committed state ends before log index %d, where the available write-ahead log starts", e.RequiredIndex)
}
