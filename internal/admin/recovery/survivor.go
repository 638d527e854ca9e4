package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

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

	chunks  []ledgercopy.Chunk
	batches []loggedBatch
	// detachedChunks precede chunks, possibly with a gap. They may be the last copies.
	detachedChunks []ledgercopy.Chunk
	// quarantinedChunks have records after those of chunks.
	quarantinedChunks []ledgercopy.Chunk
	// logCommittedVersion is the last version that the log marks as committed.
	logCommittedVersion ledger.Version
	// committedTerm is that of the last entry or record that the node knew to be committed.
	committedTerm ledger.Term
	log           *wal.Salvage
	// hasUnknownLogEnd is set if any number of synced entries may have followed those of log.
	hasUnknownLogEnd bool
	// minVotePosition is at least every entry that the node had acknowledged before its last completed recovery query.
	minVotePosition cluster.LogPosition
	// unbrokenIndex follows the last gap in the log.
	unbrokenIndex cluster.LogIndex
	// ledgerID and logID are the last records of the two; logID may be zero.
	ledgerID, logID ledger.TransactionID
}

// openSurvivor reads directory. The caller closes the log, also after an error.
func openSurvivor(ctx context.Context, directory string, genesis *ledger.Genesis) (*Survivor, error) {
	s := &Survivor{Directory: directory}
	identityErr := s.readIdentity(genesis)
	if ledgercopy.IsOutage(objectstore.MarkUnreadable(identityErr)) {
		return s, identityErr
	}
	if err := cmp.Or(checkStopped(directory), s.readLedger(ctx, genesis)); err != nil {
		return s, err
	}
	// A readable chunk or delta also shows that the directory belongs to this ledger.
	flushedID, err := s.findLastFlushedID(vfs.Default, genesis)
	if ledgercopy.IsOutage(objectstore.MarkUnreadable(err)) {
		return s, err
	}
	s.CommittedID = selectLaterID(s.CommittedID, flushedID)
	if identityErr != nil && s.CommittedID.IsZero() {
		return s, identityErr
	}
	if identityErr != nil {
		s.Damage = "its " + datadir.IdentityFileName + " is damaged, so its node ID is unknown"
	}
	return s, s.readLog(vfs.Default)
}

func (s *Survivor) readIdentity(genesis *ledger.Genesis) error {
	identity, err := ledgercopy.RetryRead(&ledgercopy.ReadRetrier{}, func() (datadir.Identity, error) { return datadir.ReadIdentity(s.Directory) })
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
	file, err := os.Open(filepath.Join(directory, datadir.LockFileName))
	if err != nil {
		return ledgercopy.IgnoreLostFile(err)
	}
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err = syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err == nil && lock.Type != syscall.F_UNLCK {
		err = fmt.Errorf("process %d is using it; stop that node first", lock.Pid)
	}
	return errors.Join(err, file.Close())
}

// readLedger lists the chunks, and finds the last readable record.
func (s *Survivor) readLedger(ctx context.Context, genesis *ledger.Genesis) (err error) {
	if s.chunks, err = ledgercopy.ListFileCopies(filepath.Join(s.Directory, datadir.LedgerDirectoryName)); err != nil {
		return err
	}
	if s.detachedChunks, err = ledgercopy.ListFileCopies(getDetachedDirectory(s.Directory)); err != nil {
		return err
	}
	for index := range s.detachedChunks {
		// Like the objects of a location, they do not move the start of the merged ledger.
		s.detachedChunks[index].IsFile = false
	}
	own := ledgercopy.Reader{Genesis: genesis, Copies: s.chunks}
	for first := own.FindStart(math.MaxUint64); first != 0 && s.ledgerID.IsZero(); first = own.FindStart(first - 1) {
		if header, err := own.FindHeader(ctx, first); err == nil {
			end, err := own.ReadChunk(ctx, &header, math.MaxUint64, nil)
			if err != nil {
				return err
			}
			s.ledgerID = end.Builder.GetLastID()
		} else if ledgercopy.IsOutage(err) {
			return err
		}
	}
	s.CommittedID, s.LastID = s.ledgerID, s.ledgerID
	s.quarantinedChunks, err = s.listQuarantinedCopies(genesis)
	return cmp.Or(err, ctx.Err())
}

func getDetachedDirectory(dataDirectory string) string {
	return filepath.Join(dataDirectory, datadir.LedgerDirectoryName+datadir.DetachedSuffix)
}
