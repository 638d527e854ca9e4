// Package retention decides when the keys under a retention policy expire, and what their removal does to the state digest.
//
// A policy sums the entry hashes of its live keys in buckets, each for one period of ledger time. A put adds to
// the newest bucket, and the write that replaces it subtracts from that bucket. When a bucket is due, the leader writes one
// record that advances the prefix's ledger.Cut past it and states its sum. Nobody reads the keys that this removes.
//
// Invariants:
//  1. A State is a function of the records alone. The leader keeps one for its speculative records, and every store one for its applied ones.
//  2. Each live key that was put after its policy's Since is in exactly one bucket. A bucket has no other key.
//  3. A cut advances only once no earlier key remains, so every row at or below it has been replaced, deleted or removed.
//  4. A replica accepts no cut before the policy's duration has passed since the latest true time of each put, by the record times.
//  5. A leader writes no cut before that duration has passed by Ages too, which no wall clock affects.
//
// journal/decisions/285-retention.md has the designs that were rejected.
package retention

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// A bucket spans the duration of its policy over bucketsPerDuration, which is how late a key can expire.
	bucketsPerDuration = 64
	minBucketSpan      = 250 * time.Millisecond
	// maxBucketCount is reached only behind a backlog, or after the duration has grown.
	maxBucketCount = 2 * bucketsPerDuration
	maxDropDelay   = time.Hour
	// Never is later than every record.
	Never = ledger.Timestamp(math.MaxInt64)
)

// State is immutable once an Editor has returned it. The nil State is that of a ledger that has never had a policy.
type State struct {
	// PoliciesID is the last write of ledger.RetentionKey, and changeID that of its settings.
	PoliciesID, changeID ledger.TransactionID
	Policies             []Policy
	// CutsVersion and cutsHash are those of the last write of ledger.CutsKey, or zero.
	CutsVersion ledger.Version
	cutsHash    ledger.Hash
	Cuts        ledger.Cuts
}

// Policy is a policy in force.
type Policy struct {
	ledger.RetentionPolicy
	// Since is the record that gave the prefix its policy, at SinceTime or earlier. A change of the duration keeps both.
	Since     ledger.Version
	SinceTime ledger.Timestamp
	// buckets ascend by version and by both times.
	buckets []bucket
}

// bucket sums the live keys whose last put follows the previous bucket, through lastVersion.
type bucket struct {
	lastVersion ledger.Version
	// The true time of no put is after latestTime.
	firstTime, latestTime ledger.Timestamp
	digest                ledger.StateDigest
	keyCount              uint64
}

func addDuration(instant ledger.Timestamp, duration time.Duration) ledger.Timestamp {
	return instant + min(ledger.Timestamp(duration.Microseconds()), Never-instant)
}

// GetBucketSpan returns the period of ledger time whose puts expire together.
func (p *Policy) GetBucketSpan() time.Duration {
	return max(p.GetDuration()/bucketsPerDuration, minBucketSpan)
}

// CountKeys returns the number of live keys that were put after Since.
func (p *Policy) CountKeys() (keyCount uint64) {
	for index := range p.buckets {
		keyCount += p.buckets[index].keyCount
	}
	return keyCount
}

// getDueTime returns when the bucket at index may expire.
func (p *Policy) getDueTime(index int) ledger.Timestamp {
	if p.HasBacklog || index >= len(p.buckets) {
		return Never
	}
	return addDuration(p.buckets[index].latestTime, p.GetDuration())
}

// GetCuts returns Cuts.
func (s *State) GetCuts() ledger.Cuts {
	if s == nil {
		return nil
	}
	return s.Cuts
}

// GetCutsVersion returns CutsVersion.
func (s *State) GetCutsVersion() ledger.Version {
	if s == nil {
		return 0
	}
	return s.CutsVersion
}

// GetPolicies returns Policies.
func (s *State) GetPolicies() []Policy {
	if s == nil {
		return nil
	}
	return s.Policies
}

// GetSettings returns a copy of the value of ledger.RetentionKey. s must not be nil.
func (s *State) GetSettings() ledger.RetentionSettings {
	settings := ledger.RetentionSettings{ChangeID: s.changeID}
	for _, policy := range s.Policies {
		settings.Policies = append(settings.Policies, policy.RetentionPolicy)
	}
	return settings
}

// CountSystemKeys returns how many of ledger.RetentionKey and ledger.CutsKey exist.
func (s *State) CountSystemKeys() uint64 {
	if s == nil {
		return 0
	}
	return 1 + min(uint64(s.CutsVersion), 1)
}

