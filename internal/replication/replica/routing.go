package replica

import (
	"time"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

const (
	refusalLogInterval = time.Second
	// maxUrgentMessageBytes exceeds a full message of small requests.
	maxUrgentMessageBytes = 320 << 10
)

// routing holds the paths between the entry nodes and the leader.
type routing struct {
	route           detector.Route
	reachability    detector.Reachability
	refusal         string
	refusalLoggedAt time.Time
	isShedding      bool
	// usedRoute is the one that the held requests were last sent on.
	usedRoute detector.Route
	// On a narrow link, the requests that an election has held would delay the acknowledgements of the new leader's first entries.
	// So one of them follows the first acknowledgement, and the others wait for a reply, but at most until heldUntil.
	heldUntil           time.Time
	hasSentFirstRequest bool
	// returnRelayIDs holds the relay of each entry node whose last requests came through one.
	returnRelayIDs map[ledger.NodeID]ledger.NodeID
}

func (r *Replica) advanceRoute() {
	state := &r.routing
	route, reachability, dueAt := r.detector.SelectRoute(r.forwarder.GetHeldCount() > 0, r.reads.waitsForLeader())
	r.wakeBy(dueAt)
	state.route, state.reachability = route, reachability
	// A condition that comes and goes is logged once per refusalLogInterval.
	if refusal := r.describeRefusal(); refusal != state.refusal {
		if state.refusal = refusal; refusal != "" && r.now.Sub(state.refusalLoggedAt) >= refusalLogInterval {
			state.refusalLoggedAt = r.now
			r.options.Logger.Warn("refusing requests", "reason", refusal, "relay_id", route.RelayID)
		}
	}
	if route.LeaderID != 0 && route != state.usedRoute {
		if route.Term != state.usedRoute.Term && r.detector.IsMajorityDistant() && route.LeaderID != r.nodeID {
			state.heldUntil, state.hasSentFirstRequest = r.now.Add(2*r.detector.GetLinkEstimate(route.LeaderID).RoundTrip), false
		}
		r.forwarder.RecordRouteChange(route.Term != state.usedRoute.Term)
		state.usedRoute = route
		r.resubmitHeldRequests()
	}
}

// describeRefusal is empty unless the detector makes this node refuse reads.
func (r *Replica) describeRefusal() string {
	switch {
	case r.routing.reachability == detector.RelayOnly:
		return "it reaches the leader only through a peer, which serves writes but not reads"
	case r.routing.reachability == detector.Unreachable:
		return "it reaches neither a leader nor a majority"
	case r.detector.IsStarved():
		return starvedReason
	}
	return ""
}

func (r *Replica) handleReplies(replies []forward.Reply) {
	r.detector.RecordWriteReply()
	r.routing.heldUntil = time.Time{}
	r.forwarder.HandleReplies(r.now, replies)
}

func (r *Replica) sendToLeader(message []byte) {
	r.detector.RecordRequests(len(message))
	r.sendThrough(r.routing.route.RelayID, r.routing.route.LeaderID, message)
}

func (r *Replica) sendToEntryNode(entryID ledger.NodeID, message []byte) {
	r.sendThrough(r.routing.returnRelayIDs[entryID], entryID, message)
}

// sendThrough sends directly if relayID is 0.
func (r *Replica) sendThrough(relayID, destinationID ledger.NodeID, message []byte) {
	nextHopID, streamType := r.getNextHop(relayID, destinationID), selectStreamType(message)
	if nextHopID == relayID {
		message = forward.Relay{OriginID: r.nodeID, DestinationID: destinationID, Message: message}.Encode()
	}
	r.options.Network.Send(nextHopID, streamType, message)
}

// selectStreamType lets small requests and replies overtake log entries and large requests. A cancellation must not overtake its request.
func selectStreamType(message []byte) cluster.StreamType {
	if len(message) > maxUrgentMessageBytes || cluster.MessageKind(message[0]) == cluster.CancelMessage {
		return cluster.BulkStream
	}
	return cluster.RequestStream
}

func (r *Replica) getNextHop(relayID, destinationID ledger.NodeID) ledger.NodeID {
	if relayID != 0 && r.detector.IsConnected(relayID) {
		return relayID
	}
	return destinationID
}

// decodeRelay returns the event that delivers a relayed message, or passes it on to its destination.
func (r *Replica) decodeRelay(peerID ledger.NodeID, message []byte) (stage.Event, error) {
	relay, err := forward.DecodeRelay(message[1:])
	if err != nil {
		return nil, err
	}
	if relay.DestinationID != r.nodeID {
		return stage.NewEvent(func() {
			// The origin cannot see this queue, and sends dropped requests again.
			if cluster.MessageKind(relay.Message[0]) == cluster.RequestsMessage && r.getLinkBudget(relay.DestinationID) == 0 {
				return
			}
			if relay.OriginID == peerID {
				r.options.Network.Send(relay.DestinationID, selectStreamType(relay.Message), message)
			}
		}), nil
	}
	event, err := r.DecodeMessage(relay.OriginID, relay.Message)
	return func() error {
		if _, isMember := r.verifier.GetMembership().GetNode(relay.OriginID); !isMember || relay.OriginID == r.nodeID {
			return nil
		}
		err := event()
		if cluster.MessageKind(relay.Message[0]) == cluster.RequestsMessage {
			r.routing.returnRelayIDs[relay.OriginID] = peerID
		}
		return err
	}, err
}

// GetStallNoticeSchedule is that of detector.Detector, for the next round.
func (r *Replica) GetStallNoticeSchedule() (startAt time.Time, interval, duration time.Duration) {
	return r.detector.GetStallNoticeSchedule(r.wakeAt)
}

// HandleStallNotice is that of detector.Detector.
func (r *Replica) HandleStallNotice(peerID ledger.NodeID) {
	r.detector.HandleStallNotice(peerID)
}
