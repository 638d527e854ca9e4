package consensus

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// Raft's ReadIndex takes a follower two round trips: one to the leader, and one from there to a majority.
// A read query takes one. The reading node asks the leader for its commit index and, at the same time,
// a majority for its term. If all are in the leader's term, then no later leader existed when the query was
// sent, and that index covers every earlier commit. Every other case falls back to Raft's ReadIndex.
//
// A query is a MsgReadIndex, and its answer a MsgReadIndexResp, that has a Context and no entries. In the
// leader's answer, Index is the result of getReadableIndex, and LogTerm is the version of its membership.

const (
	// Every voter is queried once per readProbeInterval. In between, only the majority that answered first is.
	readProbeInterval = 10 * time.Millisecond
	// No query follows an unanswered one within readQueryTimeout.
	readQueryTimeout = 20 * time.Millisecond
	maxReadQueries   = 8
)

// readQuorum holds this node's unanswered read queries.
type readQuorum struct {
	// queries is in the order of sending.
	queries []*readQuery
	// fastestIDs completed the last query.
	fastestIDs []ledger.NodeID
	probedAt   time.Time
}

type readQuery struct {
	context []byte
	sentAt  time.Time
	// The answers count only while these are still the node's own.
	term         ledger.Term
	membership   *ledger.Membership
	incarnations []byte

	// index is 0 until the leader has answered.
	index        cluster.LogIndex
	leaderID     ledger.NodeID
	confirmerIDs []ledger.NodeID
}

func isReadQueryMessage(message *raftpb.Message) bool {
	return len(message.Entries) == 0 && (message.GetType() == raftpb.MsgReadIndex || message.GetType() == raftpb.MsgReadIndexResp)
}

// RequestReadIndex asks for an index that covers every write committed before
// the call. The answer may never come, and its index may never commit once the term has ended. context must be unique.
func (n *Node) RequestReadIndex(context []byte) {
	n.reads.queries = slices.DeleteFunc(n.reads.queries, func(query *readQuery) bool { return !n.isReadQueryCurrent(query) })
	unanswered := n.reads.queries
	isSent := (len(unanswered) == 0 || n.now.Sub(unanswered[len(unanswered)-1].sentAt) >= readQueryTimeout) && n.sendReadQuery(context)
	if len(unanswered) > 0 || !isSent {
		n.raft.ReadIndex(context)
	}
}

func (n *Node) isReadQueryCurrent(query *readQuery) bool {
	return query.term == n.state.Term && query.membership == n.membership && bytes.Equal(query.incarnations, n.disk.getIncarnationEncoding())
}

// mayConfirmTerm excludes a learner and a node that is still recovering.
func (n *Node) mayConfirmTerm() bool {
	return n.membership.IsVoter(n.options.NodeID) && (n.state.Role == cluster.RoleFollower || n.state.Role == cluster.RoleLeader)
}

// getReadableIndex returns 0 unless this node leads and has committed in its term.
func (n *Node) getReadableIndex() cluster.LogIndex {
	if n.state.Role != cluster.RoleLeader || n.state.CommitIndex < n.leadership.firstIndex {
		return 0
	}
	return max(n.state.CommitIndex, n.offeredIndex)
}

func (n *Node) sendReadQuery(context []byte) (isSent bool) {
	state, ownID, voterIDs := &n.reads, n.options.NodeID, n.membership.GetVoterIDs()
	majority := cluster.GetMajority(len(voterIDs))
	voterIDs = slices.DeleteFunc(voterIDs, func(id ledger.NodeID) bool { return id != ownID && !n.detector.IsConnected(id) })
	query := &readQuery{
		context: context, sentAt: n.now, term: n.state.Term, membership: n.membership, incarnations: n.disk.getIncarnationEncoding(),
		index: n.getReadableIndex(), leaderID: n.state.LeaderID, confirmerIDs: append(make([]ledger.NodeID, 0, len(voterIDs)), ownID),
	}
	hasLeader := slices.Contains(voterIDs, query.leaderID) && (query.leaderID != ownID || query.index != 0)
	if !hasLeader || !n.mayConfirmTerm() || majority == 1 || len(voterIDs) < majority {
		return false
	}
	if n.now.Sub(state.probedAt) >= readProbeInterval || !slices.Contains(state.fastestIDs, query.leaderID) {
		state.probedAt, state.fastestIDs = n.now, voterIDs
	}
	for _, id := range voterIDs {
		if id != ownID && slices.Contains(state.fastestIDs, id) {
			n.outbox.sendRaftMessage(n.newReadQueryMessage(raftpb.MsgReadIndex, id, context))
		}
	}
	state.queries = append(slices.Delete(state.queries, 0, max(len(state.queries)+1-maxReadQueries, 0)), query)
	return true
}

func (n *Node) newReadQueryMessage(messageType raftpb.MessageType, peerID ledger.NodeID, context []byte) *raftpb.Message {
	return &raftpb.Message{Type: &messageType, From: new(uint64(n.options.NodeID)), To: new(uint64(peerID)), Term: new(uint64(n.state.Term)), Context: context}
}

// handleReadQueryMessage takes a message between the current incarnations of peerID and of this node.
func (n *Node) handleReadQueryMessage(peerID ledger.NodeID, message *raftpb.Message) {
	if ledger.Term(message.GetTerm()) != n.state.Term {
		return
	}
	if message.GetType() == raftpb.MsgReadIndexResp {
		n.recordReadAnswer(peerID, message)
	} else if n.mayConfirmTerm() {
		answer := n.newReadQueryMessage(raftpb.MsgReadIndexResp, peerID, message.Context)
		answer.Index, answer.LogTerm = new(uint64(n.getReadableIndex())), new(uint64(n.membership.Version))
		n.RecordAnswers(peerID)
		n.outbox.sendRaftMessage(answer)
	}
}

func (n *Node) recordReadAnswer(peerID ledger.NodeID, answer *raftpb.Message) {
	state := &n.reads
	queryIndex := slices.IndexFunc(state.queries, func(query *readQuery) bool { return bytes.Equal(answer.Context, query.context) })
	if queryIndex < 0 || slices.Contains(state.queries[queryIndex].confirmerIDs, peerID) {
		return
	}
	query := state.queries[queryIndex]
	isUsable := n.isReadQueryCurrent(query)
	if peerID == query.leaderID {
		// A majority of an outdated membership need not overlap the one that elects the next leader.
		query.index = cluster.LogIndex(answer.GetIndex())
		isUsable = isUsable && query.index != 0 && ledger.Version(answer.GetLogTerm()) == query.membership.Version
		query.confirmerIDs = slices.Insert(query.confirmerIDs, 0, peerID)
	} else {
		query.confirmerIDs = append(query.confirmerIDs, peerID)
	}
	if !isUsable {
		state.queries = slices.Delete(state.queries, 0, queryIndex+1)
		n.raft.ReadIndex(query.context)
	} else if majority := cluster.GetMajority(len(query.membership.GetVoterIDs())); query.index != 0 && len(query.confirmerIDs) >= majority {
		state.queries, state.fastestIDs = slices.Delete(state.queries, 0, queryIndex+1), query.confirmerIDs[:majority]
		n.detector.RecordReply()
		n.options.OnReadIndex(query.context, query.index)
	}
}
