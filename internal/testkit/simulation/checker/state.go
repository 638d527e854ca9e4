package checker

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// state holds every write of every key, in version order.
type state map[string][]transaction.Entry

func (s state) getEntry(key []byte, version ledger.Version) transaction.Entry {
	writes := s[string(key)]
	count := sort.Search(len(writes), func(index int) bool { return writes[index].ID.Version > version })
	if count == 0 {
		return transaction.Entry{}
	}
	return writes[count-1]
}

func hasValue(entry transaction.Entry) bool {
	return entry.ID.Version != 0 && !entry.Deleted
}

func (s state) hasPrefix(prefix string, version ledger.Version) bool {
	for key := range s {
		if strings.HasPrefix(key, prefix) && hasValue(s.getEntry([]byte(key), version)) {
			return true
		}
	}
	return false
}

// findFailedCondition returns the index of the first condition that does not hold at version, or -1.
func (s state) findFailedCondition(conditions []transaction.Condition, version ledger.Version) int {
	return slices.IndexFunc(conditions, func(condition transaction.Condition) bool {
		if condition.Kind == transaction.PrefixExists || condition.Kind == transaction.PrefixAbsent {
			return s.hasPrefix(string(condition.Key), version) != (condition.Kind == transaction.PrefixExists)
		}
		entry := s.getEntry(condition.Key, version)
		if !hasValue(entry) {
			return condition.Kind != transaction.KeyAbsent
		}
		return condition.Kind == transaction.KeyAbsent ||
			condition.Kind == transaction.ValueEquals && !bytes.Equal(condition.Value, entry.Value) ||
			condition.Kind == transaction.IDEquals && condition.ID != entry.ID
	})
}

// GetEntry returns the last committed write of key.
func (c *Checker) GetEntry(key []byte) transaction.Entry {
	return c.state.getEntry(key, c.GetLastID().Version)
}

// GetCommittedVersion returns the highest version known to be committed. An
// operation that starts now must take effect there or later.
func (c *Checker) GetCommittedVersion() ledger.Version {
	return max(c.acknowledgedVersion, c.GetLastID().Version)
}

// GetItems returns the items of the keys that exist at version.
func (c *Checker) GetItems(keys [][]byte, version ledger.Version) (items []transaction.Item) {
	for _, key := range keys {
		if entry := c.state.getEntry(key, version); hasValue(entry) {
			items = append(items, transaction.Item{Key: key, Value: entry.Value, ID: entry.ID})
		}
	}
	return items
}

// ScanItems returns the page at version, without ReadAt. It ignores scan.MaxBytes.
func (c *Checker) ScanItems(scan transaction.ScanRange, version ledger.Version) transaction.Page {
	var keys [][]byte
	for _, key := range slices.Sorted(maps.Keys(c.state)) {
		if strings.HasPrefix(key, string(scan.Prefix)) && key > string(scan.StartAfter) && !transaction.IsSystemKey(key) {
			keys = append(keys, []byte(key))
		}
	}
	items := c.GetItems(keys, version)
	return transaction.Page{Items: items[:min(len(items), scan.Limit)], HasMore: len(items) > scan.Limit}
}

// CheckPage compares a page that a node read with the expected one at the same
// version. minVersion is the version that the read had to reflect.
func (c *Checker) CheckPage(actual, expected transaction.Page, minVersion ledger.Version) error {
	isEqual := slices.EqualFunc(actual.Items, expected.Items, func(left, right transaction.Item) bool {
		return bytes.Equal(left.Key, right.Key) && bytes.Equal(left.Value, right.Value) && left.ID == right.ID
	})
	switch {
	case !c.IsCommitted(actual.ReadAt):
		return fmt.Errorf("P2: read_at=%v is not in the ledger, which ends at %v", actual.ReadAt, c.GetLastID())
	case actual.ReadAt.Version < minVersion:
		return fmt.Errorf("P4: read_at=%v is stale, expected version %d or later", actual.ReadAt, minVersion)
	case !isEqual || actual.HasMore != expected.HasMore:
		return fmt.Errorf("P2: read at %v returned %s, expected %s", actual.ReadAt, formatPage(actual), formatPage(expected))
	}
	return nil
}

func formatPage(page transaction.Page) string {
	var text strings.Builder
	for _, item := range page.Items {
		fmt.Fprintf(&text, "%q=%.24q@%v ", item.Key, item.Value, item.ID)
	}
	return fmt.Sprintf("[%shas_more=%t]", text.String(), page.HasMore)
}

// CountKeys returns the number of keys that exist at version, system keys included.
func (c *Checker) CountKeys(version ledger.Version) (keyCount uint64) {
	for key := range c.state {
		if hasValue(c.state.getEntry([]byte(key), version)) {
			keyCount++
		}
	}
	return keyCount
}
