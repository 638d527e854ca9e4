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
	disk          *diskState
	isDiskCurrent bool
}

// NewResponder uses only the options that describe the WAL and the node, and Network, Random and Logger.
func NewResponder(options Options) (*Responder, error) {
	disk, result, err := loadDiskState(&options)
	if err == nil {
		err = disk.loadLogEnd()
	}
	if err == nil && result == rejoin.DiskIsCurrent {
		if err = disk.persistWriterID(); err == nil {
			err = disk.recordIncarnation()
		}
	}
	if err != nil {
		return nil, err
	}
	return &Responder{disk: disk, isDiskCurrent: result == rejoin.DiskIsCurrent}, nil
}

// HandleProbe registers the peer's incarnation and reports to it. An error ends the Responder.
func (r *Responder) HandleProbe(peerID ledger.NodeID, probe rejoin.Probe) error {
	disk := r.disk
	if disk.metadata.Disk == rejoin.DiskNew {
		// Such a report permits a first start, and only the store shows whether the node has data.
		return nil
	}
	if r.isDiskCurrent && probe.RecipientIncarnation > disk.metadata.Incarnations[disk.options.NodeID] {
		r.isDiskCurrent, disk.writer.writerID = false, 0
		if err := disk.options.SyncMarker.Revoke(); err != nil {
			return err
		}
	}
	write := &logWrite{}
	if raised := disk.metadata.Incarnations.Merge(rejoin.Incarnations{peerID: probe.Incarnation}); len(raised) > 0 {
		write.update.Metadata = disk.metadata.Encode()
	}
	report := disk.getReport(probe.Nonce, !r.isDiskCurrent)
	write.messages = []outboundMessage{{peerID: peerID, streamType: cluster.ControlStream, payload: report.Encode()}}
	return disk.writer.writeGroup([]*logWrite{write})
}
