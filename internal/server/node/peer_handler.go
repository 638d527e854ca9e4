package node

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/ledger"
)

// peerHandler passes the transport's events to the open replica. Without one
// all but rejoin probes, log requests and the known membership are dropped, like any lost message.
// A peer that is no member may only announce the known membership.
type peerHandler struct{ node *Node }

func (h peerHandler) HandleMessage(peerID ledger.NodeID, message []byte) {
	isKnownMembership := len(message) > 0 && cluster.MessageKind(message[0]) == cluster.KnownMembershipMessage
	if !isKnownMembership && !h.node.members.containsID(peerID) {
		return
	}
	if current := h.node.instance.Load(); current != nil {
		if err := current.postMessage(peerID, message); err != nil {
			h.node.logger.Warn("dropped a message", "peer_id", peerID, "error", err)
		}
	} else if replica.IsResponderMessage(message) {
		h.node.queueProbe(peerID, message)
	} else if isKnownMembership {
		// The replica may open only after a catch-up, and every peer that this node knows may have left.
		if announcement, err := rejoin.DecodeAnnouncement(message[1:]); err == nil {
			_ = h.node.members.updatePeers(announcement.KnownMembership)
		}
	}
}

func (h peerHandler) HandleConnect(peerID ledger.NodeID) {
	if current := h.node.instance.Load(); current != nil {
		current.postAction(func() { current.replica.HandleConnect(peerID) })
	}
}

func (h peerHandler) HandleDisconnect(peerID ledger.NodeID) {
	if current := h.node.instance.Load(); current != nil {
		current.postAction(func() { current.replica.HandleDisconnect(peerID) })
	}
}

func (h peerHandler) HandleStallNotice(peerID ledger.NodeID) {
	if current := h.node.instance.Load(); current != nil {
		current.postAction(func() { current.replica.HandleStallNotice(peerID) })
	}
}
