package node

import (
	"context"
	"net/http"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/replication/sitecopy"
	"hubbard.example/ledgerkv/ledger"
)

// newSiteCoordinator may precede the start of the transport.
func (n *Node) newSiteCoordinator() *sitecopy.Coordinator {
	return sitecopy.NewCoordinator(sitecopy.Options{
		NodeID:      n.config.NodeID,
		Site:        n.config.Placement.Site,
		ListPeerIDs: n.listConnectedPeerIDs,
		GetMinRoundTrip: func(id ledger.NodeID) time.Duration {
			return n.transport.GetLinkEstimate(id, time.Now()).MinRoundTrip
		},
		Get: func(ctx context.Context, id ledger.NodeID, path string, header http.Header) (*http.Response, error) {
			return n.transport.Get(ctx, id, path, header)
		},
		GetGrowth: func() float64 {
			_, growth := n.governor.GetRates()
			return growth
		},
	})
}

func (n *Node) listConnectedPeerIDs() (ids []ledger.NodeID) {
	for _, member := range n.members.list() {
		if member.ID != n.config.NodeID && n.transport.IsConnected(member.ID) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

func (n *Node) newPeerClient(peerID ledger.NodeID) catchup.Client {
	return catchup.Client{PeerID: peerID, Get: n.transport.Get, StallTimeout: peerStallTimeout}
}

// waitForSitePeer returns when this node should copy a store at requiredIndex or later, from its own site or from another.
func (s *supervisor) waitForSitePeer(ctx context.Context, requiredIndex cluster.LogIndex) error {
	hasSource := func(peerID ledger.NodeID) bool {
		return catchup.HasSource(ctx, []catchup.Peer{s.newPeerClient(peerID)}, s.config.NodeID, requiredIndex)
	}
	return s.sites.WaitForTurn(ctx, hasSource, func(peerID ledger.NodeID) {
		s.setUnavailableReason("catching up from peers: waiting for node %d of its site, which copies from another site", peerID)
	})
}

// selectLedgerPeer is catchup.Options.SelectLedgerPeer. It selects the first of peers behind another link than that of source.
func (n *Node) selectLedgerPeer(peers []catchup.Peer, source catchup.Peer) catchup.Peer {
	client, _ := source.(catchup.Client)
	for _, peer := range peers {
		if other, _ := peer.(catchup.Client); n.transport.IsConnected(other.PeerID) && n.sites.HasSeparateLinks(client.PeerID, other.PeerID) {
			return peer
		}
	}
	return nil
}

func (n *Node) holdPeerLogs(index cluster.LogIndex) bool {
	return replica.SendLogHold(n.transport, n.transport.GetPeerBuild, n.listConnectedPeerIDs(), index)
}

// hasSpaceForWAL lets the WAL take up to a third of the space that would be free without it.
func (n *Node) hasSpaceForWAL(sizeBytes int64) bool {
	freeBytes, _, err := n.getDiskSpace()
	return err == nil && uint64(sizeBytes) < freeBytes/2 && !n.isDiskLow()
}
