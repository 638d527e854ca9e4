package detector

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// A keep-alive goes to a peer that was sent nothing else for one contact interval. It is not answered.

// maxLoopStall is how long another goroutine sends the keep-alives of a blocked loop.
const maxLoopStall = 100 * time.Millisecond

// keepAlivePlan is immutable. Outside the loop, only the id of a recipient may be read.
type keepAlivePlan struct {
	message    []byte
	interval   time.Duration
	recipients []*peer
}

// RecordSend notes a Raft message to a peer, which makes a keep-alive unnecessary.
func (d *Detector) RecordSend(peerID ledger.NodeID) {
	if member := d.findPeer(peerID); member != nil {
		member.sentAt = d.round.now
	}
}

// sendDueKeepAlives returns when the next one is due, or the zero time.
func (d *Detector) sendDueKeepAlives() (dueAt time.Time) {
	plan := d.keepAlive.Load()
	if !d.pacer.needsKeepAlives() || d.GetReport().RequestsElection() {
		d.keepAlive.Store(nil)
		return dueAt
	}
	if plan == nil || plan.interval != d.pacer.interval {
		plan = &keepAlivePlan{message: Message{Type: KeepAlive, Term: d.term}.Encode(), interval: d.pacer.interval}
		for _, member := range d.peers {
			if d.isLeading() || member.id == d.leaderID {
				plan.recipients = append(plan.recipients, member)
			}
		}
		d.keepAlive.Store(plan)
	}
	for _, member := range plan.recipients {
		if d.round.now.Sub(member.sentAt) >= plan.interval {
			member.sentAt = d.round.now
			d.sendMessage(member.id, cluster.ControlStream, plan.message)
		}
		dueAt = SelectEarlier(dueAt, member.sentAt.Add(plan.interval))
	}
	return dueAt
}

// SendsKeepAlives reports whether CoverLoopStall would send any.
func (d *Detector) SendsKeepAlives() bool {
	return d.keepAlive.Load() != nil
}

// CoverLoopStall sends the keep-alives of a loop whose round is overdue by stall, so that its peers
// can tell a short stall from a pause of the process. It returns the time until the next call, or 0
// if none is needed. Any goroutine may call it.
func (d *Detector) CoverLoopStall(stall time.Duration) time.Duration {
	plan := d.keepAlive.Load()
	if plan == nil || stall > maxLoopStall {
		return 0
	}
	for _, member := range plan.recipients {
		d.sendMessage(member.id, cluster.ControlStream, plan.message)
	}
	return plan.interval
}

func (d *Detector) handleKeepAlive(member *peer, term ledger.Term) {
	d.leader.suspicion.recordMessage(member.id, d.round.now)
	switch {
	case term != d.term:
	case member.id == d.leaderID:
		d.leader.recordContact(d.round)
	case d.isLeading() && !member.link.contactAt.IsZero():
		member.link.recordContact(member.link.interval, getElectionCost(d.commitLatency), d.round)
	}
}

func (d *Detector) supportsMessages(peerID ledger.NodeID) bool {
	return d.options.GetPeerBuild(peerID).MaxClusterVersion >= ledger.ClusterVersion2
}

func (d *Detector) sendMessage(peerID ledger.NodeID, streamType cluster.StreamType, message []byte) {
	if d.supportsMessages(peerID) {
		d.options.Send(peerID, streamType, message)
	}
}
