package node

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/network/transport"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

func newTestOptions(t *testing.T) Options {
	genesis, _, err := ledger.NewGenesis("test", 1<<20, 100, []ledger.NodeID{1, 2, 3}, 1, rand.NewChaCha8([32]byte{}))
	require.NoError(t, err)
	nodeConfig := &config.Config{Directory: t.TempDir(), NodeID: 2, Genesis: genesis}
	for _, id := range genesis.GetMemberIDs() {
		nodeConfig.Members = append(nodeConfig.Members, config.Member{ID: id, PeerAddress: fmt.Sprint("configured-", id)})
	}
	return Options{Config: nodeConfig, DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
}

func newMembership(version ledger.Version, ids ...ledger.NodeID) *ledger.Membership {
	membership := &ledger.Membership{Version: version, HighestID: slices.Max(ids)}
	for _, id := range ids {
		membership.Nodes = append(membership.Nodes, ledger.Node{Member: ledger.Member{ID: id}, PeerAddress: fmt.Sprint("recorded-", id)})
	}
	return membership
}

func TestPeersFollowOnlyNewerMemberships(t *testing.T) {
	options := newTestOptions(t)
	options.PeerRoutes = map[ledger.NodeID]string{3: "routed-3"}
	members := newMemberState(options)
	defer members.saves.Wait()
	peers := members.getPeers()
	members.setPeers = func(updated transport.Peers) { peers = updated }
	require.Equal(t, map[ledger.NodeID]string{1: "configured-1", 3: "routed-3"}, peers.Addresses)

	grown, shrunk := newMembership(10, 1, 2, 3, 4), newMembership(20, 2, 3, 4)
	require.NoError(t, members.updatePeers(rejoin.KnownMembership{Current: shrunk, Previous: grown}))
	require.Equal(t, map[ledger.NodeID]string{1: "configured-1", 3: "routed-3", 4: "recorded-4"}, peers.Addresses)
	require.False(t, peers.IsRetired(1), "a quorum may still need node 1")

	for _, offered := range []rejoin.KnownMembership{{Current: shrunk}, {Current: grown}, {Current: shrunk, Previous: grown}, {}} {
		require.NoError(t, members.updatePeers(offered))
		require.Equal(t, map[ledger.NodeID]string{3: "routed-3", 4: "recorded-4"}, peers.Addresses)
		require.True(t, peers.IsRetired(1))
	}

	members.isRemoved.Store(true)
	require.Empty(t, members.getPeers().Addresses)
}

func TestReplacementDoesNotDialItsOwnAddress(t *testing.T) {
	options := newTestOptions(t)
	options.Config.Members[0].PeerAddress = options.Config.Members[1].PeerAddress
	require.Equal(t, map[ledger.NodeID]string{3: "configured-3"}, newMemberState(options).getPeers().Addresses)
}

func TestReadinessNeedsTheLinksOfTheRole(t *testing.T) {
	members := []cluster.MemberStatus{{ID: 1, Connected: true}, {ID: 2}, {ID: 3}, {ID: 4, IsLearner: true, Connected: true}}
	var leader, follower replica.Status
	leader.Role, follower.Role, follower.LeaderID = cluster.RoleLeader, cluster.RoleFollower, 2
	require.Contains(t, describeMissingLinks(leader, members), "1 of 3 voters")
	require.Contains(t, describeMissingLinks(follower, members), "no link to the leader, node 2")

	members[1].Connected = true
	require.Empty(t, describeMissingLinks(leader, members))
	require.Empty(t, describeMissingLinks(follower, members))
}
