package node

import (
	"encoding/json"
	"net/http"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/copies"
	"hubbard.example/ledgerkv/internal/server/peerset"
	"hubbard.example/ledgerkv/ledger"
)

// peerHandler passes the transport's events to the open replica. Without one
// all but rejoin probes, log requests and the known membership are dropped, like any lost message.
// A peer that is no member may only announce the known membership.
type peerHandler struct{ node *Node }

func (h peerHandler) HandleMessage(peerID ledger.NodeID, message []byte) {
	isKnownMembership := len(message) > 0 && cluster.MessageKind(message[0]) == cluster.KnownMembershipMessage
	if !isKnownMembership && !h.node.peers.ContainsID(peerID) {
		return
	}
	if current := h.node.replicas.Load(); current != nil {
		if err := current.PostMessage(peerID, message); err != nil {
			h.node.logger.Warn("dropped a message", "peer_id", peerID, "error", err)
		}
	} else if replica.IsResponderMessage(message) {
		h.node.supervisor.QueueProbe(peerID, message)
	} else if isKnownMembership {
		// The replica may open only after a catch-up, and every peer that this node knows may have left.
		if announcement, err := rejoin.DecodeAnnouncement(message[1:]); err == nil {
			_ = h.node.peers.UpdatePeers(announcement.KnownMembership)
		}
	}
}

func (h peerHandler) HandleConnect(peerID ledger.NodeID) {
	if current := h.node.replicas.Load(); current != nil {
		current.PostAction(func() { current.Replica.HandleConnect(peerID) })
	}
}

func (h peerHandler) HandleDisconnect(peerID ledger.NodeID) {
	if current := h.node.replicas.Load(); current != nil {
		current.PostAction(func() { current.Replica.HandleDisconnect(peerID) })
	}
}

func (h peerHandler) HandleStallNotice(peerID ledger.NodeID) {
	if current := h.node.replicas.Load(); current != nil {
		current.PostAction(func() { current.Replica.HandleStallNotice(peerID) })
	}
}

// handleRemoval receives a peer's statement that this node was removed.
func (n *Node) handleRemoval() {
	n.peers.IsRemoved.Store(true)
	if current := n.replicas.Load(); current != nil {
		current.StopWithError(consensus.ErrRemoved)
	}
}

// addReadinessRoute serves this node's readiness, connections, declarations and unused CAs to the other members, and passes the rest to routes.
func (n *Node) addReadinessRoute(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == peerset.ConnectionPath:
			n.peers.ServeConnectionState(writer, request)
		case request.URL.Path == copies.DeclarationPath:
			n.copies.ServeDeclaration(writer, request)
		case request.URL.Path == peerset.UnusedAuthoritiesPath:
			_ = json.NewEncoder(writer).Encode(n.GetStatus().UnusedAuthorities) // The peer detects a truncated body.
		case request.URL.Path != peerset.ReadinessPath:
			routes.ServeHTTP(writer, request)
		case n.GetStatus().Ready:
			writer.WriteHeader(http.StatusNoContent)
		default:
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
}
