package retention

import (
	"cmp"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// Editor applies records to a State. It copies only the parts that it changes, so the first State stays as it is.
type Editor struct {
	// State is the result so far. Sharing it ends the use of the Editor.
	State       *State
	isStateCopy bool
	// copiedBuckets has one bit for each policy.
	copiedBuckets uint64
}

// The limit of the policies must fit into Editor.copiedBuckets.
const _ uint64 = 1 << (ledger.MaxRetentionPrefixCount - 1)

func (e *Editor) editState() *State {
	if !e.isStateCopy {
		copied := *cmp.Or(e.State, &State{})
		copied.Policies = slices.Clone(copied.Policies)
		e.State, e.isStateCopy = &copied, true
	}
	return e.State
}

func (e *Editor) editPolicy(index int) *Policy {
	policy := &e.editState().Policies[index]
	if e.copiedBuckets&(1<<index) == 0 {
		policy.buckets, e.copiedBuckets = slices.Clone(policy.buckets), e.copiedBuckets|1<<index
	}
	return policy
}

// editBucket returns the bucket of a live put, or nil if it has none.
func (e *Editor) editBucket(key []byte, version ledger.Version) *bucket {
	policyIndex := e.State.findPolicy(key, version)
	if policyIndex < 0 {
		return nil
	}
	buckets := e.editPolicy(policyIndex).buckets
	index, _ := slices.BinarySearchFunc(buckets, version, func(candidate bucket, version ledger.Version) int { return cmp.Compare(candidate.lastVersion, version) })
	if index == len(buckets) {
		return nil
	}
	return &buckets[index]
}

// ApplyWrite applies one write of record, whose ID and time are set. hash is the entry hash of a put. If it is
// zero, the caller passes the real one to AddHash before the next cut. It returns the change of a write of ledger.CutsKey,
// or fails if that write or Write.Expires differs from what the State gives.
func (e *Editor) ApplyWrite(record *ledger.Record, write *ledger.Write, hash ledger.Hash) (*ledger.CutChange, error) {
	if e.State == nil && !write.Expires && !transaction.IsSystemKey(write.Key) {
		return nil, nil
	}
	switch expires := e.State.IsExpiring(write, record.ID.Version); {
	case write.Expires != expires:
		return nil, fmt.Errorf("write of key %.64q has expires=%t, expected %t", write.Key, write.Expires, expires)
	case string(write.Key) == ledger.CutsKey:
		return e.applyCut(record, write)
	case string(write.Key) == ledger.RetentionKey:
		e.applyPolicies(record, write.Value)
	case expires:
		e.editPolicy(e.State.findPolicy(write.Key, record.ID.Version)).addPut(record, hash)
	}
	if write.Replaces {
		if replaced := e.editBucket(write.Key, write.PreviousVersion); replaced != nil {
			replaced.digest.SubtractHash(write.ReplacedHash)
			replaced.keyCount--
		}
	}
	return nil, nil
}

// AddHash completes an earlier ApplyWrite of a put of key at version.
func (e *Editor) AddHash(key []byte, version ledger.Version, hash ledger.Hash) {
	if added := e.editBucket(key, version); added != nil {
		added.digest.AddHash(hash)
	}
}

func (p *Policy) addPut(record *ledger.Record, hash ledger.Hash) {
	if count := len(p.buckets); count == 0 || record.Time >= addDuration(p.buckets[count-1].firstTime, p.GetBucketSpan()) {
		if count == maxBucketCount {
			p.mergeShortestBuckets()
		}
		p.buckets = append(p.buckets, bucket{firstTime: record.Time})
	}
	newest := &p.buckets[len(p.buckets)-1]
	newest.lastVersion, newest.latestTime = record.ID.Version, addDuration(record.Time, record.TimeBound)
	newest.digest.AddHash(hash)
	newest.keyCount++
	// The bound of a record also holds for the earlier ones, so one wide bound does not hold up every later bucket.
	p.SinceTime = min(p.SinceTime, newest.latestTime)
	for index := len(p.buckets) - 2; index >= 0 && p.buckets[index].latestTime > newest.latestTime; index-- {
		p.buckets[index].latestTime = newest.latestTime
	}
}

// mergeShortestBuckets merges the neighbours whose first keys then expire the least late.
func (p *Policy) mergeShortestBuckets() {
	measureSpan := func(index int) ledger.Timestamp { return p.buckets[index+1].latestTime - p.buckets[index].firstTime }
	first := 0
	for index := range len(p.buckets) - 1 {
		if measureSpan(index) < measureSpan(first) {
			first = index
		}
	}
	merged, next := &p.buckets[first], p.buckets[first+1]
	merged.lastVersion, merged.latestTime, merged.keyCount = next.lastVersion, next.latestTime, merged.keyCount+next.keyCount
	merged.digest.AddHash(ledger.Hash(next.digest))
	p.buckets = slices.Delete(p.buckets, first+1, first+2)
}

func (e *Editor) applyPolicies(record *ledger.Record, value []byte) {
	settings := ledger.GetRetentionInForce(value, record.ID)
	state := e.editState()
	previous := state.Policies
	state.PoliciesID, state.changeID, state.Policies, e.copiedBuckets = record.ID, settings.ChangeID, nil, 0
	for _, next := range settings.Policies {
		policy := Policy{Since: record.ID.Version, SinceTime: addDuration(record.Time, record.TimeBound)}
		if index := slices.IndexFunc(previous, func(other Policy) bool { return other.Prefix == next.Prefix }); index >= 0 {
			policy = previous[index]
		}
		policy.RetentionPolicy = next
		state.Policies = append(state.Policies, policy)
	}
}

func (e *Editor) applyCut(record *ledger.Record, write *ledger.Write) (*ledger.CutChange, error) {
	if !e.State.isDueCut(record) {
		return nil, fmt.Errorf("the cuts are %.400s, which does not follow from the retention policies at time %d", write.Value, record.Time)
	}
	change, err := ledger.DecodeCutChange(write.Value, record.ID.Version)
	if err != nil {
		return nil, err
	}
	state := e.editState()
	state.Cuts, state.CutsVersion, state.cutsHash = change.Cuts, record.ID.Version, ledger.HashEntry(write.Key, record.ID.Version, write.Value)
	for index := range state.Policies {
		policy, through := e.editPolicy(index), change.Cuts.GetCut(state.Policies[index].Prefix).Through
		if policy.buckets = slices.DeleteFunc(policy.buckets, func(due bucket) bool { return due.lastVersion <= through }); len(policy.buckets) == 0 {
			policy.buckets = nil // Equal states are then deeply equal, whether or not they were decoded.
		}
	}
	return &change, nil
}
