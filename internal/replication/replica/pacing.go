package replica

import (
	"time"

	"hubbard.example/ledgerkv/internal/replication/detector"
)

// A lightly loaded cluster spends most of its CPU time on the messages and syncs of small batches. Where many
// share a host, that work delays all of them by more than larger batches would. So on a crowded host a replica
// spaces its batches and messages by a pacing interval. It follows the commit latency, which keeps it short
// where the contention does no harm. journal/decisions/135-pacing-on-a-crowded-host.md has the gain of each part.
const (
	pacingLatencyFactor = 3
	maxPacingInterval   = 20 * time.Millisecond
	forwardsPerInterval = 3
	// Options.BatchInterval spaces the forwards of a busy cluster too; see journal/decisions/131-few-cores.md.
	maxConfiguredForwardInterval = 3 * time.Millisecond
	extraConfiguredPacedRequests = 18
)

func (r *Replica) updatePacing() {
	interval := min(pacingLatencyFactor*r.detector.GetCommitLatency(), maxPacingInterval)
	r.detector.SetPacingInterval(time.Duration(r.options.GetHostContention() * float64(interval)))
	interval = r.detector.GetPacingInterval()
	r.sequencer.SetPacingInterval(interval)
	r.sequencer.SetMajorityDistant(r.detector.IsMajorityDistant())
	r.forwarder.PacingInterval = interval / forwardsPerInterval
	if configured := min(r.options.BatchInterval/2, maxConfiguredForwardInterval); configured > r.forwarder.PacingInterval {
		r.forwarder.PacingInterval, r.forwarder.ExtraPacedRequests = configured, extraConfiguredPacedRequests
	}
}

// getLedgerWriteDelay is 0 if the delay would cost a wake-up and merge no writes.
func (r *Replica) getLedgerWriteDelay() time.Duration {
	if r.detector.GetPacingInterval() > ledgerWriteDelay && r.detector.GetHeartbeatInterval() > detector.MinHeartbeatInterval {
		return 0
	}
	return ledgerWriteDelay
}
