package history

import (
	"errors"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

var errRedoTooLarge = errors.New("the writes after the earlier state exceed their share of the memory of the indexes")

// redoState is the Snapshot at asOf that an earlier Snapshot and the writes in between give. Its cost does not grow with the age of asOf.
// The items of those writes are unloaded.
type redoState struct {
	earlier Snapshot
	budget  *indexBudget
	// keys is the range of the session, without a start.
	keys transaction.ScanRange
	asOf ledger.TransactionID
	cuts ledger.Cuts
	// indexedVersion is the last record that writes reflects. ScanItems requires that it is asOf.
	indexedVersion ledger.Version
	// writes holds the version of each key's last write, or 0 for a delete and for a put that had expired at asOf.
	writes    btree.Map[string, ledger.Version]
	sizeBytes int64
}

// indexWrites advances towards asOf, by at least one block.
func (r *redoState) indexWrites(openSource SourceFactory, shouldStop func() bool) error {
	source, release := openSource()
	defer release()
	var record ledger.Record
	for r.indexedVersion < r.asOf.Version {
		first := r.indexedVersion + 1
		if err := source(first, min(getBlockStart(first)+ledger.BlockVersions-1, r.asOf.Version), func(body []byte) error {
			if limitBytes := r.budget.options.Limits.IndexMemoryBytes; r.sizeBytes > limitBytes/2 || r.budget.redoBytes.Load() > limitBytes {
				return errRedoTooLarge
			}
			if err := record.DecodeBody(body); err != nil {
				return err
			}
			r.addRecord(&record)
			return nil
		}); err != nil || shouldStop() {
			return err
		}
	}
	return nil
}

func (r *redoState) addRecord(record *ledger.Record) {
	for index := range record.Writes {
		write, version := &record.Writes[index], record.ID.Version
		if !r.keys.ContainsKey(write.Key) {
			continue
		}
		if write.Delete || r.cuts.IsExpired(write.Key, version) {
			version = 0
		}
		if _, isReplaced := r.writes.Set(string(write.Key), version); !isReplaced {
			r.sizeBytes += int64(len(write.Key) + entryOverheadBytes)
			r.budget.redoBytes.Add(int64(len(write.Key) + entryOverheadBytes))
			r.budget.memoryBytes.Add(int64(len(write.Key) + entryOverheadBytes))
		}
	}
	r.indexedVersion = record.ID.Version
}

// ScanItems implements State. HasMore may be set although every later key is deleted.
func (r *redoState) ScanItems(scan transaction.ScanRange) (transaction.Page, error) {
	page := transaction.Page{ReadAt: r.asOf}
	for {
		earlier, err := r.earlier.ScanItems(scan)
		if err != nil {
			return page, err
		}
		page.Items, page.HasMore, page.NextStartAfter = r.applyWrites(earlier, scan), earlier.HasMore, earlier.NextStartAfter
		if len(page.Items) > scan.Limit {
			page.Items, page.HasMore, page.NextStartAfter = page.Items[:scan.Limit], true, nil
		}
		if len(page.Items) > 0 || !page.HasMore || page.NextStartAfter != nil {
			return page, nil
		}
		scan.StartAfter = earlier.Items[len(earlier.Items)-1].Key
	}
}

// applyWrites returns the items in the range of earlier. Only the first scan.Limit+1 are complete.
func (r *redoState) applyWrites(earlier transaction.Page, scan transaction.ScanRange) []transaction.Item {
	merged, remaining := make([]transaction.Item, 0, len(earlier.Items)), earlier.Items
	iterateVersions(&r.writes, scan)(func(key string, version ledger.Version) bool {
		for ; len(remaining) > 0 && scan.CompareKeys(remaining[0].Key, []byte(key)) < 0; remaining = remaining[1:] {
			merged = append(merged, remaining[0])
		}
		if len(remaining) == 0 && !coversTrailingKey(earlier, &scan, []byte(key)) || len(merged) > scan.Limit {
			return false
		}
		if len(remaining) > 0 && string(remaining[0].Key) == key {
			remaining = remaining[1:]
		}
		if version != 0 {
			merged = append(merged, newUnloadedItem([]byte(key), version))
		}
		return true
	})
	return append(merged, remaining...)
}

// NarrowRange implements Snapshot.
func (r *redoState) NarrowRange(remaining transaction.ScanRange) {
	r.earlier.NarrowRange(remaining)
}

// EstimateMemoryBytes implements Snapshot. The budget counts the writes of r.
func (r *redoState) EstimateMemoryBytes() int64 {
	return 0
}

// Close implements Snapshot.
func (r *redoState) Close() {
	r.budget.memoryBytes.Add(-r.sizeBytes)
	r.budget.redoBytes.Add(-r.sizeBytes)
	r.earlier.Close()
}

// prepareRedoState gives a session without a Snapshot a redoState, if the replica has an earlier state.
// It reports false if the session has one that needs more time.
func (s *Scanner) prepareRedoState(current *session, replica Replica, asOf ledger.TransactionID, shouldStop func() bool) (isReady bool, _ error) {
	if current.snapshot == nil && replica.OpenEarlierState != nil && !current.hasAbandonedRedo && s.adjustSnapshotCount(1) {
		if earlier, version := replica.OpenEarlierState(); earlier == nil {
			s.adjustSnapshotCount(-1)
		} else {
			current.index.resetIndex(nil)
			current.snapshot = &redoState{earlier: earlier, budget: &s.budget, keys: current.index.keys, asOf: asOf, cuts: current.index.cuts, indexedVersion: version}
		}
	}
	redo, isRedo := current.snapshot.(*redoState)
	if !isRedo {
		return true, nil
	}
	err := redo.indexWrites(replica.OpenSource, shouldStop)
	if errors.Is(err, errRedoTooLarge) {
		s.adjustSnapshotCount(-current.closeSnapshot())
		current.hasAbandonedRedo = true
		return true, nil
	}
	return redo.indexedVersion == asOf.Version, err
}
