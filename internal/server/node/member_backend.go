package node

import (
	"context"
	"slices"

	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

// memberBackend answers the operator's requests about members and their disks.
type memberBackend struct{ *Node }

// ListMembers implements service.MemberBackend.
func (b memberBackend) ListMembers(ctx context.Context) (service.MemberList, error) {
	current, err := b.waitUntilCurrent(ctx)
	if err == nil {
		err = current.waitForStatus(ctx)
	}
	if err != nil {
		return service.MemberList{}, err
	}
	return b.describeMembers(current.getStatus()), nil
}

func (b memberBackend) describeMembers(status replica.Status) service.MemberList {
	list := service.MemberList{
		LedgerID: b.config.Genesis.LedgerID, Version: status.Membership.Version, HighestID: status.Membership.HighestID,
		ClusterVersion: status.ClusterVersion, LeaderID: status.LeaderID, IsChanging: status.IsChanging || membership.HasRemainingSteps(status.Membership),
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
	current, err := b.getInstance()
	if err != nil {
		return service.MemberList{}, err
	}
	var status replica.Status
	completion := make(chan error, 1)
	held := &replica.MemberChange{Change: change, Deadline: getDeadline(ctx), OnComplete: func(err error) {
		if err == nil {
			status = current.replica.GetStatus()
		}
		completion <- err
	}}
	if err := current.postRequest(func() error {
		current.replica.ChangeMembers(held)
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
