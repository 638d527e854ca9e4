package backup

import (
	"errors"
	"fmt"
	"iter"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxBatchBytes = 1 << 20
	// storeCacheBytes suffices for stores that are written and scanned in key order.
	storeCacheBytes = 64 << 20
)

// stateWriter applies records to a store without a log, as a replica applies its entries.
type stateWriter struct {
	store *store.Store
	// chunks is nil for a store whose tree roots nobody reads.
	chunks *chunkstore.Store
	batch  transaction.Batch
	record ledger.Record
	// flushes writes one flush at a time, while the next entries are applied.
	flushes errgroup.Group
}

// addFrame copies the next record, and adds its request's outcome to the request table.
func (w *stateWriter) addFrame(frame []byte) error {
	record := &w.record
	if err := record.DecodeBody(frame[ledger.FrameHeaderBytes:]); err != nil {
		return err
	}
	if record.ID.Term != w.batch.Term || len(w.batch.Frames) >= maxBatchBytes {
		if err := w.applyPending(); err != nil {
			return err
		}
	}
	if w.batch.RecordCount == 0 {
		w.batch.Term, w.batch.FirstVersion = record.ID.Term, record.ID.Version
	}
	w.batch.RecordCount++
	w.batch.Time, w.batch.Frames = record.Time, append(w.batch.Frames, frame...)
	if record.RequestNumber != 0 {
		w.batch.Decisions = append(w.batch.Decisions, rebuildDecision(record))
	}
	if record.Kind == ledger.KindSnapshot {
		return w.applyPending()
	}
	return nil
}

func getClientKey(record *ledger.Record) []byte {
	request := forward.Request{Principal: record.Principal, ClientID: record.ClientID}
	return request.GetClientKey()
}

// retireClients applies an entry without records that retires the clients.
func (w *stateWriter) retireClients(clientKeys iter.Seq[string]) error {
	batch := &transaction.Batch{}
	for key := range clientKeys {
		batch.Decisions = append(batch.Decisions, requesttable.NewRetirement([]byte(key)))
	}
	return w.applyWithoutRecords(0, batch)
}

func rebuildDecision(record *ledger.Record) transaction.Decision {
	writes := make([]transaction.Write, len(record.Writes))
	for index, write := range record.Writes {
		writes[index] = transaction.Write{Key: write.Key, Value: write.Value, Delete: write.Delete}
	}
	return transaction.Decision{
		Client: getClientKey(record), Number: record.RequestNumber,
		Outcome: transaction.Outcome{ID: record.ID, Fingerprint: transaction.ComputeWritesFingerprint(writes)},
	}
}

func (w *stateWriter) applyPending() error {
	if w.batch.RecordCount == 0 {
		return nil
	}
	// The store retains the frames.
	batch := w.batch
	w.batch = transaction.Batch{}
	return w.applyEntry(batch.Term, &batch)
}

// flushState makes everything that was added durable, with an entry of at least term.
func (w *stateWriter) flushState(term ledger.Term) error {
	if err := w.applyWithoutRecords(term, &transaction.Batch{BatchHeader: transaction.BatchHeader{RequestsFlush: true}}); err != nil {
		return err
	}
	return w.flushes.Wait()
}

// applyWithoutRecords applies batch after everything that was added, with a term of at least term.
func (w *stateWriter) applyWithoutRecords(term ledger.Term, batch *transaction.Batch) error {
	if err := w.applyPending(); err != nil {
		return err
	}
	position := w.store.GetPosition()
	batch.Term, batch.FirstVersion, batch.Time = max(term, position.Log.Term), position.LastID.Version+1, position.Time
	return w.applyEntry(batch.Term, batch)
}

// applyEntry applies the next log entry. batch is nil for an empty one.
func (w *stateWriter) applyEntry(term ledger.Term, batch *transaction.Batch) error {
	flush, err := w.store.ApplyEntry(cluster.LogPosition{Term: term, Index: w.store.GetPosition().Log.Index + 1}, batch)
	if err == nil && w.chunks != nil && batch != nil {
		err = w.chunks.AppendFrames(batch.Frames)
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

func (w *stateWriter) writeFlush(flush *store.Flush) (err error) {
	var root ledger.Hash
	if w.chunks != nil {
		if err := w.chunks.Sync(); err != nil {
			return err
		}
		if root, err = w.chunks.GetRootHash(flush.GetPosition().LastID.Version); err != nil {
			return fmt.Errorf("compute the tree root at %s: %w", flush.GetPosition().LastID, err)
		}
	}
	return w.store.WriteFlush(flush, root)
}

func (w *stateWriter) close() error {
	// A caller that needs the flushes has received their error from flushState.
	_ = w.flushes.Wait()
	var err error
	if w.store != nil {
		err = w.store.Close()
	}
	if w.chunks != nil {
		err = errors.Join(err, w.chunks.Close())
	}
	return err
}

func getStoreOptions(directory string, genesis *ledger.Genesis) store.Options {
	return store.Options{DataDirectory: directory, Genesis: genesis, CacheBytes: storeCacheBytes}
}
