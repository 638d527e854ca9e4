package httpapi

import (
	"errors"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/ledger"
)

const maxMemberBodyBytes = 4 << 10

// MemberList is the response of every membership request.
type MemberList struct {
	LedgerID string `json:"ledger_id"`
	// Version is that of the membership record.
	Version   ledger.Version `json:"version"`
	HighestID ledger.NodeID  `json:"highest_id"`
	LeaderID  ledger.NodeID  `json:"leader_id"`
	// IsChanging is set until every step of every change is complete.
	IsChanging bool          `json:"changing"`
	Members    []ledger.Node `json:"members"`
}

// MemberBackend lists and changes the members, under the rules of Backend.
type MemberBackend interface {
	// ListMembers is linearizable.
	ListMembers(deadline time.Time) (MemberList, error)
	ValidateAddresses(node ledger.Node) error
	// ChangeMembers may also fail with membership.ErrRefused.
	ChangeMembers(change membership.Change, deadline time.Time) (MemberList, error)
}

func (s *Server) handleListMembers(e *exchange) *apiError {
	list, err := s.members.ListMembers(e.getDeadline())
	if err != nil {
		return s.convertError(err)
	}
	return s.writeJSON(e, list)
}

func (e *exchange) decodeNodeID() (ledger.NodeID, *apiError) {
	id, err := ledger.ParseNodeID(string(e.argument))
	if err != nil {
		return 0, newError(codeInvalidRequest, "%v", err)
	}
	return id, nil
}

func (s *Server) handleAddMember(e *exchange) *apiError {
	var body struct {
		PublicKey     string        `json:"public_key"`
		PeerAddress   string        `json:"peer_address"`
		ClientAddress string        `json:"client_address"`
		ReplacedID    ledger.NodeID `json:"replaces"`
	}
	id, failure := e.decodeNodeID()
	if failure == nil {
		failure = e.decodeJSONBody(&body)
	}
	if failure != nil {
		return failure
	}
	node := ledger.Node{Member: ledger.Member{ID: id, PublicKey: body.PublicKey}, ReplacedID: body.ReplacedID, PeerAddress: body.PeerAddress, ClientAddress: body.ClientAddress}
	if err := s.members.ValidateAddresses(node); err != nil {
		return newError(codeInvalidRequest, "%v", err)
	}
	return s.changeMembers(e, membership.AddMember, node)
}

func (s *Server) handleRemoveMember(e *exchange) *apiError {
	id, failure := e.decodeNodeID()
	if failure == nil {
		failure = e.readEmptyBody()
	}
	if failure != nil {
		return failure
	}
	return s.changeMembers(e, membership.RemoveMember, ledger.Node{Member: ledger.Member{ID: id}})
}

func (s *Server) handleTransferLeadership(e *exchange) *apiError {
	var body struct {
		ID ledger.NodeID `json:"id"`
	}
	if failure := e.decodeJSONBody(&body); failure != nil {
		return failure
	}
	return s.changeMembers(e, membership.TransferLeadership, ledger.Node{Member: ledger.Member{ID: body.ID}})
}

func (s *Server) changeMembers(e *exchange, kind membership.ChangeKind, node ledger.Node) *apiError {
	if s.principals != nil {
		if failure := s.syncAdmin(e); failure != nil {
			return failure
		}
	}
	list, err := s.members.ChangeMembers(membership.Change{Kind: kind, Node: node, Principal: e.principal.Name}, e.getDeadline())
	switch {
	case err == nil:
		return s.writeJSON(e, list)
	case errors.Is(err, membership.ErrRefused):
		return newError(codeChangeRefused, "%s", strings.TrimPrefix(err.Error(), membership.ErrRefused.Error()+": "))
	case errors.Is(err, cluster.ErrUnavailable):
		return newError(codeQuorumLost, "%v; send the same request again to any node", err)
	case errors.Is(err, cluster.ErrTimeout):
		return newError(codeTimeout, "the change was not complete within the timeout, and may still be made; send the same request again")
	}
	return s.convertError(err)
}
