package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

const logPageBytes = 4 << 20

// Survivor describes one data directory.
type Survivor struct {
	Directory string        `json:"directory"`
	NodeID    ledger.NodeID `json:"node_id"`
	// CommittedID is the last record that the node knew to be committed.
	CommittedID ledger.TransactionID `json:"committed_transaction_id"`
	// LastID is the last record in its ledger or its write-ahead log.
	LastID ledger.TransactionID `json:"last_transaction_id"`
	// Conflict is the first record of its log that the recovered ledger lacks, or nil.
	Conflict *ledger.TransactionID `json:"first_conflicting_transaction_id,omitempty"`
	// Damage is empty unless its log is known to lack something that it acknowledged.
	Damage string `json:"damage,omitempty"`

	// log is a copy, because opening a log writes to it.
	log *wal.Log
	// ledgerID and logID are the last records of the two; logID may be zero.
	ledgerID, logID ledger.TransactionID
	logEnd          cluster.LogPosition
	term            ledger.Term
}

// openSurvivor reads directory, and copies its log to logDirectory. The caller closes the log, also after an error.
func openSurvivor(directory, logDirectory string, genesis *ledger.Genesis) (*Survivor, error) {
	s := &Survivor{Directory: directory}
	if err := s.readIdentity(genesis); err != nil {
		return s, err
	}
	if err := checkStopped(directory); err != nil {
		return s, err
	}
	if err := s.readLedgerEnd(); err != nil {
		return s, err
	}
	// A missing log opens as an empty one, which counts as a lost disk.
	if err := ignoreNotExist(cloneDirectory(filepath.Join(directory, replica.WALDirectoryName), logDirectory, func(string) bool { return false })); err != nil {
		return s, err
	}
	return s, s.readLog(logDirectory)
}

func (s *Survivor) readIdentity(genesis *ledger.Genesis) error {
	var identity struct {
		LedgerID string        `json:"ledger_id"`
		NodeID   ledger.NodeID `json:"node_id"`
	}
	content, err := os.ReadFile(filepath.Join(s.Directory, replica.IdentityFileName))
	if err == nil {
		err = json.Unmarshal(content, &identity)
	}
	if err != nil {
		return fmt.Errorf("expected a node's data directory: %w", err)
	}
	if s.NodeID = identity.NodeID; identity.LedgerID != genesis.LedgerID {
		return fmt.Errorf("it belongs to ledger %.32q, and trust.json to ledger %q", identity.LedgerID, genesis.LedgerID)
	}
	return nil
}

// checkStopped queries the lock of a node, since taking it would write to the file.
func checkStopped(directory string) error {
	file, err := os.Open(filepath.Join(directory, replica.LockFileName))
	if err != nil {
		return ignoreNotExist(err)
	}
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err = syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err == nil && lock.Type != syscall.F_UNLCK {
		err = fmt.Errorf("process %d is using it; stop that node first", lock.Pid)
	}
	return errors.Join(err, file.Close())
}

func (s *Survivor) getLedger() audit.Source {
	return audit.Source{Directory: filepath.Join(s.Directory, replica.LedgerDirectoryName)}
}

// listChunks returns the files of the ledger in order.
func (s *Survivor) listChunks() (names []ledger.ChunkName, err error) {
	entries, err := os.ReadDir(s.getLedger().Directory)
	for _, entry := range entries {
		if name, isChunk := ledger.ParseChunkName(entry.Name()); isChunk {
			names = append(names, name)
		}
	}
	return names, err
}

// readLedgerEnd reads from the last sealed chunk. As in a node, the ledger ends
// before a torn write, and the log supplies the rest.
func (s *Survivor) readLedgerEnd() error {
	names, err := s.listChunks()
	if err != nil {
		return err
	}
	var from ledger.Version
	for _, name := range names {
		if from == 0 || name.IsSealed() {
			from = name.FirstVersion
		}
	}
	err = s.getLedger().ReadUnverifiedRecords(context.Background(), audit.Range{From: from}, func(record *ledger.Record) error {
		s.ledgerID = record.ID
		return nil
	})
	if _, isInvalid := errors.AsType[*audit.CheckError](err); isInvalid {
		return nil
	}
	return err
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
	s.term, s.CommittedID = ledger.Term(recovery.HardState.GetTerm()), s.ledgerID
	firstIndex, _ := s.log.FirstIndex()
	s.logEnd = cluster.LogPosition{Index: cluster.LogIndex(firstIndex - 1)}
	startTerm, _ := s.log.Term(firstIndex - 1)
	s.logEnd.Term = ledger.Term(startTerm)
	err = s.visitEntries(s.logEnd.Index+1, func(position cluster.LogPosition, batch *transaction.Batch) error {
		if s.logEnd = position; batch != nil && batch.RecordCount > 0 {
			s.logID = getLastID(batch)
		}
		if uint64(position.Index) <= recovery.HardState.GetCommit() {
			s.CommittedID = selectLaterID(s.CommittedID, s.logID)
		}
		return nil
	})
	s.LastID = selectLaterID(s.ledgerID, s.logID)
	if recovery.Damage != nil {
		s.Damage = "its write-ahead log is damaged, and was read up to the damage"
	} else if metadata.Disk != rejoin.DiskIntact || s.logEnd.Compare(metadata.Floor) < 0 {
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
