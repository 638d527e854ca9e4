package replica

import (
	"errors"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/ledger"
)

// The leader makes one change at a time, in three commits:
//
//  1. The membership record. It has no effect, but every later leader completes it.
//  2. The handover, which a majority of the previous voters signed. Raft switches here.
//  3. A checkpoint of the new voters. The change is then settled.
//
// The previous voters decide until they have signed, so a change needs no node
// that a commit would not need.
const (
	// progressCheckTimeout is how long a member has to show that it is up and has caught up.
	progressCheckTimeout = 500 * time.Millisecond
	// transferInterval leaves time for writes between failed transfers of leadership.
	transferInterval      = 200 * time.Millisecond
	maxRememberedRefusals = 256
)

// changeCoordinator is speculative state: a rollback resets it.
type changeCoordinator struct {
	// request is nil while the leader takes only the steps that earlier requests left.
	request  *membership.Request
	originID ledger.NodeID

	check consensus.ProgressCheck
	// checkEndsAt is zero if no check is in progress.
	checkEndsAt time.Time
	// proposedAfter is the version of the membership whose successor was last proposed.
	proposedAfter  ledger.Version
	nextTransferAt time.Time
	// activatedAt is when this leader began to evaluate requests.
	activatedAt time.Time
	// acceptedUpgrade is the last upgrade whose request this leader accepted.
	acceptedUpgrade ledger.Upgrade
}

// isMembershipSettled reports whether the applied membership's voters have committed a checkpoint.
func (r *Replica) isMembershipSettled() bool {
	version := r.verifier.GetMembership().Version
	return version == ledger.GenesisID.Version || r.checkpoint.Version > version
}

func (r *Replica) mayChangeMembers() bool {
	return r.sequencer.IsActive() && !r.observed.Transferring && r.isMembershipSettled() &&
		r.verifier.GetPendingMembership() == nil && r.coordinator.proposedAfter != r.verifier.GetMembership().Version
}

// handleChangeRequest drops what it cannot start on. The sender repeats it.
func (r *Replica) handleChangeRequest(originID ledger.NodeID, request *membership.Request) {
	if r.observed.Role != cluster.RoleLeader || request.Term != r.observed.Term {
		return
	}
	if index := slices.IndexFunc(r.refusals, func(refusal membership.Refusal) bool {
		return refusal.CorrelationID == request.CorrelationID && refusal.Term == request.Term
	}); index >= 0 {
		r.sendRefusal(originID, r.refusals[index])
	} else if state := &r.coordinator; state.request == nil && r.mayChangeMembers() && !r.hasChangeBegun(&request.Change) && !r.isOwnRemovalDeferred(&request.Change) {
		state.request, state.originID, state.checkEndsAt = request, originID, time.Time{}
	}
}

// isOwnRemovalDeferred lets a new leader first execute the removal for which its predecessor may have
// handed over. Two voters that are both to be removed would otherwise pass the leadership back and forth.
func (r *Replica) isOwnRemovalDeferred(change *membership.Change) bool {
	return change.Kind == membership.RemoveMember && change.Node.ID == r.nodeID && r.now.Sub(r.coordinator.activatedAt) < transferInterval
}

func (r *Replica) hasChangeBegun(change *membership.Change) bool {
	if change.Kind == membership.FinalizeUpgrade {
		return r.hasUpgradeBegun(change.ClusterVersion)
	}
	return change.IsMadeIn(r.verifier.GetMembership())
}

// advanceMemberChanges runs on a leader with an active sequencer.
func (r *Replica) advanceMemberChanges() {
	state, current := &r.coordinator, r.verifier.GetMembership()
	if r.isBeingRemoved() {
		r.transferLeadership(0)
	}
	r.advanceUpgrade()
	if state.request == nil && !membership.HasRemainingSteps(current) || !r.mayChangeMembers() {
		return
	}
	if state.checkEndsAt.IsZero() {
		state.check, state.checkEndsAt = r.consensus.StartProgressCheck(), r.now.Add(progressCheckTimeout)
		r.wakeBy(r.now)
	}
	r.wakeBy(state.checkEndsAt)
	caughtUpIDs, hasCheckEnded := r.consensus.GetCaughtUpIDs(state.check), !r.now.Before(state.checkEndsAt)
	if hasCheckEnded {
		state.checkEndsAt = time.Time{}
	}
	if state.request != nil && state.request.Kind == membership.FinalizeUpgrade {
		r.decideUpgradeRequest(caughtUpIDs, hasCheckEnded)
	} else if state.request != nil {
		r.decideChangeRequest(r.addConfiguredAddresses(current), caughtUpIDs, hasCheckEnded)
	} else if next := membership.PlanRemainingStep(current, caughtUpIDs, r.listUnfinishedIDs(current, caughtUpIDs), r.listLostIDs(current)...); next != nil {
		r.proposeMembership(next)
	}
}

