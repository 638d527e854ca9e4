package service

import (
	"bytes"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// A scan at an earlier version first indexes the ledger's later writes, which takes milliseconds under load.
// So the prefixes of one segment, such as hold/, share one scan, which skips from each prefix to the next.
const prefixPageItems, prefixPageBytes = 32, 64 << 10

// loadPrefixes sets firstItems for each of prefixes, until the budget is exhausted.
func (e *explanation) loadPrefixes(prefixes [][]byte) {
	e.firstItems = map[string]transaction.Item{}
	slices.SortFunc(prefixes, bytes.Compare)
	for prefixes = slices.CompactFunc(prefixes, bytes.Equal); len(prefixes) > 0; {
		segment, count := prefixes[0][:bytes.IndexByte(prefixes[0], '/')+1], 1
		for len(segment) > 0 && count < len(prefixes) && bytes.HasPrefix(prefixes[count], segment) {
			count++
		}
		if count == 1 {
			segment = prefixes[0]
		}
		e.scanSegment(segment, prefixes[:count])
		prefixes = prefixes[count:]
	}
}

// scanSegment takes ascending prefixes that begin with segment.
func (e *explanation) scanSegment(segment []byte, prefixes [][]byte) {
	scan := transaction.ScanRange{Prefix: segment, Limit: prefixPageItems, MaxBytes: prefixPageBytes}
	for _, prefix := range prefixes {
		// A scan that reaches its end frees its index at once.
		if end := slices.Concat(prefix, []byte(transaction.SystemKeyPrefix)); bytes.Compare(end, scan.EndBefore) > 0 {
			scan.EndBefore = end
		}
	}
	// Invariant: no key exists from the first of prefixes through scan.StartAfter.
	for len(prefixes) > 0 && e.hasBudget() {
		if previous := getPreviousKey(prefixes[0]); bytes.Compare(previous, scan.StartAfter) > 0 {
			scan.StartAfter = previous
		}
		page, err := e.service.ledger.ScanItemsAtVersion(e.call, scan, e.version)
		if !e.recordRead(page.Items, err) {
			return
		}
		for ; len(prefixes) > 0; prefixes = prefixes[1:] {
			index, _ := slices.BinarySearchFunc(page.Items, prefixes[0], func(item transaction.Item, prefix []byte) int { return bytes.Compare(item.Key, prefix) })
			if index == len(page.Items) && page.HasMore {
				break
			}
			var first transaction.Item
			if index < len(page.Items) && bytes.HasPrefix(page.Items[index].Key, prefixes[0]) {
				// One byte beyond the limit suffices for addFailure to omit the value.
				item := page.Items[index]
				first = transaction.Item{Key: bytes.Clone(item.Key), Value: bytes.Clone(item.Value[:min(len(item.Value), maxShownValueBytes+1)]), ID: item.ID}
			}
			e.firstItems[string(prefixes[0])] = first
		}
		if len(page.NextStartAfter) > 0 {
			scan.StartAfter = page.NextStartAfter
		}
	}
}

// getPreviousKey returns a text below the non-empty key, with no UTF-8 text between the two.
func getPreviousKey(key []byte) []byte {
	start, last := key[:len(key)-1], key[len(key)-1]
	if last == 0 {
		return start
	}
	return slices.Concat(start, []byte{last - 1, 0xff})
}
