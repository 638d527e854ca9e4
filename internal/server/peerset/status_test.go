package peerset

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/network/transport"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

func TestStatusListsALeavingMemberUntilItsRemovalIsSettled(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	n := New(&config.Config{NodeID: 2}, nil, nil)
	n.Transport = transport.Start(transport.Options{NodeID: 2, Listener: listener, Logger: slog.New(slog.DiscardHandler)})
	defer func() { require.NoError(t, n.Transport.Close()) }()
	listIDs := func(knownMembership rejoin.KnownMembership) (ids []ledger.NodeID) {
		n.storeKnownMembership(knownMembership)
		for _, status := range n.ListStatuses() {
			ids = append(ids, status.ID)
		}
		return ids
	}

	previous := &ledger.Membership{HighestID: 2, Nodes: []ledger.Node{{Member: ledger.Member{ID: 1}}, {Member: ledger.Member{ID: 2}}}}
	current := &ledger.Membership{HighestID: 2, Nodes: previous.Nodes[1:]}
	require.Equal(t, []ledger.NodeID{1, 2}, listIDs(rejoin.KnownMembership{Current: current, Previous: previous}))
	require.Equal(t, []ledger.NodeID{2}, listIDs(rejoin.KnownMembership{Current: current}))
}
