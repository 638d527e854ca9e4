package service

import (
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// MaxItemCount bounds the keys of a multi-get and the items of a page.
	MaxItemCount = 10_000
	// MaxPageBytes ends a page after the item that reaches it.
	MaxPageBytes = 16 << 20
	// initialPageBytes is the size limit of the first attempt to read a page.
	initialPageBytes = 32 << 10
	pageGrowthFactor = 8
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
	page, err := s.readItems(call, call.keys[:], MaxPageBytes, consistency, asOf)
	if err != nil {
		return item, readAt, s.ConvertError(err)
	}
	if len(page.Items) == 0 {
		return item, readAt, &Error{Code: CodeNotFound, Message: "the key does not exist", ReadAt: new(page.ReadAt)}
	}
	return page.Items[0], page.ReadAt, nil
}

func (s *Service) readItems(call *Call, keys [][]byte, maxBytes int, consistency Consistency, asOf *ledger.TransactionID) (transaction.Page, error) {
	if asOf != nil {
		return s.ledger.GetItemsAsOf(call, keys, maxBytes, *asOf)
	}
	return s.backend.GetItems(call, keys, maxBytes, consistency)
}

// GetItems returns those of keys that exist, at one version, which is asOf unless that is nil.
func (s *Service) GetItems(call *Call, keys [][]byte, consistency Consistency, asOf *ledger.TransactionID) (transaction.Page, *Error) {
	if failure := s.authorizeKey(call, access.Read, keys...); failure != nil {
		return transaction.Page{}, failure
	}
	page, failure := s.readPage(call, len(keys)+1, consistency, func(maxBytes int, consistency Consistency) (transaction.Page, error) {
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
	if asOf != nil {
		// Such a page is too costly to read repeatedly. Its items come from the store and from the ledger.
		scan.MaxBytes = max(minAsOfPageBytes, scan.Limit*asOfItemBytes)
		if failure := call.ReserveMemory(2 * scan.MaxBytes); failure != nil {
			return transaction.Page{}, failure
		}
		page, err := s.ledger.ScanItemsAsOf(call, scan, *asOf)
		return page, s.ConvertError(err)
	}
	return s.readPage(call, scan.Limit, consistency, func(maxBytes int, consistency Consistency) (transaction.Page, error) {
		scan.MaxBytes = maxBytes
		return s.backend.ScanItems(call, scan, consistency)
	})
}

// readPage repeats read with a growing size limit until the page is complete,
// has itemLimit items or has reached MaxPageBytes. Memory is thus reserved
// before the backend allocates it, without reserving the maximum for every read.
func (s *Service) readPage(call *Call, itemLimit int, consistency Consistency, read func(maxBytes int, consistency Consistency) (transaction.Page, error)) (transaction.Page, *Error) {
	maxBytes := initialPageBytes
	for {
		page, err := read(maxBytes, consistency)
		if err != nil {
			return page, s.ConvertError(err)
		}
		if !page.HasMore || len(page.Items) >= itemLimit || maxBytes == MaxPageBytes {
			return page, nil
		}
		maxBytes = min(maxBytes*pageGrowthFactor, MaxPageBytes)
		if failure := call.ReserveMemory(maxBytes); failure != nil {
			return page, failure
		}
		// Every later committed version satisfies the requested consistency too,
		// so the next attempt needs no round trip to the leader.
		consistency = Consistency{Session: true, MinID: page.ReadAt}
	}
}

// GetTransactionStatus returns what this node knows of id.
func (s *Service) GetTransactionStatus(call *Call, id ledger.TransactionID) (transaction.Status, *Error) {
	status, err := s.backend.GetTransactionStatus(call, id)
	return status, s.ConvertError(err)
}
