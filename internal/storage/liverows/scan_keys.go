package liverows

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/ledger"
)

// One call of ScanKeys passes about this much in the tables, and returns about this many keys from the memtables at most.
const (
	maxKeyScanRows  = 16 << 10
	maxKeyScanBytes = 4 << 20
)

// keyScan collects the keys from start up to end. Each source may lower end.
type keyScan struct {
	start, end string
	keyLimit   int
	cuts       ledger.Cuts
	storedKeys []transaction.KeyVersion
	// versions has the keys that the memtables write, with the version of the last write, or 0 unless the key exists.
	versions map[string]ledger.Version
}

// ScanKeys returns, unordered and at one version, all keys that exist from start up to end, exclusive. start has the
// non-empty prefix. The range ends after the last UTF-8 key with prefix, or earlier: after about keyLimit keys, or after a
// bounded number of deleted ones. end is always above start, so repeated calls pass any number of deleted keys.
func (s *Scanner) ScanKeys(prefix, start string, keyLimit int) (keys []transaction.KeyVersion, end string, err error) {
	scan := keyScan{start: start, end: prefix + transaction.SystemKeyPrefix, keyLimit: keyLimit, versions: map[string]ledger.Version{}}
	if keyLimit > memtable.ScanIndexStep {
		// A window of this size would index whole memtables under s.mutex, which takes a new leader over 100 ms. One pass takes a few.
		state, view := s.source.AcquireState()
		defer view.Release()
		scan.cuts = state.Cuts.SelectOverlapping(prefix)
		err = scan.readTables(view)
		scan.filterMemtables(state)
	} else {
		merged, _ := s.openMergeIterator(memtable.ScanWindow{Prefix: prefix, Start: start, KeyCount: keyLimit})
		defer merged.view.Release()
		scan.cuts = merged.state.Cuts.SelectOverlapping(prefix)
		scan.seekMemtables(&merged)
		err = scan.readTables(merged.view)
	}
	if err != nil {
		return nil, "", err
	}
	keys = slices.DeleteFunc(scan.storedKeys, func(stored transaction.KeyVersion) bool {
		_, isWritten := scan.versions[stored.Key]
		return isWritten || stored.Key >= scan.end
	})
	for key, version := range scan.versions {
		if version != 0 && key < scan.end {
			// A memtable's key would retain its whole buffer.
			keys = append(keys, transaction.KeyVersion{Key: strings.Clone(key), Version: version})
		}
	}
	return keys, strings.Clone(scan.end), nil
}

// getLiveVersion returns 0 unless entry makes key exist.
func (k *keyScan) getLiveVersion(key []byte, entry transaction.Entry) ledger.Version {
	if !entry.Deleted && !k.cuts.IsExpired(key, entry.ID.Version) {
		return entry.ID.Version
	}
	return 0
}

func (k *keyScan) readTables(view *engine.View) error {
	rows := view.NewIterator(engine.KeyRange{Start: encodeRowKey(k.start), End: encodeRowKey(k.end)})
	for row, rowCount, valueBytes := rows.GetRow(), 0, 0; row != nil; row = rows.GetRow() {
		if len(k.storedKeys) >= k.keyLimit || rowCount >= maxKeyScanRows || valueBytes >= maxKeyScanBytes {
			k.end = string(row.Key[1:])
			break
		}
		if row.Value != nil {
			if entry, err := DecodeEntry(row.Value); err != nil {
				return errors.Join(engine.MarkDamage(err), rows.Close())
			} else if version := k.getLiveVersion(row.Key[1:], entry); version != 0 {
				k.storedKeys = append(k.storedKeys, transaction.KeyVersion{Key: string(row.Key[1:]), Version: version})
			}
		}
		rowCount, valueBytes = rowCount+1, valueBytes+len(row.Value)
		rows.Advance()
	}
	return rows.Close()
}

// filterMemtables passes every write, oldest first.
func (k *keyScan) filterMemtables(state *State) {
	for index := range slices.Backward(state.Tables) {
		writes := state.GetWrites(index)
		for writeIndex := range writes.GetCount() {
			if key := writes.GetKey(writeIndex); k.start <= key && key < k.end {
				k.versions[key] = k.getLiveVersion(memtable.AliasBytes(key), writes.GetEntry(writeIndex))
			}
		}
	}
	if len(k.versions) > maxKeyScanRows {
		k.end = slices.Sorted(maps.Keys(k.versions))[maxKeyScanRows]
	}
}

// seekMemtables reads the ordered indexes of the memtables, newest first.
func (k *keyScan) seekMemtables(merged *mergeIterator) {
	if merged.lastKey != "" {
		k.end = min(k.end, merged.lastKey+"\x00")
	}
	for index := range merged.memory {
		cursor, keyCount, rowCount := &merged.memory[index], 0, 0
		for isValid := cursor.Seek(k.start); isValid && cursor.Key() < k.end; isValid = cursor.Next() {
			if rowCount++; keyCount >= k.keyLimit || rowCount > maxKeyScanRows {
				k.end = cursor.Key()
			} else if _, isDecided := k.versions[cursor.Key()]; !isDecided {
				if k.versions[cursor.Key()] = k.getLiveVersion(memtable.AliasBytes(cursor.Key()), cursor.writes.GetEntry(cursor.Value())); k.versions[cursor.Key()] != 0 {
					keyCount++
				}
			}
		}
	}
}
