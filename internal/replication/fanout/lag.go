package fanout

import (
	"cmp"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// A lagging follower delays no commit, until another voter fails and commits need it.
// The LagMonitor estimates that stall, and holds back bulk writes while it grows.
const (
	lagSampleInterval = 250 * time.Millisecond
	// Bulk writes wait while a stall of over maxToleratedStall grows. They get one sample after maxSheddingCount,
	// since the follower may be too slow even without them.
	maxToleratedStall = time.Second
	maxSheddingCount  = 3
)

// Progress is a leader's view of one follower.
type Progress struct {
	ID                    ledger.NodeID
	MatchIndex            cluster.LogIndex
	IsVoter, IsResponsive bool
}

// LagMonitor samples the followers of one leader. Its zero value is ready for use.
type LagMonitor struct {
	sampledAt     time.Time
	commitIndex   cluster.LogIndex
	followers     map[ledger.NodeID]followerLag
	sheddingCount int
}

type followerLag struct {
	matchIndex cluster.LogIndex
	// entryCount counts the missing entries that were committed at the previous sample. Later ones may be in flight.
	entryCount       cluster.LogIndex
	isGrowing        bool
	entriesPerSecond float64
	// duration is the time that the follower needs for those entries or, while it acknowledges none, the time for which it has not.
	duration time.Duration
}

// IsSampleDue reports whether the leader should call AddSample.
func (m *LagMonitor) IsSampleDue(now time.Time) bool {
	return now.Sub(m.sampledAt) >= lagSampleInterval
}

// AddSample returns the stall after the failure of one more voter, unless that failure would leave no majority.
func (m *LagMonitor) AddSample(followers []Progress, commitIndex cluster.LogIndex, now time.Time) (stall time.Duration, hasSpareVoter bool) {
	previous, voterCount := m.followers, 1
	m.followers = map[ledger.NodeID]followerLag{}
	var usable []followerLag
	for _, progress := range followers {
		lag, found := previous[progress.ID]
		if found && lag.matchIndex != 0 {
			lag = lag.advance(progress.MatchIndex, m.commitIndex, now.Sub(m.sampledAt))
		}
		lag.matchIndex = progress.MatchIndex
		if m.followers[progress.ID] = lag; !progress.IsVoter {
			continue
		}
		if voterCount++; progress.IsResponsive && progress.MatchIndex != 0 {
			usable = append(usable, lag)
		}
	}
	m.sampledAt, m.commitIndex = now, commitIndex

	// With the leader, the first majority-1 followers commit. The next one takes the place of any that fails.
	slices.SortStableFunc(usable, func(a, b followerLag) int { return cmp.Compare(a.duration, b.duration) })
	var spare followerLag
	if spareIndex := cluster.GetMajority(voterCount) - 1; spareIndex < len(usable) {
		spare, hasSpareVoter = usable[spareIndex], true
	}
	if m.sheddingCount++; !spare.isGrowing || spare.duration <= maxToleratedStall || m.sheddingCount > maxSheddingCount {
		m.sheddingCount = 0
	}
	return spare.duration, hasSpareVoter
}

func (l followerLag) advance(matchIndex, commitIndex cluster.LogIndex, elapsed time.Duration) followerLag {
	const smoothingDivisor = 4
	next := followerLag{entryCount: max(commitIndex, matchIndex) - matchIndex}
	next.isGrowing = next.entryCount > 0 && next.entryCount >= l.entryCount
	rate := float64(max(matchIndex, l.matchIndex)-l.matchIndex) / elapsed.Seconds()
	if next.entriesPerSecond = rate; l.entryCount > 0 {
		next.entriesPerSecond = l.entriesPerSecond + (rate-l.entriesPerSecond)/smoothingDivisor
	}
	switch {
	case next.entryCount == 0:
	case rate == 0:
		next.duration = l.duration + elapsed
	default:
		next.duration = time.Duration(float64(next.entryCount) / max(next.entriesPerSecond, rate) * float64(time.Second))
	}
	return next
}

// GetLag returns the time that a follower needs for the committed entries that it lacked at the last sample.
func (m *LagMonitor) GetLag(followerID ledger.NodeID) time.Duration {
	return m.followers[followerID].duration
}

// ShedsBulkWrites reports whether the leader should evaluate no bulk request until the next sample.
func (m *LagMonitor) ShedsBulkWrites() bool {
	return m.sheddingCount > 0
}
