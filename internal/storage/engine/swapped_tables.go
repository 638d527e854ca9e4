package engine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// maxSwapCandidateCount bounds the hashes that findSwappedTables computes, each of which covers every table.
const maxSwapCandidateCount = 4096

// describeHashMismatch returns the error for open tables that differ from listed.tablesHash.
// Two swapped tables are no manifest mismatch, since the hash then proves that no table was rewritten.
func (e *Engine) describeHashMismatch(listed layout) error {
	if first, second := listed.findSwappedTables(); first != nil {
		return &swappedTablesError{first.path, second.path}
	}
	return fmt.Errorf("%w: a table in %s %s", ErrDamaged, e.directory, manifestMismatchText)
}

// swappedTablesError names two tables whose exchange gives the manifest's hash.
type swappedTablesError struct {
	firstPath, secondPath string
}

func (e *swappedTablesError) Error() string {
	return fmt.Sprintf("%v: tables %s and %s have each other's name", ErrDamaged, e.firstPath, e.secondPath)
}

func (e *swappedTablesError) Unwrap() error { return ErrDamaged }

// restoreTableNames undoes swap. A crash or an error between the renames leaves a missing table, which is ordinary damage.
func (e *Engine) restoreTableNames(swap *swappedTablesError) error {
	fs, temporaryPath := e.options.FS, swap.firstPath+".tmp"
	for _, paths := range [][2]string{{swap.firstPath, temporaryPath}, {swap.secondPath, swap.firstPath}, {temporaryPath, swap.secondPath}} {
		if err := fs.Rename(paths[0], paths[1]); err != nil {
			return errors.Join(swap, err)
		}
	}
	e.options.Logger.Warn("restored the names of two swapped tables", "first_path", swap.firstPath, "second_path", swap.secondPath)
	return nil
}

// findSwappedTables returns two tables whose exchange gives l.tablesHash, or nil. The tables must be open.
// Key ranges only select the candidates. An odd hash, which omits the hash trees, never matches.
func (l *layout) findSwappedTables() (first, second *table) {
	keysByTable := map[*table]KeyRange{}
	for _, part := range slices.Concat(l.listRuns()...) {
		keysByTable[part.table] = part.KeyRange
	}
	tables := l.listTables()
	listedKeys, fileKeys := make([]KeyRange, len(tables)), make([]KeyRange, len(tables))
	for index, listed := range tables {
		listedKeys[index] = keysByTable[listed]
		// After an error the range stays unbounded, which excludes no candidate.
		if bounds, err := listed.readBounds(); err == nil {
			fileKeys[index] = bounds
		}
	}
	files, candidateCount := slices.Clone(tables), 0
	for i := range tables {
		for j := range i {
			if !fileKeys[i].containsRange(listedKeys[j]) || !fileKeys[j].containsRange(listedKeys[i]) {
				continue
			}
			if candidateCount++; candidateCount > maxSwapCandidateCount {
				return nil, nil
			}
			files[i], files[j] = tables[j], tables[i]
			if hashTableFiles(tables, files) == l.tablesHash {
				return tables[i], tables[j]
			}
			files[i], files[j] = tables[i], tables[j]
		}
	}
	return nil, nil
}

// containsRange needs an inner range whose End is not empty.
func (k KeyRange) containsRange(inner KeyRange) bool {
	return bytes.Compare(k.Start, inner.Start) <= 0 && (len(k.End) == 0 || bytes.Compare(inner.End, k.End) <= 0)
}
