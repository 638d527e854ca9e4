package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/network/pki"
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

func TestStalledProofsOfOneKeyOccupyOneSlot(t *testing.T) {
	first, second := newAuthority(t), newAuthority(t)
	receiver := startNode(t, Options{
		NodeID: 1, LedgerID: testLedgerID, MinVersion: &memoryMinVersion{}, Listener: listenOnLoopback(t),
		Identity: newIdentity(t, first, testLedgerID, 1, second), Prover: mockProver(1),
	})
	createCertificate := func() *x509.Certificate {
		certificate, err := x509.ParseCertificate(newIdentity(t, second, testLedgerID, 4, first).GetCertificateDER())
		require.NoError(t, err)
		return certificate
	}
	acceptProof := func(certificate *x509.Certificate, body io.Reader) error {
		ctx := context.WithValue(t.Context(), acceptedConnectionKey{}, &pki.LimitedConnection{})
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, memberProofPath, body)
		request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}}
		return receiver.acceptMemberProof(request, 4)
	}
	acceptValidProof := func(certificate *x509.Certificate) error {
		proof, _ := mockProver(4).CreateProof(certificate.Raw)
		return acceptProof(certificate, bytes.NewReader(proof))
	}
	stalledCertificate, stalledResult := createCertificate(), make(chan error, 1)
	reader, writer := io.Pipe()
	t.Cleanup(func() { _ = writer.Close() })
	go func() { stalledResult <- acceptProof(stalledCertificate, reader) }()
	waitUntil(t, "the stalled proof has a slot", func() bool { return receiver.proofCount.Load() == 1 })

	for range 2 {
		require.ErrorContains(t, acceptValidProof(stalledCertificate), "already reading a proof")
	}
	require.NoError(t, acceptValidProof(createCertificate()), "another key with the same node ID")
	require.NoError(t, writer.Close())
	require.ErrorContains(t, <-stalledResult, "invalid proof")
	require.NoError(t, acceptValidProof(stalledCertificate), "the key's slot is free again")
}