// findPolicy returns the index of the policy whose buckets hold a put of key at version, or -1.
func (s *State) findPolicy(key []byte, version ledger.Version) int {
	for index := range s.GetPolicies() {
		if policy := &s.Policies[index]; version > policy.Since && len(key) >= len(policy.Prefix) && string(key[:len(policy.Prefix)]) == policy.Prefix {
			return index
		}
	}
	return -1
}

// IsExpiring returns ledger.Write.Expires for write in the record of version.
func (s *State) IsExpiring(write *ledger.Write, version ledger.Version) bool {
	return s != nil && !write.Delete && s.findPolicy(write.Key, version) >= 0
}

// OldestKeys describes the keys of a policy that expire next: its backlog, or else its oldest bucket that has any.
type OldestKeys struct {
	// LastVersion is at or above that of each key.
	LastVersion ledger.Version
	// FirstTime is the record time of the bucket's first put, and LatestTime the latest true time of the last one by its record.
	FirstTime, LatestTime ledger.Timestamp
}

// FindOldestKeys reports false if the policy has no key.
func (p *Policy) FindOldestKeys() (_ OldestKeys, found bool) {
	if p.HasBacklog {
		return OldestKeys{LastVersion: p.Since, LatestTime: p.SinceTime}, true
	}
	for index := range p.buckets {
		if oldest := &p.buckets[index]; oldest.keyCount > 0 {
			return OldestKeys{oldest.lastVersion, oldest.firstTime, oldest.latestTime}, true
		}
	}
	return OldestKeys{}, false
}

// GetLag returns for how long at now the removal of some keys has been due by their record times. A backlog is due one duration after its policy was set.
func (s *State) GetLag(now ledger.Timestamp) (lag time.Duration) {
	for _, policy := range s.GetPolicies() {
		if oldest, found := policy.FindOldestKeys(); found {
			lag = max(lag, now.Subtract(addDuration(oldest.LatestTime, policy.GetDuration())))
		}
	}
	return lag
}

// GetNextCutTime returns the earliest record time at which BuildCutWrite changes a cut, or Never.
func (s *State) GetNextCutTime() ledger.Timestamp {
	next := Never
	for index := range s.GetPolicies() {
		next = min(next, s.Policies[index].getDueTime(0))
	}
	for _, cut := range s.GetCuts() {
		if cut.Dropped < cut.Through {
			next = min(next, cut.DropTime)
		}
	}
	return next
}

// BuildCutWrite returns the write of ledger.CutsKey for the next record, whose time is now and not before GetNextCutTime.
func (s *State) BuildCutWrite(now ledger.Timestamp) ledger.Write {
	change := ledger.CutChange{Cuts: slices.Clone(s.Cuts)}
	for index := range change.Cuts {
		if cut := &change.Cuts[index]; cut.DropTime <= now {
			cut.Dropped = cut.Through
		}
	}
	for _, policy := range s.Policies {
		var through ledger.Version
		for index := 0; policy.getDueTime(index) <= now; index++ {
			due := &policy.buckets[index]
			change.RemovedDigest.AddHash(ledger.Hash(due.digest))
			through, change.RemovedCount = due.lastVersion, change.RemovedCount+due.keyCount
		}
		if through == 0 {
			continue
		}
		index, found := slices.BinarySearchFunc(change.Cuts, policy.Prefix, func(cut ledger.Cut, prefix string) int { return strings.Compare(cut.Prefix, prefix) })
		if !found {
			change.Cuts = slices.Insert(change.Cuts, index, ledger.Cut{Prefix: policy.Prefix, Since: policy.Since})
		}
		// Under steady writes the next bucket is due before DropTime, so dropping needs no record of its own.
		cut := &change.Cuts[index]
		cut.Dropped, cut.Through, cut.DropTime = cut.Through, through, addDuration(now, min(2*policy.GetBucketSpan(), maxDropDelay))
	}
	return ledger.Write{Key: []byte(ledger.CutsKey), Value: change.Encode(), PreviousVersion: s.CutsVersion, Replaces: s.CutsVersion != 0, ReplacedHash: s.cutsHash}
}

// isDueCut reports whether record is the one that a leader in this state writes at its time.
func (s *State) isDueCut(record *ledger.Record) bool {
	return len(record.Writes) == 1 && s.GetNextCutTime() <= record.Time && bytes.Equal(record.Writes[0].Value, s.BuildCutWrite(record.Time).Value)
}
