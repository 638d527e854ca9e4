package liverows

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/ledger"
)

// Costs count small rows; see engine.Iterator.GetPassedCost.
const (
	// SeekCost is about the cost of a seek in every run. A scan passes that much before it looks for an emptyRange.
	SeekCost = 64
	// MinEmptyRangeCost is the cost of adjacent deleted rows from which a scan records an emptyRange.
	MinEmptyRangeCost = 2 * SeekCost
	// A scan records its ranges at this interval too, since they are discarded once a flush has overtaken it.
	costPerRecording = 1 << 16
	costPerClockRead = 1024
)

// errWindowExhausted reports that deletes left too few keys in a memtable.ScanWindow to fill the page.
var errWindowExhausted = errors.New("scan window is exhausted")

// errPageEnded comes with the last key that the scan has passed.
var errPageEnded = errors.New("the scan has reached its PageEnd")

type memtableCursor struct {
	btree.MapIter[string, uint32]
	writes  *memtable.WriteList
	isValid bool
}

// mergeIterator yields the existing keys from start up to end.
type mergeIterator struct {
	// end is exclusive, and no bound if it is empty.
	start, end string
	isReverse  bool
	// lastKey, unless empty, is the highest key that every cursor covers.
	lastKey string
	memory  []memtableCursor // newest first
	state   *State
	view    *engine.View
	// cuts hide puts, and are empty unless some overlap the scan.
	cuts ledger.Cuts
	// disk is nil until seekRange.
	disk   *engine.Iterator
	copies memtable.Arena

	// source has the newest write of the current key, unless it is nil and the disk has that.
	source *memtableCursor
	// memoryRowCount is the number of the memtables' rows that m has passed, and skippedCost the cost of all deleted rows.
	memoryRowCount, skippedCost int

	// knownRanges are empty at the iterator's version, as are foundRanges, which it has not yet passed to recordRanges.
	knownRanges  emptyRangeSet
	foundRanges  []emptyRange
	recordRanges func([]emptyRange)
	// costDivisor lowers SeekCost and MinEmptyRangeCost in tests.
	costDivisor int
}

// seekRange moves to the first row of scan.
func (m *mergeIterator) seekRange(scan *transaction.ScanRange) {
	m.start, m.end = scan.GetBounds()
	m.isReverse, m.disk = scan.IsReverse, m.view.NewScanIterator(encodeRowRange(m.start, m.end), scan.IsReverse)
	m.seekMemory()
}

// encodeRowRange takes the results of transaction.ScanRange.GetBounds.
func encodeRowRange(start, end string) engine.KeyRange {
	if end == "" {
		return engine.KeyRange{Start: encodeRowKey(start), End: []byte{Keyspace + 1}}
	}
	return engine.KeyRange{Start: encodeRowKey(start), End: encodeRowKey(end)}
}

func (m *mergeIterator) seekMemory() {
	for index := range m.memory {
		switch cursor := &m.memory[index]; {
		case !m.isReverse:
			cursor.isValid = cursor.Seek(m.start)
		case m.end != "" && cursor.Seek(m.end):
			cursor.isValid = cursor.Prev()
		default:
			cursor.isValid = cursor.Last()
		}
	}
}

// skipRange moves past an empty range that holds the last row.
func (m *mergeIterator) skipRange(skipped emptyRange) {
	if m.isReverse {
		m.end = skipped.start
		m.disk.SkipTo(encodeRowKey(m.end))
	} else {
		m.start = skipped.end
		m.disk.SkipTo(encodeRowKey(m.start))
	}
	m.seekMemory()
}

func (m *mergeIterator) containsKey(key string) bool {
	return m.start <= key && (m.end == "" || key < m.end)
}

// precedesKey reports whether left comes before right in the order of the scan.
func (m *mergeIterator) precedesKey(left, right string) bool {
	if m.isReverse {
		return left > right
	}
	return left < right
}

// peekRow returns the key of the current row, which is empty at the end and valid until m moves.
func (m *mergeIterator) peekRow() (key string, isDeleted bool, err error) {
	m.source = nil
	for index := range m.memory {
		if cursor := &m.memory[index]; cursor.isValid && m.containsKey(cursor.Key()) && (m.source == nil || m.precedesKey(cursor.Key(), key)) {
			m.source, key = cursor, cursor.Key()
		}
	}
	if diskKey, isDelete := m.disk.PeekKey(); diskKey != nil && (m.source == nil || m.precedesKey(memtable.AliasString(diskKey[1:]), key)) {
		m.source, key, isDeleted = nil, memtable.AliasString(diskKey[1:]), isDelete
	} else if m.source != nil {
		isDeleted = m.source.writes.IsDelete(m.source.Value())
	}
	if err = m.disk.GetError(); err == nil && m.lastKey != "" && (key == "" || key > m.lastKey) {
		err = errWindowExhausted
	}
	if len(m.cuts) > 0 && err == nil && !isDeleted {
		isDeleted, err = m.isRowExpired(key)
	}
	return key, isDeleted, err
}

// passRow moves past the key that peekRow has returned.
func (m *mergeIterator) passRow() {
	if m.source == nil {
		m.disk.Advance()
		return
	}
	key := m.source.Key()
	for index := range m.memory {
		if cursor := &m.memory[index]; cursor.isValid && cursor.Key() == key {
			cursor.isValid = m.isReverse && cursor.Prev() || !m.isReverse && cursor.Next()
			m.memoryRowCount++
		}
	}
	if diskKey, _ := m.disk.PeekKey(); diskKey != nil && string(diskKey[1:]) == key {
		m.disk.Advance()
	}
}

