package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"hubbard.example/ledgerkv/internal/cluster"
	"hubbard.example/ledgerkv/internal/codec"
	"hubbard.example/ledgerkv/internal/rejoin"
	"hubbard.example/ledgerkv/internal/transport"
	"hubbard.example/ledgerkv/ledger"
)

// A node has two views of the members. Raft uses the membership of the applied
// log. A rejoin uses the roster, which changes as soon as a handover is
// appended, so that whoever acknowledged a handover reports it to every poll.

// rosterInterval is the time between announcements to peers that may not know the roster.
const rosterInterval = 500 * time.Millisecond

// ErrRemoved reports that this node is no longer a member. It must not serve again.
var ErrRemoved = errors.New("this node was removed from the cluster")

// ProposeHandover is Propose for the batch that holds the handover of next. The
// caller has applied the previous handover, and proposes this one once per term.
//
// The entry is a configuration change, so that no node campaigns while it knows
// the entry to be committed and has not applied it.
func (n *Node) ProposeHandover(term ledger.Term, next *ledger.Membership, payload []byte) (cluster.LogIndex, error) {
	context := append(rejoin.Roster{Current: next, Previous: n.membership}.AppendEncoding(nil), payload...)
	return n.appendProposal(term, len(payload), func() error {
		return n.raft.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: context})
	})
}

// GetPayload returns what was proposed as entry; it is empty for a new leader's entry.
func GetPayload(entry *raftpb.Entry) ([]byte, error) {
	_, payload, err := decodeEntry(entry)
	return payload, err
}

func decodeEntry(entry *raftpb.Entry) (roster rejoin.Roster, payload []byte, err error) {
	if entry.GetType() == raftpb.EntryNormal {
		return roster, entry.Data, nil
	}
	var change raftpb.ConfChange
	if err = proto.Unmarshal(entry.Data, &change); err == nil {
		decoder := codec.NewDecoder(change.Context)
		roster, payload = rejoin.ReadRoster(&decoder), decoder.ReadRemainder()
		err = decoder.Finish()
	}
	if err != nil {
		return rejoin.Roster{}, nil, fmt.Errorf("decode the configuration change at log index %d: %w", entry.GetIndex(), err)
	}
	return roster, payload, nil
}

// addRosterToWrite stores the roster of each handover together with its entry.
func (n *Node) addRosterToWrite(write *logWrite) {
	for _, entry := range write.update.Entries {
		// An entry that does not decode stops the replica when it is applied.
		if roster, _, _ := decodeEntry(entry); roster.IsNewerThan(n.metadata.Roster) {
			n.adoptRoster(roster, write)
		}
	}
}

// LearnRoster adopts roster if it is newer than this node's.
func (n *Node) LearnRoster(roster rejoin.Roster) {
	if roster.IsNewerThan(n.metadata.Roster) {
		write := &logWrite{}
		n.adoptRoster(roster, write)
		n.submitWrite(write)
	}
}

func (n *Node) adoptRoster(roster rejoin.Roster, write *logWrite) {
	n.metadata.Roster, n.floorReview, n.nextProbeAt = roster, nil, n.now
	write.update.Metadata = n.metadata.Encode()
	write.onDurable = func() error { return n.publishRoster(roster) }
}

func (n *Node) publishRoster(roster rejoin.Roster) error {
	if roster.Current == nil {
		return nil
	}
	if err := n.options.OnRoster(roster); err != nil {
		return err
	}
	if roster.IsRetired(n.options.NodeID) {
		return ErrRemoved
	}
	return nil
}

// announceRoster reaches the members that know only nodes which have left. Such
// a member polls, so it is silent towards the leader.
func (n *Node) announceRoster() {
	roster, isLeader := n.metadata.Roster, n.state.Role == cluster.RoleLeader
	if roster.Current == nil || n.now.Before(n.nextRosterAt) || n.state.LeaderID != 0 && !isLeader {
		return
	}
	n.nextRosterAt = n.now.Add(rosterInterval)
	announcement := rejoin.Announcement{Roster: roster}
	if term, err := n.options.Log.Term(uint64(n.appliedIndex)); err == nil {
		announcement.Committed = cluster.LogPosition{Term: ledger.Term(term), Index: n.appliedIndex}
	}
	for _, node := range roster.GetNodes() {
		if node.ID != n.options.NodeID && (!isLeader || n.now.Sub(n.leadership.followers[node.ID].at) > 2*n.leadership.heartbeatInterval) {
			n.options.Network.Send(node.ID, transport.ControlLane, announcement.Encode())
		}
	}
}

