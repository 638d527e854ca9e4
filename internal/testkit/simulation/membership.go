package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/testkit/simulation/memdisk"
	"hubbard.example/ledgerkv/ledger"
)

// ChangeCall is one attempt at a membership change.
type ChangeCall struct {
	// Err is valid once IsDone. It wraps cluster.ErrUnavailable if the process ended.
	Err     error
	process *process
	done    bool
}

// IsDone reports whether the node has answered, or can no longer answer.
func (call *ChangeCall) IsDone() bool {
	if !call.done && (call.process == nil || call.process.ended) {
		call.done, call.Err = true, cluster.ErrUnavailable
	}
	return call.done
}

// SubmitChange sends change to the node.
func (n *Node) SubmitChange(change membership.Change) *ChangeCall {
	call := &ChangeCall{process: n.process}
	held := &replica.MemberChange{Change: change, Deadline: n.cluster.GetTime().Add(WaitTimeout / 5), OnComplete: func(err error) {
		call.done, call.Err = true, err
	}}
	if !n.postAction(func(open *replica.Replica) { open.ChangeMembers(held) }) {
		call.process = nil
	}
	return call
}

// ChangeMembers sends change to the node, and waits for the answer.
func (n *Node) ChangeMembers(change membership.Change) error {
	call := n.SubmitChange(change)
	n.cluster.RunUntil(fmt.Sprintf("%v has answered a membership change", n), call.IsDone)
	return call.Err
}

// CreateNode does what `member add` does before its request: it gives a new
// machine the next ID, a key and the current members' addresses.
func (c *Cluster) CreateNode() *Node {
	id := ledger.NodeID(len(c.allNodes) + 1)
	member, signerKey, err := c.Genesis.GenerateMember(id, rand.NewChaCha8([32]byte{1, byte(id)}))
	c.check(err)
	node := &Node{ID: id, cluster: c, publicKey: member.PublicKey, disk: memdisk.New(), volatileDisk: memdisk.New(), configured: c.Checker.GetMembership()}
	node.signer, err = ledger.NewSigner(c.Genesis, signerKey)
	c.check(err)
	c.allNodes, c.Nodes = append(c.allNodes, node), append(slices.Clip(c.Nodes), node)
	return node
}

// GetAddition returns the change that adds the node in place of replacedID, which may be 0.
func (n *Node) GetAddition(replacedID ledger.NodeID) membership.Change {
	added := ledger.Node{Member: ledger.Member{ID: n.ID, PublicKey: n.publicKey}, ReplacedID: replacedID}
	added.PeerAddress, added.ClientAddress = getAddresses(n.ID)
	return membership.Change{Kind: membership.AddMember, Node: added}
}

// GetRemoval returns the change that removes the node.
func (n *Node) GetRemoval() membership.Change {
	return membership.Change{Kind: membership.RemoveMember, Node: ledger.Node{Member: ledger.Member{ID: n.ID}}}
}

// GetTransfer returns the change that makes the node the leader.
func (n *Node) GetTransfer() membership.Change {
	return membership.Change{Kind: membership.TransferLeadership, Node: ledger.Node{Member: ledger.Member{ID: n.ID}}}
}

func getAddresses(id ledger.NodeID) (peerAddress, clientAddress string) {
	return fmt.Sprintf("machine-%d:1", id), fmt.Sprintf("machine-%d:2", id)
}

// IsRemoved reports whether the node has learned of its removal. It never starts again.
func (n *Node) IsRemoved() bool {
	return !containsID(n.cluster.Nodes, n.ID)
}

func (n *Node) retireNode() {
	c := n.cluster
	if c.recordEvent("removed node stops", n); !c.Checker.GetMembership().IsRetired(n.ID) {
		n.check(errors.New("it stopped as removed, and is a member"))
	}
	n.KillProcess()
	c.Nodes = c.GetOtherNodes(n)
}

// knowsAddress reports whether the node's transport dials peerID.
func (n *Node) knowsAddress(peerID ledger.NodeID) bool {
	_, isConfigured := n.configured.GetNode(peerID)
	isListed := slices.ContainsFunc(n.knownMembership.GetNodes(), func(node ledger.Node) bool { return node.ID == peerID })
	return (isConfigured || isListed) && !n.knownMembership.IsRetired(peerID)
}

// refusesPeer does what the peer port does: it tells a removed node so.
func (n *Node) refusesPeer(peer *Node) bool {
	isRetired := n.knownMembership.IsRetired(peer.ID)
	if isRetired && peer.GetReplica() != nil {
		peer.process.postEvent(func() error { return consensus.ErrRemoved })
	} else if isRetired && peer.process != nil {
		peer.process.knowsOfRemoval = true
	}
	return isRetired
}

// WaitUntilMembersSettle runs until every member is ready and has applied the
// last step of every change.
func (c *Cluster) WaitUntilMembersSettle() {
	c.reporter.Helper()
	c.RunUntil("every membership change is complete", func() bool {
		current := c.Checker.GetMembership()
		return !membership.HasRemainingSteps(current) && !slices.ContainsFunc(current.Nodes, func(member ledger.Node) bool {
			status := c.GetNode(member.ID).GetStatus()
			return status.Detail != "" || status.IsChanging || status.Membership.Version != current.Version
		})
	})
}

// stopRemovedNodes requires that each removed node which can reach a member learns of its removal.
func (c *Cluster) stopRemovedNodes() {
	c.reporter.Helper()
	current := c.Checker.GetMembership()
	for _, node := range c.selectNodes(func(node *Node) bool { return current.IsRetired(node.ID) }) {
		if slices.ContainsFunc(current.GetVoterIDs(), node.knowsAddress) {
			// Its transport dials again and again.
			for _, peer := range c.GetOtherNodes(node) {
				c.network.reportConnect(node, peer)
			}
			c.RunUntil(fmt.Sprintf("%v has learned of its removal", node), node.IsRemoved)
		} else if !node.IsRemoved() {
			node.retireNode()
		}
	}
}
