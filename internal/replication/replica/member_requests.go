package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/ledger"
)

const (
	changeResendInterval = 20 * time.Millisecond
	maxHeldChanges       = 16
)

// ErrMembersChanged completes a MemberChange that its caller must check again.
var ErrMembersChanged = errors.New("the members have changed")

// MemberChange is an operator's request at the node that received it.
type MemberChange struct {
	membership.Change
	Deadline time.Time
	// CheckedVersion, unless 0, is the membership for which the caller has checked the change. Another gives ErrMembersChanged.
	CheckedVersion ledger.Version
	// OnComplete is called once, on the loop. After an error other than
	// membership.ErrRefused the change may still be made.
	OnComplete func(error)

	correlationID uint64
	resendAt      time.Time
	// firstTerm and firstLeaderID are the leadership that the request was first sent to.
	firstTerm           ledger.Term
	firstLeaderID       ledger.NodeID
	isConfirmingRefusal bool
}

// ChangeMembers takes ownership of change, and completes it by its deadline.
func (r *Replica) ChangeMembers(change *MemberChange) {
	switch {
	case r.stopped:
		change.OnComplete(errStopped)
	case r.consensus.GetState().Role == cluster.RoleRecovering:
		change.OnComplete(errRecovering)
	case len(r.heldChanges) >= maxHeldChanges:
		change.OnComplete(fmt.Errorf("%w: %d membership changes are waiting", cluster.ErrOverloaded, maxHeldChanges))
	default:
		change.correlationID = r.options.Random.Uint64()
		r.heldChanges = append(r.heldChanges, change)
	}
}

func (r *Replica) advanceHeldChanges() {
	if len(r.heldChanges) == 0 {
		return
	}
	r.completeChanges(nil, r.isChangeComplete)
	r.completeChanges(ErrMembersChanged, func(change *MemberChange) bool {
		current := r.verifier.GetMembership()
		return change.CheckedVersion != 0 && change.CheckedVersion != current.Version && !change.IsMadeIn(current)
	})
	r.completeChanges(cluster.ErrTimeout, func(change *MemberChange) bool { return !r.now.Before(change.Deadline) })
	r.completeChanges(errNoLeader, func(*MemberChange) bool { return r.routing.reachability != detector.Reachable })
	r.wakeBy(r.now.Add(changeResendInterval))
	for _, change := range r.heldChanges {
		if r.observed.LeaderID != 0 && !r.now.Before(change.resendAt) {
			r.sendChange(change)
		}
	}
}

func (r *Replica) sendChange(change *MemberChange) {
	leaderID := r.observed.LeaderID
	if change.resendAt = r.now.Add(changeResendInterval); change.firstLeaderID == 0 {
		change.firstTerm, change.firstLeaderID = r.observed.Term, leaderID
	}
	request := &membership.Request{CorrelationID: change.correlationID, Term: r.observed.Term, Change: change.Change}
	if leaderID == r.nodeID {
		r.handleChangeRequest(r.nodeID, request)
	} else if change.Kind != membership.FinalizeUpgrade || r.mayForwardUpgrade(change, leaderID) {
		r.options.Network.Send(leaderID, cluster.ControlStream, request.Encode())
	}
}

func (r *Replica) isChangeComplete(change *MemberChange) bool {
	leaderID := r.observed.LeaderID
	switch {
	case change.Kind == membership.FinalizeUpgrade:
		return r.applied.ClusterVersion >= change.ClusterVersion
	case change.Kind != membership.TransferLeadership:
		// A removed node applies nothing after its handover.
		return change.IsMadeIn(r.verifier.GetMembership()) && (r.isMembershipSettled() || r.removesThisNode(change))
	case change.Node.ID != 0:
		return leaderID == change.Node.ID
	}
	return leaderID != 0 && change.firstLeaderID != 0 && leaderID != change.firstLeaderID
}

func (r *Replica) removesThisNode(change *MemberChange) bool {
	return change.Kind == membership.RemoveMember && change.Node.ID == r.nodeID
}

// handleRefusal passes a refusal on once a read has confirmed its leader. A
// deposed leader may refuse from outdated members, and its successor may have the request too.
func (r *Replica) handleRefusal(refusal membership.Refusal) {
	index := slices.IndexFunc(r.heldChanges, func(change *MemberChange) bool { return change.correlationID == refusal.CorrelationID })
	if index < 0 || r.heldChanges[index].isConfirmingRefusal {
		return
	}
	refused := r.heldChanges[index]
	if refused.Kind == membership.FinalizeUpgrade && refusal.Term != refused.firstTerm {
		// An earlier leader may have raised its minimum, which no log entry shows, so the refusal is not final.
		refused.correlationID = r.options.Random.Uint64()
		return
	}
	refused.isConfirmingRefusal = true
	r.Read(&Read{Deadline: refused.Deadline, OnComplete: func(err error) {
		if refused.isConfirmingRefusal = false; err == nil && refusal.Term == r.observed.Term {
			r.completeChanges(newRefusalError(refusal), func(change *MemberChange) bool { return change == refused })
		}
	}})
}

func (r *Replica) completeChanges(err error, isSelected func(*MemberChange) bool) {
	r.heldChanges = slices.DeleteFunc(r.heldChanges, func(change *MemberChange) bool {
		if !isSelected(change) {
			return false
		}
		change.OnComplete(err)
		return true
	})
}
