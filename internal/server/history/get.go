package history

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// EntryReader returns the last write of key, which may be a delete.
type EntryReader func(key []byte) (transaction.Entry, error)

// GetItems returns those of keys that existed at asOf, in request order. If they exceed
// maxBytes, the page is incomplete and has HasMore set. readEntry must not be behind asOf.
func GetItems(openSource SourceFactory, readEntry EntryReader, keys [][]byte, asOf ledger.TransactionID, maxBytes int) (transaction.Page, error) {
	page := transaction.Page{ReadAt: asOf, Items: make([]transaction.Item, len(keys))}
	oversized := transaction.Page{ReadAt: asOf, HasMore: true}
	changed := map[string]ledger.Version{}
	unchangedBytes := 0
	for index, key := range keys {
		switch entry, err := readEntry(key); {
		case err != nil:
			return transaction.Page{}, err
		case entry.ID.Version > asOf.Version:
			changed[string(key)] = entry.ID.Version
		case entry.HasValue():
			page.Items[index] = transaction.Item{Key: key, Value: entry.Value, ID: entry.ID}
			if unchangedBytes += len(key) + len(entry.Value); unchangedBytes > maxBytes {
				return oversized, nil
			}
		}
	}
	source, release := openSource()
	err := findVersions(source, changed, asOf.Version)
	release()
	if err != nil {
		return transaction.Page{}, err
	}
	for index, key := range keys {
		if version := changed[string(key)]; version != 0 {
			page.Items[index] = newUnloadedItem(key, version)
		}
	}
	count, err := loadValues(openSource, page.Items, maxBytes-unchangedBytes, func() bool { return false })
	if err != nil {
		return transaction.Page{}, err
	}
	page.Items = slices.DeleteFunc(page.Items, func(item transaction.Item) bool { return item.ID.IsZero() })
	for _, item := range page.Items {
		maxBytes -= len(item.Key) + len(item.Value)
	}
	if count < len(keys) || maxBytes < 0 {
		return oversized, nil
	}
	return page, nil
}