// listUnfinishedIDs returns the members that lack old chunks, and the replacements of those that may have undeclared ones.
func (r *Replica) listUnfinishedIDs(current *ledger.Membership, caughtUpIDs []ledger.NodeID) []ledger.NodeID {
	ids := slices.Clone(r.consensus.GetIncompleteIDs(caughtUpIDs))
	for _, node := range current.Nodes {
		if node.ReplacedID != 0 && !node.IsLearner && r.options.MayHoldUndeclaredChunks != nil && r.options.MayHoldUndeclaredChunks(node.ReplacedID, r.now) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// listLostIDs needs IsMemberLost because a member with a closed replica, or without a link to the leader, is silent too.
func (r *Replica) listLostIDs(current *ledger.Membership) (ids []ledger.NodeID) {
	for _, node := range current.Nodes {
		if r.consensus.IsSilentFor(node.ID, membership.SilentMemberTimeout) && r.options.IsMemberLost(node.ID, r.now) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func (r *Replica) decideChangeRequest(current *ledger.Membership, caughtUpIDs []ledger.NodeID, hasCheckEnded bool) {
	state, request := &r.coordinator, r.coordinator.request
	next, err := request.Plan(r.genesis, current)
	if err == nil {
		incompleteIDs := r.consensus.GetIncompleteIDs(caughtUpIDs)
		if hasCheckEnded && request.IsRemovalOfDownMember(caughtUpIDs) {
			incompleteIDs = nil // The majority is still required.
		}
		err = request.CheckAvailability(current, next, r.nodeID, caughtUpIDs, incompleteIDs)
		if err != nil && !hasCheckEnded {
			return
		}
	}
	state.request, state.checkEndsAt = nil, time.Time{}
	switch {
	case err != nil:
		r.refuseChange(request, err)
	case next == nil:
		r.transferLeadership(request.Node.ID)
	default:
		r.proposeMembership(next)
	}
}

func (r *Replica) refuseChange(request *membership.Request, cause error) {
	refusal := membership.Refusal{CorrelationID: request.CorrelationID, Term: request.Term, Reason: cause.Error(), IsUncertain: errors.Is(cause, errUnheardVoter)}
	r.refusals = append(r.refusals[max(len(r.refusals)+1-maxRememberedRefusals, 0):], refusal)
	r.sendRefusal(r.coordinator.originID, refusal)
}

// proposeMembership leaves this node's own removal to its successor. A leader
// that steps down at its handover could hold entries that no voter has.
func (r *Replica) proposeMembership(next *ledger.Membership) {
	if !next.IsVoter(r.nodeID) {
		r.transferLeadership(0)
		return
	}
	r.coordinator.proposedAfter, r.coordinator.checkEndsAt = next.PreviousVersion, time.Time{}
	r.sequencer.AddMembership(next.AppendPayload(nil))
}

// isBeingRemoved reports whether the pending membership lacks this node, which then proposes no handover.
func (r *Replica) isBeingRemoved() bool {
	pending := r.verifier.GetPendingMembership()
	return pending != nil && pending.IsRetired(r.nodeID)
}

func (r *Replica) transferLeadership(successorID ledger.NodeID) {
	if state := &r.coordinator; !r.now.Before(state.nextTransferAt) && r.consensus.TransferLeadership(successorID) {
		state.nextTransferAt = r.now.Add(transferInterval)
		r.handleStateChange()
	}
}

func (r *Replica) sendRefusal(originID ledger.NodeID, refusal membership.Refusal) {
	if originID == r.nodeID {
		r.handleRefusal(refusal)
	} else {
		r.options.Network.Send(originID, cluster.ControlStream, refusal.Encode())
	}
}

// addConfiguredAddresses gives each member the addresses at which this node reaches it. The genesis
// record has none, and those of a later record are outdated once an operator has changed them.
func (r *Replica) addConfiguredAddresses(current *ledger.Membership) *ledger.Membership {
	completed := *current
	completed.Nodes = slices.Clone(current.Nodes)
	for index := range completed.Nodes {
		node := &completed.Nodes[index]
		if peerAddress, clientAddress := r.options.GetAddresses(node.ID); peerAddress != "" {
			node.PeerAddress, node.ClientAddress = peerAddress, clientAddress
		}
	}
	return &completed
}
