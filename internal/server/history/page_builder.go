package history

import (
	"bytes"
	"errors"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// skipKeyCount keys are read at a time once keys that were written after as_of have left a page incomplete.
const skipKeyCount = 1024

// pageBuilder merges the unchanged keys of a later state with those of an undo index.
type pageBuilder struct {
	replica    Replica
	index      *undoIndex
	scan       transaction.ScanRange
	shouldStop func() bool
	page       transaction.Page
	pageBytes  int
}

func (b *pageBuilder) fillPage() error {
	// A scan of the state can take all the time of a page, and would then leave the index one block per page.
	if b.index.indexedVersion < b.index.targetVersion {
		if err := b.extendIndex(b.index.targetVersion); err != nil || b.index.indexedVersion < b.index.targetVersion {
			return err
		}
	}
	// One key beyond the limit decides HasMore.
	for keyCount := b.scan.Limit + 1; ; keyCount = max(b.scan.Limit+1-len(b.page.Items), skipKeyCount) {
		later, err := b.scanState(keyCount)
		if err != nil {
			return err
		}
		if later.DroppedAfter != 0 && later.DroppedAfter < b.index.startVersion {
			b.index.startVersion = later.DroppedAfter
			b.index.resetIndex(b.scan.StartAfter)
		}
		b.index.targetVersion = later.ReadAt.Version
		if err := b.extendIndex(later.ReadAt.Version); err != nil || b.index.indexedVersion < later.ReadAt.Version {
			return err
		}
		replaced, err := b.index.listItems(b.page.NextStartAfter, b.scan.Limit+1-len(b.page.Items))
		if err != nil {
			b.index.resetIndex(b.scan.StartAfter) // A retry builds it again.
			return err
		}
		lastKey := later.NextStartAfter
		if later.HasMore && lastKey == nil {
			lastKey = later.Items[len(later.Items)-1].Key
		}
		if isComplete, err := b.addItems(b.mergeItems(later, replaced)); err != nil || !isComplete {
			return err
		}
		if b.page.HasMore, b.page.NextStartAfter = later.HasMore, lastKey; !later.HasMore || b.shouldStop() {
			return nil
		}
	}
}

func (b *pageBuilder) scanState(keyCount int) (transaction.Page, error) {
	if b.replica.AdmitScan != nil {
		release, err := b.replica.AdmitScan()
		if err != nil {
			return transaction.Page{}, err
		}
		defer release()
	}
	scanState := State.ScanItems
	if b.replica.ScanState != nil {
		scanState = b.replica.ScanState
	}
	remaining := b.scan
	remaining.StartAfter, remaining.Limit = b.page.NextStartAfter, keyCount
	// The result is discarded unless the index reaches its version within the page, so the index keeps half of the time.
	if remainingTime := time.Until(remaining.PageEnd); remainingTime > 0 {
		remaining.PageEnd = remaining.PageEnd.Add(-remainingTime / 2)
	}
	return scanState(b.replica.State, remaining)
}

// extendIndex advances the index towards lastVersion, by at least one block.
func (b *pageBuilder) extendIndex(lastVersion ledger.Version) error {
	source, release := b.replica.OpenSource()
	defer release()
	for b.index.indexedVersion < lastVersion {
		err := b.index.indexNextBlock(source, lastVersion)
		if errors.Is(err, cluster.ErrHistoryUnavailable) {
			b.index.resetIndex(b.scan.StartAfter) // It can never be completed.
		}
		if err != nil || b.shouldStop() {
			return err
		}
	}
	return nil
}

// mergeItems returns the items of later that are not after asOf, and those of replaced
// in the range of later, in the order of the scan. A key is in both if the index is ahead of later.
func (b *pageBuilder) mergeItems(later transaction.Page, replaced []transaction.Item) []transaction.Item {
	asOf := b.index.asOf
	merged := make([]transaction.Item, 0, len(later.Items)+len(replaced))
	for _, item := range later.Items {
		for ; len(replaced) > 0 && b.scan.CompareKeys(replaced[0].Key, item.Key) <= 0; replaced = replaced[1:] {
			if item.ID.Version > asOf || !bytes.Equal(replaced[0].Key, item.Key) {
				merged = append(merged, replaced[0])
			}
		}
		if item.ID.Version <= asOf {
			merged = append(merged, item)
		}
	}
	for ; len(replaced) > 0 && coversTrailingKey(later, &b.scan, replaced[0].Key); replaced = replaced[1:] {
		merged = append(merged, replaced[0])
	}
	return merged
}

// coversTrailingKey reports whether the range of a State's page includes key, which follows its items.
func coversTrailingKey(page transaction.Page, scan *transaction.ScanRange, key []byte) bool {
	return !page.HasMore || page.NextStartAfter != nil && scan.CompareKeys(key, page.NextStartAfter) <= 0
}

// addItems takes ownership of items, appends as many as the limits allow, and reports whether that was all of them.
func (b *pageBuilder) addItems(items []transaction.Item) (isComplete bool, err error) {
	count := min(len(items), b.scan.Limit-len(b.page.Items))
	if count, err = loadValues(b.replica.OpenSource, items[:count], b.scan.MaxBytes-b.pageBytes, b.shouldStop); err != nil {
		return false, err
	}
	if b.page.Items == nil {
		b.page.Items = items[:0] // Each item is copied to its own index or a lower one.
	}
	for _, item := range items[:count] {
		if len(b.page.Items) > 0 && b.pageBytes >= b.scan.MaxBytes {
			return false, nil
		}
		// An entry of the index that names a delete has lost its ID.
		if b.page.NextStartAfter = item.Key; !item.ID.IsZero() {
			b.page.Items, b.pageBytes = append(b.page.Items, item), b.pageBytes+len(item.Key)+len(item.Value)
		}
	}
	return count == len(items), nil
}
