package archiver

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// uploaderRole says whether this node uploads the new chunks and increments.
//
// The first live member of cluster.OrderForBulkWork always does, and another one once the archive stalls. A member keeps the role
// until it sees another's upload, so a restarted first member causes no stall while it catches up. Two uploaders waste a transfer and nothing else.
type uploaderRole struct {
	isActive atomic.Bool

	mutex sync.Mutex
	// lastVersions is a ring of the last versions of this node's latest uploads, including those in progress.
	lastVersions [4 * maxConcurrentUploadCount]ledger.Version
	uploadCount  int
	// leaderID and isFirst are the arguments of the last observeLeader.
	leaderID ledger.NodeID
	isFirst  bool
	// incrementCount counts the latest advances of the archive by other members' increments.
	incrementCount atomic.Int32
}

// minIdleIncrementCount increments in a row show an uploader without a backlog of chunks.
const minIdleIncrementCount = 3

// observeAdvance follows observeUpload for a new end of the archive.
func (r *uploaderRole) observeAdvance(end *archiveEnd) {
	if len(end.chain) > 0 && !r.isActive.Load() {
		r.incrementCount.Add(1)
	}
}

func (r *uploaderRole) recordUpload(last ledger.Version) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastVersions[r.uploadCount%len(r.lastVersions)] = last
	r.uploadCount++
	r.incrementCount.Store(0)
}

// observeUpload takes the last version of an object that has just appeared.
func (r *uploaderRole) observeUpload(last ledger.Version) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Contains(r.lastVersions[:], last) {
		r.isActive.Store(false)
	}
}

// observeLeader ends the role of a first member that a change of the leader has displaced. Its successor
// is not catching up, and under load both would upload the same chunks without ever seeing each other's.
func (r *uploaderRole) observeLeader(leaderID ledger.NodeID, isFirst bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if leaderID != r.leaderID && r.isFirst && !isFirst {
		r.isActive.Store(false)
	}
	r.leaderID, r.isFirst = leaderID, isFirst
}

func (s *session) shouldUpload() bool {
	leaderID := s.getExemptLeader()
	rank := s.computeRank(leaderID)
	s.role.observeLeader(leaderID, rank == 0)
	return rank == 0 || s.role.isActive.Load() || s.measureBacklog().isTakeoverDue(rank, s.getStandbyDelay(rank), s.role.incrementCount.Load() >= minIdleIncrementCount)
}

// claimUploads follows checkLocation. It takes the role, and reports true, if this node should upload.
func (s *session) claimUploads() bool {
	shouldUpload := s.shouldUpload()
	if shouldUpload {
		s.role.isActive.Store(true)
	}
	return shouldUpload
}

// isLocationCheckDue limits a member that does not upload to one check per poll, unless bulk writes may be waiting for the result.
func (s *session) isLocationCheckDue() bool {
	checkedAt := s.checkedAt.Load()
	return checkedAt == nil || time.Since(*checkedAt) >= s.options.PollInterval || s.shouldUpload() || s.measureBacklog().isWindowNearlyFull()
}

// getStandbyDelay returns how long a member waits for those before it when the lag does not depend on the work.
func (a *Archiver) getStandbyDelay(rank int) time.Duration {
	if rank == 0 {
		return 0
	}
	return a.options.MaxLag + time.Duration(rank-1)*a.getSlowTransferTime()
}

// getSlowTransferTime returns the time that a member may need for one chunk at the lowest pace.
func (a *Archiver) getSlowTransferTime() time.Duration {
	const minBytesPerPoll = 4 << 20
	return a.getDelay(takeoverPolls + int(a.options.Genesis.ChunkSizeBytes/minBytesPerPoll))
}
