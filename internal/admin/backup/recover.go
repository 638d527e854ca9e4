package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// ParentDirectoryName holds, in the output of a recovery, the parent's ledger through the last kept record.
const ParentDirectoryName = "parent"

// RecoverOptions configures Recover.
type RecoverOptions struct {
	Target
	// Genesis is the trust.json of the cluster that lost its majority.
	Genesis *ledger.Genesis
	// Directories are the data directories of stopped nodes, or copies of them.
	Directories []string
}

// RecoverResult describes a recovery.
type RecoverResult struct {
	*NewLedger
	Survivors []*Survivor `json:"survivors"`
	// SourceID is the survivor whose log was kept.
	SourceID ledger.NodeID `json:"source_node_id"`
	// CommittedID is the last record that any survivor knew to be committed. The later ones are kept too.
	CommittedID ledger.TransactionID `json:"committed_transaction_id"`
	// MissingIDs are the voters without an intact directory.
	MissingIDs []ledger.NodeID `json:"missing_node_ids"`
	// MayLoseWrites is set if the missing voters are a majority, or a survivor's log conflicts.
	MayLoseWrites bool `json:"may_lose_writes"`
}

type recovery struct {
	RecoverOptions
	parent *parentState
	result RecoverResult
}

// Recover creates a cluster from the most up-to-date log among the survivors,
// through its last entry: an acknowledged write need not be known as committed
// to the follower that holds it.
func Recover(ctx context.Context, options RecoverOptions) (_ *RecoverResult, err error) {
	r := &recovery{RecoverOptions: options}
	r.result.NewLedger, err = options.createLedger(ctx, options.Genesis, func(parent *parentState, directory string) (err error) {
		r.parent = parent
		defer func() {
			for _, survivor := range r.result.Survivors {
				if survivor.log != nil {
					err = errors.Join(err, survivor.log.Close())
				}
			}
		}()
		if err := r.openSurvivors(directory); err != nil {
			return err
		}
		if err := r.loadNewestState(ctx, directory); err != nil {
			return err
		}
		parent.ledgerDirectories = []string{filepath.Join(directory, ParentDirectoryName, replica.LedgerDirectoryName)}
		for _, survivor := range r.Directories {
			parent.ledgerDirectories = append(parent.ledgerDirectories, filepath.Join(survivor, replica.LedgerDirectoryName))
		}
		return r.assessLoss()
	})
	if err != nil {
		return nil, err
	}
	return &r.result, nil
}

func (r *recovery) openSurvivors(directory string) error {
	for index, source := range r.Directories {
		survivor, err := openSurvivor(source, filepath.Join(directory, scratchName, "wal-"+strconv.Itoa(index)), r.Genesis)
		if r.result.Survivors = append(r.result.Survivors, survivor); err != nil {
			return fmt.Errorf("survivor %s: %w", source, err)
		}
		r.parent.highestTerm = max(r.parent.highestTerm, survivor.term)
		r.result.CommittedID = selectLaterID(r.result.CommittedID, survivor.CommittedID)
	}
	return nil
}

// loadNewestState tries each survivor that ends like the most up-to-date one, since one's store may be damaged.
func (r *recovery) loadNewestState(ctx context.Context, directory string) error {
	candidates := slices.Clone(r.result.Survivors)
	slices.SortStableFunc(candidates, func(left, right *Survivor) int {
		// The term comes first, as in an election: a leader's empty entry replaces the later records of earlier terms.
		return cmp.Or(cmp.Compare(max(right.logEnd.Term, right.LastID.Term), max(left.logEnd.Term, left.LastID.Term)),
			cmp.Compare(right.LastID.Version, left.LastID.Version), right.logEnd.Compare(left.logEnd))
	})
	var failures error
	for _, source := range candidates {
		if source.LastID != candidates[0].LastID {
			return fmt.Errorf("%w\nwithout that directory, a recovery keeps the records through %s, and not through %s", failures, source.LastID, candidates[0].LastID)
		}
		stateDirectory, parentDirectory := filepath.Join(directory, scratchName, "parent"), filepath.Join(directory, ParentDirectoryName)
		err := r.loadState(ctx, source, stateDirectory, parentDirectory)
		if err == nil {
			r.result.SourceID = source.NodeID
			return nil
		}
		r.parent.addWarning("survivor %s was not usable: %v", source.Directory, err)
		failures = errors.Join(failures, fmt.Errorf("survivor %s: %w", source.Directory, err))
		if err := errors.Join(ctx.Err(), r.parent.close(), os.RemoveAll(stateDirectory), os.RemoveAll(parentDirectory)); err != nil {
			return errors.Join(failures, err)
		}
		r.parent.stateWriter = stateWriter{}
	}
	return failures
}

func (r *recovery) loadState(ctx context.Context, source *Survivor, stateDirectory, parentDirectory string) (err error) {
	parent, ledgerDirectory := r.parent, filepath.Join(parentDirectory, replica.LedgerDirectoryName)
	if err := cloneLedger(source, ledgerDirectory); err != nil {
		return err
	}
	if parent.chunks, err = chunkstore.Open(vfs.Default, ledgerDirectory, r.Genesis); err != nil {
		return err
	}
	if parent.store, err = store.Rebuild(getStoreOptions(stateDirectory, r.Genesis), filepath.Join(source.Directory, store.SnapshotsDirectoryName)); err != nil {
		return err
	}
	if err := r.replayRecords(ctx, source); err != nil {
		return err
	}
	position := parent.store.GetPosition()
	if source.LastID.IsAfter(position.LastID) {
		return fmt.Errorf("its store and its write-ahead log lead to %s, expected %s", position.LastID, source.LastID)
	}
	if err := parent.chunks.Sync(); err != nil {
		return err
	}
	if parent.root, err = parent.chunks.GetRootHash(position.LastID.Version); err != nil {
		return err
	}
	return r.verifyState(ctx, ledgerDirectory, position)
}

