package replica

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/lookup"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// maxLookupLag is the number of versions by which an entry node may trail the leader's answers and still read for its
// requests. Under load the leader's memtables hold at least half of a default snapshot interval, and it rejects older findings.
const maxLookupLag = ledger.DefaultSnapshotInterval / 4

// entryStore implements lookup.EntryStore.
type entryStore struct{ *store.Store }

func (s entryStore) GetState() lookup.State {
	return getLookupState(new(s.GetPosition()))
}

func getLookupState(position *store.Position) lookup.State {
	return lookup.State{Log: position.Log, LastVersion: position.LastID.Version, Digest: position.Digest}
}

// openLookups follows openStorage, and returns the validator for the sequencer.
func (r *Replica) openLookups() lookup.Validator {
	counters := r.options.LookupCounters
	if counters == nil {
		counters = new(lookup.Counters)
	}
	r.history.AddState(getLookupState(&r.applied))
	r.preparer = lookup.NewPreparer(lookup.Options{
		Store: entryStore{r.store}, Scheduler: r.options.Scheduler, Timer: r.options.Timer, Counters: counters, Forward: r.forwarder.AddSubmission,
	})
	return lookup.Validator{History: &r.history, Store: r.store, Counters: counters}
}

// prepareSubmission passes submission to the forwarder, after its lookups if the leader can use their findings.
// Bulk requests stay with the leader, which paces their reads.
func (r *Replica) prepareSubmission(submission *forward.Submission) {
	switch {
	case r.observed.Role == cluster.RoleLeader || submission.GetCost().IsBulk() || r.applied.ClusterVersion < ledger.ClusterVersion3:
		r.forwarder.AddSubmission(submission)
	case !r.isStoreVerified() || r.forwarder.GetAnsweredVersion() > r.applied.LastID.Version+maxLookupLag:
		r.preparer.SkipSubmission(submission)
	default:
		r.preparer.AddSubmission(submission)
	}
}

// isStoreVerified is stricter than the condition for serving, since the leader would write a wrong finding into every ledger.
func (r *Replica) isStoreVerified() bool {
	isUnconfirmed := r.options.IsStateUnconfirmed != nil && r.options.IsStateUnconfirmed()
	return !isUnconfirmed && !r.isStoreUntrusted.Load() && r.store.IsAuthenticated()
}
