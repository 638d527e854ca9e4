package detector

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// A keep-alive goes to a peer that was sent nothing else for one contact interval. It is not answered.
// While the loop is late, the process sends stall notices instead, so its peers can tell a stall from a pause.
const (
	// stallNoticeDelay keeps a notice from being sent together with the keep-alives of a punctual round.
	stallNoticeDelay = time.Millisecond
	// maxLoopStall is how long stall notices replace a node's messages. It is below the attempt timeout of a terminal.
	maxLoopStall = 250 * time.Millisecond

	// Raft's messages may wait behind a proposal of minBulkProposalBytes, so for bulkTransferDuration they replace no keep-alive.
	minBulkProposalBytes = 256 << 10
	bulkTransferDuration = 100 * time.Millisecond
)

// RecordSend notes a Raft message to a peer, which makes a keep-alive unnecessary.
func (d *Detector) RecordSend(peerID ledger.NodeID) {
	if member := d.findPeer(peerID); member != nil && d.round.now.Sub(d.bulkProposedAt) >= bulkTransferDuration {
		member.sentAt = d.round.now
	}
}

func (d *Detector) sendsKeepAlives() bool {
	return d.leaderID != 0 && d.pacer.needsKeepAlives() && !d.GetReport().RequestsElection()
}

// sendDueKeepAlives returns when the next one is due, or the zero time.
func (d *Detector) sendDueKeepAlives() (dueAt time.Time) {
	if !d.sendsKeepAlives() {
		return dueAt
	}
	for _, member := range d.peers {
		if !d.isLeading() && member.id != d.leaderID {
			continue
		}
		interval := max(d.pacer.interval, member.getMinSpacing())
		if d.round.now.Sub(member.sentAt) >= interval {
			member.sentAt = d.round.now
			d.sendMessage(member.id, cluster.ControlStream, Message{Type: KeepAlive, Term: d.term}.Encode())
		}
		dueAt = SelectEarlier(dueAt, member.sentAt.Add(interval))
	}
	return dueAt
}

// GetStallNoticeSchedule returns when the process sends stall notices unless the round
// that is due at roundDueAt ends first. A duration of 0 means that it sends none.
func (d *Detector) GetStallNoticeSchedule(roundDueAt time.Time) (startAt time.Time, interval, duration time.Duration) {
	if !d.sendsKeepAlives() {
		return time.Time{}, 0, 0
	}
	return roundDueAt.Add(stallNoticeDelay), d.pacer.interval, maxLoopStall
}

// HandleStallNotice reports that a peer's process runs although its loop is late.
func (d *Detector) HandleStallNotice(peerID ledger.NodeID) {
	if peerID == d.leaderID && !d.leader.report.RequestsElection() {
		d.leader.link.recordStallNotice(d.leader.getMinTimeout(d.round.now), d.round)
	} else if member := d.findPeer(peerID); member != nil && d.isLeading() {
		member.link.recordStallNotice(d.getFollowerTimeout(), d.round)
	}
}

func (d *Detector) handleKeepAlive(member *peer, term ledger.Term) {
	d.leader.suspicion.recordMessage(member.id, d.round.now)
	switch {
	case term != d.term:
	case member.id == d.leaderID:
		d.leader.recordContact(d.round)
	case d.isLeading() && !member.link.contactAt.IsZero():
		member.link.recordContact(member.link.interval, d.getFollowerTimeout(), d.round)
	}
}

// IsConnected reports whether this node has a data stream to a peer.
func (d *Detector) IsConnected(peerID ledger.NodeID) bool {
	return d.options.GetPeerBuild(peerID).MaxClusterVersion != 0
}

func (d *Detector) sendMessage(peerID ledger.NodeID, streamType cluster.StreamType, message []byte) {
	if d.IsConnected(peerID) {
		d.options.Send(peerID, streamType, message)
	}
}
