package store

import (
	"bytes"
	"fmt"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// seeksPerCacheFill keeps most blocks that are read once out of the block cache,
// where each insertion locks a shard and evicts. Index blocks and popular rows
// enter soon. journal/32-block-cache-admission.md has the figures.
const seeksPerCacheFill = 16

// tableView is the database's tables at one flush point. It serves point
// lookups, for which pebble.DB.Get would open an iterator on every table that
// spans the key; here such a table costs one filter probe. See journal/13.
//
// It relies on what deltas contain: puts and deletes of single rows, with
// inline values. Tables are then never virtual, and the first write found is
// the newest.
type tableView struct {
	// runs holds each table of L0 and then each lower level, newest first. The
	// tables of a run are disjoint and in key order.
	runs [][]table
	// err is set if the view could not be built.
	err error
	// users is held shared by each lookup. It is locked, permanently, once the view is replaced.
	users     sync.RWMutex
	seekCount atomic.Uint64
}

// searchTables passes the tables that may hold rowKey to search, newest first, until it finds the row.
func (v *tableView) searchTables(rowKey []byte, search func(*table) (found bool, err error)) error {
	probe := newFilterProbe(xxhash.Sum64(rowKey))
	for _, run := range v.runs {
		index := sort.Search(len(run), func(index int) bool { return bytes.Compare(run[index].lastKey, rowKey) >= 0 })
		if index == len(run) || !run[index].filter.mayContain(&probe) || bytes.Compare(run[index].firstKey, rowKey) > 0 {
			continue
		}
		found, err := search(&run[index])
		if err != nil {
			return fmt.Errorf("read table %s: %w", run[index].path, err)
		}
		if found {
			return nil
		}
	}
	return v.err
}

func (v *tableView) seekTable(candidate *table, rowKey []byte) (value []byte, found bool, err error) {
	return seekRow(candidate.reader, rowKey, v.seekCount.Add(1)%seeksPerCacheFill == 0)
}

// getRow returns a copy of a row's value, or nil. No row has an empty value.
func (v *tableView) getRow(rowKey []byte) (value []byte, err error) {
	if err := v.searchTables(rowKey, func(candidate *table) (found bool, err error) {
		value, found, err = v.seekTable(candidate, rowKey)
		return found, err
	}); err != nil {
		return nil, err
	}
	return value, nil
}

func (v *tableView) releaseView() {
	v.users.RUnlock()
}
