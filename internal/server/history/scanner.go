package history

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// A session ends after sessionIdleTimeout without a page, or briefIdleTimeout
	// if it returned its last page or another session waits for a Snapshot.
	sessionIdleTimeout = time.Minute
	briefIdleTimeout   = 2 * time.Second
)

// State lists the existing keys at one version per page. It is all that a scan needs of the store.
type State interface {
	ScanItems(scan transaction.ScanRange) (transaction.Page, error)
}

// Snapshot is a State whose version is fixed.
type Snapshot interface {
	State
	// NarrowRange frees what only the keys outside of remaining need. Every later scan is within remaining.
	NarrowRange(remaining transaction.ScanRange)
	// EstimateMemoryBytes counts the recent writes that the snapshot retains.
	EstimateMemoryBytes() int64
	Close()
}

// Replica is the store and the ledger for one request. The store is not behind the scan's version.
type Replica struct {
	// Principal is the caller's name.
	Principal    string
	State        State
	OpenSnapshot func() (Snapshot, error)
	// OpenEarlierState, unless nil, returns a state from shortly before the scan's version, or nil.
	OpenEarlierState func() (Snapshot, ledger.Version)
	OpenSource       SourceFactory
	// GetCuts, unless nil, returns the result of Getter.GetCuts for the scan.
	GetCuts func() (ledger.Cuts, error)
	// ScanState, unless nil, makes each call of State.ScanItems. That call may continue after ScanState has failed.
	ScanState func(State, transaction.ScanRange) (transaction.Page, error)
	// AdmitScan, unless nil, precedes each scan of a State.
	AdmitScan func() (release func(), err error)
	// CallDisk, unless nil, makes each call of a TemporaryFile. That call may continue after CallDisk has failed.
	CallDisk func(call func() error) error
}

// ScanLimits bounds all the scans of a node together.
type ScanLimits struct {
	SessionCount  int
	SnapshotCount int
	// The undo indexes buffer at most twice IndexMemoryBytes, and keep the rest in files.
	IndexMemoryBytes int64
	IndexFileBytes   int64
}

// DefaultScanLimits are the limits in docs/reference/history.md.
var DefaultScanLimits = ScanLimits{SessionCount: 128, SnapshotCount: 4, IndexMemoryBytes: 96 << 20, IndexFileBytes: 16 << 30}

// ScannerOptions configures a Scanner.
type ScannerOptions struct {
	Limits     ScanLimits
	CreateFile func() (TemporaryFile, error)
	IsDiskLow  func() bool
}

// Scanner lists the keys that existed at an earlier version. It scans a later
// state, and undoes the writes in between, which it reads from the ledger. Given an earlier state, it redoes them instead.
//
// A session keeps the undo index of one version, range and order between pages, and if
// possible a Snapshot, with which that index stops growing. A session is only a
// cache: a page is the same without it. No work is done between requests.
type Scanner struct {
	budget indexBudget
	// openMutex serializes openSnapshot.
	openMutex sync.Mutex

	mutex         sync.Mutex
	sessions      map[sessionKey]*session // nil after Close
	snapshotCount int
	// lacksSnapshot is set if a session was refused a Snapshot since the last ExpireSessions.
	lacksSnapshot bool
	// narrowedAt is the time of the last call of ReleaseSnapshots.
	narrowedAt time.Time
	// pages counts the calls that hold a session.
	pages sync.WaitGroup
}

type sessionKey struct {
	asOf              ledger.Version
	prefix, endBefore string
	isReverse         bool
}

type session struct {
	// lock is held for a page, and guards the next six fields.
	lock             chan struct{}
	index            undoIndex
	snapshot         Snapshot
	hasAbandonedRedo bool
	hasCuts          bool
	// startAfter is that of the newest page. If isNarrowed, snapshot may lack the keys that index does not cover.
	startAfter []byte
	isNarrowed bool
	// snapshotBytes is the memory of snapshot after the newest page.
	snapshotBytes atomic.Int64

	// Guarded by Scanner.mutex.
	userCount         int
	createdAt, usedAt time.Time
	isFinished        bool
	// principal has read the newest page.
	principal string
	// pendingRelease is set by ReleaseSnapshots during a page.
	pendingRelease releaseKind
}

// NewScanner returns a Scanner. The caller calls ExpireSessions every second or so, and Close before it closes the store.
func NewScanner(options ScannerOptions) *Scanner {
	return &Scanner{budget: indexBudget{options: options}, sessions: map[sessionKey]*session{}}
}

