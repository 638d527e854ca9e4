package node

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/network/transport"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

// memberState is what the node knows of the members. It outlives a replica.
type memberState struct {
	config     *config.Config
	peerRoutes map[ledger.NodeID]string
	logger     *slog.Logger
	// setPeers is assigned under updateMutex, when the transport starts.
	setPeers func(transport.Peers)

	view      atomic.Pointer[memberView]
	isRemoved atomic.Bool
	// reportsRemoval is set after the write of the marker file, because the role
	// "removed" tells an operator that the process may be killed.
	reportsRemoval atomic.Bool
	// fileLacksChecksum is set until the members.json of an earlier release has been written again.
	fileLacksChecksum atomic.Bool
	// updateMutex orders the changes of view.
	updateMutex sync.Mutex
	// saveMutex orders the writes of the known membership file; saves counts them.
	saveMutex sync.Mutex
	saves     sync.WaitGroup
}

type memberView struct {
	knownMembership rejoin.KnownMembership
	nodes           []ledger.Node
	advertisement   cluster.Advertisement
}

func newMemberView(knownMembership rejoin.KnownMembership, nodes []ledger.Node) *memberView {
	// Revisions have the order of KnownMembership.IsNewerThan.
	revision := uint64(1)
	if knownMembership.Current != nil {
		if revision = 2 * uint64(knownMembership.Current.Version); knownMembership.Previous == nil {
			revision++
		}
	}
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.ClientAddress)
	}
	advertisement := cluster.NewAdvertisement(revision, addresses)
	if knownMembership.Current != nil {
		for id := knownMembership.Current.HighestID; id > 0 && len(advertisement.RemovedIDs) < cluster.MaxRemovedIDs; id-- {
			if knownMembership.IsRetired(id) {
				advertisement.RemovedIDs = append(advertisement.RemovedIDs, id)
			}
		}
	}
	return &memberView{knownMembership: knownMembership, nodes: nodes, advertisement: advertisement}
}

func (m *memberState) getAdvertisement() *cluster.Advertisement {
	return &m.view.Load().advertisement
}

func newMemberState(options Options) *memberState {
	m := &memberState{config: options.Config, peerRoutes: options.PeerRoutes, logger: options.Logger}
	m.storeKnownMembership(m.config.KnownMembership)
	m.isRemoved.Store(m.config.IsRemoved)
	m.fileLacksChecksum.Store(m.config.KnownMembership.Current != nil && !m.config.HasMembershipChecksum)
	return m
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

func (m *memberState) storeKnownMembership(knownMembership rejoin.KnownMembership) {
	m.view.Store(newMemberView(knownMembership, m.config.ListNodes(knownMembership)))
}

// getPeers returns no address on a removed node, which dials nobody.
func (m *memberState) getPeers() transport.Peers {
	view := m.view.Load()
	peers := transport.Peers{Addresses: map[ledger.NodeID]string{}, IsRetired: view.knownMembership.IsRetired}
	if m.isRemoved.Load() {
		return peers
	}
	ownAddress, _ := m.getConfiguredAddresses(m.config.NodeID)
	for _, node := range view.nodes {
		// A replacement may have taken the address of the node that it replaces.
		if node.PeerAddress != ownAddress {
			peers.Addresses[node.ID] = node.PeerAddress
		}
		if route, found := m.peerRoutes[node.ID]; found {
			peers.Addresses[node.ID] = route
		}
	}
	return peers
}

// updatePeers may run on the loop. The file only helps a later start that lacks
// the data directory, so it is written in the background and may fail.
func (m *memberState) updatePeers(knownMembership rejoin.KnownMembership) error {
	m.updateMutex.Lock()
	defer m.updateMutex.Unlock()
	if knownMembership.IsNewerThan(m.view.Load().knownMembership) {
		m.adoptKnownMembershipLocked(knownMembership)
	}
	return nil
}

func (m *memberState) adoptKnownMembershipLocked(knownMembership rejoin.KnownMembership) {
	m.storeKnownMembership(knownMembership)
	m.setPeers(m.getPeers())
	m.saveKnownMembership()
}

func (m *memberState) saveKnownMembership() {
	m.saves.Go(func() {
		m.saveMutex.Lock()
		defer m.saveMutex.Unlock()
		if err := m.config.SaveKnownMembership(m.view.Load().knownMembership); err != nil {
			m.logger.Warn("cannot record the members beside config.toml", "error", err)
		}
	})
}

func (m *memberState) getConfiguredAddresses(id ledger.NodeID) (peerAddress, clientAddress string) {
	member, _ := m.config.GetMember(id)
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
func (s *supervisor) refuseAfterRemoval(ctx context.Context) {
	s.members.isRemoved.Store(true)
	s.transport.SetPeers(s.members.getPeers())
	// The process may be killed once it reports its removal, and no peer sends it the principals after that.
	if err := s.security.savePrincipals(); err != nil {
		s.logger.Warn("cannot save the principals", "error", err)
	}
	// A marker without an owner gets none here, since it may be that of an earlier node.
	if !s.config.IsRemoved {
		if err := s.config.MarkRemoved(); err != nil {
			s.logger.Warn("cannot record the removal beside config.toml", "error", err)
		}
	}
	s.setUnavailableReason("node %d was removed from the cluster, as %s records; stop it, and delete its keys and its data directory", s.config.NodeID, s.config.GetRemovedMarkerPath())
	s.members.reportsRemoval.Store(true)
	s.logger.Warn("not serving", "reason", *s.unavailableReason.Load())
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
