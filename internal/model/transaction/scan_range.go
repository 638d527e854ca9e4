package transaction

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// ScanRange selects the keys that begin with Prefix, and lie between StartAfter and EndBefore in the order of
// the scan. An empty one of these two is no bound. The empty prefix excludes the system keys.
// A page ends after Limit items, or with the item that reaches MaxBytes.
type ScanRange struct {
	Prefix     []byte
	StartAfter []byte
	EndBefore  []byte
	// IsReverse selects descending order.
	IsReverse bool
	Limit     int
	MaxBytes  int
	// Deleted rows count toward neither limit. A scan that skips them fails soon after MaxSkippedRows or Deadline, unless that is zero.
	// Each 256 bytes of a superseded value that the scan had to read count as one more row.
	MaxSkippedRows int
	Deadline       time.Time
	// PageEnd, unless zero, is the time after which a scan that skips rows ends its page at one of them, which is then Page.NextStartAfter.
	PageEnd time.Time
	// Cuts, unless nil, replace the store's for a scan as of another version. Page.DroppedAfter tells whether the store still had their keys.
	Cuts *ledger.Cuts
}

// ErrTooManySkippedRows ends a scan that exceeds its MaxSkippedRows.
var ErrTooManySkippedRows = errors.New("the scan skipped more than MaxSkippedRows rows")

// CompareKeys is bytes.Compare in the order of the scan.
func (s *ScanRange) CompareKeys(left, right []byte) int {
	if s.IsReverse {
		return bytes.Compare(right, left)
	}
	return bytes.Compare(left, right)
}

// IsAfterStart reports whether key follows StartAfter in the order of the scan.
func (s *ScanRange) IsAfterStart(key []byte) bool {
	return len(s.StartAfter) == 0 || s.CompareKeys(key, s.StartAfter) > 0
}

// ContainsKey reports whether the range selects key.
func (s *ScanRange) ContainsKey(key []byte) bool {
	return bytes.HasPrefix(key, s.Prefix) && (len(s.Prefix) > 0 || !IsSystemKey(key)) &&
		s.IsAfterStart(key) && (len(s.EndBefore) == 0 || s.CompareKeys(key, s.EndBefore) < 0)
}

// GetBounds returns the range in ascending order: the keys from low up to high, exclusive. An empty high is no bound.
func (s *ScanRange) GetBounds() (low, high string) {
	below, above := s.StartAfter, s.EndBefore
	if s.IsReverse {
		below, above = above, below
	}
	if low = string(s.Prefix); len(below) > 0 {
		low = max(low, string(below)+"\x00")
	}
	if high = computePrefixEnd(s.Prefix); len(above) > 0 && (high == "" || string(above) < high) {
		high = string(above)
	}
	return low, high
}

// computePrefixEnd returns the lowest key above those that a scan of prefix selects, or "" if there is none.
func computePrefixEnd(prefix []byte) string {
	if len(prefix) == 0 {
		return SystemKeyPrefix
	}
	for index, last := range slices.Backward(prefix) {
		if last != 0xff {
			return string(append(prefix[:index:index], last+1))
		}
	}
	return ""
}