// ScanItems returns one page at asOf. Once pageEnd has passed and it has made some
// progress, it ends the page, which may then be empty. The scan continues at NextStartAfter.
func (s *Scanner) ScanItems(ctx context.Context, replica Replica, scan transaction.ScanRange, asOf ledger.TransactionID, pageEnd time.Time) (page transaction.Page, err error) {
	key := sessionKey{asOf.Version, string(scan.Prefix), string(scan.EndBefore), scan.IsReverse}
	current, err := s.acquireSession(key, scan.StartAfter, replica.Principal)
	if err != nil {
		return page, err
	}
	defer func() { s.releaseSession(current, err == nil && !page.HasMore) }()
	select {
	case current.lock <- struct{}{}:
		defer func() { <-current.lock }()
	case <-ctx.Done():
		return page, fmt.Errorf("%w while another page with as_of=%s was read", cluster.ErrTimeout, asOf)
	}
	if current.index.callDisk = replica.CallDisk; replica.CallDisk == nil {
		current.index.callDisk = func(call func() error) error { return call() }
	}
	if !current.hasCuts && replica.GetCuts != nil {
		if current.index.cuts, err = replica.GetCuts(); err != nil {
			return page, err
		}
	}
	current.hasCuts, scan.Cuts, scan.PageEnd = true, new(current.index.cuts), pageEnd
	if current.startAfter = bytes.Clone(scan.StartAfter); !current.index.coversStart(scan.StartAfter) {
		if current.index.resetIndex(scan.StartAfter); current.isNarrowed {
			s.adjustSnapshotCount(-current.closeSnapshot())
		}
	}
	builder := pageBuilder{
		replica: replica, index: &current.index, scan: scan,
		shouldStop: func() bool { return ctx.Err() != nil || !time.Now().Before(pageEnd) },
		page:       transaction.Page{ReadAt: asOf, HasMore: true, NextStartAfter: scan.StartAfter},
	}
	if isReady, err := s.prepareRedoState(current, replica, asOf, builder.shouldStop); err != nil {
		return page, err
	} else if !isReady {
		return builder.page, nil
	}
	if current.snapshot != nil {
		builder.replica.State = current.snapshot
	}
	if err := builder.fillPage(); err != nil {
		return page, err
	}
	if current.snapshot != nil {
		current.snapshotBytes.Store(current.snapshot.EstimateMemoryBytes())
	} else if builder.page.HasMore {
		err = s.openSnapshot(current, replica)
	}
	return builder.page, err
}

// adjustSnapshotCount reports false, and changes nothing, if the count would exceed its limit.
func (s *Scanner) adjustSnapshotCount(change int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.snapshotCount+change > s.budget.options.Limits.SnapshotCount {
		s.lacksSnapshot = true
		return false
	}
	s.snapshotCount += change
	return true
}

func (s *Scanner) acquireSession(key sessionKey, startAfter []byte, principal string) (*session, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessions == nil {
		return nil, fmt.Errorf("%w: its replica is closed", cluster.ErrUnavailable)
	}
	current := s.sessions[key]
	if current == nil {
		if len(s.sessions) == s.budget.options.Limits.SessionCount && !s.evictSessionLocked() {
			return nil, fmt.Errorf("%w: %d scans with as_of are in progress", cluster.ErrUnavailable, len(s.sessions))
		}
		keys := transaction.ScanRange{Prefix: []byte(key.prefix), EndBefore: []byte(key.endBefore), IsReverse: key.isReverse}
		current = &session{createdAt: time.Now(), lock: make(chan struct{}, 1), index: undoIndex{budget: &s.budget, keys: keys, asOf: key.asOf, startVersion: key.asOf}}
		current.index.resetIndex(startAfter)
		current.startAfter = current.index.keys.StartAfter
		s.sessions[key] = current
	}
	current.userCount++
	current.principal = principal
	s.pages.Add(1)
	return current, nil
}

func (s *Scanner) releaseSession(current *session, isFinished bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current.userCount--
	current.usedAt, current.isFinished = time.Now(), isFinished
	if s.sessions != nil {
		s.applyPendingReleaseLocked(current)
	}
	s.pages.Done()
}

// evictSessionLocked ends an unused session, if there is one. It prefers a finished scan, and then one of the principal with
// the most unfinished scans, if those exceed a quarter of the sessions. Among the equally preferred, it selects the longest idle session.
func (s *Scanner) evictSessionLocked() bool {
	unfinishedCounts := map[string]int{}
	for _, current := range s.sessions {
		if !current.isFinished {
			unfinishedCounts[current.principal]++
		}
	}
	getPriority := func(current *session) int {
		if current.isFinished {
			return len(s.sessions) + 1
		}
		if count := unfinishedCounts[current.principal]; count > len(s.sessions)/4 {
			return count
		}
		return 0
	}
	var first *session
	var firstKey sessionKey
	for key, candidate := range s.sessions {
		if candidate.userCount == 0 && (first == nil ||
			cmp.Or(getPriority(first)-getPriority(candidate), candidate.usedAt.Compare(first.usedAt)) < 0) {
			first, firstKey = candidate, key
		}
	}
	if first != nil {
		s.endSessionLocked(firstKey, first)
	}
	return first != nil
}

func (s *Scanner) getExpiryLocked(idle *session) time.Time {
	if idle.isFinished || s.lacksSnapshot && idle.snapshot != nil {
		return idle.usedAt.Add(briefIdleTimeout)
	}
	return idle.usedAt.Add(sessionIdleTimeout)
}

func (s *Scanner) endSessionLocked(key sessionKey, idle *session) {
	delete(s.sessions, key)
	idle.index.resetIndex(nil)
	s.snapshotCount -= idle.closeSnapshot()
}

// ListLongScans returns, in ascending order, the versions of the unfinished scans that began over duration before now and have read a page since.
func (s *Scanner) ListLongScans(now time.Time, duration time.Duration) (versions []ledger.Version) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, current := range s.sessions {
		if !current.isFinished && now.Sub(current.createdAt) > duration && (current.userCount > 0 || now.Sub(current.usedAt) < duration) {
			versions = append(versions, key.asOf)
		}
	}
	slices.Sort(versions)
	return slices.Compact(versions)
}

// ExpireSessions ends the sessions that are idle at now.
func (s *Scanner) ExpireSessions(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, candidate := range s.sessions {
		if candidate.userCount == 0 && now.After(s.getExpiryLocked(candidate)) {
			s.endSessionLocked(key, candidate)
		}
	}
	s.lacksSnapshot = false
}

// Close refuses new pages, waits for those in progress and ends every session.
func (s *Scanner) Close() {
	s.mutex.Lock()
	sessions := s.sessions
	s.sessions = nil
	s.mutex.Unlock()
	s.pages.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, idle := range sessions {
		s.endSessionLocked(key, idle)
	}
	s.budget.closings.Wait()
}
