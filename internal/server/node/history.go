package node

import (
	"bytes"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/history"
	"hubbard.example/ledgerkv/internal/server/httpapi"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// VisitHistory implements httpapi.LedgerBackend.
func (s *ledgerService) VisitHistory(query httpapi.HistoryQuery, deadline time.Time, visit history.Visitor) (ledger.TransactionID, error) {
	current, err := s.node.getInstance()
	if err == nil && query.Bound != nil {
		err = current.waitUntilCommitted(*query.Bound, deadline)
	}
	if err != nil {
		return ledger.TransactionID{}, err
	}
	// The entry is read last, so no write up to ReadAt follows it.
	var latest transaction.Entry
	page, err := s.node.readPage(query.Consistency, deadline, func(committed *store.Store) (page transaction.Page, err error) {
		if committed != current.replica.GetStore() {
			return page, fmt.Errorf("%w: it has reopened its data directory", cluster.ErrUnavailable)
		}
		page.ReadAt = committed.GetPosition().LastID
		latest, err = committed.GetEntry(query.Key)
		return page, err
	})
	if err == nil {
		err = current.waitForVersion(latest.ID.Version, deadline)
	}
	if err != nil {
		return ledger.TransactionID{}, err
	}
	selection := history.Query{Key: query.Key, LatestVersion: latest.ID.Version, MaxVersion: page.ReadAt.Version}
	if query.Bound != nil {
		if selection.MaxVersion = query.Bound.Version; !query.IncludesBound {
			selection.MaxVersion--
		}
	}
	reader := current.replica.GetChunks().NewRecordReader()
	defer reader.Close()
	return page.ReadAt, history.VisitWrites(func(first, last ledger.Version, visitBody func([]byte) error) error {
		return s.readChunksFrom(current, first, deadline, func(*chunkstore.Store) error { return reader.VisitBodies(first, last, visitBody) })
	}, selection, visit)
}

// ReadRecord implements httpapi.LedgerBackend.
func (s *ledgerService) ReadRecord(id ledger.TransactionID, deadline time.Time) (body []byte, err error) {
	current, err := s.node.getInstance()
	if err == nil {
		err = current.waitUntilCommitted(id, deadline)
	}
	if err == nil {
		err = current.waitForVersion(id.Version, deadline)
	}
	if err != nil {
		return nil, err
	}
	err = s.readChunksFrom(current, id.Version, deadline, func(chunks *chunkstore.Store) error {
		reader := chunks.NewRecordReader()
		defer reader.Close()
		return reader.VisitBodies(id.Version, id.Version, func(read []byte) error {
			body = bytes.Clone(read)
			return nil
		})
	})
	return body, err
}
