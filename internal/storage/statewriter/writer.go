// Package statewriter applies committed records to a store without a log, as a replica applies its entries.
// A restore, a recovery and a standby build their state with it.
//
// Records have no refusals, so the request table gains only the outcomes of committed and void requests.
package statewriter

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxBatchBytes = 1 << 20
	// storeCacheBytes suffices for stores that are written and scanned in key order.
	storeCacheBytes = 64 << 20
)

// Writer belongs to one goroutine. Others may read its stores.
type Writer struct {
	Store *store.Store
	// Chunks is nil for a store whose tree roots nobody reads.
	Chunks *chunkstore.Store
	batch  transaction.Batch
	// clusterVersion is that of batch.
	clusterVersion ledger.ClusterVersion
	record         ledger.Record
	// ReplayedTimeBound is that of the base snapshot's record or of the last added one, apart from genesis records.
	ReplayedTimeBound time.Duration
	// flushes writes one flush at a time, while the next entries are applied.
	flushes errgroup.Group
}

// AddFrame copies the next record, and adds its request's outcome to the request table.
func (w *Writer) AddFrame(frame []byte) error {
	record := &w.record
	if err := record.DecodeBody(frame[ledger.FrameHeaderBytes:]); err != nil {
		return err
	}
	if record.Kind == ledger.KindGenesis {
		return w.startLedger(record, frame)
	}
	w.ReplayedTimeBound = record.TimeBound
	// As in the log, no request shares the batch of an upgrade record, so each has the keys of one cluster version.
	if record.ID.Term != w.batch.Term || record.Kind == ledger.KindUpgrade || len(w.batch.Frames) >= maxBatchBytes {
		if err := w.ApplyPending(); err != nil {
			return err
		}
	}
	if w.batch.RecordCount == 0 {
		w.batch.Term, w.batch.FirstVersion, w.clusterVersion = record.ID.Term, record.ID.Version, w.Store.GetPosition().ClusterVersion
	}
	w.batch.RecordCount++
	w.batch.Time, w.batch.Frames = record.Time, append(w.batch.Frames, frame...)
	if record.RequestNumber != 0 {
		w.batch.Decisions = append(w.batch.Decisions, rebuildDecision(record, w.clusterVersion))
		w.rebuildSessionClaim(record)
	}
	if record.Kind == ledger.KindSnapshot || record.Kind == ledger.KindUpgrade {
		return w.ApplyPending()
	}
	return nil
}

// startLedger applies the genesis record of a restore.
func (w *Writer) startLedger(record *ledger.Record, frame []byte) error {
	genesis, err := ledger.ParseGenesis(record.Payload)
	if err != nil {
		return fmt.Errorf("record %s: %w", record.ID, err)
	}
	if err := errors.Join(w.ApplyPending(), w.flushes.Wait()); err != nil {
		return err
	}
	if w.Chunks != nil {
		if err := w.Chunks.AppendFrames(frame); err != nil {
			return err
		}
	}
	root, err := w.SyncRoot(record.ID)
	if err != nil {
		return err
	}
	return w.Store.StartLedger(genesis, root)
}

// rebuildSessionClaim restores the claim that tells the upgrade to cluster version 3 who owns a session. The first claim
// stays, and nobody else knows the public ID before the owner's first record. That record may precede an earlier restore.
func (w *Writer) rebuildSessionClaim(record *ledger.Record) {
	if w.clusterVersion >= ledger.ClusterVersion3 || w.Store.GetGenesis().GetContinuedGenesis() != nil {
		return
	}
	if kind, name := transaction.ClassifyClientID(record.ClientID); kind == transaction.SessionClient {
		w.batch.Decisions = append(w.batch.Decisions, transaction.Decision{
			Client: transaction.AppendClientKey(nil, w.clusterVersion, []byte(transaction.ClaimPrincipal), name), Number: 1,
			Outcome: transaction.Outcome{Fingerprint: transaction.ComputeClaimFingerprint(record.Principal)},
		})
	}
}