// HandleAnnouncement learns a peer's roster and, without a leader, its commit index.
//
// Two nodes that disagree on whether a handover has committed could otherwise
// block every election: one needs the vote of the other, which has the longer
// log and takes itself for no voter.
func (n *Node) HandleAnnouncement(announcement rejoin.Announcement) {
	n.LearnRoster(announcement.Roster)
	committed := announcement.Committed
	if n.raft == nil || n.state.LeaderID != 0 || n.metadata.Roster.Previous == nil || committed.Index <= n.state.CommitIndex {
		return
	}
	// Raft commits on an empty append only if its log holds that position. The answer is never sent.
	_ = n.raft.Step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(placeholderVoterID)), To: new(uint64(n.options.NodeID)), Term: new(uint64(n.state.Term)),
		LogTerm: new(uint64(committed.Term)), Index: new(uint64(committed.Index)), Commit: new(uint64(committed.Index)),
	})
	_ = n.raft.ForgetLeader()
	n.refreshState()
}

// isAdded reports whether this node knows of the change that made it a member.
func (n *Node) isAdded() bool {
	current := n.metadata.Roster.Current
	return n.options.NodeID <= n.membership.HighestID || current != nil && n.options.NodeID <= current.HighestID
}

// ApplyMembership switches Raft to the membership that follows the applied one.
// It must precede the ConfirmApplied of its handover.
func (n *Node) ApplyMembership(next *ledger.Membership) {
	for _, node := range n.membership.Nodes {
		if next.IsRetired(node.ID) {
			n.changeMember(raftpb.ConfChangeRemoveNode, uint64(node.ID))
		}
	}
	for _, node := range next.Nodes {
		if previous, found := n.membership.GetNode(node.ID); !found || previous.IsLearner != node.IsLearner {
			n.changeMember(getAddition(node), uint64(node.ID))
		}
	}
	n.membership = next
	n.refreshState()
}

func getAddition(node ledger.Node) raftpb.ConfChangeType {
	if node.IsLearner {
		return raftpb.ConfChangeAddLearnerNode
	}
	return raftpb.ConfChangeAddNode
}

func (n *Node) changeMember(change raftpb.ConfChangeType, id uint64) {
	n.raft.ApplyConfChange(&raftpb.ConfChange{Type: &change, NodeId: &id})
}

func (n *Node) getConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, node := range n.membership.Nodes {
		if node.IsLearner {
			state.Learners = append(state.Learners, uint64(node.ID))
		} else {
			state.Voters = append(state.Voters, uint64(node.ID))
		}
	}
	return state
}

// ProgressCheck is the leader's state at the start of a check of its followers.
type ProgressCheck struct {
	startAt     time.Time
	commitIndex cluster.LogIndex
}

// StartProgressCheck makes the leader ask every follower for an answer.
func (n *Node) StartProgressCheck() ProgressCheck {
	n.leadership.heartbeatAt = n.now
	return ProgressCheck{startAt: n.now, commitIndex: n.state.CommitIndex}
}

// GetCaughtUpIDs returns the leader, and the members that have answered since
// check started, hold what was committed then, and have applied nearly all of it.
func (n *Node) GetCaughtUpIDs(check ProgressCheck) []ledger.NodeID {
	ids := []ledger.NodeID{n.options.NodeID}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		contact := n.leadership.followers[ledger.NodeID(id)]
		if contact.at.After(check.startAt) && cluster.LogIndex(progress.Match) >= check.commitIndex && contact.appliedIndex+maxSuccessorApplyLag >= check.commitIndex {
			ids = append(ids, ledger.NodeID(id))
		}
	})
	slices.Sort(ids)
	return ids
}
