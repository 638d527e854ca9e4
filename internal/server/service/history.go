package service

import (
	"bytes"
	"context"
	"errors"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/watch"
	"hubbard.example/ledgerkv/ledger"
)

// HistoryEncoder adds a write to a page and returns the page's size. Its arguments are valid only during the call.
type HistoryEncoder func(record *ledger.Record, write *ledger.Write) (pageBytes int)

// ReadHistory passes one page of at most itemLimit writes to encode, newest first.
func (s *Service) ReadHistory(call *Call, query HistoryQuery, itemLimit int, encode HistoryEncoder) (readAt ledger.TransactionID, hasMore bool, failure *Error) {
	if failure := s.authorizeKey(call, ledgerReadRights, query.Key); failure != nil {
		return readAt, false, failure
	}
	itemCount := 0
	readAt, err := s.ledger.VisitHistory(call, query, func(record *ledger.Record, write *ledger.Write) bool {
		itemCount++
		pageBytes := encode(record, write)
		hasMore, failure = write.PreviousVersion != 0, call.ReserveMemory(0)
		return failure == nil && itemCount < itemLimit && pageBytes < MaxPageBytes
	})
	// A timeout ends the page early, so that paging advances however slow the storage is.
	if err != nil && (itemCount == 0 || !errors.Is(err, cluster.ErrTimeout)) {
		failure = s.ConvertError(err)
	}
	return readAt, hasMore, failure
}

// getItemAsOf is Backend.GetItems for one key at the version of id. The answer
// never changes, so any node that has committed id gives it alone.
func (s *Service) getItemAsOf(ctx context.Context, key []byte, id ledger.TransactionID) (transaction.Page, error) {
	page := transaction.Page{ReadAt: id}
	query := HistoryQuery{Key: key, Consistency: Consistency{Session: true, MinID: ledger.GenesisID}, Bound: &id, IncludesBound: true}
	_, err := s.ledger.VisitHistory(ctx, query, func(record *ledger.Record, write *ledger.Write) bool {
		if !write.Delete {
			page.Items = []transaction.Item{{Key: key, Value: bytes.Clone(write.Value), ID: record.ID}}
		}
		return false
	})
	return page, err
}

// StartWatcher starts after the given ID or, if that is nil, after all that is committed.
// The caller ends the watcher when the call's principal is superseded.
func (s *Service) StartWatcher(call *Call, prefix []byte, after *ledger.TransactionID) (*watch.Watcher, *Error) {
	if failure := s.authorizeKey(call, ledgerReadRights, prefix); failure != nil {
		return nil, failure
	}
	watcher, err := s.ledger.StartWatcher(call, prefix, after)
	return watcher, s.ConvertError(err)
}
