package service

import (
	"context"
	"errors"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/watch"
	"hubbard.example/ledgerkv/ledger"
)

// maxContendedPageDuration ends a page that has had to wait. Thousands of readers that take turns would otherwise all be answered at their timeout.
const maxContendedPageDuration = 2 * time.Second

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
	call.detachTask()
	for failure == nil {
		var missingBytes int
		if page, missingBytes, failure = s.visitHistory(call, query, itemLimit, encode); missingBytes == 0 {
			break
		}
		failure = call.waitForMemory(missingBytes)
	}
	return page, failure
}

// visitHistory cannot wait for memory, since it holds a reader. It ends the page
// early instead or, if the page is still empty, returns the size of its first item.
func (s *Service) visitHistory(call *Call, query HistoryQuery, itemLimit int, encode HistoryEncoder) (page HistoryPage, missingBytes int, failure *Error) {
	// JSON escapes a control character in six bytes.
	const maxEscapeBytes, maxProvenanceBytes = 6, 2 << 10
	itemCount, isExhausted, startedAt := 0, true, time.Now()
	readAt, err := s.ledger.VisitHistory(call, query, func(record *ledger.Record, write *ledger.Write, isOldest bool) bool {
		if itemBytes := maxEscapeBytes*len(write.Value) + maxProvenanceBytes; !call.tryReserveMemory(itemBytes) {
			if itemCount == 0 {
				missingBytes = itemBytes
			}
			return false
		}
		itemCount++
		pageBytes := encode(record, write)
		isExhausted = isOldest
		page.HasMore = !isExhausted || s.isRestoredRecord(record.ID)
		return itemCount < itemLimit && pageBytes < MaxPageBytes && (time.Since(startedAt) < maxContendedPageDuration || !call.client.HasWaited())
	})
	if page.ReadAt = readAt; err == nil && isExhausted {
		page.Incomplete = s.describeCopiedParent()
		if itemCount == 0 && query.Bound != nil && s.isRestoredRecord(*query.Bound) {
			return page, missingBytes, NewError(CodeHistoryUnavailable, "%s", page.Incomplete)
		}
	}
	switch {
	case itemCount > 0 && errors.Is(err, cluster.ErrHistoryUnavailable):
		// A client that ignores this field gets the error for its next page.
		page.Incomplete = err.Error()
	case itemCount > 0 && (errors.Is(err, cluster.ErrTimeout) || errors.Is(err, cluster.ErrOverloaded) || errors.Is(err, cluster.ErrIndexUnavailable)):
		// The page ends early, so that paging advances however slow or busy the storage is.
	case err != nil:
		failure = s.ConvertError(err)
	}
	return page, missingBytes, failure
}

// StartWatcher starts after the given cursor or, if that is nil, after all that is committed.
// The caller ends the watcher when the call's principal is superseded.
func (s *Service) StartWatcher(call *Call, filter watch.Filter, after *ledger.Cursor) (*watch.Watcher, *Error) {
	if failure := s.authorizeKey(call, ledgerReadRights, filter.Prefixes...); failure != nil {
		return nil, failure
	}
	if failure := call.AcquireLease(admission.Watchers); failure != nil {
		return nil, failure
	}
	watcher, err := s.ledger.StartWatcher(call, filter, after)
	if preemption := call.GetPreemption(); err == nil {
		context.AfterFunc(preemption, func() { watcher.Close(context.Cause(preemption)) })
	}
	return watcher, s.ConvertError(err)
}
