package recovery

import (
	"fmt"
	"path/filepath"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// loggedBatch locates a batch in a survivor's log. Without records, its lastID precedes firstVersion.
type loggedBatch struct {
	position     cluster.LogPosition
	firstVersion ledger.Version
	lastID       ledger.TransactionID
}

func (s *Survivor) readLog(fileSystem vfs.FS) (err error) {
	// A missing log is an empty one, which counts as a lost disk.
	if s.log, err = wal.OpenSalvage(ledgercopy.RetryingFileSystem{FS: fileSystem}, filepath.Join(s.Directory, datadir.WALDirectoryName)); err != nil {
		return err
	}
	if s.log.AccessError != nil {
		return fmt.Errorf("read the write-ahead log: %w", s.log.AccessError)
	}
	metadata, err := rejoin.DecodeMetadata(s.log.Metadata)
	if err != nil {
		return err
	}
	var previousIndex cluster.LogIndex
	err = visitEntries(s.log.Entries, func(position cluster.LogPosition, batch *transaction.Batch) error {
		if position.Index != previousIndex+1 {
			s.unbrokenIndex = position.Index
		}
		if previousIndex = position.Index; batch != nil {
			s.batches = append(s.batches, loggedBatch{position, batch.FirstVersion, getLastID(batch)})
		}
		if batch != nil && batch.RecordCount > 0 {
			s.logID = getLastID(batch)
		}
		if position.Index <= s.log.CommitIndex {
			s.CommittedID, s.logCommittedVersion, s.committedTerm = selectLaterID(s.CommittedID, s.logID), s.logID.Version, position.Term
		}
		return nil
	})
	s.LastID, s.committedTerm = selectLaterID(s.ledgerID, s.logID), max(s.committedTerm, s.CommittedID.Term)
	// A log that was deleted or wholly erased equals a new one, and the other files need not show its entries.
	isEmpty := len(s.log.Metadata) == 0 && len(s.log.Entries) == 0
	// Without end markers, only a later record in the ledger or the store reveals an erased end.
	endsBeforeCommit := !s.log.HasEndMarker && !s.logID.IsZero() && s.CommittedID.IsAfter(s.logID)
	// A start of the node erases a damaged end, and records that in the manifest and then in the metadata.
	s.hasUnknownLogEnd = s.log.MinLastIndex != 0 || s.log.HasErasedEnd || metadata.WriterID == rejoin.DroppedTailWriterID ||
		metadata.Disk == rejoin.DiskLost || isEmpty || endsBeforeCommit
	s.minVotePosition = metadata.MinVoteLogPosition
	switch {
	case s.log.Damage != nil:
		s.Damage = fmt.Sprintf("only the intact entries of its log were read (%v)", s.log.Damage)
	case s.hasUnknownLogEnd || metadata.Disk != rejoin.DiskIntact || s.log.End.Compare(s.minVotePosition) < 0:
		s.Damage = "its write-ahead log is empty, or had not yet caught up after a loss"
	}
	return err
}

// selectEntries returns the entries of the log from index first.
func (s *Survivor) selectEntries(first cluster.LogIndex) []wal.SalvagedEntry {
	return s.log.Entries[sort.Search(len(s.log.Entries), func(index int) bool { return s.log.Entries[index].GetPosition().Index >= first }):]
}

func (s *Survivor) hasEntry(position cluster.LogPosition) bool {
	entries := s.selectEntries(position.Index)
	return len(entries) > 0 && entries[0].GetPosition() == position
}

// findLastSharedVersion returns the version through which the records of the log are committed, or also in the log of other.
func (s *Survivor) findLastSharedVersion(other *Survivor) ledger.Version {
	for _, batch := range slices.Backward(s.batches) {
		if other.hasEntry(batch.position) {
			return max(batch.lastID.Version, s.logCommittedVersion)
		}
	}
	return s.logCommittedVersion
}

// hasOtherContinuation reports whether the log has records that exclude record id, and can follow its predecessor, which has previousTerm.
func (s *Survivor) hasOtherContinuation(previousTerm ledger.Term, id ledger.TransactionID) bool {
	index := sort.Search(len(s.batches), func(index int) bool { return s.batches[index].lastID.Version >= id.Version })
	if index == len(s.batches) {
		return false
	}
	// The batch starts after id.Version if the log has a gap.
	term := s.batches[index].lastID.Term
	return term >= previousTerm && (term < id.Term || term > id.Term && s.batches[index].firstVersion <= id.Version)
}

// visitEntries passes a nil batch for an empty entry.
func visitEntries(entries []wal.SalvagedEntry, visit func(cluster.LogPosition, *transaction.Batch) error) error {
	for _, salvaged := range entries {
		var batch *transaction.Batch
		var payload []byte
		entry, err := salvaged.ReadEntry()
		if err == nil {
			payload, err = consensus.GetPayload(entry)
		}
		if err == nil && len(payload) > 0 {
			batch = &transaction.Batch{}
			err = batch.Decode(payload)
		}
		if err == nil {
			err = visit(salvaged.GetPosition(), batch)
		}
		if err != nil {
			return fmt.Errorf("log entry %d: %w", salvaged.GetPosition().Index, err)
		}
	}
	return nil
}

func getLastID(batch *transaction.Batch) ledger.TransactionID {
	return ledger.TransactionID{Term: batch.Term, Version: batch.FirstVersion + ledger.Version(batch.RecordCount) - 1}
}

func selectLaterID(left, right ledger.TransactionID) ledger.TransactionID {
	if right.IsAfter(left) {
		return right
	}
	return left
}

// splitFrames returns the frames of batch, which may be nil, up to the first invalid one.
func splitFrames(batch *transaction.Batch) (frames [][]byte) {
	if batch == nil {
		return nil
	}
	for frame, remainder, err := ledger.CutFrame(batch.Frames); err == nil; frame, remainder, err = ledger.CutFrame(remainder) {
		frames = append(frames, frame)
	}
	return frames
}

// newFrameFinder reads the frames through version last.
func (s *Survivor) newFrameFinder(last ledger.Version) ledgercopy.FrameFinder {
	var first ledger.Version
	var page [][]byte
	return func(version ledger.Version) ([]byte, error) {
		index := sort.Search(len(s.batches), func(index int) bool { return s.batches[index].lastID.Version >= version })
		if version > last || index == len(s.batches) || version < s.batches[index].firstVersion {
			return nil, nil
		}
		if version < first || version-first >= ledger.Version(len(page)) {
			first, page = s.batches[index].firstVersion, nil
			if err := visitEntries(s.selectEntries(s.batches[index].position.Index)[:1], func(_ cluster.LogPosition, batch *transaction.Batch) error {
				page = splitFrames(batch)
				return nil
			}); err != nil {
				return nil, fmt.Errorf("survivor %s: %w: %w", s.Directory, ledgercopy.ErrLogReadFailed, err)
			}
		}
		if version-first >= ledger.Version(len(page)) {
			return nil, nil
		}
		return page[version-first], nil
	}
}

// findFirstBatch returns the first batch after base and after the last gap, if the log leads from there exactly to lastID.
func (s *Survivor) findFirstBatch(base store.Position, lastID ledger.TransactionID) (loggedBatch, bool) {
	index := slices.IndexFunc(s.batches, func(batch loggedBatch) bool {
		return batch.position.Index >= max(base.Log.Index+1, s.unbrokenIndex) && batch.firstVersion > base.LastID.Version
	})
	if index < 0 {
		return loggedBatch{}, false
	}
	return s.batches[index], s.batches[len(s.batches)-1].lastID.Version == lastID.Version && (s.logID.IsZero() || s.logID == lastID)
}
