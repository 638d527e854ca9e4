package store

import (
	"fmt"
	"strings"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
)

// One call of ScanKeys passes about this much in the tables, and this many rows in each memtable.
const (
	maxKeyScanRows  = 16 << 10
	maxKeyScanBytes = 4 << 20
)

// ScanKeys returns, unordered and at one version, all keys that exist from start up to end, exclusive. start has the
// non-empty prefix. The range ends after the last UTF-8 key with prefix, or earlier: after about keyLimit keys, or after a
// bounded number of deleted ones. end is always above start, so repeated calls pass any number of deleted keys.
func (s *Store) ScanKeys(prefix, start string, keyLimit int) (keys []string, end string, err error) {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if err := s.checkUsable(); err != nil {
		return nil, "", err
	}
	merged, _ := s.openMergeIterator(scanWindow{prefix: prefix, start: start, keyCount: keyLimit})
	defer merged.view.Release()
	if end = prefix + transaction.SystemKeyPrefix; merged.lastKey != "" {
		end = min(end, merged.lastKey+"\x00")
	}
	// Each source may lower end. The newest write of a key decides, and the sources are read newest first.
	exists := map[string]bool{}
	for index := range merged.memory {
		cursor, keyCount, rowCount := &merged.memory[index], 0, 0
		for isValid := cursor.Seek(start); isValid && cursor.Key() < end; isValid = cursor.Next() {
			if rowCount++; keyCount >= keyLimit || rowCount > maxKeyScanRows {
				end = cursor.Key()
			} else if _, isDecided := exists[cursor.Key()]; !isDecided {
				if exists[cursor.Key()] = !cursor.writes.getEntry(cursor.Value()).Deleted; exists[cursor.Key()] {
					keyCount++
				}
			}
		}
	}
	disk := merged.view.NewIterator(engine.KeyRange{Start: appendRowKey(nil, keyspaceLive, start), End: appendRowKey(nil, keyspaceLive, end)})
	for row, rowCount, valueBytes := disk.GetRow(), 0, 0; row != nil; row = disk.GetRow() {
		if len(keys) >= keyLimit || rowCount >= maxKeyScanRows || valueBytes >= maxKeyScanBytes {
			end = string(row.Key[1:])
			break
		}
		if _, isDecided := exists[string(row.Key[1:])]; !isDecided && row.Value != nil {
			keys = append(keys, string(row.Key[1:]))
		}
		rowCount, valueBytes = rowCount+1, valueBytes+len(row.Value)
		disk.Advance()
	}
	if err := disk.Close(); err != nil {
		return nil, "", fmt.Errorf("scan the keys with prefix %.64q: %w", prefix, s.database.CheckError(err))
	}
	for key, hasValue := range exists {
		if hasValue && key < end {
			// A memtable's key would retain its whole buffer.
			keys = append(keys, strings.Clone(key))
		}
	}
	return keys, strings.Clone(end), nil
}
