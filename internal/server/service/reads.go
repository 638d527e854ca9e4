package service

import (
	"errors"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// MaxItemCount bounds the keys of a multi-get and the items of a page.
	MaxItemCount = 10_000
	// MaxPageBytes ends a page after the item that reaches it.
	MaxPageBytes = 16 << 20
	// maxInlineKeyCount is the most keys that are looked up without a worker.
	maxInlineKeyCount = 32
	// maxInlineSkippedRows is the most deleted rows that a scan skips without a worker.
	maxInlineSkippedRows = 1024
	// A scan with as_of has a size limit of asOfItemBytes for each requested item, and at least minAsOfPageBytes.
	asOfItemBytes    = 1 << 10
	minAsOfPageBytes = 1 << 20
)

// GetItem returns the item of key and the version that was read, which is asOf unless that is nil.
func (s *Service) GetItem(call *Call, key []byte, consistency Consistency, asOf *ledger.TransactionID) (item transaction.Item, readAt ledger.TransactionID, failure *Error) {
	if failure := s.authorizeKey(call, access.Read, key); failure != nil {
		return item, readAt, failure
	}
	call.keys[0] = key
	page, failure := s.readPage(call, pageRead{consistency: consistency, itemLimit: 1, readsLedger: asOf != nil}, func(_ int, consistency Consistency) (transaction.Page, error) {
		return s.readItems(call, call.keys[:], MaxPageBytes, consistency, asOf)
	})
	if failure != nil {
		return item, readAt, failure
	}
	if len(page.Items) == 0 {
		return item, readAt, &Error{Code: CodeNotFound, Message: "the key does not exist", ReadAt: new(page.ReadAt)}
	}
	return page.Items[0], page.ReadAt, nil
}

func (s *Service) readItems(call *Call, keys [][]byte, maxBytes int, consistency Consistency, asOf *ledger.TransactionID) (transaction.Page, error) {
	if asOf == nil {
		return s.backend.GetItems(call, keys, maxBytes, consistency)
	}
	page, err := s.ledger.GetItemsAsOf(call, keys, maxBytes, *asOf)
	if err == nil && !page.HasMore && len(page.Items) < len(keys) {
		err = s.checkStateComplete(*asOf)
	}
	return page, err
}

// GetItems returns those of keys that exist, at one version, which is asOf unless that is nil.
func (s *Service) GetItems(call *Call, keys [][]byte, consistency Consistency, asOf *ledger.TransactionID) (transaction.Page, *Error) {
	if failure := s.authorizeKey(call, access.Read, keys...); failure != nil {
		return transaction.Page{}, failure
	}
	if len(keys) > maxInlineKeyCount && asOf == nil {
		// A worker must not wait for the leader, so the version is chosen first.
		empty, err := s.backend.GetItems(call, nil, 0, consistency)
		if err != nil {
			return empty, s.ConvertError(err)
		}
		if failure := call.AcquireWorker(MaxPageBytes); failure != nil {
			return empty, failure
		}
		consistency = Consistency{Session: true, MinID: empty.ReadAt}
	}
	page, failure := s.readPage(call, pageRead{consistency: consistency, itemLimit: len(keys) + 1, readsLedger: asOf != nil}, func(maxBytes int, consistency Consistency) (transaction.Page, error) {
		return s.readItems(call, keys, maxBytes, consistency, asOf)
	})
	if failure == nil && page.HasMore {
		failure = NewError(CodeTooLarge, "keys: the items exceed the limit of %d bytes; request fewer keys", MaxPageBytes)
	}
	return page, failure
}

// ScanItems returns one page of scan, at asOf unless that is nil, and chooses scan.MaxBytes itself.
func (s *Service) ScanItems(call *Call, scan transaction.ScanRange, consistency Consistency, asOf *ledger.TransactionID) (transaction.Page, *Error) {
	if failure := s.authorizeKey(call, access.Read, scan.Prefix); failure != nil {
		return transaction.Page{}, failure
	}
	call.detachTask()
	if asOf != nil {
		// Such a page is too costly to read repeatedly. Its items come from the store and from the ledger.
		scan.MaxBytes = max(minAsOfPageBytes, scan.Limit*asOfItemBytes)
		if failure := call.ReserveMemory(pageMemoryFactor * scan.MaxBytes); failure != nil {
			return transaction.Page{}, failure
		}
		page, err := s.ledger.ScanItemsAsOf(call, scan, *asOf)
		if err == nil {
			err = s.checkStateComplete(*asOf)
		}
		if err != nil {
			return page, s.ConvertError(err)
		}
		return page, call.AcquireWorker(measurePage(page))
	}
	scan.MaxSkippedRows = maxInlineSkippedRows
	return s.readPage(call, pageRead{consistency: consistency, itemLimit: scan.Limit, mayEndEarly: true}, func(maxBytes int, consistency Consistency) (transaction.Page, error) {
		scan.MaxBytes = maxBytes
		page, err := s.backend.ScanItems(call, scan, consistency)
		if errors.Is(err, transaction.ErrTooManySkippedRows) {
			return s.scanWithWorker(call, scan, consistency)
		}
		return page, err
	})
}

// scanWithWorker skips any number of deleted rows.
func (s *Service) scanWithWorker(call *Call, scan transaction.ScanRange, consistency Consistency) (transaction.Page, error) {
	// A worker must not wait for the leader, so the version is chosen first.
	empty, err := s.backend.GetItems(call, nil, 0, consistency)
	if err == nil {
		err = call.worker.Acquire(call, admission.Workers, func() {})
	}
	if err != nil {
		return empty, err
	}
	scan.MaxSkippedRows = 0
	return s.backend.ScanItems(call, scan, Consistency{Session: true, MinID: empty.ReadAt})
}

// GetTransactionStatus returns what this node knows of id.
func (s *Service) GetTransactionStatus(call *Call, id ledger.TransactionID) (transaction.Status, *Error) {
	status, err := s.backend.GetTransactionStatus(call, id)
	return status, s.ConvertError(err)
}
