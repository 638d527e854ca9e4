package consensus

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

// Responder answers rejoin probes from the WAL alone, which holds every vote and
// acknowledgement, while no Node can run. It never votes or acknowledges.
//
// Invariant: as in a Node, a report follows the sync of its registration and the
// update of the sync marker. Unlike a Node, a Responder blocks on that write.
type Responder struct {
	node          *Node
	isDiskCurrent bool
}

// NewResponder uses only the options that describe the WAL and the node, and Network, Random and Logger.
func NewResponder(options Options) (*Responder, error) {
	n, result, err := loadNode(options)
	if err == nil {
		err = n.loadLogEnd()
	}
	if err == nil && result == rejoin.DiskIsCurrent {
		if err = n.persistWriterID(); err == nil {
			err = n.recordIncarnation()
		}
	}
	if err != nil {
		return nil, err
	}
	return &Responder{node: n, isDiskCurrent: result == rejoin.DiskIsCurrent}, nil
}

// HandleProbe registers the peer's incarnation and reports to it. An error ends the Responder.
func (r *Responder) HandleProbe(peerID ledger.NodeID, probe rejoin.Probe) error {
	n := r.node
	if n.metadata.Disk == rejoin.DiskNew {
		// Such a report permits a first start, and only the store shows whether the node has data.
		return nil
	}
	if r.isDiskCurrent && probe.RecipientIncarnation > n.metadata.Incarnations[n.options.NodeID] {
		r.isDiskCurrent, n.writer.writerID = false, 0
		if err := n.options.SyncMarker.Revoke(); err != nil {
			return err
		}
	}
	write := &logWrite{}
	if raised := n.metadata.Incarnations.Merge(rejoin.Incarnations{peerID: probe.Incarnation}); len(raised) > 0 {
		write.update.Metadata = n.metadata.Encode()
	}
	report := n.getReport(probe.Nonce)
	report.Recovering = !r.isDiskCurrent
	write.messages = []outboundMessage{{peerID: peerID, streamType: cluster.ControlStream, payload: report.Encode()}}
	return n.writer.writeGroup([]*logWrite{write})
}
