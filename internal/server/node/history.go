package node

import (
	"bytes"
	"context"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/blocking"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/history"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// VisitHistory implements service.LedgerBackend.
func (s *ledgerService) VisitHistory(ctx context.Context, query service.HistoryQuery, visit history.Visitor) (ledger.TransactionID, error) {
	current, err := s.node.getInstance()
	if err == nil && query.Bound != nil {
		err = current.waitUntilCommitted(ctx, *query.Bound)
	}
	if err != nil {
		return ledger.TransactionID{}, err
	}
	// The entry is read last, so no write up to ReadAt follows it.
	var latest transaction.Entry
	key := bytes.Clone(query.Key)
	page, err := clientBackend{s.node}.readPage(ctx, query.Consistency, nil, func(committed *store.Store) (page transaction.Page, err error) {
		if committed != current.replica.GetStore() {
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
	source, release := s.newSourceFactory(ctx, current)()
	defer release()
	return page.ReadAt, current.getter.VisitWrites(source, s.newDeleteFinder(ctx, current, release), selection, visit)
}

// newSourceFactory reads the versions that the store of current has applied, until ctx ends.
func (s *ledgerService) newSourceFactory(ctx context.Context, current *instance) history.SourceFactory {
	return func() (history.Source, func()) {
		reader := current.replica.GetChunks().NewRecordReader()
		// The reader keeps its files and buffers only while it has the slot.
		var slot admission.Slot
		return func(first, last ledger.Version, visitBody func([]byte) error) error {
				if err := current.waitForVersion(ctx, last); err != nil {
					return err
				}
				used := reader
				isAbandoned, err := s.runChunkRead(ctx, current, chunkRead{
					first: first, slot: &slot, freeBuffers: used.Close, cleanUp: used.Close,
					run: func(call *blocking.Call, _ *chunkstore.Store) error {
						return used.VisitBodies(first, last, func(body []byte) error { return call.Deliver(func() error { return visitBody(body) }) })
					},
				})
				if isAbandoned {
					reader = current.replica.GetChunks().NewRecordReader()
				}
				return err
			}, func() {
				reader.Close()
				slot.Release()
			}
	}
}

// ReadRecord implements service.LedgerBackend.
func (s *ledgerService) ReadRecord(ctx context.Context, id ledger.TransactionID) ([]byte, error) {
	current, err := s.node.getInstanceAt(ctx, id)
	if err == nil {
		err = current.waitForVersion(ctx, id.Version)
	}
	if err != nil {
		return nil, err
	}
	return queryChunks(ctx, s, current, id.Version, func(chunks *chunkstore.Store) (body []byte, err error) {
		reader := chunks.NewRecordReader()
		defer reader.Close()
		err = reader.VisitBodies(id.Version, id.Version, func(read []byte) error {
			body = bytes.Clone(read)
			return nil
		})
		return body, err
	})
}
