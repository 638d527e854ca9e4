package history

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// A request reads values with one goroutine for each recordsPerReader records, and at most maxValueReaders.
	maxValueReaders  = 8
	recordsPerReader = 32
)

// SourceFactory returns a Source for one goroutine, and the function that releases it.
type SourceFactory func() (source Source, release func())

// newUnloadedItem returns an item whose value and term are still in the ledger.
func newUnloadedItem(key []byte, version ledger.Version) transaction.Item {
	return transaction.Item{Key: key, ID: ledger.TransactionID{Version: version}}
}

func isUnloaded(item transaction.Item) bool {
	return item.ID.Term == 0 && item.ID.Version != 0
}

// loadValues reads unloaded items from the ledger, each record once, until it has
// read maxBytes or shouldStop reports true. It returns the number of leading items
// that are loaded, which is at least one if there are any.
func loadValues(openSource SourceFactory, items []transaction.Item, maxBytes int, shouldStop func() bool) (int, error) {
	var versions []ledger.Version
	itemsByVersion := map[ledger.Version][]*transaction.Item{}
	for index := range items {
		if item := &items[index]; isUnloaded(*item) {
			if itemsByVersion[item.ID.Version] == nil {
				versions = append(versions, item.ID.Version)
			}
			itemsByVersion[item.ID.Version] = append(itemsByVersion[item.ID.Version], item)
		}
	}
	var readers errgroup.Group
	var startedCount, loadedBytes atomic.Int64
	for range min(maxValueReaders, (len(versions)+recordsPerReader-1)/recordsPerReader) {
		readers.Go(func() error {
			source, release := openSource()
			defer release()
			var record ledger.Record
			for {
				index := int(startedCount.Add(1)) - 1
				if index >= len(versions) || index > 0 && (loadedBytes.Load() > int64(maxBytes) || shouldStop()) {
					return nil
				}
				valueBytes, err := loadRecordValues(source, &record, itemsByVersion[versions[index]])
				if err != nil {
					startedCount.Store(int64(len(versions)))
					return err
				}
				loadedBytes.Add(int64(valueBytes))
			}
		})
	}
	err := readers.Wait()
	if index := slices.IndexFunc(items, isUnloaded); index >= 0 {
		return index, err
	}
	return len(items), err
}

// loadRecordValues loads items, which have one version and may repeat a key. A delete gives the zero ID.
func loadRecordValues(source Source, record *ledger.Record, items []*transaction.Item) (valueBytes int, err error) {
	slices.SortFunc(items, func(left, right *transaction.Item) int { return bytes.Compare(left.Key, right.Key) })
	version := items[0].ID.Version
	err = visitAllWrites(source, record, version, version, func(write *ledger.Write) {
		index, found := slices.BinarySearchFunc(items, write.Key, func(item *transaction.Item, key []byte) int { return bytes.Compare(item.Key, key) })
		if !found {
			return
		}
		valueBytes += len(write.Value)
		for value := bytes.Clone(write.Value); index < len(items) && bytes.Equal(items[index].Key, write.Key); index++ {
			if items[index].Value, items[index].ID = value, record.ID; write.Delete {
				items[index].ID = ledger.TransactionID{}
			}
		}
	})
	for _, item := range items {
		if err == nil && isUnloaded(*item) {
			err = fmt.Errorf("%w: record %s does not write key %.64q", ledger.ErrCorrupt, record.ID, item.Key)
		}
	}
	return valueBytes, err
}
