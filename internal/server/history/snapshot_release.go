package history

import "time"

// A low disk takes the tables of the scans back in two steps, since a scan without its snapshot reads every changed value from the ledger.
//
// Invariant: a session keeps its undo index through both steps, so it indexes each record once, however often it loses a snapshot.

// narrowingInterval exceeds the time between two checks of a disk that stays low.
const narrowingInterval = 5 * time.Second

type releaseKind int

const (
	releaseNothing releaseKind = iota
	releasePassedKeys
	releaseSnapshot
)

// ReleaseSnapshots frees the tables that only the keys behind each scan need. If the previous call was
// within narrowingInterval of now, that was not enough, and it closes the snapshots. A session that is in use follows after its page.
func (s *Scanner) ReleaseSnapshots(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	kind := releasePassedKeys
	if now.Sub(s.narrowedAt) < narrowingInterval || s.budget.options.IsDiskLow() {
		kind = releaseSnapshot
	}
	s.narrowedAt = now
	for _, current := range s.sessions {
		current.pendingRelease = max(current.pendingRelease, kind)
		s.applyPendingReleaseLocked(current)
	}
}

func (s *Scanner) applyPendingReleaseLocked(current *session) {
	if current.userCount > 0 {
		return
	}
	kind := current.pendingRelease
	if current.pendingRelease = releaseNothing; kind == releaseNothing || current.snapshot == nil {
		return
	}
	// A client may repeat the newest page.
	current.index.keys.StartAfter = current.startAfter
	if kind == releasePassedKeys {
		current.snapshot.NarrowRange(current.index.keys)
		current.isNarrowed = true
		return
	}
	if s.snapshotCount -= current.closeSnapshot(); s.budget.options.IsDiskLow() {
		current.index.resetIndex(current.startAfter)
	}
}

// openSnapshot does nothing while the other snapshots retain over twice IndexMemoryBytes. The session then indexes the writes that commit meanwhile.
func (s *Scanner) openSnapshot(current *session, replica Replica) (err error) {
	// Concurrent calls would each see the memory of none of the others.
	if !s.openMutex.TryLock() {
		return nil
	}
	defer s.openMutex.Unlock()
	if !s.hasMemoryForSnapshot() || !s.adjustSnapshotCount(1) {
		return nil
	}
	if current.snapshot, err = replica.OpenSnapshot(); err != nil {
		current.snapshot = nil
		s.adjustSnapshotCount(-1)
		return err
	}
	keys := current.index.keys
	keys.StartAfter = nil
	current.snapshot.NarrowRange(keys)
	current.snapshotBytes.Store(current.snapshot.EstimateMemoryBytes())
	return nil
}

func (s *Scanner) hasMemoryForSnapshot() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	freeBytes := 2 * s.budget.options.Limits.IndexMemoryBytes
	for _, other := range s.sessions {
		freeBytes -= other.snapshotBytes.Load()
	}
	s.lacksSnapshot = s.lacksSnapshot || freeBytes < 0
	return freeBytes >= 0
}

// closeSnapshot returns 0 if the session has none, and otherwise 1.
func (current *session) closeSnapshot() (closedCount int) {
	if current.snapshot == nil {
		return 0
	}
	current.snapshot.Close()
	current.snapshotBytes.Store(0)
	current.snapshot, current.isNarrowed = nil, false
	return 1
}
