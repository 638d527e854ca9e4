package transport

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"unicode"

	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/ledger"
)

// protocolVersion covers the identity headers, the handshake and the frame layout.
// Messages and routes follow the cluster versions that the handshake negotiates.
const protocolVersion = "1"

// Every request carries all of these headers. Every response carries instanceHeader.
const (
	// Browsers forbid scripts to set a header that begins with Sec-, so a web page
	// cannot read an insecure cluster's files through DNS rebinding.
	protocolHeader = "Sec-Ledger-Peer-Protocol"
	ledgerHeader   = "Ledger-Id"
	senderHeader   = "Ledger-Sender"
	receiverHeader = "Ledger-Receiver"
	instanceHeader = "Ledger-Instance"
)

// genesisHeader is Options.GenesisHash. A sender without it gets the refusal of its release.
const genesisHeader = "Ledger-Genesis-Hash"

// removedHeader marks the refusal of a retired node.
const removedHeader = "Ledger-Removed"

const (
	refusalStatus   = http.StatusMisdirectedRequest
	maxRefusalBytes = 1024
)

// ErrIdentityMismatch means that the server at a peer's address is not that
// member of this ledger, does not know this node, or has no version in common with it.
var ErrIdentityMismatch = errors.New("peer identity mismatch")

func formatNodeID(id ledger.NodeID) string {
	return strconv.FormatUint(uint64(id), 10)
}

func (t *Transport) setIdentityHeaders(header http.Header, receiverID ledger.NodeID) {
	header.Set(protocolHeader, protocolVersion)
	header.Set(ledgerHeader, t.options.LedgerID)
	header.Set(genesisHeader, t.options.GenesisHash.String())
	header.Set(senderHeader, formatNodeID(t.options.NodeID))
	header.Set(receiverHeader, formatNodeID(receiverID))
	header.Set(instanceHeader, t.instanceID)
	t.setVersionHeaders(header)
}

// identifySender checks a request's identity headers. It returns the node that
// the request names as its sender, or 0, also with an error.
func (t *Transport) identifySender(header http.Header) (ledger.NodeID, error) {
	parsed, err := strconv.ParseUint(header.Get(senderHeader), 10, 64)
	senderID := ledger.NodeID(parsed)
	nodeID := t.options.NodeID
	switch {
	case header.Get(protocolHeader) == "":
		return senderID, fmt.Errorf("request has no %s header: this is the peer port of node %d, and clients use the client port",
			protocolHeader, nodeID)
	case header.Get(protocolHeader) != protocolVersion:
		return senderID, fmt.Errorf("request has peer protocol version %.16q, but node %d supports version %q",
			header.Get(protocolHeader), nodeID, protocolVersion)
	case header.Get(ledgerHeader) != t.options.LedgerID:
		return senderID, fmt.Errorf("request is for ledger %.128q, but node %d belongs to ledger %q",
			header.Get(ledgerHeader), nodeID, t.options.LedgerID)
	case header.Get(genesisHeader) != "" && header.Get(genesisHeader) != t.options.GenesisHash.String():
		return senderID, fmt.Errorf("the sender has another trust.json than node %d: its genesis hash is %.16q, expected %.16q; replace the file that differs from the other nodes'",
			nodeID, header.Get(genesisHeader), t.options.GenesisHash.String())
	case header.Get(receiverHeader) != formatNodeID(nodeID):
		return senderID, fmt.Errorf("request is for node %.20q, but this address belongs to node %d",
			header.Get(receiverHeader), nodeID)
	case err != nil || senderID == 0 || senderID == nodeID:
		return 0, fmt.Errorf("request is from node %.20q, which is not a peer of node %d",
			header.Get(senderHeader), nodeID)
	}
	return senderID, nil
}

// admitSender lets a non-member open streams only, and a retired node nothing.
func (t *Transport) admitSender(id ledger.NodeID, path string) (*peerState, error) {
	peer := t.admitPeer(id)
	switch {
	case t.isRetired(id):
		return nil, fmt.Errorf("request is from node %d, and %w", id, errRemoved)
	case peer == nil || peer.address == "" && path != getStreamPath(linkmeter.Control) && path != getStreamPath(linkmeter.Data):
		return nil, fmt.Errorf("request is from node %d, which is not a peer of node %d", id, t.options.NodeID)
	}
	return peer, nil
}

// checkSenderCertificate binds the sender that the headers name to the connection's certificate.
func (t *Transport) checkSenderCertificate(request *http.Request, senderID ledger.NodeID) error {
	if t.options.Identity == nil {
		return nil
	}
	if err := t.options.Identity.CheckNodeName(request.TLS.PeerCertificates[0], senderID); err != nil {
		return fmt.Errorf("request is from node %d, but its %w", senderID, err)
	}
	// A retired node only learns of its removal.
	if t.isRetired(senderID) {
		return nil
	}
	if err := t.options.Identity.CheckCallingMember(request.Context(), senderID, request.TLS.PeerCertificates); err != nil {
		return fmt.Errorf("request is from node %d, but %w", senderID, err)
	}
	return nil
}

// refuseRequest logs cause and sends it to the other side, which logs it too.
// peer is nil if the sender is unknown.
func (t *Transport) refuseRequest(writer http.ResponseWriter, request *http.Request, peer *peerState, cause error) {
	limiter := &t.unknownPeerLog
	if peer != nil {
		limiter = &peer.refusalLog
	}
	level := slog.LevelError
	if errors.Is(cause, errRemoved) {
		level = slog.LevelInfo
		writer.Header().Set(removedHeader, "true")
	}
	limiter.Do(func() {
		t.options.Logger.Log(request.Context(), level, "refused a peer request", "remote_address", request.RemoteAddr, "error", cause)
	})
	writer.Header().Set("Connection", "close")
	status := refusalStatus
	if errors.Is(cause, pki.ErrUnprovenMember) {
		status = http.StatusForbidden
	}
	http.Error(writer, cause.Error(), status)
}

// checkResponseIdentity returns ErrIdentityMismatch, with the server's reason,
// unless response comes from a peer port that accepted the identity headers.
func checkResponseIdentity(response *http.Response) error {
	if response.Header.Get(instanceHeader) == "" {
		return fmt.Errorf("%w: the server answered with HTTP status %d and is not a ledgerkv peer port",
			ErrIdentityMismatch, response.StatusCode)
	}
	// Status 403 refuses a certificate that the peer cannot tie to this member.
	if response.StatusCode != refusalStatus && response.StatusCode != http.StatusForbidden {
		return nil
	}
	if response.Header.Get(removedHeader) != "" {
		return fmt.Errorf("%w: %w", ErrIdentityMismatch, errRemoved)
	}
	// A truncated reason is still the best available description.
	reason, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalBytes))
	if response.StatusCode == http.StatusForbidden {
		return fmt.Errorf("%w: %w: %s", ErrIdentityMismatch, errNotAdmitted, strings.Map(dropUnprintable, string(reason)))
	}
	return fmt.Errorf("%w: %s", ErrIdentityMismatch, strings.Map(dropUnprintable, string(reason)))
}

func dropUnprintable(character rune) rune {
	if unicode.IsPrint(character) {
		return character
	}
	return -1
}
