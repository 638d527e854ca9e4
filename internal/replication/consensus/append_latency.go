package consensus

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// maxAppendLatency excludes the samples that span an outage or a stall of the follower.
const maxAppendLatency = 500 * time.Millisecond

// appendTimers measures, for each follower, the time from a proposal to its acknowledgement.
type appendTimers map[ledger.NodeID]*appendTimer

type appendTimer struct {
	// index is 0 unless an entry is being timed.
	index     cluster.LogIndex
	startedAt time.Time
	latency   time.Duration
}

func (t appendTimers) recordProposal(index cluster.LogIndex, now time.Time) {
	for _, timer := range t {
		if timer.index == 0 {
			timer.index, timer.startedAt = index, now
		}
	}
}

func (t appendTimers) recordAcknowledgement(followerID ledger.NodeID, index cluster.LogIndex, now time.Time) {
	if timer := t[followerID]; timer == nil {
		t[followerID] = &appendTimer{}
	} else if timer.index != 0 && index >= timer.index {
		if latency := now.Sub(timer.startedAt); latency <= maxAppendLatency {
			timer.latency = latency
		}
		timer.index = 0
	}
}

// getLatency returns the last sample, or 0.
func (t appendTimers) getLatency(followerID ledger.NodeID) time.Duration {
	if timer := t[followerID]; timer != nil {
		return timer.latency
	}
	return 0
}