// cloneLedger links the sealed chunks but the last, since opening a ledger may repair its end.
func cloneLedger(source *Survivor, target string) error {
	names, err := source.listChunks()
	if err != nil {
		return err
	}
	var lastSealed string
	for _, name := range names {
		if name.IsSealed() {
			lastSealed = name.String()
		}
	}
	directory := source.getLedger().Directory
	if err := cloneDirectory(directory, target, func(name string) bool { return filepath.Ext(name) == chunkSuffix && name != lastSealed }); err != nil {
		return err
	}
	return ignoreNotExist(vfs.Copy(vfs.Default, directory+ledger.PrunedMarkerSuffix, target+ledger.PrunedMarkerSuffix))
}

// replayRecords prefers the log, which also has the refusals. Only an interrupted catch-up leaves a longer ledger.
func (r *recovery) replayRecords(ctx context.Context, source *Survivor) error {
	parent := r.parent
	position := parent.store.GetPosition()
	if term, err := source.log.Term(uint64(position.Log.Index)); err == nil && ledger.Term(term) == position.Log.Term && !source.ledgerID.IsAfter(selectLaterID(source.logID, position.LastID)) {
		return source.visitEntries(position.Log.Index+1, func(position cluster.LogPosition, batch *transaction.Batch) error {
			return errors.Join(ctx.Err(), parent.applyEntry(position.Term, batch))
		})
	}
	if source.ledgerID.Version <= position.LastID.Version {
		return nil
	}
	var frame []byte
	if err := source.getLedger().ReadUnverifiedRecords(ctx, audit.Range{From: position.LastID.Version + 1, To: source.ledgerID.Version}, func(record *ledger.Record) error {
		frame = record.AppendFrame(frame[:0])
		return errors.Join(ctx.Err(), parent.addFrame(frame))
	}); err != nil {
		return err
	}
	return parent.applyPending()
}

// verifyState audits the ledger from the last signed snapshot record, and compares the store's digest with the result.
func (r *recovery) verifyState(ctx context.Context, ledgerDirectory string, position store.Position) error {
	options := audit.VerifyOptions{Genesis: r.Genesis, Resume: position.CheckpointNote != nil}
	if options.Resume {
		options.Checkpoint = ledger.EncodeKeptCheckpoint(position.CheckpointNote, position.Chain)
	}
	verified, err := audit.Source{Directory: ledgerDirectory}.Verify(ctx, options)
	switch {
	case errors.Is(err, audit.ErrPruned):
		r.parent.addWarning("the last snapshot record is pruned, so the state was not authenticated; run audit verify with --archive and --child")
		return nil
	case err != nil:
		return err
	case verified.LastID != position.LastID || verified.StateDigest != position.Digest:
		return fmt.Errorf("%w: the store has digest %s at %s, and the ledger %s at %s", store.ErrDamaged, position.Digest, position.LastID, verified.StateDigest, verified.LastID)
	}
	return nil
}

// assessLoss compares every survivor with the recovered state.
func (r *recovery) assessLoss() error {
	verifier, err := ledger.NewVerifier(r.Genesis, r.parent.store.GetPosition().Chain...)
	if err != nil {
		return err
	}
	voterIDs := verifier.GetMembership().GetVoterIDs()
	r.result.MissingIDs = slices.Clone(voterIDs)
	for _, survivor := range r.result.Survivors {
		if survivor.Damage == "" {
			r.result.MissingIDs = slices.DeleteFunc(r.result.MissingIDs, func(id ledger.NodeID) bool { return id == survivor.NodeID })
		}
		if err := r.findConflict(survivor); err != nil {
			return fmt.Errorf("survivor %s: %w", survivor.Directory, err)
		}
		r.result.MayLoseWrites = r.result.MayLoseWrites || survivor.Conflict != nil
	}
	r.result.MayLoseWrites = r.result.MayLoseWrites || len(r.result.MissingIDs) >= cluster.GetMajority(len(voterIDs))
	return nil
}

func (r *recovery) findConflict(survivor *Survivor) error {
	isKept := func(id ledger.TransactionID) (bool, error) {
		status, err := r.parent.store.GetTransactionStatus(id)
		return id.IsZero() || status == transaction.StatusCommitted, err
	}
	if kept, err := isKept(survivor.CommittedID); err != nil {
		return err
	} else if !kept {
		return fmt.Errorf("it committed %s, which node %d lacks; the ledgers diverge, so recover from one of them alone", survivor.CommittedID, r.result.SourceID)
	}
	firstIndex, _ := survivor.log.FirstIndex()
	return survivor.visitEntries(cluster.LogIndex(firstIndex), func(_ cluster.LogPosition, batch *transaction.Batch) error {
		if batch == nil || batch.RecordCount == 0 {
			return nil
		}
		if kept, err := isKept(getLastID(batch)); kept || err != nil {
			return err
		}
		survivor.Conflict = cmp.Or(survivor.Conflict, &ledger.TransactionID{Term: batch.Term, Version: batch.FirstVersion})
		return r.parent.observeDiscarded(batch.Frames)
	})
}
