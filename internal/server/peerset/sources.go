package peerset

import (
	"context"
	"net/http"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/replication/sitecopy"
	"hubbard.example/ledgerkv/ledger"
)

// StallTimeout bounds the wait for a peer that sends files.
const StallTimeout = 5 * time.Second

// newSiteCoordinator may precede the start of the transport.
func (s *Set) newSiteCoordinator() *sitecopy.Coordinator {
	return sitecopy.NewCoordinator(sitecopy.Options{
		NodeID:      s.config.NodeID,
		Site:        s.config.Placement.Site,
		ListPeerIDs: s.listConnectedPeerIDs,
		GetMinRoundTrip: func(id ledger.NodeID) time.Duration {
			return s.Transport.GetLinkEstimate(id, time.Now()).MinRoundTrip
		},
		Get: func(ctx context.Context, id ledger.NodeID, path string, header http.Header) (*http.Response, error) {
			return s.Transport.Get(ctx, id, path, header)
		},
		GetGrowth: s.GetLedgerGrowth,
	})
}

func (s *Set) listConnectedPeerIDs() (ids []ledger.NodeID) {
	for _, member := range s.List() {
		if member.ID != s.config.NodeID && s.Transport.IsConnected(member.ID) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// NewClient returns the source for the files of peerID.
func (s *Set) NewClient(peerID ledger.NodeID) catchup.Client {
	return catchup.Client{PeerID: peerID, Get: s.Transport.Get, StallTimeout: StallTimeout}
}

// SelectLedgerPeer is catchup.Options.SelectLedgerPeer. It selects the first of peers behind another link than that of source.
func (s *Set) SelectLedgerPeer(peers []catchup.Peer, source catchup.Peer) catchup.Peer {
	client, _ := source.(catchup.Client)
	for _, peer := range peers {
		if other, _ := peer.(catchup.Client); s.Transport.IsConnected(other.PeerID) && s.Sites.HasSeparateLinks(client.PeerID, other.PeerID) {
			return peer
		}
	}
	return nil
}

// HoldLogs implements catchup.Options.HoldLog.
func (s *Set) HoldLogs(index cluster.LogIndex) bool {
	return replica.SendLogHold(s.Transport, s.Transport.GetPeerBuild, s.listConnectedPeerIDs(), index)
}

// ListSources puts connected peers first, and among those the ones of this site. The leader is the last of its group. Each
// node starts at its successor, so concurrent repairs use different sources.
func (s *Set) ListSources(leaderID ledger.NodeID) []catchup.Peer {
	var lowerIDs, higherIDs []ledger.NodeID
	for _, member := range s.List() {
		if member.ID < s.config.NodeID {
			lowerIDs = append(lowerIDs, member.ID)
		} else if member.ID > s.config.NodeID {
			higherIDs = append(higherIDs, member.ID)
		}
	}
	const leaderRank, remoteRank, disconnectedRank = 1, 2, 4
	var peersByRank [disconnectedRank + 1][]catchup.Peer
	for _, peerID := range slices.Concat(higherIDs, lowerIDs) {
		rank := 0
		if peerID == leaderID {
			rank += leaderRank
		}
		if s.Sites.IsRemote(peerID) {
			rank += remoteRank
		}
		if !s.Transport.IsConnected(peerID) {
			rank = disconnectedRank
		}
		peersByRank[rank] = append(peersByRank[rank], s.NewClient(peerID))
	}
	return slices.Concat(peersByRank[:]...)
}

// HasUndamagedPeer reports whether a peer could supply a rebuild once it has applied this node's log.
func (s *Set) HasUndamagedPeer(ctx context.Context) bool {
	return catchup.HasSource(ctx, s.ListSources(0), s.config.NodeID, 0)
}
