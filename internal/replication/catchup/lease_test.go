package catchup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// lossyPeer fails every second inventory request.
type lossyPeer struct {
	Peer
	requestCount int
}

func (p *lossyPeer) GetInventory(ctx context.Context, receiverID ledger.NodeID) (Inventory, error) {
	if p.requestCount++; p.requestCount%2 == 0 {
		return Inventory{}, errors.New("connection reset")
	}
	return p.Peer.GetInventory(ctx, receiverID)
}

func TestSlowTransferKeepsItsLease(t *testing.T) {
	source := generateSmallHistory(t, 1, 2).newNode(t, 1).openSource()
	synctest.Test(t, func(t *testing.T) {
		const receiverID, bytesPerSecond = 2, 100 << 10
		s := session{receiver: &receiver{Options: Options{NodeID: receiverID}}, peer: &lossyPeer{Peer: source}}
		_, err := s.getInventory(t.Context())
		require.NoError(t, err)
		throttle := s.newTransferThrottle(t.Context())
		for intervalCount := range 5 {
			for range int(LeaseInterval / time.Second) {
				time.Sleep(time.Second)
				require.NoError(t, throttle(bytesPerSecond))
			}
			source.ExpireLeases()
			require.Contains(t, source.leases, ledger.NodeID(receiverID), "interval %d", intervalCount)
		}
	})
}
