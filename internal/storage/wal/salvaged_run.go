package wal

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// SalvagedRun reads consecutive entries of a Salvage with the methods of a Log.
type SalvagedRun struct {
	// start precedes entries.
	start   cluster.LogPosition
	entries []SalvagedEntry
}

// SelectLastRun returns the last consecutive entries that follow a committed position. A majority holds that
// position, so a peer can append them, unlike entries that follow a lost, uncommitted one.
func (s *Salvage) SelectLastRun() SalvagedRun {
	end := len(s.Entries)
	for index := end - 1; index >= 0; index-- {
		position := s.Entries[index].GetPosition()
		if index > 0 && s.Entries[index-1].GetPosition().Index+1 == position.Index {
			continue
		}
		if position.Index == s.start.Index+1 {
			return SalvagedRun{s.start, s.Entries[:end]}
		}
		if position.Index <= s.CommitIndex {
			return SalvagedRun{position, s.Entries[index+1 : end]}
		}
		end = index
	}
	return SalvagedRun{start: s.start}
}

// GetEnd returns the position of the last entry, or else the start.
func (r SalvagedRun) GetEnd() cluster.LogPosition {
	if len(r.entries) == 0 {
		return r.start
	}
	return r.entries[len(r.entries)-1].GetPosition()
}

// FirstIndex is Log.FirstIndex.
func (r SalvagedRun) FirstIndex() (uint64, error) {
	return uint64(r.start.Index) + 1, nil
}

// Term is Log.Term.
func (r SalvagedRun) Term(index uint64) (uint64, error) {
	switch startIndex := uint64(r.start.Index); {
	case index < startIndex:
		return 0, raft.ErrCompacted
	case index == startIndex:
		return uint64(r.start.Term), nil
	case index > uint64(r.GetEnd().Index):
		return 0, raft.ErrUnavailable
	default:
		return uint64(r.entries[index-startIndex-1].GetPosition().Term), nil
	}
}

// Entries is Log.Entries.
func (r SalvagedRun) Entries(low, high, maxSize uint64) (entries []*raftpb.Entry, _ error) {
	firstIndex, _ := r.FirstIndex()
	if low < firstIndex {
		return nil, raft.ErrCompacted
	} else if low > high || high > uint64(r.GetEnd().Index)+1 {
		return nil, raft.ErrUnavailable
	}
	var totalBytes uint64
	for _, salvaged := range r.entries[low-firstIndex : high-firstIndex] {
		if totalBytes += uint64(salvaged.record.sizeBytes); totalBytes > maxSize && len(entries) > 0 {
			break
		}
		entry, err := salvaged.ReadEntry()
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// ReadAvailableEntries is Entries, since a run has no summarized segment.
func (r SalvagedRun) ReadAvailableEntries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	return r.Entries(low, high, maxSize)
}
