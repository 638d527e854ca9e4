package consensus

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/ledger"
)

// deferredAppends holds the appends of a leader that asks for an election, in case it stays. Without one of them this node would reject
// all that follow it, and the leader would send those again over the links whose delay made it ask. To Raft, this is a delay in the network.
//
// Invariant: a deferred append is stepped only in its own term, and while the incarnations are still those that it carries.
type deferredAppends struct {
	// envelopes have one term.
	envelopes []*Envelope
	sizeBytes int
}

// deferAppend takes an append of this node's term. Beyond maxInflightBytes, it is lost.
func (n *Node) deferAppend(envelope *Envelope) {
	d := &n.deferred
	if len(d.envelopes) > 0 && d.envelopes[0].message.GetTerm() != envelope.message.GetTerm() {
		*d = deferredAppends{}
	}
	if d.sizeBytes >= maxInflightBytes || len(d.envelopes) >= maxInflightMessages {
		return
	}
	d.envelopes = append(d.envelopes, envelope)
	for _, entry := range envelope.message.Entries {
		d.sizeBytes += len(entry.Data)
	}
}

// stepDeferredAppends precedes the step of the append next.
func (n *Node) stepDeferredAppends(next *raftpb.Message) {
	envelopes := n.deferred.envelopes
	if len(envelopes) == 0 || ledger.Term(next.GetTerm()) < n.state.Term {
		return
	}
	n.deferred = deferredAppends{}
	for _, envelope := range envelopes {
		if envelope.message.GetTerm() == next.GetTerm() && bytes.Equal(envelope.incarnations, n.disk.getIncarnationEncoding()) {
			n.stepRaft(envelope.message)
		}
	}
}
