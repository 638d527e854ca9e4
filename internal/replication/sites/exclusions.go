package sites

import (
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

// Reason is the evidence that a voter should not lead. Its values travel between nodes.
type Reason uint8

// The reasons.
const (
	// SlowLinks marks a leader whose links limited the commits, and the voters behind the same uplink.
	SlowLinks Reason = iota + 1
	// SlowStorage marks a leader whose disk, reads or commits were slow or stalled.
	SlowStorage
	// StarvedCPU marks a leader that lacked CPU time.
	StarvedCPU
	// FailedTransfer marks a target of the placement that did not become the next leader.
	FailedTransfer
	// NoMajority marks a voter that reaches no majority. The leader renews it with each sample.
	NoMajority
	// SlowWrites marks a voter whose writes take much longer than those of the others. Its detector renews it.
	SlowWrites
)

const (
	// An exclusion that starts within exclusionMemory after the end of one with the same voter and reason lasts twice as long.
	exclusionMemory      = 10 * time.Minute
	maxExclusionDuration = 32 * time.Minute
	// maxExclusionCount bounds what peers can add to the list.
	maxExclusionCount = 256
)

// getDurationRange returns the durations of the first exclusion and of the longest one. A follower cannot show
// that its uplink or its storage would suit a leader, so only a new leadership tests those, which costs seconds if it fails.
func (r Reason) getDurationRange() (first, longest time.Duration) {
	switch r {
	case SlowLinks, SlowStorage:
		return 2 * time.Minute, maxExclusionDuration
	case NoMajority:
		return 2 * sampleInterval, 2 * sampleInterval
	default:
		return minLossBackoff / 2, minLossBackoff << maxDoublingCount
	}
}

type exclusion struct {
	voterID   ledger.NodeID
	reason    Reason
	duration  time.Duration
	expiresAt time.Time
	// isOwn is set if this node has observed the evidence itself.
	isOwn bool
}

// Exclusions lists the voters that should not lead, for the placement, the succession and the order of campaigns.
// A follower sends its leader what it has observed itself, and the leader sends all followers the whole list,
// so the evidence outlasts a leadership. The zero value is an empty list.
//
// Invariant: every exclusion expires. No node sends an exclusion back to its source as its own, so message delays cannot sustain it.
type Exclusions struct {
	// entries is not a map, so that the encoding is deterministic. It includes the exclusions that expired within exclusionMemory.
	entries []exclusion
}

// findEntry adds an expired entry if there is none. It returns nil if the list is full.
func (e *Exclusions) findEntry(voterID ledger.NodeID, reason Reason, now time.Time) *exclusion {
	e.entries = slices.DeleteFunc(e.entries, func(entry exclusion) bool { return now.Sub(entry.expiresAt) > exclusionMemory })
	if index := slices.IndexFunc(e.entries, func(entry exclusion) bool { return entry.voterID == voterID && entry.reason == reason }); index >= 0 {
		return &e.entries[index]
	}
	if len(e.entries) >= maxExclusionCount {
		return nil
	}
	e.entries = append(e.entries, exclusion{voterID: voterID, reason: reason})
	return &e.entries[len(e.entries)-1]
}

// ExcludeVoter starts an exclusion, or renews the current one for its whole duration.
func (e *Exclusions) ExcludeVoter(voterID ledger.NodeID, reason Reason, now time.Time) {
	entry := e.findEntry(voterID, reason, now)
	if entry == nil {
		return
	}
	if first, longest := reason.getDurationRange(); !now.Before(entry.expiresAt) {
		entry.duration = min(max(2*entry.duration, first), longest)
	}
	entry.expiresAt, entry.isOwn = now.Add(entry.duration), true
}

// IsExcluded reports whether any exclusion of the voter is current.
func (e *Exclusions) IsExcluded(voterID ledger.NodeID, now time.Time) bool {
	return slices.ContainsFunc(e.entries, func(entry exclusion) bool { return entry.voterID == voterID && now.Before(entry.expiresAt) })
}

// Encode returns the current exclusions that this node passes on, or nil if there is none.
func (e *Exclusions) Encode(isLeader bool, now time.Time) (encoding []byte) {
	for _, entry := range e.entries {
		if remaining := entry.expiresAt.Sub(now); remaining >= time.Millisecond && (isLeader || entry.isOwn) {
			encoding = append(codec.AppendUvarint(encoding, entry.voterID), byte(entry.reason))
			encoding = codec.AppendUvarint(codec.AppendUvarint(encoding, entry.duration/time.Millisecond), remaining/time.Millisecond)
		}
	}
	return encoding
}

// Merge adds the exclusions of a peer's Encode, including those with a reason of a later release. It stops at a malformed one.
func (e *Exclusions) Merge(encoding []byte, now time.Time) error {
	var decoder codec.Decoder
	readDuration := func() time.Duration {
		return time.Duration(min(decoder.ReadUvarint(), uint64(maxExclusionDuration/time.Millisecond))) * time.Millisecond
	}
	for len(encoding) > 0 {
		decoder = codec.NewDecoder(encoding)
		received := exclusion{voterID: ledger.NodeID(decoder.ReadUvarint()), reason: Reason(decoder.ReadUint8()), duration: readDuration(), expiresAt: now.Add(readDuration())}
		encoding = decoder.ReadRemainder()
		if err := decoder.Finish(); err != nil {
			return fmt.Errorf("decode exclusions: %w", err)
		}
		entry := e.findEntry(received.voterID, received.reason, now)
		if entry != nil && received.expiresAt.After(entry.expiresAt) && (!entry.isOwn || !now.Before(entry.expiresAt) || received.duration > entry.duration) {
			*entry = received
		}
	}
	return nil
}
