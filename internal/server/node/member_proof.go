package node

import (
	"bytes"
	"encoding/json"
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
	var proof memberProof
	if err := json.Unmarshal(encoded, &proof); err != nil {
		return err
	}
	verifier, err := ledger.NewVerifier(p.config.Genesis, proof.Chain...)
	if err != nil {
		return err
	}
	// Former voters can sign another chain, but none that continues from a membership in which they lack a majority.
	if known := p.members.view.Load().knownMembership.Current; known != nil && !containsMembership(verifier, known) {
		return fmt.Errorf("the chain lacks the receiver's membership of version %d", known.Version)
	}
	if !verifier.VerifyCertificateSignature(id, certificate, proof.Signature) {
		return fmt.Errorf("the certificate lacks the signature of voter %d", id)
	}
	return nil
}

func containsMembership(verifier *ledger.Verifier, expected *ledger.Membership) bool {
	actual := verifier.GetSigningMembership(expected.Version + 1)
	return actual.Version == expected.Version && bytes.Equal(actual.AppendPayload(nil), expected.AppendPayload(nil))
}
