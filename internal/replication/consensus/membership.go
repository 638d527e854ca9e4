package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

// A node has two views of the members. Raft uses the membership of the applied
// log. A rejoin uses the known membership, which changes as soon as a configuration change
// is appended, so that whoever acknowledged the change reports it to every recovery query.

// ErrRemoved reports that this node is no longer a member. It must not serve again.
var ErrRemoved = errors.New("this node was removed from the cluster")

// ProposeConfigurationChange is Propose for the batch that puts next into effect. The
// caller has applied the previous change, and proposes this one once per term.
//
// The entry is a configuration change, so that no node campaigns while it knows
// the entry to be committed and has not applied it.
func (n *Node) ProposeConfigurationChange(term ledger.Term, next *ledger.Membership, payload []byte) (cluster.LogIndex, error) {
	context := append(rejoin.KnownMembership{Current: next, Previous: n.membership}.AppendEncoding(nil), payload...)
	index, err := n.appendProposal(term, len(payload), func() error {
		return n.raft.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: context})
	})
	n.leadership.changeIndex = max(n.leadership.changeIndex, index)
	return index, err
}

// GetPayload returns what was proposed as entry; it is empty for a new leader's entry.
func GetPayload(entry *raftpb.Entry) ([]byte, error) {
	_, payload, err := decodeEntry(entry)
	return payload, err
}

func decodeEntry(entry *raftpb.Entry) (knownMembership rejoin.KnownMembership, payload []byte, err error) {
	if entry.GetType() == raftpb.EntryNormal {
		return knownMembership, entry.Data, nil
	}
	var change raftpb.ConfChange
	if err = proto.Unmarshal(entry.Data, &change); err == nil {
		decoder := codec.NewDecoder(change.Context)
		knownMembership, payload = rejoin.ReadKnownMembership(&decoder), decoder.ReadRemainder()
		err = decoder.Finish()
	}
	if err != nil {
		return rejoin.KnownMembership{}, nil, fmt.Errorf("decode the configuration change at log index %d: %w", entry.GetIndex(), err)
	}
	return knownMembership, payload, nil
}

// ApplyMembership switches Raft to the membership that follows the applied one.
// It must precede the ConfirmApplied of its configuration change.
func (n *Node) ApplyMembership(next *ledger.Membership) {
	for _, node := range n.membership.Nodes {
		if next.IsRetired(node.ID) {
			n.changeMember(raftpb.ConfChangeRemoveNode, uint64(node.ID))
			if n.state.Role == cluster.RoleLeader {
				n.leadership.sender.RemoveFollower(node.ID)
			}
		}
	}
	for _, node := range next.Nodes {
		if previous, found := n.membership.GetNode(node.ID); !found || previous.IsLearner != node.IsLearner {
			n.changeMember(getAddChangeType(node), uint64(node.ID))
		}
	}
	n.membership = next
	n.detector.SetMembership(next)
	n.refreshState()
}

func getAddChangeType(node ledger.Node) raftpb.ConfChangeType {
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
