package catchup

import (
	"sync"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// SilenceTracker records since when each peer has failed every survey. It is safe for concurrent use.
type SilenceTracker struct {
	mutex       sync.Mutex
	silentSince map[ledger.NodeID]time.Time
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

// ResetSilence restarts the timeout of a peer that is known to be running.
func (t *SilenceTracker) ResetSilence(peerID ledger.NodeID) {
	t.recordSurvey(peerID, false, time.Time{})
}
