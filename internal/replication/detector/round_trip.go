package detector

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// The commit latency does not show the distance of a follower that is outside the fastest majority, so each follower measures its own.
const (
	// The first message from the leader after pingInterval causes a Ping, so an idle node needs no timer for it.
	pingInterval = time.Second
	// A Ping counts as lost after pingTimeout.
	pingTimeout = 5 * time.Second
	// The estimate is ignored from maxSampleAge after the last Pong if the leader or the term has changed since, because it describes another link.
	maxSampleAge = 2 * pingTimeout
)

// roundTripMeter measures the round trip to the leader on the control stream, with one Ping at a time.
type roundTripMeter struct {
	// estimate is the shorter of the last two samples, because one long sample may be a stall.
	estimate, lastSample time.Duration
	sequenceNumber       uint64
	// pendingPeerID is the recipient of the unanswered Ping, or 0.
	pendingPeerID ledger.NodeID
	sentAt        time.Time
	sampledAt     time.Time
	// sampledPeerID sent the last Pong, which arrived in sampledTerm.
	sampledPeerID ledger.NodeID
	sampledTerm   ledger.Term
}

// sendDuePing runs on a follower that has received a message from its leader.
func (d *Detector) sendDuePing() {
	meter, interval := &d.roundTrip, pingInterval
	if meter.pendingPeerID == d.leaderID {
		interval = pingTimeout
	}
	if d.round.now.Sub(meter.sentAt) >= interval {
		d.sendPing(d.leaderID)
	}
}

func (d *Detector) sendPing(peerID ledger.NodeID) {
	meter := &d.roundTrip
	meter.sequenceNumber++
	meter.pendingPeerID, meter.sentAt = peerID, d.round.now
	d.sendMessage(peerID, cluster.ControlStream, Message{Type: Ping, Term: ledger.Term(meter.sequenceNumber)}.Encode())
}

func (d *Detector) handlePong(peerID ledger.NodeID, sequenceNumber uint64) {
	meter := &d.roundTrip
	if peerID != meter.pendingPeerID || sequenceNumber != meter.sequenceNumber {
		return
	}
	sample := min(d.round.now.Sub(meter.sentAt), pingTimeout)
	meter.estimate, meter.lastSample, meter.pendingPeerID = min(sample, meter.lastSample), sample, 0
	meter.sampledAt, meter.sampledPeerID, meter.sampledTerm = d.round.now, peerID, d.term
	// A second sample confirms or refutes a large increase at once.
	if sample > meter.estimate+maxOverdueDelay {
		d.sendPing(peerID)
	}
}

// getAnswerLatency returns the time that an answer of the leader, or on the leader of a majority, is expected to take.
func (d *Detector) getAnswerLatency() time.Duration {
	isSameLeader := d.roundTrip.sampledPeerID == d.leaderID && d.roundTrip.sampledTerm == d.term
	if d.isLeading() || !isSameLeader && d.round.now.Sub(d.roundTrip.sampledAt) >= maxSampleAge {
		return d.commitLatency
	}
	return max(d.commitLatency, d.roundTrip.estimate)
}
