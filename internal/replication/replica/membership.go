package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// loadVerifier verifies the membership changes up to position, from the genesis record on.
func (r *Replica) loadVerifier(position *store.Position) error {
	verifier, err := ledger.NewVerifier(r.genesis, position.Chain...)
	if err == nil && position.PendingMembership != nil {
		verifier, err = verifier.AddMembershipRecord(position.PendingMembership)
	}
	if err != nil {
		return fmt.Errorf("%w: membership records through version %d: %w", ErrDiverged, position.LastID.Version, err)
	}
	r.applier.verifier.Store(verifier)
	return nil
}

// applyMembershipRecords runs on the Apply stage, after the store has applied entry.
func (r *Replica) applyMembershipRecords(entry *raftpb.Entry, result *applyResult) error {
	// No batch holds both a handover and a membership record.
	wasPending, isPending := r.applier.verifier.Load().GetPendingMembership() != nil, result.position.PendingMembership != nil
	isHandover := wasPending && !isPending
	if isHandover != (entry.GetType() == raftpb.EntryConfChange) {
		return fmt.Errorf("%w: log entry %d has type %v, and holds a handover: %t", ErrDiverged, entry.GetIndex(), entry.GetType(), isHandover)
	}
	if wasPending == isPending {
		return nil
	}
	if err := r.loadVerifier(&result.position); err != nil {
		return err
	}
	if isHandover {
		result.memberships = append(result.memberships, r.applier.verifier.Load().GetMembership())
	}
	return nil
}

// applyMembership brings consensus up to the applied membership.
func (r *Replica) applyMembership(result *applyResult) {
	for _, next := range result.memberships {
		r.options.Logger.Info("membership changed", "version", next.Version, "voter_ids", next.GetVoterIDs(), "member_count", len(next.Nodes))
		r.consensus.ApplyMembership(next)
	}
	if result.verifier != r.verifier {
		// The next step needs signatures.
		r.verifier, r.signatures.nextRequestAt = result.verifier, r.now
	}
	r.consensus.GetRejoiner().LearnKnownMembership(r.getAppliedKnownMembership())
}

func (r *Replica) getAppliedKnownMembership() rejoin.KnownMembership {
	current := r.verifier.GetMembership()
	switch {
	case current.Version == ledger.GenesisID.Version:
		return rejoin.KnownMembership{}
	case r.isMembershipSettled():
		return rejoin.KnownMembership{Current: current}
	}
	return rejoin.KnownMembership{Current: current, Previous: r.verifier.GetSigningMembership(current.Version)}
}

func (r *Replica) handleKnownMembership(knownMembership rejoin.KnownMembership) error {
	if node, found := knownMembership.Current.GetNode(r.nodeID); found && node.PublicKey != r.options.Signer.GetPublicKey() {
		return fmt.Errorf("node %d was added to the cluster with another signing key; start it from the directory that the successful `ledgerkv member add` wrote", r.nodeID)
	}
	return r.options.OnKnownMembership(knownMembership)
}

func (r *Replica) proposeHandover(term ledger.Term, payload []byte) (cluster.LogIndex, error) {
	return r.consensus.ProposeConfigurationChange(term, r.verifier.GetPendingMembership(), payload)
}
