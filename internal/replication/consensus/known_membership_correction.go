package consensus

import "hubbard.example/ledgerkv/internal/replication/rejoin"

// ReplaceKnownMembership drops refuted, which the committed ledger contradicts, unless another has replaced
// it meanwhile. applied is that of a state without a pending membership record. onDurable receives the replacement.
func (r *Rejoiner) ReplaceKnownMembership(refuted, applied rejoin.KnownMembership, onDurable func(rejoin.KnownMembership)) {
	if !r.disk.metadata.KnownMembership.Equal(refuted) {
		return
	}
	replacement := applied
	if r.loggedKnownMembership.IsNewerThan(applied) {
		replacement = r.loggedKnownMembership
	}
	write := &logWrite{}
	r.adoptKnownMembership(replacement, write)
	write.onDurable = func() error {
		onDurable(replacement)
		return r.publishKnownMembership(replacement)
	}
	r.node.submitWrite(write)
}
