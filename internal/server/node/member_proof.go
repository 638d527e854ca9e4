package node

import (
	"encoding/json"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// memberProof links a TLS certificate to the keys in trust.json.
type memberProof struct {
	Chain     []ledger.Handover `json:"chain"`
	Signature []byte            `json:"signature"`
}

// memberProver implements transport.MemberProver.
type memberProver struct{ *Node }

func (p memberProver) CreateProof(certificate []byte) ([]byte, error) {
	return json.Marshal(memberProof{p.getReplicaStatus().Chain, p.config.Signer.SignCertificate(certificate)})
}

func (p memberProver) VerifyProof(id ledger.NodeID, certificate, encoded []byte) error {
	// Former voters can sign another chain, so a proof counts only while this node takes those of trust.json for current.
	if p.members.view.Load().knownMembership.Current != nil {
		return errors.New("the receiver already knows a later membership than that of trust.json")
	}
	var proof memberProof
	if err := json.Unmarshal(encoded, &proof); err != nil {
		return err
	}
	verifier, err := ledger.NewVerifier(p.config.Genesis, proof.Chain...)
	if err == nil && !verifier.VerifyCertificateSignature(id, certificate, proof.Signature) {
		err = fmt.Errorf("the certificate lacks the signature of voter %d", id)
	}
	return err
}
