package ledgerread

import (
	"bytes"
	"context"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/blocking"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/history"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// VisitHistory implements service.LedgerBackend.
func (s *Service) VisitHistory(ctx context.Context, query service.HistoryQuery, visit history.Visitor) (ledger.TransactionID, error) {
	current, err := s.Replicas.GetInstance()
	if err == nil && query.Bound != nil {
		err = current.WaitUntilCommitted(ctx, *query.Bound)
	}
	if err != nil {
		return ledger.TransactionID{}, err
	}
	// The entry is read last, so no write up to ReadAt follows it.
	var latest transaction.Entry
	key := bytes.Clone(query.Key)
	page, err := s.Replicas.ReadPage(ctx, query.Consistency, func(committed *store.Store) (page transaction.Page, err error) {
		if committed != current.Replica.GetStore() {
			return page, fmt.Errorf("%w: it has reopened its data directory", cluster.ErrUnavailable)
		}
		page.ReadAt = committed.GetPosition().LastID
		latest, _, err = committed.GetSmallEntry(key, nil)
		return page, err
	})
	if err != nil {
		return ledger.TransactionID{}, err
	}
	selection := history.Query{Key: query.Key, LatestVersion: latest.ID.Version, MaxVersion: page.ReadAt.Version}
	if query.Bound != nil {
		if selection.MaxVersion = query.Bound.Version; !query.IncludesBound {
			selection.MaxVersion--
		}
	}
	newFinder := func(releaseSource func()) history.DeleteFinder { return s.newDeleteFinder(ctx, current, releaseSource) }
	return page.ReadAt, current.Getter.VisitWrites(s.newSourceFactory(ctx, current), newFinder, selection, visit)
}

// newSourceFactory reads the versions that the store of current has applied, until ctx ends.
func (s *Service) newSourceFactory(ctx context.Context, current *instance.Instance) history.SourceFactory {
	return func() (history.Source, func()) {
		reader := current.Replica.GetChunks().NewRecordReader()
		// The reader keeps its files and buffers only while it has the slot.
		var slot admission.Slot
		return func(first, last ledger.Version, visitBody func([]byte) error) error {
				if err := current.WaitForVersion(ctx, last); err != nil {
					return err
				}
				used := reader
				isAbandoned, err := current.RunChunkRead(ctx, instance.ChunkRead{
					First: first, Slot: &slot, FreeBuffers: used.Close, CleanUp: used.Close,
					Run: func(call *blocking.Call, _ *chunkstore.Store) error {
						return used.VisitBodies(first, last, func(body []byte) error { return call.Deliver(func() error { return visitBody(body) }) })
					},
				})
				if isAbandoned {
					reader = current.Replica.GetChunks().NewRecordReader()
				}
				return err
			}, func() {
				reader.Close()
				slot.Release()
			}
	}
}

// ReadRecord implements service.LedgerBackend.
func (s *Service) ReadRecord(ctx context.Context, id ledger.TransactionID) ([]byte, error) {
	current, err := s.getInstanceAt(ctx, id)
	if err == nil {
		err = current.WaitForVersion(ctx, id.Version)
	}
	if err != nil {
		return nil, err
	}
	return instance.QueryChunks(ctx, current, id.Version, func(chunks *chunkstore.Store) (body []byte, err error) {
		reader := chunks.NewRecordReader()
		defer reader.Close()
		err = reader.VisitBodies(id.Version, id.Version, func(read []byte) error {
			body = bytes.Clone(read)
			return nil
		})
		return body, err
	})
}

// newDeleteFinder calls releaseSource before it reads the index, so that no worker waits for the archive.
func (s *Service) newDeleteFinder(ctx context.Context, current *instance.Instance, releaseSource func()) history.DeleteFinder {
	resource := admission.Workers
	if s.Config.Archive != nil {
		resource = admission.RemoteReaders
	}
	return func(key []byte, first, last ledger.Version) (ledger.Version, error) {
		if first > current.Replica.GetStore().GetPosition().Expiry.Horizon {
			return 0, nil
		}
		releaseSource()
		var slot admission.Slot
		defer slot.Release()
		if err := slot.Acquire(ctx, resource, nil); err != nil {
			return 0, err
		}
		return current.Deletions.FindDelete(ctx, key, first, last)
	}
}
