package liverows

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/ledger"
)

// To a scan, a put that a cut has removed is a delete. A scan as of another version brings the cuts of that version.

// selectCuts sets m.cuts for scan, and returns Page.DroppedAfter.
func (m *mergeIterator) selectCuts(scan *transaction.ScanRange) (droppedAfter ledger.Version) {
	if len(m.state.Cuts) == 0 && (scan.Cuts == nil || len(*scan.Cuts) == 0) {
		return 0
	}
	if m.cuts = m.state.Cuts.SelectOverlapping(string(scan.Prefix)); scan.Cuts == nil {
		return 0
	}
	own := m.cuts
	m.cuts = slices.Clone(*scan.Cuts)
	if slices.ContainsFunc(m.cuts, func(cut ledger.Cut) bool { return cut.Through > own.GetCut(cut.Prefix).Through }) {
		m.recordRanges = nil
	}
	for _, cut := range own {
		through := scan.Cuts.GetCut(cut.Prefix).Through
		if through < cut.Through {
			m.knownRanges = newEmptyRangeSet()
		}
		// A compaction that drops a row uncovers the older rows of its key, so none at or below this version can be trusted.
		if dropped := min(cut.Dropped, m.state.Horizon); dropped > through {
			m.cuts = append(m.cuts, ledger.Cut{Prefix: cut.Prefix, Through: dropped})
			if after := max(through, cut.Since); droppedAfter == 0 || after < droppedAfter {
				droppedAfter = after
			}
		}
	}
	return droppedAfter
}

// isRowExpired takes the key of the current row, which is a put. It reads a large value only under a cut.
func (m *mergeIterator) isRowExpired(key string) (bool, error) {
	expired := m.cuts.GetExpiredVersion(memtable.AliasBytes(key))
	if expired == 0 {
		return false, nil
	} else if m.source != nil {
		return m.source.writes.GetEntry(m.source.Value()).ID.Version <= expired, nil
	}
	row := m.disk.GetRow()
	if row == nil {
		return false, m.disk.GetError()
	}
	entry, err := DecodeEntry(row.Value)
	return entry.ID.Version <= expired, engine.MarkDamage(err)
}
