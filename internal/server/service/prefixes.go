package service

import (
	"bytes"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// checkFeatureSupport keeps a request from a leader that cannot decode it.
func (s *Service) checkFeatureSupport(call *Call, request *transaction.Request) *Error {
	if request.HasPrefixCondition() && !s.hasClusterVersion3(call) {
		return s.requireClusterVersion3(call, "a condition on a prefix")
	}
	return s.checkAdditionSupport(call, request)
}

// listKeysAsOf returns up to itemLimit of the first items with prefix at asOf. It returns fewer only if no others exist.
func (s *Service) listKeysAsOf(call *Call, prefix []byte, asOf ledger.TransactionID, itemLimit int) (items []transaction.Item, _ error) {
	scan := transaction.ScanRange{Prefix: prefix, MaxBytes: minAsOfPageBytes}
	for hasMore := true; hasMore && len(items) < itemLimit; {
		scan.Limit = itemLimit - len(items)
		page, err := s.ledger.ScanItemsAsOf(call, scan, asOf)
		if err != nil {
			return nil, err
		}
		for _, item := range page.Items {
			// The values may be large, and no caller needs them.
			items = append(items, transaction.Item{Key: bytes.Clone(item.Key), ID: item.ID})
		}
		// A page that ends while the scan's index is built has passed no key, and the next one continues that work.
		hasMore, scan.StartAfter = page.HasMore, page.NextStartAfter
		if hasMore && len(items) < itemLimit && call.Err() != nil {
			return nil, cluster.ErrTimeout
		}
	}
	return items, nil
}

// hasPrefixBefore reports whether a key with prefix existed just before record.
func (s *Service) hasPrefixBefore(call *Call, prefix []byte, record *ledger.Record) (bool, error) {
	createdCount := 0
	for _, write := range record.Writes {
		switch {
		case !bytes.HasPrefix(write.Key, prefix):
		case write.Replaces:
			return true, nil
		case !write.Delete:
			createdCount++
		}
	}
	items, err := s.listKeysAsOf(call, prefix, record.ID, createdCount+1)
	return len(items) > createdCount, err
}
