package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/wal"
)

// raftStorage presents the WAL to Raft.
type raftStorage struct {
	*wal.Log
	hardState    *raftpb.HardState
	getConfState func() *raftpb.ConfState
	// appliedIndex points into the Node.
	appliedIndex *cluster.LogIndex
	backlog      backlogReader
}

// storageFailure carries a read error through Raft, which has no error path for one.
type storageFailure struct{ err error }

// RecoverStorageFailure, when deferred, turns a failed WAL read inside Raft into
// *err. The Node is unusable afterwards. Other panics continue.
func RecoverStorageFailure(err *error) {
	switch value := recover().(type) {
	case nil:
	case storageFailure:
		*err = value.err
	default:
		panic(value)
	}
}

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hardState, s.getConfState(), nil
}

func (s *raftStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	// Raft reads applied entries only to send them, and accepts an empty result then.
	if appliedIndex := uint64(*s.appliedIndex); low <= appliedIndex && s.IsEvicted(cluster.LogIndex(low)) {
		return s.backlog.takeEntries(low, min(high, appliedIndex+1), maxSize), nil
	}
	return s.readEntries(low, high, maxSize)
}

func (s *raftStorage) readEntries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := s.Log.Entries(low, high, maxSize)
	if err != nil && !errors.Is(err, raft.ErrCompacted) {
		panic(storageFailure{fmt.Errorf("read log entries [%d, %d): %w", low, high, err)})
	}
	return entries, err
}

// Snapshot carries no state. It tells a follower where the WAL starts, and the
// follower fetches what precedes that point from any peer.
func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	firstIndex, _ := s.FirstIndex()
	term, err := s.Term(firstIndex - 1)
	if err != nil {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(firstIndex - 1), Term: &term, ConfState: s.getConfState()}}, nil
}
