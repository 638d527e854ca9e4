package replica

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// ErrDiverged reports that this replica's ledger or state differs from what the
// cluster committed. It must not serve.
var ErrDiverged = errors.New("replica differs from the cluster")

// openStorage opens the three durable structures. After a crash they may end at
// three different points:
//
//   - The store is at a flush point. The WAL holds everything after it.
//   - The ledger was synced before that flush, so it ends there or later.
//     Replay skips the records that it already has.
func (r *Replica) openStorage() (recovery wal.Recovery, err error) {
	if recovery, err = r.openFiles(); err != nil {
		return recovery, err
	}
	if err := r.chunks.GetRecoveredDamage(); err != nil {
		r.options.Logger.Error("moved damaged records out of the ledger", "error", err)
		r.options.reportDamage(err)
	}
	if recovery.Damage != nil {
		r.options.reportDamage(recovery.Damage)
	}
	r.applied = r.store.GetPosition()
	if err := r.applyClusterVersion(r.applied.ClusterVersion); err != nil {
		return recovery, err
	}
	version, root, hasDurableRoot := r.store.GetDurableRoot()
	if hasDurableRoot && r.chunks.GetLastID().Version < version {
		if err := r.chunks.ResumeQuarantinedChunk(ledger.Checkpoint{Version: version, Root: root}); err != nil {
			return recovery, fmt.Errorf("continue the ledger after a lost chunk: %w", err)
		}
	}
	if r.chunks.GetLastID().Version < r.applied.LastID.Version {
		return recovery, &consensus.BehindError{RequiredIndex: r.applied.Log.Index}
	}
	if r.chunks.IsRootPruned(r.applied.LastID.Version) {
		// A catch-up skipped archived chunks and was interrupted. Applying entries must not need the archive.
		return recovery, &consensus.BehindError{RequiredIndex: r.applied.Log.Index + 1}
	}
	if hasDurableRoot {
		if err := r.checkRoot(ledger.Checkpoint{Version: version, Root: root}, 0); err != nil {
			return recovery, err
		}
	}
	if err := r.loadVerifier(&r.applied); err != nil {
		return recovery, err
	}
	if pending := r.applier.verifier.Load().GetPendingMembership(); pending != nil && r.chunks.IsRootPruned(pending.Version) {
		// Signing the handover must not need a peer or the archive.
		return recovery, &consensus.BehindError{RequiredIndex: r.applied.Log.Index + 1}
	}
	if err := r.verifyCheckpoint(r.applied.CheckpointNote, hasDurableRoot); err != nil {
		return recovery, err
	}
	r.chunks.ConfirmThrough(r.applied.LastID)
	r.checkpoint, r.verifier = r.applier.checkpoint, r.applier.verifier.Load()

	return recovery, nil
}

// openFiles opens the ledger, the store and the WAL concurrently, and returns the first error in that order.
func (r *Replica) openFiles() (recovery wal.Recovery, err error) {
	fs, directory := r.options.Store.FS, r.options.Store.DataDirectory
	r.options.WAL.IsDurableInStore, r.options.WAL.VerifyStore = r.isDurableInStore, r.verifyStoreFiles
	r.options.WAL.OnUnreadable = func(err error) { r.options.Logger.Error("a log segment is unreadable", "error", err) }
	var errs [3]error
	var durations [len(errs)]time.Duration
	_ = r.options.Store.RunTasks(len(errs), func(index int) (err error) {
		startedAt := r.options.Timer.StartStep()
		switch index {
		case 0:
			if r.chunks, err = chunkstore.Open(fs, fs.PathJoin(directory, datadir.LedgerDirectoryName), r.genesis); err != nil {
				err = fmt.Errorf("open the ledger: %w", err)
			}
		case 1:
			if r.store, err = store.Open(r.options.Store); err != nil {
				err = fmt.Errorf("open the store: %w", err)
			}
		default:
			r.log, recovery, err = r.options.openLog()
		}
		errs[index], durations[index] = err, r.options.Timer.StartStep().Sub(startedAt).Round(time.Millisecond)
		return err
	})
	if err = cmp.Or(errs[:]...); err == nil {
		r.options.Logger.Info("opened the data directory", "ledger", durations[0], "store", durations[1], "wal", durations[2])
	}
	return recovery, err
}

func (o *Options) reportDamage(err error) {
	if o.OnDamage != nil {
		o.OnDamage(err)
	}
}

func (o *Options) getWALOptions() wal.Options {
	walOptions := o.WAL
	walOptions.FS, walOptions.Directory = o.Store.FS, o.Store.FS.PathJoin(o.Store.DataDirectory, datadir.WALDirectoryName)
	if walOptions.OnDroppedDamage == nil {
		walOptions.OnDroppedDamage = func(err error) {
			o.Logger.Error("dropped damaged log entries that the store already holds", "error", err)
			o.reportDamage(errors.Join(wal.ErrCorrupt, err))
		}
	}
	return walOptions
}

func (o *Options) openLog() (*wal.Log, wal.Recovery, error) {
	log, recovery, err := wal.Open(o.getWALOptions())
	if err != nil {
		return nil, recovery, fmt.Errorf("open the write-ahead log: %w", err)
	}
	return log, recovery, nil
}

// checkRoot compares the local ledger with a root that it must have. The two
// are known to agree through agreedVersion.
func (r *Replica) checkRoot(expected ledger.Checkpoint, agreedVersion ledger.Version) error {
	if r.chunks.IsRootPruned(expected.Version) {
		return nil // The root at the store's flush point covers it.
	}
	root, err := r.chunks.GetRootHash(expected.Version)
	if err != nil {
		return fmt.Errorf("compute the tree root at version %d: %w", expected.Version, err)
	}
	if root != expected.Root {
		return fmt.Errorf("%w: the first difference is in versions %d to %d: tree root is %v, expected %v",
			ErrDiverged, agreedVersion+1, expected.Version, root, expected.Root)
	}
	return nil
}

// isSealedChunkDamage reports damage that the node can repair while the replica serves.
func isSealedChunkDamage(err error) bool {
	damage, isDamaged := errors.AsType[*chunkstore.DamageError](err)
	if !isDamaged {
		return false
	}
	name, _ := ledger.ParseChunkName(damage.FileName)
	return name.IsSealed()
}

// Close releases the files. The loop and the stages must have stopped. cause is
// the error that stopped the loop, if any.
func (r *Replica) Close(cause error) error {
	var errs []error
	if errors.Is(cause, consensus.ErrSuperseded) {
		errs = append(errs, r.options.SyncMarker.Revoke())
	}
	if r.log != nil {
		errs = append(errs, r.log.Close())
	}
	if r.store != nil {
		errs = append(errs, r.store.Close())
	}
	if r.chunks != nil {
		errs = append(errs, r.chunks.Close())
	}
	return errors.Join(errs...)
}