func rebuildDecision(record *ledger.Record, version ledger.ClusterVersion) transaction.Decision {
	decision := transaction.Decision{
		Client: transaction.GetDecisionClient(record.Principal, transaction.AppendClientKey(nil, version, record.Principal, record.ClientID)),
		Number: record.RequestNumber, Outcome: transaction.VoidOutcome,
	}
	if len(record.Writes) == 0 {
		return decision
	}
	writes := make([]transaction.Write, len(record.Writes))
	for index, write := range record.Writes {
		writes[index] = transaction.Write{Key: write.Key, Value: write.Value, Delete: write.Delete}
	}
	decision.Outcome = transaction.Outcome{ID: record.ID, Fingerprint: transaction.ComputeWritesFingerprint(writes)}
	return decision
}

// ApplyPending applies the added records as one entry.
func (w *Writer) ApplyPending() error {
	if w.batch.RecordCount == 0 {
		return nil
	}
	// The store retains the frames.
	batch := w.batch
	w.batch = transaction.Batch{}
	return w.ApplyEntry(batch.Term, &batch)
}

// WaitForFlushes returns once every flush point that was applied is durable.
func (w *Writer) WaitForFlushes() error {
	return w.flushes.Wait()
}

// FlushState makes everything that was added durable.
func (w *Writer) FlushState() error {
	if err := w.ApplyPending(); err != nil {
		return err
	}
	position := w.Store.GetPosition()
	header := transaction.BatchHeader{Term: position.Log.Term, FirstVersion: position.LastID.Version + 1, Time: position.Time, RequestsFlush: true}
	return errors.Join(w.ApplyEntry(header.Term, &transaction.Batch{BatchHeader: header}), w.flushes.Wait())
}

// ApplyEntry applies the next log entry. batch is nil for an empty one.
func (w *Writer) ApplyEntry(term ledger.Term, batch *transaction.Batch) error {
	flush, err := w.Store.ApplyEntry(cluster.LogPosition{Term: term, Index: w.Store.GetPosition().Log.Index + 1}, batch)
	if err == nil && w.Chunks != nil && batch != nil {
		err = w.Chunks.AppendFrames(batch.Frames)
	}
	if err != nil || flush == nil {
		return err
	}
	if err := w.flushes.Wait(); err != nil {
		return err
	}
	w.flushes.Go(func() error { return w.writeFlush(flush) })
	return nil
}

func (w *Writer) writeFlush(flush *store.Flush) error {
	root, err := w.SyncRoot(flush.GetPosition().LastID)
	if err != nil {
		return err
	}
	return w.Store.WriteFlush(flush, root)
}

// SyncRoot makes the ledger durable, and returns its root at id.
func (w *Writer) SyncRoot(id ledger.TransactionID) (root ledger.Hash, err error) {
	if w.Chunks == nil {
		return root, nil
	}
	if err := w.Chunks.Sync(); err != nil {
		return root, err
	}
	if root, err = w.Chunks.GetRootHash(id.Version); err != nil {
		return root, fmt.Errorf("compute the tree root at %s: %w", id, err)
	}
	return root, nil
}

// Close waits for the flushes, and closes both stores.
func (w *Writer) Close() error {
	// A caller that needs the flushes has received their error from FlushState.
	_ = w.flushes.Wait()
	var err error
	if w.Store != nil {
		err = w.Store.Close()
	}
	if w.Chunks != nil {
		err = errors.Join(err, w.Chunks.Close())
	}
	return err
}

// GetStoreOptions returns the options of a store that no client reads.
func GetStoreOptions(directory string, genesis *ledger.Genesis) store.Options {
	return store.Options{DataDirectory: directory, Genesis: genesis, CacheBytes: storeCacheBytes}
}

// OpenEmptyStore opens the store at version 1, which belongs to the oldest ancestor of genesis.
func OpenEmptyStore(directory string, genesis *ledger.Genesis) (*store.Store, error) {
	return store.Open(GetStoreOptions(directory, genesis.GetGenesisAt(ledger.GenesisID.Version)))
}
