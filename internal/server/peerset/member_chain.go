package peerset

import (
	"bytes"
	"encoding/json"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// EncodeChain implements transport.MemberChains.
func (s *Set) EncodeChain() ([]byte, error) {
	return json.Marshal(s.getChain())
}

// FindMemberInChain implements transport.MemberChains.
func (s *Set) FindMemberInChain(encoded []byte, id ledger.NodeID) (ledger.Member, error) {
	var chain []ledger.Handover
	if err := json.Unmarshal(encoded, &chain); err != nil {
		return ledger.Member{}, err
	}
	verifier, err := ledger.NewVerifier(s.config.Genesis, chain...)
	if err != nil {
		return ledger.Member{}, err
	}
	// Former voters can sign another chain, but none that continues from a membership in which they lack a majority.
	if known := s.GetKnownMembership().Current; known != nil {
		if actual := verifier.GetSigningMembership(known.Version + 1); actual.Version != known.Version || !bytes.Equal(actual.AppendPayload(nil), known.AppendPayload(nil)) {
			return ledger.Member{}, fmt.Errorf("the history lacks this node's membership of version %d", known.Version)
		}
	}
	node, isMember := verifier.GetMembership().GetNode(id)
	if !isMember {
		return ledger.Member{}, fmt.Errorf("the membership of version %d has no node %d", verifier.GetMembership().Version, id)
	}
	return node.Member, nil
}
