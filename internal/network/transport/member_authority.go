package transport

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"hubbard.example/ledgerkv/ledger"
)

var errUnusedAuthority = errors.New("cluster version 1 requires a CA that the receiver has seen at a member's address")

// checkSenderAuthority requires that the CA of the sender's certificate is in use by a member. Until the upgrade from
// release 0.1.0 is finalized, ca.crt may hold the CAs of clients, and only the members' addresses tell those apart.
func (t *Transport) checkSenderAuthority(request *http.Request, senderID ledger.NodeID) error {
	// admitSender tells a retired node of its removal.
	if t.options.MinVersion.GetMinClusterVersion() >= ledger.ClusterVersion2 || t.isRetired(senderID) {
		return nil
	}
	identity, presented := t.options.Identity, request.TLS.PeerCertificates
	if proven, _ := t.provenCertificates.Load(senderID); proven == string(presented[0].Raw) || identity.HasMemberAuthority(presented) {
		return nil
	}
	// A member may have been renewed since the last dial. A non-member has no address, so any member may show its CA.
	var handshakes sync.WaitGroup
	states := t.peers.Load().states
	isMember := states[senderID] != nil && states[senderID].address != ""
	for _, peer := range states {
		if peer.address != "" && (peer.id == senderID || !isMember) {
			handshakes.Go(func() { t.refreshPeerCertificate(peer) })
		}
	}
	if handshakes.Wait(); identity.HasMemberAuthority(presented) {
		return nil
	}
	return fmt.Errorf("request is from node %d, whose certificate has issuer %.128q: %w", senderID, presented[0].Issuer.String(), errUnusedAuthority)
}

// refreshPeerCertificate sends no request, so two nodes can check each other at once.
// It outlasts a sender that times out, whose next attempt then finds the result.
func (t *Transport) refreshPeerCertificate(peer *peerState) {
	ctx, cancel := context.WithTimeout(peer.ctx, serverTimeout)
	defer cancel()
	_ = t.options.Identity.ProbePeer(ctx, peer.id, peer.address) // The Identity records a valid certificate.
}
