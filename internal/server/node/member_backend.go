package node

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/httpapi"
	"hubbard.example/ledgerkv/ledger"
)

// ListMembers implements httpapi.MemberBackend.
func (n *Node) ListMembers(deadline time.Time) (httpapi.MemberList, error) {
	current, err := n.waitUntilCurrent(deadline)
	if err == nil {
		err = current.waitForStatus(deadline)
	}
	if err != nil {
		return httpapi.MemberList{}, err
	}
	return n.describeMembers(current.getStatus()), nil
}

func (n *Node) describeMembers(status replica.Status) httpapi.MemberList {
	list := httpapi.MemberList{
		LedgerID: n.config.Genesis.LedgerID, Version: status.Membership.Version, HighestID: status.Membership.HighestID,
		LeaderID: status.LeaderID, IsChanging: status.IsChanging || membership.HasRemainingSteps(status.Membership),
	}
	for _, node := range status.Membership.Nodes {
		list.Members = append(list.Members, n.config.ResolveAddresses(node))
	}
	return list
}

// ValidateAddresses implements httpapi.MemberBackend.
func (n *Node) ValidateAddresses(node ledger.Node) error {
	return config.ValidateMember(config.Member{ID: node.ID, PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress})
}

// ChangeMembers implements httpapi.MemberBackend.
func (n *Node) ChangeMembers(change membership.Change, deadline time.Time) (httpapi.MemberList, error) {
	current, err := n.getInstance()
	if err != nil {
		return httpapi.MemberList{}, err
	}
	var status replica.Status
	completion := make(chan error, 1)
	held := &replica.MemberChange{Change: change, Deadline: deadline, OnComplete: func(err error) {
		if err == nil {
			status = current.replica.GetStatus()
		}
		completion <- err
	}}
	if err := current.postRequest(func() error {
		current.replica.ChangeMembers(held)
		return nil
	}); err != nil {
		return httpapi.MemberList{}, err
	}
	if err := <-completion; err != nil {
		return httpapi.MemberList{}, err
	}
	list := n.describeMembers(status)
	// A node may learn of its own removal from a peer, without having applied it.
	list.Members = slices.DeleteFunc(list.Members, func(node ledger.Node) bool {
		return change.Kind == membership.RemoveMember && node.ID == change.Node.ID
	})
	return list, nil
}
