package httpapi

import (
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

const maxMemberBodyBytes = 4 << 10

func (s *Server) handleListMembers(e *exchange) *service.Error {
	list, failure := s.service.ListMembers(e.call)
	if failure != nil {
		return failure
	}
	return s.writeJSON(e, list)
}

func (e *exchange) decodeNodeID() (ledger.NodeID, *service.Error) {
	id, err := ledger.ParseNodeID(string(e.argument))
	if err != nil {
		return 0, service.NewError(service.CodeInvalidRequest, "%v", err)
	}
	return id, nil
}

func (s *Server) handleAddMember(e *exchange) *service.Error {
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
	return s.changeMembers(e, membership.AddMember, node)
}

func (s *Server) handleRemoveMember(e *exchange) *service.Error {
	id, failure := e.decodeNodeID()
	if failure == nil {
		failure = e.readEmptyBody()
	}
	if failure != nil {
		return failure
	}
	list, failure := s.service.RemoveMember(e.call, id, e.query.isDiskLost)
	if failure != nil {
		return failure
	}
	return s.writeJSON(e, list)
}

func (s *Server) handleTransferLeadership(e *exchange) *service.Error {
	var body struct {
		ID ledger.NodeID `json:"id"`
	}
	if failure := e.decodeJSONBody(&body); failure != nil {
		return failure
	}
	return s.changeMembers(e, membership.TransferLeadership, ledger.Node{Member: ledger.Member{ID: body.ID}})
}

func (s *Server) handleFinalizeUpgrade(e *exchange) *service.Error {
	var body struct {
		ClusterVersion ledger.ClusterVersion `json:"cluster_version"`
	}
	if failure := e.decodeJSONBody(&body); failure != nil {
		return failure
	}
	list, failure := s.service.FinalizeUpgrade(e.call, body.ClusterVersion)
	if failure != nil {
		return failure
	}
	return s.writeJSON(e, list)
}

func (s *Server) changeMembers(e *exchange, kind membership.ChangeKind, node ledger.Node) *service.Error {
	list, failure := s.service.ChangeMembers(e.call, kind, node)
	if failure != nil {
		return failure
	}
	return s.writeJSON(e, list)
}
