package service

import (
	"errors"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/watch"
	"hubbard.example/ledgerkv/ledger"
)

// HistoryEncoder adds a write to a page and returns the page's size. Its arguments are valid only during the call.
type HistoryEncoder func(record *ledger.Record, write *ledger.Write) (pageBytes int)

// HistoryPage describes a page of ReadHistory.
type HistoryPage struct {
	ReadAt  ledger.TransactionID
	HasMore bool
	// Incomplete says why the writes before the page may be missing from a restored ledger, or is empty.
	Incomplete string
}

// ReadHistory passes one page of at most itemLimit writes to encode, newest first.
func (s *Service) ReadHistory(call *Call, query HistoryQuery, itemLimit int, encode HistoryEncoder) (page HistoryPage, failure *Error) {
	if failure := s.authorizeKey(call, ledgerReadRights, query.Key); failure != nil {
		return page, failure
	}
	itemCount, isExhausted := 0, true
	readAt, err := s.ledger.VisitHistory(call, query, func(record *ledger.Record, write *ledger.Write) bool {
		itemCount++
		pageBytes := encode(record, write)
		isExhausted, failure = write.PreviousVersion == 0, call.ReserveMemory(0)
		page.HasMore = !isExhausted || s.isRestoredRecord(record.ID)
		return failure == nil && itemCount < itemLimit && pageBytes < MaxPageBytes
	})
	if page.ReadAt = readAt; err == nil && isExhausted {
		page.Incomplete = s.describeCopiedParent()
		if itemCount == 0 && query.Bound != nil && s.isRestoredRecord(*query.Bound) {
			return page, NewError(CodeHistoryUnavailable, "%s", page.Incomplete)
		}
	}
	switch {
	case itemCount > 0 && errors.Is(err, cluster.ErrHistoryUnavailable):
		// A client that ignores this field gets the error for its next page.
		page.Incomplete = err.Error()
	case itemCount > 0 && errors.Is(err, cluster.ErrTimeout):
		// The page ends early, so that paging advances however slow the storage is.
	case err != nil:
		failure = s.ConvertError(err)
	}
	return page, failure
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
