package replica

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
)

// CheckKnownMembership reports whether the committed ledger confirms known. If the ledger contradicts it,
// the replica adopts the committed membership, and passes that to onReplaced once it is durable.
//
// readIndex is the position of a linearizable read that began after the node had learned known. A true
// known membership has a committed record by then, so any other comes from a damaged file of some node.
func (r *Replica) CheckKnownMembership(known rejoin.KnownMembership, readIndex cluster.LogIndex, onReplaced func(rejoin.KnownMembership)) (isConfirmed bool) {
	applied := r.getAppliedKnownMembership()
	if r.stopped || r.applied.Log.Index < readIndex || r.verifier.GetPendingMembership() != nil || applied.IsNewerThan(known) {
		return false
	}
	if known.Equal(applied) {
		return true
	}
	r.consensus.GetRejoiner().ReplaceKnownMembership(known, applied, onReplaced)
	return false
}
