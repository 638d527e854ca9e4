package replica

import (
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/ledger"
)

// SetClockBounds is that of ledgerclock.Clock.
func (r *Replica) SetClockBounds(peerID ledger.NodeID, bounds ledgerclock.Bounds) {
	r.consensus.SetClockBounds(peerID, bounds)
}
