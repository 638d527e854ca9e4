package transport

import (
	"errors"
	"fmt"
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
