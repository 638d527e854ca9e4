package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/network/transport"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

// memberState is what the node knows of the members. It outlives a replica.
type memberState struct {
	view      atomic.Pointer[memberView]
	isRemoved atomic.Bool
	// reportsRemoval is set after the write of the marker file, because the role
	// "removed" tells an operator that the process may be killed.
	reportsRemoval atomic.Bool
	// updateMutex orders the changes of view.
	updateMutex sync.Mutex
	// saveMutex orders the writes of the known membership file; saves counts them.
	saveMutex sync.Mutex
	saves     sync.WaitGroup
}

type memberView struct {
	knownMembership rejoin.KnownMembership
	nodes           []ledger.Node
}

func (m *memberState) list() []ledger.Node {
	return m.view.Load().nodes
}

func (m *memberState) containsID(id ledger.NodeID) bool {
	return slices.ContainsFunc(m.list(), func(node ledger.Node) bool { return node.ID == id })
}

func (m *memberState) hasOtherVoter(ownID ledger.NodeID) bool {
	return slices.ContainsFunc(m.list(), func(node ledger.Node) bool { return node.ID != ownID && !node.IsLearner })
}

func (n *Node) storeKnownMembership(knownMembership rejoin.KnownMembership) {
	n.members.view.Store(&memberView{knownMembership: knownMembership, nodes: n.config.ListNodes(knownMembership)})
}

// getPeers returns no address on a removed node, which dials nobody.
func (n *Node) getPeers() transport.Peers {
	view := n.members.view.Load()
	peers := transport.Peers{Addresses: map[ledger.NodeID]string{}, IsRetired: view.knownMembership.IsRetired}
	if n.members.isRemoved.Load() {
		return peers
	}
	ownAddress, _ := n.getConfiguredAddresses(n.config.NodeID)
	for _, node := range view.nodes {
		// A replacement may have taken the address of the node that it replaces.
		if node.PeerAddress != ownAddress {
			peers.Addresses[node.ID] = node.PeerAddress
		}
		if route, found := n.options.PeerRoutes[node.ID]; found {
			peers.Addresses[node.ID] = route
		}
	}
	return peers
}

// updatePeers may run on the loop. The file only helps a later start that lacks
// the data directory, so it is written in the background and may fail.
func (n *Node) updatePeers(knownMembership rejoin.KnownMembership) error {
	n.members.updateMutex.Lock()
	defer n.members.updateMutex.Unlock()
	if !knownMembership.IsNewerThan(n.members.view.Load().knownMembership) {
		return nil
	}
	n.storeKnownMembership(knownMembership)
	n.transport.SetPeers(n.getPeers())
	n.members.saves.Go(func() {
		n.members.saveMutex.Lock()
		defer n.members.saveMutex.Unlock()
		if err := n.config.SaveKnownMembership(n.members.view.Load().knownMembership); err != nil {
			n.logger.Warn("cannot record the members beside config.toml", "error", err)
		}
	})
	return nil
}

func (n *Node) getConfiguredAddresses(id ledger.NodeID) (peerAddress, clientAddress string) {
	member, _ := n.config.GetMember(id)
	return member.PeerAddress, member.ClientAddress
}

// handleRemoval receives a peer's statement that this node was removed.
func (n *Node) handleRemoval() {
	n.members.isRemoved.Store(true)
	if current := n.instance.Load(); current != nil {
		current.stopWithError(consensus.ErrRemoved)
	}
}

// refuseAfterRemoval keeps the status endpoint up, and nothing else, until ctx ends.
func (n *Node) refuseAfterRemoval(ctx context.Context) {
	n.members.isRemoved.Store(true)
	n.transport.SetPeers(n.getPeers())
	if err := n.config.MarkRemoved(); err != nil {
		n.logger.Warn("cannot record the removal beside config.toml", "error", err)
	}
	n.setUnavailableReason("node %d was removed from the cluster; stop it, and delete its keys and its data directory", n.config.NodeID)
	n.members.reportsRemoval.Store(true)
	n.logger.Warn("not serving", "reason", *n.unavailableReason.Load())
	<-ctx.Done()
}

// listMemberStatuses includes a leaving member until its removal is settled, because a quorum may need it until then.
func (n *Node) listMemberStatuses() (statuses []cluster.MemberStatus) {
	view := n.members.view.Load()
	for _, node := range view.nodes {
		if !n.members.isRemoved.Load() && !view.knownMembership.IsRetired(node.ID) {
			statuses = append(statuses, cluster.MemberStatus{
				ID:            node.ID,
				PeerAddress:   node.PeerAddress,
				ClientAddress: node.ClientAddress,
				IsLearner:     node.IsLearner,
				Connected:     node.ID == n.config.NodeID || n.transport.IsConnected(node.ID),
				Build:         n.getMemberBuild(node.ID),
			})
		}
	}
	return statuses
}
