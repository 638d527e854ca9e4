package backup

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

const (
	scanPageKeys    = 10_000
	scanPageBytes   = 4 << 20
	queuedPageCount = 8
	chunkSuffix     = ".chunk"
)

// immutableExtensions are those of the files that no node rewrites.
var immutableExtensions = []string{chunkSuffix, ".sst", snapshot.DeltaSuffix}

// writeDataDirectory creates the files of a replica that has applied the restored records of genesis.
func writeDataDirectory(ctx context.Context, directory string, genesis *ledger.Genesis, parent *store.Store, retiresClients bool) (err error) {
	child := &stateWriter{}
	defer func() { err = errors.Join(err, child.close()) }()
	if child.store, err = store.Open(getStoreOptions(directory, genesis)); err != nil {
		return err
	}
	if child.chunks, err = chunkstore.Open(vfs.Default, filepath.Join(directory, replica.LedgerDirectoryName), genesis); err != nil {
		return err
	}
	flush := func() error { return child.flushState(genesis.Parent.FirstTerm) }
	if err := child.store.InheritFrom(parent, retiresClients, flush); err != nil {
		return err
	}
	if err := writeRestoredRecords(ctx, child, genesis, parent); err != nil {
		return err
	}
	if err := flush(); err != nil {
		return err
	}
	return writeLog(filepath.Join(directory, replica.WALDirectoryName), child.store.GetPosition().Log)
}

// writeRestoredRecords encodes in one goroutine and applies in another, since each takes half of the time.
func writeRestoredRecords(ctx context.Context, child *stateWriter, genesis *ledger.Genesis, parent *store.Store) error {
	group, ctx := errgroup.WithContext(ctx)
	pages := make(chan []byte, queuedPageCount)
	group.Go(func() error {
		defer close(pages)
		return encodeRestoredRecords(ctx, genesis, parent, func(frames []byte) error {
			select {
			case pages <- frames:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	group.Go(func() (err error) {
		for frames := range pages {
			for len(frames) > 0 {
				var frame []byte
				if frame, frames, err = ledger.CutFrame(frames); err == nil {
					err = child.addFrame(frame)
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
	return group.Wait()
}

// encodeRestoredRecords gives send the frames in pages. It recomputes the
// parent's digest, as an auditor of the new ledger does.
func encodeRestoredRecords(ctx context.Context, genesis *ledger.Genesis, parent *store.Store, send func(frames []byte) error) error {
	var frames []byte
	id := ledger.TransactionID{Term: genesis.Parent.FirstTerm, Version: ledger.GenesisID.Version}
	addRecord := func(record *ledger.Record) error {
		id.Version++
		record.ID, record.Time = id, genesis.CreatedAt
		if frames = record.AppendFrame(frames); len(frames) < maxBatchBytes {
			return nil
		}
		page := frames
		frames = make([]byte, 0, cap(page))
		return send(page)
	}
	var saltSeed [32]byte
	_, _ = cryptorand.Read(saltSeed[:]) // It never returns an error.
	salts := rand.NewChaCha8(saltSeed)
	var record ledger.Record
	var digest, parentDigest ledger.StateDigest
	addSnapshotIfDue := func() error {
		if !genesis.IsSnapshotVersion(id.Version + 1) {
			return nil
		}
		return addRecord(&ledger.Record{Kind: ledger.KindSnapshot, Payload: digest[:]})
	}
	if err := visitItems(ctx, parent, func(item transaction.Item) error {
		// Only the smallest interval has a snapshot right after the genesis record.
		if err := addSnapshotIfDue(); err != nil {
			return err
		}
		record.SetRestoredKey(item.Key, item.Value, item.ID)
		record.Salt = salts.Uint64()
		parentHash, err := genesis.Parent.HashRestoredKey(&record)
		if err == nil {
			err = addRecord(&record)
		}
		if err != nil {
			return err
		}
		parentDigest.AddHash(parentHash)
		digest.ApplyRecord(&record)
		return addSnapshotIfDue()
	}); err != nil {
		return err
	}
	if parentDigest.String() != genesis.Parent.StateDigest {
		return fmt.Errorf("%w: the restored keys have digest %s, expected %s", store.ErrDamaged, parentDigest, genesis.Parent.StateDigest)
	}
	return send(frames)
}

// visitItems passes every key to visit in order, the system keys last.
func visitItems(ctx context.Context, state *store.Store, visit func(transaction.Item) error) error {
	for _, prefix := range []string{"", transaction.SystemKeyPrefix} {
		scan := transaction.ScanRange{Prefix: []byte(prefix), Limit: scanPageKeys, MaxBytes: scanPageBytes}
		for hasMore := true; hasMore; {
			page, err := state.ScanItems(scan)
			if err := errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			for _, item := range page.Items {
				if err := visit(item); err != nil {
					return err
				}
				scan.StartAfter = item.Key
			}
			hasMore = page.HasMore
		}
	}
	return nil
}

// writeLog creates an intact log that starts after position. The first start is
// then that of a cluster after a power loss.
func writeLog(directory string, position cluster.LogPosition) (err error) {
	log, _, err := wal.Open(wal.Options{FS: vfs.Default, Directory: directory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if _, err := log.Reset(position); err != nil {
		return err
	}
	metadata := rejoin.Metadata{Disk: rejoin.DiskIntact}
	hardState := &raftpb.HardState{Term: new(uint64(position.Term)), Commit: new(uint64(position.Index))}
	_, err = log.Append([]wal.Update{{HardState: hardState, Metadata: metadata.Encode()}})
	return err
}
