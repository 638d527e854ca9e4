package transport

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// mockProver creates the proofs of the node with that ID.
type mockProver ledger.NodeID

func (p mockProver) CreateProof(certificate []byte) ([]byte, error) {
	return fmt.Appendf(nil, "%d %x", p, certificate), nil
}

func (mockProver) VerifyProof(id ledger.NodeID, certificate, proof []byte) error {
	if expected, _ := mockProver(id).CreateProof(certificate); string(proof) != string(expected) {
		return errors.New("invalid proof")
	}
	return nil
}

func TestClusterVersion1AcceptsOnlyTheCertificateOfAValidProof(t *testing.T) {
	first, second := newAuthority(t), newAuthority(t)
	listener := listenOnLoopback(t)
	startNode(t, Options{
		NodeID: 1, LedgerID: testLedgerID, MinVersion: &memoryMinVersion{}, Listener: listener,
		Identity: newIdentity(t, first, testLedgerID, 1, second), Prover: mockProver(1),
	})
	startSender := func(prover MemberProver, addresses map[ledger.NodeID]string) *testNode {
		return startNode(t, Options{
			NodeID: 4, LedgerID: testLedgerID, MinVersion: &memoryMinVersion{}, Listener: listenOnLoopback(t),
			Identity: newIdentity(t, second, testLedgerID, 4, first), Prover: prover, Peers: Peers{Addresses: addresses},
		})
	}
	member := startSender(mockProver(4), map[ledger.NodeID]string{1: listener.Addr().String()})
	waitUntil(t, "node 4 is connected after its proof", func() bool { return member.IsConnected(1) })

	other := startSender(mockProver(9), nil)
	receiver := other.newPeer(1, listener.Addr().String())
	other.sendMemberProof(t.Context(), receiver)
	_, err := other.upgradeWithLimits(t.Context(), receiver, getStreamPath(cluster.DataStream), dialLimits{maxHandshakeTimeout, maxHandshakeTimeout})
	require.ErrorContains(t, err, "at a member's address", "another certificate of that CA and ID, with an invalid proof")
}

// paddedProver extends the proofs of a mockProver to sizeBytes.
type paddedProver struct {
	mockProver
	sizeBytes int
}

func (p paddedProver) CreateProof(certificate []byte) ([]byte, error) {
	proof, err := p.mockProver.CreateProof(certificate)
	return append(proof, bytes.Repeat([]byte(" "), p.sizeBytes-len(proof))...), err
}

func (p paddedProver) VerifyProof(id ledger.NodeID, certificate, proof []byte) error {
	return p.mockProver.VerifyProof(id, certificate, bytes.TrimSpace(proof))
}

func TestMemberProofIsAcceptedWithinItsLimitsOrLogged(t *testing.T) {
	for name, test := range map[string]struct {
		sizeBytes       int
		certificateID   ledger.NodeID
		otherProofCount int32
		expectedLog     string
	}{
		"largest proof":               {maxMemberProofBytes, 4, maxConcurrentProofs - 1, ""},
		"oversized proof":             {maxMemberProofBytes + 1, 4, 0, "the proof exceeds the limit"},
		"too many proofs":             {4096, 4, maxConcurrentProofs, "is already reading"},
		"certificate of another node": {4096, 5, 0, "refused a membership proof"},
	} {
		t.Run(name, func(t *testing.T) {
			first, second := newAuthority(t), newAuthority(t)
			listener := listenOnLoopback(t)
			receiver := startNode(t, Options{
				NodeID: 1, LedgerID: testLedgerID, MinVersion: &memoryMinVersion{}, Listener: listener,
				Identity: newIdentity(t, first, testLedgerID, 1, second), Prover: paddedProver{},
			})
			receiver.proofCount.Store(test.otherProofCount)
			sender := startNode(t, Options{
				NodeID: 4, LedgerID: testLedgerID, MinVersion: &memoryMinVersion{}, Listener: listenOnLoopback(t),
				Identity: newIdentity(t, second, testLedgerID, test.certificateID, first), Prover: paddedProver{4, test.sizeBytes},
			})
			sender.sendMemberProof(t.Context(), sender.newPeer(1, listener.Addr().String()))
			_, isProven := receiver.provenCertificates.Load(ledger.NodeID(4))
			require.Equal(t, test.expectedLog == "", isProven, "acceptance of the proof; log: %s", receiver.getLog())
			waitUntil(t, "the refusal is logged", func() bool { return strings.Contains(receiver.getLog(), test.expectedLog) })
			waitUntil(t, "proofCount is restored", func() bool { return receiver.proofCount.Load() == test.otherProofCount })
		})
	}
}
