package main

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"
)

// ledgerModel answers reads from the exported records.
type ledgerModel struct {
	records     []*transaction
	byID        map[transactionID]*transaction
	byUniqueKey map[string]*transaction
	writesByKey map[string][]item
	sortedKeys  []string
}

func newLedgerModel(records []*transaction) *ledgerModel {
	m := &ledgerModel{records: records, byID: map[transactionID]*transaction{}, byUniqueKey: map[string]*transaction{}, writesByKey: map[string][]item{}}
	for _, record := range records {
		m.byID[record.ID], m.byUniqueKey[record.getUniqueKey()] = record, record
		for _, change := range record.Writes {
			m.writesByKey[change.Key] = append(m.writesByKey[change.Key], item{change, record.ID})
		}
	}
	m.sortedKeys = slices.Sorted(maps.Keys(m.writesByKey))
	return m
}

// splitWrites returns the writes of key through version, and the later ones.
func (m *ledgerModel) splitWrites(key string, version int64) (earlier, later []item) {
	items := m.writesByKey[key]
	count := sort.Search(len(items), func(index int) bool { return items[index].ID.getVersion() > version })
	return items[:count], items[count:]
}

func (m *ledgerModel) getItems(keys []string, version int64) (items []item) {
	for _, key := range keys {
		if writes, _ := m.splitWrites(key, version); len(writes) > 0 && !writes[len(writes)-1].Delete {
			items = append(items, writes[len(writes)-1])
		}
	}
	return items
}

func (m *ledgerModel) isSatisfied(required condition, version int64) bool {
	items := m.getItems([]string{required.Key}, version)
	if required.Exists != nil {
		return *required.Exists == (len(items) == 1)
	}
	return len(items) == 1 && (items[0].Value == required.Value || items[0].ID == required.ID)
}

// listEvents returns what a watch of prefix must deliver after afterVersion, through lastVersion.
func (m *ledgerModel) listEvents(prefix string, afterVersion, lastVersion int64) (events []transaction) {
	firstIndex := sort.Search(len(m.records), func(index int) bool { return m.records[index].ID.getVersion() > afterVersion })
	for _, record := range m.records[firstIndex:] {
		if record.ID.getVersion() > lastVersion {
			break
		}
		if writes := slices.DeleteFunc(slices.Clone(record.Writes), func(change write) bool { return !strings.HasPrefix(change.Key, prefix) }); len(writes) > 0 {
			events = append(events, transaction{ID: record.ID, Writes: writes})
		}
	}
	return events
}

// checkReadContent compares an answered read with the state at its read_at.
func (m *ledgerModel) checkReadContent(results *ruleResults, o *operation) {
	version, actual := o.Response.ReadAt.getVersion(), o.Response.Items
	switch o.Kind {
	case kindScan:
		lastKey := o.Keys[0] + "\xff"
		if o.Response.HasMore {
			if lastKey = o.Response.NextStartAfter; lastKey == "" && len(actual) > 0 {
				lastKey = actual[len(actual)-1].Key
			}
		}
		start, _ := slices.BinarySearch(m.sortedKeys, max(o.Keys[0], o.StartAfter+"\x00"))
		end, _ := slices.BinarySearch(m.sortedKeys, lastKey+"\x00")
		results.checkRule(ruleScanContent, (lastKey != "" || o.Mode == modeAsOf) && slices.Equal(actual, m.getItems(m.sortedKeys[start:max(start, end)], version)), o)
	case kindHistory:
		if o.Mode == modeAsOf {
			version = min(version, o.ID.getVersion()-1)
		}
		expected, _ := m.splitWrites(o.Keys[0], version)
		isEqual := o.Response.Incomplete == "" && (len(actual) == len(expected) || o.Response.HasMore && len(actual) > 0 && len(actual) < len(expected))
		for index, entry := range actual {
			entry.Key = o.Keys[0]
			isEqual = isEqual && entry == expected[len(expected)-1-index]
		}
		results.checkRule(ruleHistoryContent, isEqual, o)
	default:
		if o.Kind == kindGet && o.isSuccessful() {
			actual = []item{{write{Key: o.Response.Key, Value: o.Response.Value}, o.Response.ID}}
		}
		actual = slices.SortedFunc(slices.Values(actual), func(a, b item) int { return cmp.Compare(a.Key, b.Key) })
		results.checkRule(ruleReadContent, slices.Equal(actual, m.getItems(slices.Sorted(slices.Values(o.Keys)), version)), o)
	}
}
