package service

import (
	"context"
	"errors"
	"strings"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/ledger"
)

// MemberList is the response of every membership request.
type MemberList struct {
	LedgerID string `json:"ledger_id"`
	// Version is that of the membership record.
	Version   ledger.Version `json:"version"`
	HighestID ledger.NodeID  `json:"highest_id"`
	LeaderID  ledger.NodeID  `json:"leader_id"`
	// ClusterVersion is the active one.
	ClusterVersion ledger.ClusterVersion `json:"cluster_version"`
	// IsChanging is set until every step of every change is complete.
	IsChanging bool          `json:"changing"`
	Members    []ledger.Node `json:"members"`
	// FirstHeldVersions has the membership.HeldVersions of each member that may hold records.
	FirstHeldVersions map[ledger.NodeID]ledger.Version `json:"first_held_versions,omitempty"`
}

// MemberBackend lists and changes the members, under the rules of Backend.
type MemberBackend interface {
	// ListMembers is linearizable.
	ListMembers(ctx context.Context) (MemberList, error)
	ValidateAddresses(node ledger.Node) error
	// ChangeMembers may also fail with membership.ErrRefused.
	ChangeMembers(ctx context.Context, change membership.Change) (MemberList, error)
	// GetRejoinPlan asks every voter, and needs no leader. It also returns their newest records of principalName, committed or not.
	GetRejoinPlan(ctx context.Context, principalName string) (cluster.RejoinPlan, []transaction.Item, error)
	// ListLoggedAdmins returns, on a node that waits to rejoin, the changes of admins in the voters' logs that may be committed.
	ListLoggedAdmins(ctx context.Context) []transaction.Item
	// FetchUnusedAuthorities returns the Status.UnusedAuthorities of each other member that answers.
	FetchUnusedAuthorities(ctx context.Context) map[ledger.NodeID][]string
	// ConfirmDisks confirms the disks of the waiting nodes in plan, and returns plan with their new states.
	ConfirmDisks(ctx context.Context, plan cluster.RejoinPlan) (cluster.RejoinPlan, error)
}

// ListMembers is linearizable.
func (s *Service) ListMembers(call *Call) (MemberList, *Error) {
	list, err := s.members.ListMembers(call)
	return list, s.ConvertError(err)
}

// ChangeMembers returns the members once the change is complete.
func (s *Service) ChangeMembers(call *Call, kind membership.ChangeKind, node ledger.Node) (MemberList, *Error) {
	if kind == membership.AddMember {
		if err := s.members.ValidateAddresses(node); err != nil {
			return MemberList{}, NewError(CodeInvalidRequest, "%v", err)
		}
	}
	return s.submitChange(call, membership.Change{Kind: kind, Node: node})
}

// RemoveMember returns the members once member id is removed. isDiskLost sets membership.Change.IsDiskLost.
func (s *Service) RemoveMember(call *Call, id ledger.NodeID, isDiskLost bool) (MemberList, *Error) {
	return s.submitChange(call, membership.Change{Kind: membership.RemoveMember, Node: ledger.Node{Member: ledger.Member{ID: id}}, IsDiskLost: isDiskLost})
}

// FinalizeUpgrade returns the members once the cluster version is target.
func (s *Service) FinalizeUpgrade(call *Call, target ledger.ClusterVersion) (MemberList, *Error) {
	if target == 0 {
		return MemberList{}, NewError(CodeInvalidRequest, "cluster_version is missing or 0, expected at least 1")
	}
	// A node that lags must not confirm a version that the cluster has left.
	if list, failure := s.ListMembers(call); failure != nil {
		return MemberList{}, failure
	} else if list.ClusterVersion > target {
		return MemberList{}, NewError(CodeChangeRefused, "the cluster version is %d, and cannot go back to %d", list.ClusterVersion, target)
	} else if list.ClusterVersion < target {
		if failure := s.checkAuthorities(call, list.Members); failure != nil {
			return MemberList{}, failure
		}
	}
	return s.submitChange(call, membership.Change{Kind: membership.FinalizeUpgrade, ClusterVersion: target})
}

// checkAuthorities refuses while the ca.crt of one of members has a CA that no member needs.
func (s *Service) checkAuthorities(call *Call, members []ledger.Node) *Error {
	if status := s.GetStatus(); len(status.UnusedAuthorities) > 0 {
		return NewError(CodeChangeRefused, "%s", cluster.DescribeUnusedAuthorities(status.NodeID, status.UnusedAuthorities))
	}
	subjectsByID := s.members.FetchUnusedAuthorities(call)
	for _, member := range members {
		if subjects := subjectsByID[member.ID]; len(subjects) > 0 {
			return NewError(CodeChangeRefused, "%s", cluster.DescribeUnusedAuthorities(member.ID, subjects))
		}
	}
	return nil
}

func (s *Service) submitChange(call *Call, change membership.Change) (MemberList, *Error) {
	if s.principals != nil {
		if failure := s.syncAdmin(call); failure != nil {
			return MemberList{}, failure
		}
	}
	change.Principal = call.principal.Name
	list, err := s.members.ChangeMembers(call, change)
	switch {
	case err == nil:
		return list, nil
	case errors.Is(err, membership.ErrRefused):
		return MemberList{}, NewError(CodeChangeRefused, "%s", strings.TrimPrefix(err.Error(), membership.ErrRefused.Error()+": "))
	case errors.Is(err, cluster.ErrUnavailable):
		return MemberList{}, NewError(CodeQuorumLost, "%v; send the same request again to any node", err)
	case errors.Is(err, cluster.ErrTimeout):
		return MemberList{}, NewError(CodeTimeout, "the change was not complete within the timeout, and may still be made; send the same request again")
	}
	return MemberList{}, s.ConvertError(err)
}
