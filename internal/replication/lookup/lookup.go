// Package lookup reads the committed state that the conditions and writes of a request depend on.
//
// In a large state nearly every lookup reads the disk, so the entry node reads for its own requests. Its Preparer
// attaches the results to each request as findings. The leader's Validator accepts a finding in place of its own
// lookup, and the leader reads whatever has no valid finding. Both nodes read with a Reader.
//
// Invariant: an accepted finding equals the result of a lookup in the leader's own log, at or after the start of
// the leader's prefetch. To the sequencer it is therefore one more read of that prefetch, under the same fence.
// The exception is a put that a cut has removed since, which the sequencer detects by its version. Three checks establish that:
//
//  1. The entry node reads only a store whose blocks hash trees authenticate, and that awaits no comparison with the voters.
//  2. Its log position and state digest after the reads equal those of an entry that the leader has applied or proposed.
//  3. The leader's memtables hold every write since the start of the reads, and none of the key.
//
// journal/decisions/190-lookups-on-the-entry-node.md has the argument, and the designs that were rejected.
package lookup

import "sync/atomic"

// Outcome says who has read the keys of a request, or why the entry node has not.
type Outcome uint8

// The outcomes. Each counts requests.
const (
	// Prepared requests got findings on this entry node.
	Prepared Outcome = iota
	// Skipped requests left this entry node without findings, because its disk or its replica lagged.
	Skipped
	// Accepted requests had findings that this leader used for the keys without a later write.
	Accepted
	// Outdated requests had findings from before this leader's memtables.
	Outdated
	// Unmatched requests had findings from a state that is not among this leader's recent ones.
	Unmatched
	// OutcomeCount is the number of outcomes.
	OutcomeCount
)

func (o Outcome) String() string {
	return [OutcomeCount]string{"prepared", "skipped", "accepted", "outdated", "unmatched"}[o]
}

// Counters has one count per Outcome. Any goroutine may use it.
type Counters [OutcomeCount]atomic.Uint64
