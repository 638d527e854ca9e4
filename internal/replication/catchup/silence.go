package catchup

import (
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/ledger"
)

// maxProbeGap is the longest time between two probes that still counts as a continuous observation.
const maxProbeGap = 15 * time.Second

// Reachability is the result of a probe, which asks the members whether they are connected to one of them.
type Reachability uint8

// The results of a probe.
const (
	// ReachabilityUnknown means that no connection was reported, but fewer than a majority of the voters answered.
	ReachabilityUnknown Reachability = iota
	// Reachable means that some member is connected to it.
	Reachable
	// Unreachable means that a majority of the voters answered, and no connection was reported.
	Unreachable
)

// SilenceTracker alone decides that a member is lost, so that no node waits for its answer: every probe of the last
// membership.SilentMemberTimeout was Unreachable. Silence towards one node, or in one protocol, is no such evidence.
// A lost member's disk may be intact, so its chunks still need other copies. It is safe for concurrent use.
type SilenceTracker struct {
	mutex       sync.Mutex
	silentSince map[ledger.NodeID]time.Time
	probes      map[ledger.NodeID]probeSeries
}

// probeSeries is a peer's latest consecutive probes with equal results.
type probeSeries struct {
	result          Reachability
	firstAt, lastAt time.Time
}

// recordSurvey returns the duration of the peer's current silence.
func (t *SilenceTracker) recordSurvey(peerID ledger.NodeID, isSilent bool, now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !isSilent {
		delete(t.silentSince, peerID)
		return 0
	}
	if t.silentSince == nil {
		t.silentSince = map[ledger.NodeID]time.Time{}
	}
	if _, isKnown := t.silentSince[peerID]; !isKnown {
		t.silentSince[peerID] = now
	}
	return now.Sub(t.silentSince[peerID])
}

// RecordProbe adds the result of a probe of peerID that ended at now.
func (t *SilenceTracker) RecordProbe(peerID ledger.NodeID, result Reachability, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.probes == nil {
		t.probes = map[ledger.NodeID]probeSeries{}
	}
	series := t.probes[peerID]
	if series.result != result || now.Sub(series.lastAt) > maxProbeGap {
		series = probeSeries{result: result, firstAt: now}
	}
	series.lastAt = now
	t.probes[peerID] = series
}

// getRecentProbes returns the zero value if the last probe of peerID is older than maxProbeGap.
func (t *SilenceTracker) getRecentProbes(peerID ledger.NodeID, now time.Time) probeSeries {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if series := t.probes[peerID]; now.Sub(series.lastAt) <= maxProbeGap {
		return series
	}
	return probeSeries{}
}

// IsReachable reports whether the last recent probe of peerID was Reachable.
func (t *SilenceTracker) IsReachable(peerID ledger.NodeID, now time.Time) bool {
	return t.getRecentProbes(peerID, now).result == Reachable
}

// IsLost reports whether the probes show that peerID has been Unreachable for membership.SilentMemberTimeout.
func (t *SilenceTracker) IsLost(peerID ledger.NodeID, now time.Time) bool {
	series := t.getRecentProbes(peerID, now)
	return series.result == Unreachable && series.lastAt.Sub(series.firstAt) >= membership.SilentMemberTimeout
}
