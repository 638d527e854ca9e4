package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// Responder answers rejoin probes from the WAL alone, which holds every vote and
// acknowledgement, while no Node can run. It never votes or acknowledges.
//
// Invariant: as in a Node, a report follows the sync of its registration and the
// update of the sync marker. Unlike a Node, a Responder blocks on that write.
type Responder struct {
	disk          *diskState
	log           entryReader
	isDiskCurrent bool
	isReadOnly    bool
	// hasValidMarker is set while the sync marker of a read-only WAL would let the next start skip the recovery query.
	hasValidMarker bool
}

// entryReader is the part of a WAL that answers a LogRequest.
type entryReader interface {
	FirstIndex() (uint64, error)
	Term(index uint64) (uint64, error)
	ReadAvailableEntries(low, high, maxSize uint64) ([]*raftpb.Entry, error)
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
	return &Responder{disk: disk, log: options.Log, isDiskCurrent: result == rejoin.DiskIsCurrent}, nil
}

// NewReadOnlyResponder is NewResponder for a WAL that accepts no write. It stores registrations only in the
// sync marker, which a reboot erases, so it reports its log as that of a lost disk.
func NewReadOnlyResponder(options Options) (*Responder, error) {
	disk := &diskState{options: &options, startID: options.Random.Uint64(), writer: logWriter{network: options.Network}}
	result, err := disk.checkMetadata()
	if err == nil {
		err = disk.loadLogEnd()
	}
	if err != nil {
		return nil, err
	}
	return newLostDiskResponder(disk, options.Log, result == rejoin.DiskIsCurrent), nil
}

// NewSalvageResponder is NewReadOnlyResponder for a WAL with unreadable blocks. The peers elect no leader
// that lacks the reported end of the log, so it reports only entries that they can copy. salvage must stay open.
func NewSalvageResponder(options Options, salvage *wal.Salvage) (_ *Responder, err error) {
	disk := &diskState{options: &options, startID: options.Random.Uint64(), writer: logWriter{network: options.Network}}
	if disk.metadata, err = rejoin.DecodeMetadata(salvage.Metadata); err != nil {
		return nil, err
	}
	run := salvage.SelectLastRun()
	disk.lastPosition, disk.hardState = run.GetEnd(), &raftpb.HardState{Term: new(uint64(max(salvage.Term, salvage.End.Term)))}
	disk.hardState.Commit = new(uint64(min(salvage.CommitIndex, disk.lastPosition.Index)))
	return newLostDiskResponder(disk, run, true), nil
}

func newLostDiskResponder(disk *diskState, log entryReader, hasValidMarker bool) *Responder {
	disk.adoptKnownMemberships()
	if disk.metadata.Disk != rejoin.DiskNew || disk.options.HasJoined {
		disk.metadata.Disk = rejoin.DiskLost
	}
	return &Responder{disk: disk, log: log, isReadOnly: true, hasValidMarker: hasValidMarker}
}

// HandleProbe registers the peer's incarnation and reports to it. An error ends the Responder.
func (r *Responder) HandleProbe(peerID ledger.NodeID, probe rejoin.Probe) error {
	disk := r.disk
	if disk.metadata.Disk == rejoin.DiskNew {
		// Such a report permits a first start, and only the store shows whether the node has data.
		return nil
	}
	isOutdated := probe.RecipientIncarnation > disk.metadata.Incarnations[disk.options.NodeID]
	if isOutdated && (r.isDiskCurrent || r.hasValidMarker) {
		r.isDiskCurrent, r.hasValidMarker, disk.writer.writerID = false, false, 0
		if err := disk.options.SyncMarker.Revoke(); err != nil {
			return err
		}
	}
	if r.hasValidMarker {
		if err := disk.options.SyncMarker.RecordRegistration(peerID, probe.Incarnation); err != nil {
			return err
		}
	}
	write := &logWrite{}
	if raised := disk.metadata.Incarnations.Merge(rejoin.Incarnations{peerID: probe.Incarnation}); len(raised) > 0 && !r.isReadOnly {
		write.update.Metadata = disk.metadata.Encode()
	}
	report := disk.getReport(probe.Nonce, !r.isDiskCurrent)
	write.messages = []outboundMessage{{peerID: peerID, streamType: cluster.ControlStream, payload: report.Encode()}}
	return disk.writer.writeGroup([]*logWrite{write})
}
