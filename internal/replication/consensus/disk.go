package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// loadNode returns a node that has its metadata, and has started neither Raft nor a recovery query.
func loadNode(options Options) (*Node, rejoin.DiskCheckResult, error) {
	n := &Node{
		options:      options,
		membership:   options.Membership,
		startID:      options.Random.Uint64(),
		clock:        ledgerclock.New(options.NodeID),
		appliedIndex: options.Applied.Index,
		writer:       logWriter{log: options.Log, syncMarker: options.SyncMarker, network: options.Network},
	}
	result, err := n.inspectDisk()
	for _, knownMembership := range options.KnownMemberships {
		if knownMembership.IsNewerThan(n.metadata.KnownMembership) {
			n.metadata.KnownMembership = knownMembership
		}
	}
	return n, result, err
}

// inspectDisk loads the metadata and decides whether the disk is current.
func (n *Node) inspectDisk() (result rejoin.DiskCheckResult, err error) {
	recovery := n.options.Recovery
	if n.metadata, err = rejoin.DecodeMetadata(recovery.Metadata); err != nil {
		return rejoin.DiskUnverified, err
	}
	result, err = n.options.SyncMarker.CheckDisk(n.metadata.WriterID, n.metadata.Certified, recovery.Sequence)
	if err != nil {
		return rejoin.DiskUnverified, err
	}
	// A query that was aborted on another host may have left an incarnation that no quorum has stored.
	isCertified := n.metadata.Incarnations[n.options.NodeID] == n.metadata.Certified
	if result == rejoin.DiskIsCurrent && recovery.Damage == nil && n.metadata.Disk == rejoin.DiskIntact && isCertified {
		return result, nil
	}
	if recovery.Damage != nil || result == rejoin.DiskIsOutdated || (n.metadata.Disk == rejoin.DiskNew && n.options.HasJoined) {
		n.options.Logger.Warn("disk is empty, outdated or damaged; rejoining through peers", "wal_damage", recovery.Damage)
		n.metadata.Disk = rejoin.DiskLost
	}
	// Revoke first: later writes raise the WAL sequence, which would make an
	// outdated disk look current.
	if err := n.options.SyncMarker.Revoke(); err != nil {
		return rejoin.DiskUnverified, err
	}
	if n.metadata.Disk == rejoin.DiskLost {
		if _, err := n.options.Log.Append([]wal.Update{{Metadata: n.metadata.Encode()}}); err != nil {
			return rejoin.DiskUnverified, fmt.Errorf("record the loss of disk contents: %w", err)
		}
	}
	return rejoin.DiskUnverified, nil
}

// persistWriterID stores this start's WriterID on a current disk, which makes every
// other copy of it outdated. The sync marker then also covers a write that preceded
// a crash, whose promises Raft repeats without a new sync.
func (n *Node) persistWriterID() error {
	writerID := rejoin.WriterID(n.startID)
	if err := n.options.SyncMarker.RecordClaim(n.metadata.WriterID, writerID, n.options.Recovery.Sequence); err != nil {
		return err
	}
	n.metadata.WriterID = writerID
	return n.writer.syncUpdates([]*logWrite{{update: wal.Update{Metadata: n.metadata.Encode()}, certifies: writerID}})
}

func (n *Node) recordIncarnation() error {
	return n.options.SyncMarker.RecordIncarnation(n.metadata.WriterID, n.metadata.Certified)
}

// alignLogWithStore makes the WAL continue from the committed store.
func (n *Node) alignLogWithStore() error {
	log, applied := n.options.Log, n.options.Applied
	firstIndex, _ := log.FirstIndex()
	if start := cluster.LogIndex(firstIndex - 1); applied.Index < start {
		return &BehindError{RequiredIndex: start}
	}
	if term, err := log.Term(uint64(applied.Index)); err != nil || ledger.Term(term) != applied.Term {
		// The store came from a peer, or outlived the WAL. Entries that
		// conflict with its committed position can never commit.
		if n.options.Recovery.Sequence, err = log.Reset(applied); err != nil {
			return fmt.Errorf("restart the write-ahead log at %v: %w", applied, err)
		}
	}
	return n.loadLogEnd()
}

// loadLogEnd reads the last position and the hard state.
func (n *Node) loadLogEnd() error {
	log, applied, stored := n.options.Log, n.options.Applied, n.options.Recovery.HardState
	commitIndex := stored.GetCommit()
	lastIndex, _ := log.LastIndex()
	lastTerm, err := log.Term(lastIndex)
	if err != nil {
		return fmt.Errorf("read the term of log index %d: %w", lastIndex, err)
	}
	n.lastPosition = cluster.LogPosition{Term: ledger.Term(lastTerm), Index: cluster.LogIndex(lastIndex)}
	n.writer.syncedPosition = n.lastPosition
	n.hardState = &raftpb.HardState{Term: stored.Term, Vote: stored.Vote, Commit: new(max(min(commitIndex, lastIndex), uint64(applied.Index)))}
	if stored.GetTerm() < lastTerm {
		n.hardState.Term, n.hardState.Vote = &lastTerm, new(uint64(n.options.NodeID))
	}
	return nil
}
