package backup

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

const logPageBytes = 4 << 20

// errPageEnd stops visitEntries.
var errPageEnd = errors.New("end of the page")

// loggedBatch locates a batch in a survivor's log. Without records, its lastID precedes firstVersion.
type loggedBatch struct {
	index        cluster.LogIndex
	firstVersion ledger.Version
	lastID       ledger.TransactionID
}

func (s *Survivor) readLog(logDirectory string) (err error) {
	var recovery wal.Recovery
	if s.log, recovery, err = wal.Open(wal.Options{FS: vfs.Default, Directory: logDirectory}); err != nil {
		return err
	}
	metadata, err := rejoin.DecodeMetadata(recovery.Metadata)
	if err != nil {
		return err
	}
	s.term = ledger.Term(recovery.HardState.GetTerm())
	firstIndex, _ := s.log.FirstIndex()
	s.logEnd = cluster.LogPosition{Index: cluster.LogIndex(firstIndex - 1)}
	startTerm, _ := s.log.Term(firstIndex - 1)
	s.logEnd.Term = ledger.Term(startTerm)
	err = s.visitEntries(s.logEnd.Index+1, func(position cluster.LogPosition, batch *transaction.Batch) error {
		if batch != nil {
			s.batches = append(s.batches, loggedBatch{position.Index, batch.FirstVersion, getLastID(batch)})
		}
		if s.logEnd = position; batch != nil && batch.RecordCount > 0 {
			s.logID = getLastID(batch)
		}
		if uint64(position.Index) <= recovery.HardState.GetCommit() {
			s.CommittedID, s.logCommittedVersion = selectLaterID(s.CommittedID, s.logID), s.logID.Version
		}
		return nil
	})
	s.LastID = selectLaterID(s.ledgerID, s.logID)
	if recovery.Damage != nil {
		s.Damage = "its write-ahead log is damaged, and was read up to the damage"
	} else if metadata.Disk != rejoin.DiskIntact || s.logEnd.Compare(metadata.MinVoteLogPosition) < 0 {
		s.Damage = "its write-ahead log is empty, or had not yet caught up after a loss"
	}
	return err
}

// visitEntries reads the log from index first. batch is nil for an empty entry.
func (s *Survivor) visitEntries(first cluster.LogIndex, visit func(cluster.LogPosition, *transaction.Batch) error) error {
	lastIndex, _ := s.log.LastIndex()
	for index := uint64(first); index <= lastIndex; {
		entries, err := s.log.Entries(index, lastIndex+1, logPageBytes)
		if err != nil {
			return fmt.Errorf("read the write-ahead log at index %d: %w", index, err)
		}
		for _, entry := range entries {
			var batch *transaction.Batch
			payload, err := consensus.GetPayload(entry)
			if err == nil && len(payload) > 0 {
				batch = &transaction.Batch{}
				err = batch.Decode(payload)
			}
			if err == nil {
				err = visit(cluster.LogPosition{Term: ledger.Term(entry.GetTerm()), Index: cluster.LogIndex(index)}, batch)
			}
			if err != nil {
				return fmt.Errorf("log entry %d: %w", index, err)
			}
			index++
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

// newFrameFinder returns a function that reads a frame, through version last, from the log. It returns nil if the log lacks it.
func (s *Survivor) newFrameFinder(last ledger.Version) func(ledger.Version) []byte {
	var first ledger.Version
	var page [][]byte
	return func(version ledger.Version) []byte {
		index := sort.Search(len(s.batches), func(index int) bool { return s.batches[index].lastID.Version >= version })
		if version > last || index == len(s.batches) || version < s.batches[index].firstVersion {
			return nil
		}
		if version < first || version-first >= ledger.Version(len(page)) {
			first, page = s.batches[index].firstVersion, nil
			pageBytes := 0
			// After a failure the page is shorter, and the caller reports the missing record.
			_ = s.visitEntries(s.batches[index].index, func(_ cluster.LogPosition, batch *transaction.Batch) error {
				for _, frame := range splitFrames(batch) {
					page, pageBytes = append(page, frame), pageBytes+len(frame)
				}
				if pageBytes >= logPageBytes {
					return errPageEnd
				}
				return nil
			})
		}
		if version-first >= ledger.Version(len(page)) {
			return nil
		}
		return page[version-first]
	}
}

// findFirstBatch returns the first batch after base, if the log leads from there exactly to lastID.
func (s *Survivor) findFirstBatch(base store.Position, lastID ledger.TransactionID) (loggedBatch, bool) {
	index := slices.IndexFunc(s.batches, func(batch loggedBatch) bool {
		return batch.index > base.Log.Index && batch.firstVersion > base.LastID.Version
	})
	if index < 0 {
		return loggedBatch{}, false
	}
	return s.batches[index], s.batches[len(s.batches)-1].lastID.Version == lastID.Version && (s.logID.IsZero() || s.logID == lastID)
}
