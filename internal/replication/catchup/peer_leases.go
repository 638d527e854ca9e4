package catchup

import (
	"context"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
)

// The other voters confirm a copied file from their own file of the same flush point. Under load they would delete that
// within minutes, while the copy and the hash of a large base take much longer. So the receiver holds a lease at every peer.

// peerLeaseRenewalInterval is short because a lease outlasts only one restart of its peer between two renewals.
const peerLeaseRenewalInterval = time.Second

// holdPeerLeases keeps every peer's files in the background, until stopPeerLeases. A silent peer delays nothing.
// The leases then remain for a retry, until they expire or the ready node releases them.
func (s *session) holdPeerLeases(ctx context.Context) {
	if s.Confirmer == nil || s.cancelPeerLeases != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	for _, peer := range s.Peers {
		workers.Go(func() { s.holdLease(ctx, peer) })
	}
	s.cancelPeerLeases = func() {
		cancel()
		workers.Wait()
	}
}

func (s *session) stopPeerLeases() {
	if s.cancelPeerLeases != nil {
		s.cancelPeerLeases()
		s.cancelPeerLeases = nil
	}
}

// holdLease returns when ctx ends. It requests the inventory, which lists every table of a base, only to start a lease.
func (r *receiver) holdLease(ctx context.Context, peer Peer) {
	var inventory Inventory
	for isRunning := true; isRunning; isRunning = timing.SleepContext(ctx, peerLeaseRenewalInterval) {
		if !r.renewLeaseByEmptyRead(ctx, peer, inventory) {
			inventory, _ = peer.GetInventory(ctx, r.NodeID) // The next iteration repeats a failed request.
		}
	}
}

// renewLeaseByEmptyRead opens the last delta of inventory at its end, and reports whether the lease still covers that file.
func (r *receiver) renewLeaseByEmptyRead(ctx context.Context, peer Peer, inventory Inventory) bool {
	streaming, isStreaming := peer.(streamingPeer)
	if !isStreaming || len(inventory.Deltas) == 0 {
		return false
	}
	last := inventory.Deltas[len(inventory.Deltas)-1]
	stream, err := streaming.OpenUnverifiedFile(ctx, r.NodeID, last.Name, last.SizeBytes)
	return err == nil && stream.Close() == nil
}
