// Package peerset holds what a node knows of the other members, and its connections to them.
package peerset

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/network/transport"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/sitecopy"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

// Set is what the node knows of the members. It outlives a replica.
type Set struct {
	// Transport and Sites are nil before Start, and so on a standby.
	Transport *transport.Transport
	Sites     *sitecopy.Coordinator
	// GetLedgerGrowth returns bytes per second. Start requires it.
	GetLedgerGrowth func() float64

	config     *config.Config
	peerRoutes map[ledger.NodeID]string
	logger     *slog.Logger
	// getChain is set by RequireMemberKeys, and so nil in an insecure cluster.
	getChain func() []ledger.Handover
	// setPeers is assigned under updateMutex, when the transport starts.
	setPeers func(transport.Peers)

	view      atomic.Pointer[memberView]
	IsRemoved atomic.Bool
	// ReportsRemoval is set after the write of the marker file, because the role
	// "removed" tells an operator that the process may be killed.
	ReportsRemoval atomic.Bool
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

// GetAdvertisement returns the addresses that clients are told. The caller must not modify it.
func (s *Set) GetAdvertisement() *cluster.Advertisement {
	return &s.view.Load().advertisement
}

// New returns the members that nodeConfig knows. peerRoutes overrides the address at which a peer is dialled.
func New(nodeConfig *config.Config, peerRoutes map[ledger.NodeID]string, logger *slog.Logger) *Set {
	s := &Set{config: nodeConfig, peerRoutes: peerRoutes, logger: logger}
	s.storeKnownMembership(s.config.KnownMembership)
	s.IsRemoved.Store(s.config.IsRemoved)
	s.fileLacksChecksum.Store(s.config.KnownMembership.Current != nil && !s.config.HasMembershipChecksum)
	return s
}

// Start creates Sites, and then starts Transport with the result of getOptions and the known peers.
func (s *Set) Start(getOptions func() transport.Options) {
	// An announcement can arrive before transport.Start returns, and UpdatePeers uses the transport.
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	s.Sites = s.newSiteCoordinator()
	options := getOptions()
	options.Peers = s.GetPeers()
	if s.getChain != nil {
		options.Chains = s
	}
	s.Transport = transport.Start(options)
	s.setPeers = s.Transport.SetPeers
}

// WaitForSaves returns when the known membership is written.
func (s *Set) WaitForSaves() {
	s.saves.Wait()
}

// GetKnownMembership returns the newest membership that the node has heard of.
func (s *Set) GetKnownMembership() rejoin.KnownMembership {
	return s.view.Load().knownMembership
}

// List returns the known members, including this node. The caller must not modify the result.
func (s *Set) List() []ledger.Node {
	return s.view.Load().nodes
}

// ContainsID reports whether List has member id.
func (s *Set) ContainsID(id ledger.NodeID) bool {
	return slices.ContainsFunc(s.List(), func(node ledger.Node) bool { return node.ID == id })
}

// HasOtherVoter reports whether List has a voter other than ownID.
func (s *Set) HasOtherVoter(ownID ledger.NodeID) bool {
	return slices.ContainsFunc(s.List(), func(node ledger.Node) bool { return node.ID != ownID && !node.IsLearner })
}

func (s *Set) storeKnownMembership(knownMembership rejoin.KnownMembership) {
	s.view.Store(newMemberView(knownMembership, s.config.ListNodes(knownMembership)))
}

// GetPeers returns no address on a removed node, which dials nobody.
func (s *Set) GetPeers() transport.Peers {
	view := s.view.Load()
	peers := transport.Peers{Addresses: map[ledger.NodeID]string{}, IsRetired: view.knownMembership.IsRetired}
	if s.IsRemoved.Load() {
		return peers
	}
	ownAddress, _ := s.GetConfiguredAddresses(s.config.NodeID)
	for _, node := range view.nodes {
		// A replacement may have taken the address of the node that it replaces.
		if node.PeerAddress != ownAddress {
			peers.Addresses[node.ID] = node.PeerAddress
		}
		if route, found := s.peerRoutes[node.ID]; found {
			peers.Addresses[node.ID] = route
		}
	}
	return peers
}

// UpdatePeers may run on the loop. The file only helps a later start that lacks
// the data directory, so it is written in the background and may fail.
func (s *Set) UpdatePeers(knownMembership rejoin.KnownMembership) error {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	if knownMembership.IsNewerThan(s.view.Load().knownMembership) {
		s.adoptKnownMembershipLocked(knownMembership)
	}
	return nil
}

func (s *Set) adoptKnownMembershipLocked(knownMembership rejoin.KnownMembership) {
	s.storeKnownMembership(knownMembership)
	s.setPeers(s.GetPeers())
	s.saveKnownMembership()
}

func (s *Set) saveKnownMembership() {
	s.saves.Go(func() {
		s.saveMutex.Lock()
		defer s.saveMutex.Unlock()
		if err := s.config.SaveKnownMembership(s.view.Load().knownMembership); err != nil {
			s.logger.Warn("cannot record the members beside config.toml", "error", err)
		}
	})
}

// GetConfiguredAddresses returns empty addresses for a member that the configuration does not name.
func (s *Set) GetConfiguredAddresses(id ledger.NodeID) (peerAddress, clientAddress string) {
	member, _ := s.config.GetMember(id)
	return member.PeerAddress, member.ClientAddress
}

// replaceRefutedMembership is UpdatePeers for a known membership that need not be newer.
func (s *Set) replaceRefutedMembership(committed rejoin.KnownMembership) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	s.logger.Warn("the committed ledger contradicts the known membership, which came from a damaged members.json; using that of the ledger")
	s.adoptKnownMembershipLocked(committed)
}

// IsVoter uses the known membership, so it works while the replica is closed.
func (s *Set) IsVoter() bool {
	if known := s.GetKnownMembership().Current; known != nil {
		return known.IsVoter(s.config.NodeID)
	}
	return slices.Contains(s.config.Genesis.GetMemberIDs(), s.config.NodeID)
}

// GetVoterIDs returns those of List.
func (s *Set) GetVoterIDs() []ledger.NodeID {
	return (&ledger.Membership{Nodes: s.List()}).GetVoterIDs()
}

// IsReplaced reports whether this node may be the replacement of member id. That holds for all while it does not know of its own addition.
func (s *Set) IsReplaced(id ledger.NodeID) bool {
	known := s.GetKnownMembership().Current
	if known == nil {
		return !slices.Contains(s.config.Genesis.GetMemberIDs(), s.config.NodeID)
	}
	_, isListed := known.GetNode(s.config.NodeID)
	return !isListed || slices.Contains(membership.ListReplacedIDs(known, s.config.NodeID), id)
}
