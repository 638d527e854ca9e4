package detector

import (
	"slices"
	"time"
)

const (
	// A leader has stalled after stallTimeoutFactor times the timeout of StalledDisk, which grows with each such transfer.
	stallTimeoutFactor = 5
	// A store that flushes too slowly holds back bulk requests on any leader.
	storeBehindTimeoutFactor = 6
	// Requests count as waiting across a gap of maxRetryGap between a timeout and its retry.
	maxRetryGap = time.Second
	// resignationDelay lets the message that completes a leadership transfer arrive before a request for an election.
	resignationDelay = 250 * time.Millisecond
	// minLinkBytesPerSecond is the lowest rate at which a large message does not count as a stall.
	minLinkBytesPerSecond = 64 << 10
)

// GetTransmissionTime returns the whole seconds that sizeBytes need on the slowest supported link.
func GetTransmissionTime(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes/minLinkBytesPerSecond) * time.Second
}

// RequestProgress is the state of the requests that a leader has received.
type RequestProgress struct {
	// OldestPrefetch numbers the oldest unfinished prefetch, and is 0 if there is none. ReadCount counts its reads from the disk.
	OldestPrefetch, ReadCount uint64
	ReplyCount                uint64
	IsStoreBehind             bool
}

// SetHoldsWrites says whether this node's clients wait for the leader's answer to a write.
func (d *Detector) SetHoldsWrites(holdsWrites bool) {
	d.holdsWrites = holdsWrites
}

// StallMonitor finds that requests wait for a leader in vain, whatever the cause. Its zero value suits a new leadership.
type StallMonitor struct {
	progress Progress
	requests RequestProgress
	// Each of these is zero while nothing waits.
	commitStalledSince, readStalledSince time.Time
	waitedAt, checkedAt                  time.Time
}

// CheckStall runs in each round of the leader. After a stall, the leader's messages ask its followers for an election.
func (d *Detector) CheckStall(m *StallMonitor, progress Progress, requests RequestProgress) Slowness {
	now := d.round.now
	if d.majority == 1 || d.quorum.isLost || now.Sub(m.checkedAt) > d.GetHeartbeatInterval()+d.commitLatency+maxRetryGap {
		*m = StallMonitor{} // No other voter could lead, FlagLacksQuorum already asks for that, or this process did not run.
	}
	isSamePrefetch := requests.OldestPrefetch != 0 && requests.OldestPrefetch == m.requests.OldestPrefetch
	hasRead := isSamePrefetch && requests.ReadCount != m.requests.ReadCount
	trackCondition(&m.readStalledSince, isSamePrefetch && !hasRead, now)

	hasProgress := progress.CommitIndex != m.progress.CommitIndex
	if progress.LastIndex > progress.CommitIndex {
		// A follower that the commits need may first have to catch up, which no other leader could shorten.
		m.waitedAt, hasProgress = now, hasProgress || progress.ReplicatedAt.After(m.progress.ReplicatedAt)
	} else {
		// StalledDisk covers the wait for committed entries, which all nodes may share.
		hasProgress = hasProgress || hasRead || requests.ReplyCount != m.requests.ReplyCount || progress.AppliedIndex < progress.CommitIndex
		if d.isAnyWriteHeld() {
			m.waitedAt = now
		}
	}
	if hasProgress {
		m.waitedAt = time.Time{}
	}
	trackCondition(&m.commitStalledSince, now.Sub(m.waitedAt) <= maxRetryGap, now)
	m.progress, m.requests, m.checkedAt = progress, requests, now

	timeout, slowness := stallTimeoutFactor*d.getStalledDiskTimeout(), StalledRead
	if m.readStalledSince.IsZero() || now.Sub(m.readStalledSince) < timeout {
		if slowness = StalledCommits; requests.IsStoreBehind {
			timeout *= storeBehindTimeoutFactor
		}
		timeout += progress.TransmissionTime
		if m.commitStalledSince.IsZero() || m.waitedAt.Sub(m.commitStalledSince) < timeout {
			return NotSlow
		}
	}
	*m = StallMonitor{}
	d.resignAfterStall()
	return slowness
}

func (d *Detector) resignAfterStall() {
	d.resignedUntil = d.round.now.Add(LeaderlessTimeout + getElectionCost(d.commitLatency))
	// A follower that has seen FlagResigned ignores the transfer, which therefore goes first if the election may lack a majority.
	if !d.isMajority(false, func(member *peer) bool { return d.IsResponsive(member.id) }) {
		d.resignedFrom, d.resignedUntil = d.round.now.Add(resignationDelay), d.resignedUntil.Add(resignationDelay)
	}
	d.RecordStalledDiskTransfer()
}

func (d *Detector) isAnyWriteHeld() bool {
	return d.holdsWrites || slices.ContainsFunc(d.peers, func(member *peer) bool {
		return member.flags&FlagHoldsWrites != 0 && d.round.now.Before(member.link.timeout.DueAt)
	})
}
