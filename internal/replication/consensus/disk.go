package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// diskState is what the WAL holds once the pending writes have completed.
type diskState struct {
	// sentPartIndexes holds the index after which each peer was last sent a part of the log.
	sentPartIndexes map[ledger.NodeID]uint64

	options *Options
	startID uint64

	metadata rejoin.Metadata
	// incarnationEncoding caches metadata.Incarnations; nil after a change.
	incarnationEncoding []byte
	hardState           *raftpb.HardState
	// lastPosition is the end of the log, written or not, as of the last DrainReady.
	lastPosition cluster.LogPosition
	writer       logWriter
}

// loadDiskState reads the metadata, but not yet the end of the log.
func loadDiskState(options *Options) (*diskState, rejoin.DiskCheckResult, error) {
	d := &diskState{
		options: options,
		startID: options.Random.Uint64(),
		writer:  logWriter{log: options.Log, syncMarker: options.SyncMarker, network: options.Network, scheduler: options.Scheduler},
	}
	result, err := d.inspectDisk()
	d.adoptKnownMemberships()
	return d, result, err
}

func (d *diskState) adoptKnownMemberships() {
	for _, knownMembership := range d.options.KnownMemberships {
		if knownMembership.IsNewerThan(d.metadata.KnownMembership) {
			d.metadata.KnownMembership = knownMembership
		}
	}
}

// checkMetadata loads the metadata, adds the sync marker's registrations, and compares it with the sync marker. It writes nothing.
func (d *diskState) checkMetadata() (_ rejoin.DiskCheckResult, err error) {
	if d.metadata, err = rejoin.DecodeMetadata(d.options.Recovery.Metadata); err != nil {
		return rejoin.DiskUnverified, err
	}
	registrations, err := d.options.SyncMarker.GetRegistrations()
	if err != nil {
		return rejoin.DiskUnverified, err
	}
	d.metadata.Incarnations.Merge(registrations)
	return d.options.SyncMarker.CheckDisk(d.metadata.WriterID, d.metadata.Certified, d.options.Recovery.Sequence)
}

// inspectDisk loads the metadata and decides whether the disk is current.
func (d *diskState) inspectDisk() (result rejoin.DiskCheckResult, err error) {
	recovery := d.options.Recovery
	if result, err = d.checkMetadata(); err != nil {
		return rejoin.DiskUnverified, err
	}
	// A query that was aborted on another host may have left an incarnation that no quorum has stored.
	isCertified := d.metadata.Incarnations[d.options.NodeID] == d.metadata.Certified
	if result == rejoin.DiskIsCurrent && recovery.Damage == nil && d.metadata.Disk == rejoin.DiskIntact && isCertified {
		return result, nil
	}
	if recovery.Damage != nil || result == rejoin.DiskIsOutdated || (d.metadata.Disk == rejoin.DiskNew && d.options.HasJoined) {
		d.options.Logger.Warn("disk is empty, outdated or damaged; rejoining through peers", "wal_damage", recovery.Damage)
		d.metadata.Disk = rejoin.DiskLost
	}
	// Revoke first: later writes raise the WAL sequence, which would make an
	// outdated disk look current.
	if err := d.options.SyncMarker.Revoke(); err != nil {
		return rejoin.DiskUnverified, err
	}
	if recovery.HasDroppedTail {
		d.metadata.WriterID = rejoin.DroppedTailWriterID
	}
	if d.metadata.Disk == rejoin.DiskLost || recovery.HasDroppedTail {
		if _, err := d.options.Log.Append([]wal.Update{{Metadata: d.metadata.Encode()}}); err != nil {
			return rejoin.DiskUnverified, fmt.Errorf("record the loss of disk contents: %w", err)
		}
	}
	return rejoin.DiskUnverified, nil
}

// persistWriterID stores this start's WriterID on a current disk, which makes every
// other copy of it outdated. The sync marker then also covers a write that preceded
// a crash, whose promises Raft repeats without a new sync.
func (d *diskState) persistWriterID() error {
	writerID := rejoin.NewWriterID(d.startID, d.isBelowMinVotePosition() && d.isMinVoteWaivable())
	if err := d.options.SyncMarker.RecordClaim(d.metadata.WriterID, writerID, d.options.Recovery.Sequence); err != nil {
		return err
	}
	d.metadata.WriterID = writerID
	return d.writer.syncUpdates([]*logWrite{{update: wal.Update{Metadata: d.metadata.Encode()}, certifies: writerID}})
}

func (d *diskState) recordIncarnation() error {
	return d.options.SyncMarker.RecordIncarnation(d.metadata.WriterID, d.metadata.Certified)
}

// alignLogWithStore makes the WAL continue from the committed store.
func (d *diskState) alignLogWithStore() error {
	log, applied := d.options.Log, d.options.Applied
	firstIndex, _ := log.FirstIndex()
	if start := cluster.LogIndex(firstIndex - 1); applied.Index < start {
		return &BehindError{RequiredIndex: start}
	}
	if term, err := log.Term(uint64(applied.Index)); err != nil || ledger.Term(term) != applied.Term {
		// The store came from a peer, or outlived the WAL. Entries that
		// conflict with its committed position can never commit.
		if d.options.Recovery.Sequence, err = log.Reset(applied); err != nil {
			return fmt.Errorf("restart the write-ahead log at %v: %w", applied, err)
		}
	}
	return d.loadLogEnd()
}

// loadLogEnd reads the last position and the hard state.
func (d *diskState) loadLogEnd() error {
	log, applied, stored := d.options.Log, d.options.Applied, d.options.Recovery.HardState
	commitIndex := stored.GetCommit()
	lastIndex, _ := log.LastIndex()
	lastTerm, err := log.Term(lastIndex)
	if err != nil {
		return fmt.Errorf("read the term of log index %d: %w", lastIndex, err)
	}
	d.lastPosition = cluster.LogPosition{Term: ledger.Term(lastTerm), Index: cluster.LogIndex(lastIndex)}
	d.writer.syncedPosition = d.lastPosition
	d.hardState = &raftpb.HardState{Term: stored.Term, Vote: stored.Vote, Commit: new(max(min(commitIndex, lastIndex), uint64(applied.Index)))}
	if stored.GetTerm() < lastTerm {
		d.hardState.Term, d.hardState.Vote = &lastTerm, new(uint64(d.options.NodeID))
	}
	return nil
}

// getIncarnationEncoding returns this node's incarnations as an envelope carries them.
func (d *diskState) getIncarnationEncoding() []byte {
	if d.incarnationEncoding == nil {
		d.incarnationEncoding = d.metadata.Incarnations.AppendEncoding(nil)
	}
	return d.incarnationEncoding
}

func (d *diskState) isBelowMinVotePosition() bool {
	return d.lastPosition.Compare(d.metadata.MinVoteLogPosition) < 0
}

func (d *diskState) isMinVoteWaivable() bool {
	return d.metadata.IsMinVoteWaivable(d.lastPosition)
}

// getReport describes this node as of the last DrainReady.
func (d *diskState) getReport(nonce uint64, isRecovering bool) rejoin.Report {
	report := rejoin.Report{Nonce: nonce, Recovering: isRecovering, StartID: d.startID, Term: ledger.Term(d.hardState.GetTerm()), LogEnd: d.lastPosition, Metadata: d.metadata}
	if !d.isBelowMinVotePosition() {
		report.MinVoteLogPosition = d.lastPosition
	}
	return report
}
