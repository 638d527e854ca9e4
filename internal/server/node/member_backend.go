package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

// memberBackend answers the operator's requests about members and their disks.
type memberBackend struct{ *Node }

// ListMembers implements service.MemberBackend.
func (b memberBackend) ListMembers(ctx context.Context) (service.MemberList, error) {
	current, err := b.replicas.WaitUntilCurrent(ctx)
	if err == nil {
		err = current.WaitForStatus(ctx)
	}
	if err != nil {
		return service.MemberList{}, err
	}
	return b.describeMembers(current.GetStatus()), nil
}

func (b memberBackend) describeMembers(status replica.Status) service.MemberList {
	list := service.MemberList{
		LedgerID: b.config.Genesis.LedgerID, Version: status.Membership.Version, HighestID: status.Membership.HighestID,
		ClusterVersion: status.ClusterVersion, LeaderID: status.LeaderID, IsChanging: status.IsChanging || membership.HasRemainingSteps(status.Membership),
		FirstHeldVersions: b.copies.ListFirstHeldVersions(status.Membership),
	}
	for _, node := range status.Membership.Nodes {
		list.Members = append(list.Members, b.config.ResolveAddresses(node))
	}
	return list
}

// ValidateAddresses implements service.MemberBackend.
func (b memberBackend) ValidateAddresses(node ledger.Node) error {
	return config.ValidateMembers(config.Member{ID: node.ID, PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress})
}

// ChangeMembers implements service.MemberBackend.
func (b memberBackend) ChangeMembers(ctx context.Context, change membership.Change) (service.MemberList, error) {
	for {
		checkedVersion, err := b.checkChange(ctx, change)
		if err != nil {
			return service.MemberList{}, err
		}
		if list, err := b.submitChange(ctx, change, checkedVersion); !errors.Is(err, replica.ErrMembersChanged) {
			return list, err
		}
	}
}

// checkChange returns the version of the membership on which its result depends, or 0.
func (b memberBackend) checkChange(ctx context.Context, change membership.Change) (ledger.Version, error) {
	if change.Kind != membership.RemoveMember {
		return 0, nil
	}
	current, err := b.replicas.WaitUntilCurrent(ctx)
	if err == nil {
		err = current.WaitForStatus(ctx)
	}
	if err != nil {
		return 0, err
	}
	status := current.GetStatus()
	if err = b.copies.CheckRequestedRemoval(ctx, current, status.Membership, change.Node.ID, change.IsDiskLost); err != nil && status.IsChanging {
		// The change in progress may be an earlier attempt of this one, so a refusal is not final.
		err = fmt.Errorf("%w: the members are changing", cluster.ErrUnavailable)
	}
	return status.Membership.Version, err
}

func (b memberBackend) submitChange(ctx context.Context, change membership.Change, checkedVersion ledger.Version) (service.MemberList, error) {
	current, err := b.replicas.GetInstance()
	if err != nil {
		return service.MemberList{}, err
	}
	var status replica.Status
	completion := make(chan error, 1)
	held := &replica.MemberChange{Change: change, Deadline: instance.GetDeadline(ctx), CheckedVersion: checkedVersion, OnComplete: func(err error) {
		if err == nil {
			status = current.Replica.GetStatus()
		}
		completion <- err
	}}
	if err := current.PostRequest(func() error {
		current.Replica.ChangeMembers(held)
		return nil
	}); err != nil {
		return service.MemberList{}, err
	}
	if err := <-completion; err != nil {
		return service.MemberList{}, err
	}
	list := b.describeMembers(status)
	// A node may learn of its own removal from a peer, without having applied it.
	list.Members = slices.DeleteFunc(list.Members, func(node ledger.Node) bool {
		return change.Kind == membership.RemoveMember && node.ID == change.Node.ID
	})
	return list, nil
}