func (m *mergeIterator) getPassedCost() int {
	return m.memoryRowCount + m.disk.GetPassedCost()
}

// findKey is peekRow for the next key that exists.
func (m *mergeIterator) findKey(scan *transaction.ScanRange) (string, error) {
	key, isDeleted, err := m.peekRow()
	if err != nil || !isDeleted {
		return key, err
	}
	// The range does not reach to the existing keys beside it, so that keys which are appended later do not split it.
	passed, deletedKey := newKeyRange(key), []byte(nil)
	var rangeCost, costSinceLookup int
	for err == nil && isDeleted {
		deletedKey = append(deletedKey[:0], key...)
		previousCost := m.getPassedCost()
		m.passRow()
		cost := m.getPassedCost() - previousCost
		if costSinceLookup += cost; costSinceLookup*m.costDivisor >= SeekCost {
			costSinceLookup = 0
			if known, found := m.knownRanges.findRange(memtable.AliasString(deletedKey)); found {
				m.skipRange(known)
				passed, cost = passed.extendTo(known), cost+SeekCost
			}
		}
		if rangeCost += cost; crossesMultiple(m.skippedCost, cost, costPerRecording) {
			m.foundRanges = append(m.foundRanges, passed.extendTo(newKeyRange(memtable.AliasString(deletedKey))))
			m.recordFoundRanges()
		}
		m.skippedCost += cost
		if key, isDeleted, err = m.peekRow(); err == nil && key != "" {
			err = m.checkSkipLimits(scan, cost)
		}
	}
	if rangeCost*m.costDivisor >= MinEmptyRangeCost {
		m.foundRanges = append(m.foundRanges, passed.extendTo(newKeyRange(memtable.AliasString(deletedKey))))
	}
	if errors.Is(err, errPageEnded) {
		return memtable.AliasString(deletedKey), err
	}
	return key, err
}

func crossesMultiple(total, addend, interval int) bool {
	return (total+addend)/interval != total/interval
}

// checkSkipLimits follows the addition of cost to skippedCost.
func (m *mergeIterator) checkSkipLimits(scan *transaction.ScanRange, cost int) error {
	switch {
	case scan.MaxSkippedRows > 0 && m.skippedCost > scan.MaxSkippedRows:
		return transaction.ErrTooManySkippedRows
	case !crossesMultiple(m.skippedCost-cost, cost, costPerClockRead):
	case !scan.PageEnd.IsZero() && !time.Now().Before(scan.PageEnd):
		return errPageEnded
	case !scan.Deadline.IsZero() && time.Now().After(scan.Deadline):
		return cluster.ErrTimeout
	}
	return nil
}

func (m *mergeIterator) recordFoundRanges() {
	if len(m.foundRanges) > 0 && m.recordRanges != nil {
		m.recordRanges(m.foundRanges)
	}
	m.foundRanges = m.foundRanges[:0]
}

// readItem returns the key that findKey has returned, and moves past it. The result does not alias the disk iterator.
func (m *mergeIterator) readItem() (item transaction.Item, err error) {
	var entry transaction.Entry
	if m.source != nil {
		item.Key, entry = m.copies.CloneBytes(memtable.AliasBytes(m.source.Key())), m.source.writes.GetEntry(m.source.Value())
	} else if row := m.disk.GetRow(); row == nil {
		return item, m.disk.GetError()
	} else {
		item.Key = m.copies.CloneBytes(row.Key[1:])
		entry, err = DecodeEntry(m.copies.CloneBytes(row.Value))
	}
	m.passRow()
	item.Value, item.ID = entry.Value, entry.ID
	return item, engine.MarkDamage(err)
}

// closeIterator returns err, or else the error of the disk iterator. The retry of an interrupted scan skips the ranges that it records.
func (m *mergeIterator) closeIterator(err error) error {
	diskErr := m.disk.Close()
	if diskErr == nil {
		m.recordFoundRanges()
	}
	return cmp.Or(err, diskErr)
}

func (m *mergeIterator) fillPage(page *transaction.Page, scan transaction.ScanRange) error {
	for pageBytes := 0; ; {
		key, err := m.findKey(&scan)
		if errors.Is(err, errPageEnded) {
			page.HasMore, page.NextStartAfter = true, []byte(key)
			return nil
		}
		if err != nil || key == "" {
			return err
		}
		if len(page.Items) >= scan.Limit || len(page.Items) > 0 && pageBytes >= scan.MaxBytes {
			page.HasMore = true
			return nil
		}
		item, err := m.readItem()
		if err != nil {
			return err
		}
		if count := len(page.Items); count == cap(page.Items) {
			// append alone would allocate five times the result.
			page.Items = slices.Grow(page.Items, min(3*count, scan.Limit-count))
		}
		page.Items = append(page.Items, item)
		pageBytes += len(item.Key) + len(item.Value)
	}
}

// readPage returns the items of scan without a version, and closes m.
func (m *mergeIterator) readPage(scan transaction.ScanRange) (page transaction.Page, err error) {
	page.DroppedAfter = m.selectCuts(&scan)
	m.seekRange(&scan)
	err = m.closeIterator(m.fillPage(&page, scan))
	return page, err
}
