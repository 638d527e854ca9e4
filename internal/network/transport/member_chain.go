package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"hubbard.example/ledgerkv/ledger"
)

// A node that has missed membership changes does not know the signing keys of the new members, and may refuse them with
// status 403. Such a member then sends the handovers that lead from trust.json to its key, and dials again.
const (
	memberChainPath     = "/member-chain"
	maxMemberChainBytes = 1 << 20
	// memberChainWeight lets 16 connections send a chain at a time. A further one closes the oldest, so stalled senders exclude nobody.
	memberChainWeight = maxUnidentifiedConnections / 16
)

// errNotAdmitted is the refusal of a peer that cannot tie this node's certificate to a member.
var errNotAdmitted = errors.New("not admitted as a member")

// MemberChains exchanges the signed history of the membership. Its methods are called concurrently.
type MemberChains interface {
	// EncodeChain returns this node's.
	EncodeChain() ([]byte, error)
	// FindMemberInChain returns member id of the last membership in encoded, if that continues the membership which this node knows.
	FindMemberInChain(encoded []byte, id ledger.NodeID) (ledger.Member, error)
}

// sendMemberChain reports no failure, since the next dial is then refused again.
func (t *Transport) sendMemberChain(peer *peerState) {
	if t.options.Chains == nil {
		return
	}
	encoded, err := t.options.Chains.EncodeChain()
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(peer.ctx, serverTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+peer.address+memberChainPath, bytes.NewReader(encoded))
	if err != nil {
		return
	}
	t.setIdentityHeaders(request.Header, peer.id)
	if response, err := peer.client.RoundTrip(request); err == nil {
		response.Body.Close()
	}
}

// serveMemberChain precedes the admission of the sender, so the connection stays unidentified and closes after this request.
func (t *Transport) serveMemberChain(writer http.ResponseWriter, request *http.Request, senderID ledger.NodeID) {
	writer.Header().Set("Connection", "close")
	if err := t.acceptMemberChain(request, senderID); err != nil {
		t.memberChainLog.Do(func() {
			t.options.Logger.Warn("refused the membership history of a peer", "peer_id", senderID, "remote_address", request.RemoteAddr, "error", err)
		})
		http.Error(writer, err.Error(), http.StatusForbidden)
	}
}

func (t *Transport) acceptMemberChain(request *http.Request, senderID ledger.NodeID) error {
	if t.options.Identity == nil || t.options.Chains == nil {
		return fmt.Errorf("node %d needs no membership history", t.options.NodeID)
	}
	presented := request.TLS.PeerCertificates
	if err := t.options.Identity.CheckNodeName(presented[0], senderID); err != nil {
		return err
	}
	getAcceptedConnection(request.Context()).AllowLargeInput(memberChainWeight)
	encoded, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, maxMemberChainBytes))
	if err != nil {
		return err
	}
	t.memberChainMutex.Lock()
	defer t.memberChainMutex.Unlock()
	// The sender may have been closed in favour of a newer one meanwhile.
	if err := request.Context().Err(); err != nil {
		return err
	}
	member, err := t.options.Chains.FindMemberInChain(encoded, senderID)
	if err != nil {
		return err
	}
	return t.options.Identity.AdmitProvenMember(member, presented)
}
