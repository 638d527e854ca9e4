package main

import (
	"cmp"
	"hash/crc32"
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
	// settingsByKey has the values of the system keys rules, retention and cuts, in ledger order.
	settingsByKey map[string][]versionedSettings
}

func newLedgerModel(records []*transaction) *ledgerModel {
	m := &ledgerModel{
		records: records, byID: map[transactionID]*transaction{}, byUniqueKey: map[string]*transaction{},
		writesByKey: map[string][]item{}, settingsByKey: map[string][]versionedSettings{},
	}
	for _, record := range records {
		if m.byID[record.ID] = record; record.isRequest() {
			m.byUniqueKey[record.getUniqueKey()] = record
		}
		for _, change := range record.Writes {
			if change.SystemKey == "" {
				m.writesByKey[change.Key] = append(m.writesByKey[change.Key], item{change, record.ID})
			} else {
				m.addSettings(record.ID.getVersion(), change)
			}
		}
	}
	m.sortedKeys = slices.Sorted(maps.Keys(m.writesByKey))
	return m
}

// splitRecords returns the records through version, and the later ones.
func (m *ledgerModel) splitRecords(version int64) (earlier, later []*transaction) {
	count := sort.Search(len(m.records), func(index int) bool { return m.records[index].ID.getVersion() > version })
	return m.records[:count], m.records[count:]
}

// listKeys returns the keys with prefix that were ever written.
func (m *ledgerModel) listKeys(prefix string) []string {
	start, _ := slices.BinarySearch(m.sortedKeys, prefix)
	end, _ := slices.BinarySearch(m.sortedKeys, prefix+"\xff")
	return m.sortedKeys[start:end]
}

// listWrites returns the writes of key through version.
func (m *ledgerModel) listWrites(key string, version int64) []item {
	items := m.writesByKey[key]
	return items[:sort.Search(len(items), func(index int) bool { return items[index].ID.getVersion() > version })]
}

func (m *ledgerModel) getItems(keys []string, version int64) (items []item) {
	for _, key := range keys {
		if writes := m.listWrites(key, version); len(writes) > 0 && !writes[len(writes)-1].Delete && !m.isExpired(writes[len(writes)-1], version) {
			items = append(items, writes[len(writes)-1])
		}
	}
	return items
}

func (s watchSelection) selectsKey(key string) bool {
	return slices.ContainsFunc(s.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) &&
		(s.Partition.Count == 0 || crc32.ChecksumIEEE([]byte(key))%s.Partition.Count == s.Partition.Index)
}

// listEvents returns what a watch of selection must deliver after afterVersion, through lastVersion.
func (m *ledgerModel) listEvents(selection watchSelection, afterVersion, lastVersion int64) (events []transaction) {
	_, later := m.splitRecords(afterVersion)
	for _, record := range later {
		if record.ID.getVersion() > lastVersion {
			break
		}
		if writes := slices.DeleteFunc(slices.Clone(record.Writes), func(change write) bool { return !selection.selectsKey(change.Key) }); len(writes) > 0 {
			events = append(events, transaction{ID: record.ID, Writes: writes})
		}
	}
	return events
}

// isScanCorrect compares the page of o with the keys from its start through its last key, or through the end if it has no more.
func (m *ledgerModel) isScanCorrect(o *operation) bool {
	actual, direction := o.Response.Items, 1
	if o.Scan.IsReverse {
		direction = -1
	}
	lastKey := o.Response.NextStartAfter
	if lastKey == "" && len(actual) > 0 {
		lastKey = actual[len(actual)-1].Key
	}
	if o.Response.HasMore && lastKey == "" {
		// A page of an earlier version may make no progress.
		return o.Mode == modeAsOf || o.Mode == modeAsOfTime
	}
	var keys []string
	for _, key := range m.listKeys(o.Keys[0]) {
		if (o.Scan.StartAfter == "" || direction*cmp.Compare(key, o.Scan.StartAfter) > 0) && (o.Scan.EndBefore == "" || direction*cmp.Compare(key, o.Scan.EndBefore) < 0) &&
			(!o.Response.HasMore || direction*cmp.Compare(key, lastKey) <= 0) {
			keys = append(keys, key)
		}
	}
	if o.Scan.IsReverse {
		slices.Reverse(keys)
	}
	expected := m.getItems(keys, o.Response.ReadAt.getVersion())
	if o.Scan.IsCountOnly {
		return len(actual) == 0 && o.Response.Count == len(expected)
	}
	return slices.EqualFunc(actual, expected, func(actualItem, expectedItem item) bool {
		if o.Scan.IsKeysOnly {
			expectedItem.Value = ""
		}
		return actualItem == expectedItem
	})
}

// checkReadContent compares an answered read with the state at its read_at.
func (m *ledgerModel) checkReadContent(results *ruleResults, o *operation) {
	version, actual := o.Response.ReadAt.getVersion(), o.Response.Items
	switch o.Kind {
	case kindScan:
		results.checkRule(ruleScanContent, m.isScanCorrect(o), o)
	case kindHistory:
		if o.Mode == modeAsOf {
			version = min(version, o.ID.getVersion()-1)
		}
		expected := m.listWrites(o.Keys[0], version)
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
