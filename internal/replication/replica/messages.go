package replica

import (
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

// DecodeMessage turns a peer's message into an event. Any goroutine may call
// it, so decoding stays off the loop. The event may keep message.
func (r *Replica) DecodeMessage(peerID ledger.NodeID, message []byte) (stage.Event, error) {
	if len(message) == 0 {
		return nil, errors.New("message is empty")
	}
	body := message[1:]
	switch cluster.MessageKind(message[0]) {
	case cluster.RaftMessage:
		envelope, err := consensus.DecodeEnvelope(body)
		return func() error { return r.consensus.HandleEnvelope(peerID, envelope) }, err
	case cluster.RelayOrderMessage:
		order, err := consensus.DecodeRelayOrder(body)
		return stage.NewEvent(func() { r.consensus.HandleRelayOrder(peerID, order) }), err
	case cluster.RelayedAppendMessage:
		leaderID, envelope, err := consensus.DecodeRelayedAppend(body)
		return func() error { return r.consensus.HandleEnvelope(leaderID, envelope) }, err
	case cluster.LinkProbeMessage:
		return stage.NewEvent(func() {}), nil
	case cluster.LogHoldMessage:
		return r.decodeLogHold(peerID, body)
	case cluster.ProbeMessage:
		probe, err := rejoin.DecodeProbe(body)
		return func() error { return r.consensus.GetRejoiner().HandleProbe(peerID, probe) }, err
	case cluster.ReportMessage:
		report, err := rejoin.DecodeReport(body)
		return stage.NewEvent(func() { r.consensus.GetRejoiner().HandleReport(peerID, report) }), err
	case cluster.LogRequestMessage:
		request, err := consensus.DecodeLogRequest(body)
		return func() error { return r.consensus.GetRejoiner().HandleLogRequest(peerID, request) }, err
	case cluster.LogEntriesMessage:
		entries, err := consensus.DecodeLogEntries(body)
		return stage.NewEvent(func() { r.consensus.GetRejoiner().HandleLogEntries(peerID, entries) }), err
	case cluster.RequestsMessage:
		requests, err := forward.DecodeRequests(body)
		return stage.NewEvent(func() { r.handleRequests(peerID, requests) }), err
	case cluster.RepliesMessage:
		replies, err := forward.DecodeReplies(body)
		return stage.NewEvent(func() { r.handleReplies(replies) }), err
	case cluster.CommitOfferMessage:
		held, err := decodeCommitOffer(peerID, body)
		return stage.NewEvent(func() { r.holdCommitOffer(held) }), err
	case cluster.CancelMessage:
		submissions, err := forward.DecodeCancellation(body)
		return stage.NewEvent(func() { r.sequencer.CancelSubmissions(peerID, submissions) }), err
	case cluster.ResubmitMessage:
		return stage.NewEvent(r.forwarder.ResubmitAll), nil
	case cluster.SignatureMessage:
		signature, err := r.decodeSignature(peerID, body)
		return stage.NewEvent(func() { r.addSignature(peerID, signature) }), err
	case cluster.KnownMembershipMessage:
		announcement, err := rejoin.DecodeAnnouncement(body)
		return stage.NewEvent(func() { r.consensus.GetRejoiner().HandleAnnouncement(announcement) }), err
	case cluster.ChangeRequestMessage:
		request, err := membership.DecodeRequest(body)
		return stage.NewEvent(func() { r.handleChangeRequest(peerID, request) }), err
	case cluster.ChangeRefusalMessage:
		refusal, err := membership.DecodeRefusal(body)
		return stage.NewEvent(func() { r.handleRefusal(refusal) }), err
	case cluster.DetectorMessage:
		decoded, err := detector.DecodeMessage(body)
		return stage.NewEvent(func() { r.detector.HandleMessage(peerID, decoded) }), err
	case cluster.ClockMessage:
		decoded, err := ledgerclock.DecodeMessage(body)
		return stage.NewEvent(func() { r.handleClockMessage(peerID, decoded) }), err
	case cluster.RelayMessage:
		return r.decodeRelay(peerID, message)
	default:
		return nil, fmt.Errorf("unknown message kind %d", message[0])
	}
}

// handleRequests drops requests that reach a former leader. Their sender
// resubmits them when it learns of the next one.
func (r *Replica) handleRequests(peerID ledger.NodeID, requests []forward.Request) {
	delete(r.routing.returnRelayIDs, peerID)
	if r.observed.Role == cluster.RoleLeader {
		r.sequencer.Enqueue(peerID, requests)
	}
}

// HandleConnect reports a new connection to a peer; earlier messages may be lost.
func (r *Replica) HandleConnect(peerID ledger.NodeID) {
	r.consensus.HandleConnect(peerID)
	if peerID == r.routing.usedRoute.LeaderID || peerID == r.routing.usedRoute.RelayID {
		r.resubmitHeldRequests()
	}
}

// HandleDisconnect reports that a peer has closed its connection.
func (r *Replica) HandleDisconnect(peerID ledger.NodeID) {
	r.consensus.HandleDisconnect(peerID)
}
