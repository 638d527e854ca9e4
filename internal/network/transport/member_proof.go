package transport

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// memberProofPath receives a proof before checkSenderAuthority. Only a node that has answered with errUnusedAuthority gets one.
	memberProofPath     = "/member-proof/v1"
	maxMemberProofBytes = 1 << 20
	// maxConcurrentProofs bounds the memory of senders that are not admitted. It exceeds the number of members.
	maxConcurrentProofs = 16
)

// MemberProver binds a TLS certificate, in DER, to the signing key of a member.
type MemberProver interface {
	CreateProof(certificate []byte) ([]byte, error)
	VerifyProof(id ledger.NodeID, certificate, proof []byte) error
}

// sendMemberProof reports no failure, since the next dial is then refused again.
func (t *Transport) sendMemberProof(ctx context.Context, peer *peerState) {
	if t.options.Identity == nil || t.options.Prover == nil {
		return
	}
	proof, err := t.options.Prover.CreateProof(t.options.Identity.GetCertificateDER())
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, serverTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+peer.address+memberProofPath, bytes.NewReader(proof))
	if err != nil {
		return
	}
	t.setIdentityHeaders(request.Header, peer.id)
	if response, err := peer.client.RoundTrip(request); err == nil {
		response.Body.Close()
	}
}

// acceptMemberProof exempts the sender's certificate, and no other of its CA, from checkSenderAuthority.
// The TLS handshake has shown that the sender has that certificate's key, so a copied proof is useless.
func (t *Transport) acceptMemberProof(request *http.Request, senderID ledger.NodeID) error {
	if t.options.Identity == nil || t.options.Prover == nil {
		return fmt.Errorf("node %d accepts no membership proof", t.options.NodeID)
	}
	certificate := request.TLS.PeerCertificates[0]
	if err := t.options.Identity.CheckNodeName(certificate, senderID); err != nil {
		return err
	}
	// The holder of one key gets one of the maxConcurrentProofs slots. It could vary the encoding of its certificate's signature.
	senderKey := string(certificate.RawSubjectPublicKeyInfo)
	if _, isReading := t.proofSenderKeys.LoadOrStore(senderKey, nil); isReading {
		return fmt.Errorf("node %d is already reading a proof from that certificate's key", t.options.NodeID)
	}
	defer t.proofSenderKeys.Delete(senderKey)
	defer t.proofCount.Add(-1)
	if t.proofCount.Add(1) > maxConcurrentProofs {
		return fmt.Errorf("node %d is already reading %d proofs", t.options.NodeID, maxConcurrentProofs)
	}
	// The connection still counts as unidentified, and closes after this request.
	getAcceptedConnection(request.Context()).FinishHandshake()
	proof, err := io.ReadAll(io.LimitReader(request.Body, maxMemberProofBytes+1))
	if err != nil {
		return err
	} else if len(proof) > maxMemberProofBytes {
		return fmt.Errorf("the proof exceeds the limit of %d bytes", maxMemberProofBytes)
	}
	t.proofMutex.Lock()
	defer t.proofMutex.Unlock()
	if err := t.options.Prover.VerifyProof(senderID, certificate.Raw, proof); err != nil {
		return err
	}
	t.provenCertificates.Store(senderID, string(certificate.Raw))
	return nil
}

// serveMemberProof has its own log limiter, since the sender's refused dial has just used that of refuseRequest.
func (t *Transport) serveMemberProof(writer http.ResponseWriter, request *http.Request, senderID ledger.NodeID) {
	writer.Header().Set("Connection", "close")
	if err := t.acceptMemberProof(request, senderID); err != nil {
		t.proofLog.Do(func() {
			t.options.Logger.Error("refused a membership proof", "peer_id", senderID, "remote_address", request.RemoteAddr, "error", err)
		})
		http.Error(writer, err.Error(), http.StatusForbidden)
	}
}
