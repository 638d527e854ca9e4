package peerset

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/network/transport"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/testkit/testconfig"
	"hubbard.example/ledgerkv/ledger"
)

func newMembership(version ledger.Version, ids ...ledger.NodeID) *ledger.Membership {
	membership := &ledger.Membership{Version: version, HighestID: slices.Max(ids)}
	for _, id := range ids {
		membership.Nodes = append(membership.Nodes, ledger.Node{Member: ledger.Member{ID: id}, PeerAddress: fmt.Sprint("recorded-", id)})
	}
	return membership
}

func TestPeersFollowOnlyNewerMemberships(t *testing.T) {
	members := New(testconfig.New(t), map[ledger.NodeID]string{3: "routed-3"}, slog.New(slog.DiscardHandler))
	defer members.saves.Wait()
	peers := members.GetPeers()
	members.setPeers = func(updated transport.Peers) { peers = updated }
	require.Equal(t, map[ledger.NodeID]string{1: "configured-1", 3: "routed-3"}, peers.Addresses)

	grown, shrunk := newMembership(10, 1, 2, 3, 4), newMembership(20, 2, 3, 4)
	require.NoError(t, members.UpdatePeers(rejoin.KnownMembership{Current: shrunk, Previous: grown}))
	require.Equal(t, map[ledger.NodeID]string{1: "configured-1", 3: "routed-3", 4: "recorded-4"}, peers.Addresses)
	require.False(t, peers.IsRetired(1), "a quorum may still need node 1")

	for _, offered := range []rejoin.KnownMembership{{Current: shrunk}, {Current: grown}, {Current: shrunk, Previous: grown}, {}} {
		require.NoError(t, members.UpdatePeers(offered))
		require.Equal(t, map[ledger.NodeID]string{3: "routed-3", 4: "recorded-4"}, peers.Addresses)
		require.True(t, peers.IsRetired(1))
	}

	members.IsRemoved.Store(true)
	require.Empty(t, members.GetPeers().Addresses)
}

func TestReplacementDoesNotDialItsOwnAddress(t *testing.T) {
	nodeConfig := testconfig.New(t)
	nodeConfig.Members[0].PeerAddress = nodeConfig.Members[1].PeerAddress
	require.Equal(t, map[ledger.NodeID]string{3: "configured-3"}, New(nodeConfig, nil, nil).GetPeers().Addresses)
}
