package engine

import (
	"bytes"
	"cmp"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/keyedhash"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/fingerprint"
)

// A table gets its fingerprints from its writer. After a restart it gets them from its fingerprint file.
// One that has no such file, or that lacks a prefix, is read once in the background after enough lookups have needed it.
const (
	// A table without fingerprints is read after one lookup per this many pages. One with
	// some is read again only when lookups have read as many pages as it has.
	pagesPerFirstMiss = 64
	// That read relieves the disk, so it may take as long there as the lookups that it will save, whatever
	// else waits: loadedBytesPerMiss for each. It also gets the spare bandwidth, all within these bounds.
	loadedBytesPerMiss                                         = 4 * pageBytes
	minFingerprintBytesPerSecond, maxFingerprintBytesPerSecond = 16 << 20, 128 << 20

	fingerprintRequestInterval = 100 * time.Millisecond
)

// fingerprintState is shared by an Engine and its views.
type fingerprintState struct {
	key         *keyedhash.Key
	fileLimiter *rate.Limiter
	demand      fingerprint.Demand
	// budgetBytes is the memory that the tails leave.
	budgetBytes atomic.Int64
	// missCount counts the lookups that no fingerprints covered since missCountResetAt, which the loader owns.
	missCount        atomic.Int64
	missCountResetAt time.Time
	// requests has an element if a table may have reached its getMissLimit, or if the fingerprint files may be out of date.
	requests chan struct{}
}

// getPrefixes returns the rows for which a new table should have fingerprints.
func (s *fingerprintState) getPrefixes() fingerprint.Prefixes {
	if s.budgetBytes.Load() <= 0 {
		return nil
	}
	return s.demand.GetPrefixes()
}

func (t *table) getMissLimit() int64 {
	if t.fingerprints.Load() == nil {
		return t.tailOffset/(pagesPerFirstMiss*pageBytes) + 1
	}
	return t.tailOffset/pageBytes + 1
}

// confirmRow returns the value of key in listed if that has payload. It returns nil if not, or if only a data block can tell.
func (s *fingerprintState) confirmRow(listed *table, key, payload []byte) []byte {
	if !fingerprint.IsEligible(payload) {
		return nil
	}
	s.demand.RecordKey(key)
	set := listed.fingerprints.Load()
	value := set.ConfirmRow(key, payload)
	if value != nil || set.GetPrefixes().CoversKey(key) {
		return value
	}
	if s.missCount.Add(1); listed.missCount.Add(1) >= listed.getMissLimit() {
		listed.missedKey.Store(new(string(key)))
		s.requestUpdate()
	}
	return nil
}

func (s *fingerprintState) requestUpdate() {
	select {
	case s.requests <- struct{}{}:
	default:
	}
}

// chooseLoadRate returns bytes per second, and starts a new interval of missCount.
func (s *fingerprintState) chooseLoadRate(spareBytesPerSecond float64) float64 {
	missesPerSecond := float64(s.missCount.Swap(0)) / max(time.Since(s.missCountResetAt), time.Millisecond).Seconds()
	s.missCountResetAt = time.Now()
	return min(max(spareBytesPerSecond+missesPerSecond*loadedBytesPerMiss, minFingerprintBytesPerSecond), maxFingerprintBytesPerSecond)
}

// balanceFingerprints keeps those of the newest tables, up to budgetBytes. The caller holds e.tailMutex.
func (e *Engine) balanceFingerprints(view *View, budgetBytes int64) {
	e.fingerprints.budgetBytes.Store(budgetBytes)
	view.dropConsumedFingerprints()
	for _, listed := range view.tables {
		if sizeBytes := listed.fingerprints.Load().GetSizeBytes(); sizeBytes <= budgetBytes {
			budgetBytes -= sizeBytes
		} else {
			listed.fingerprints.Store(nil)
		}
	}
}

// dropConsumedFingerprints frees those of the keys that steps have taken from the first tier. Its tables stay
// until a whole sweep has passed, whereas those of other tiers have narrow key ranges. An older view then reads such a row.
func (v *View) dropConsumedFingerprints() {
	for _, complete := range v.layout.tiers[0].runs {
		for _, part := range complete.spans {
			whole := part.table.fingerprints.Load()
			part.table.fingerprints.CompareAndSwap(whole, whole.SelectRanges(func(firstKey, lastKey []byte) bool {
				remaining := complete.spans.skipBefore(firstKey)
				return len(remaining) > 0 && bytes.Compare(remaining[0].Start, lastKey) <= 0
			}))
		}
	}
}

// serveFingerprintRequests returns at Close.
func (e *Engine) serveFingerprintRequests() {
	for e.waitForTailGate(); e.background.Err() == nil; {
		select {
		case <-e.fingerprints.requests:
			e.updateFingerprints()
			// Lookups repeat the request for as long as a table does not fit.
			timing.SleepContext(e.background, fingerprintRequestInterval)
		case <-e.background.Done():
		}
	}
}

// updateFingerprints saves between the loads, which take minutes if a large store has no fingerprint files.
func (e *Engine) updateFingerprints() {
	for e.saveFingerprints(); e.background.Err() == nil && e.loadNextFingerprints(); {
		e.saveFingerprints()
	}
}

// loadNextFingerprints loads the newest fingerprint file that is needed and fits, or else reads the
// newest table that lookups have requested and that fits. It reports whether there was either.
func (e *Engine) loadNextFingerprints() bool {
	view := e.AcquireView()
	defer view.Release()
	freeBytes := e.reserveMemory(view)
	for _, listed := range view.tables {
		freeBytes -= listed.getMemoryBytes()
	}
	if e.loadNextFingerprintFile(view, freeBytes) {
		return true
	}
	prefixes := e.fingerprints.getPrefixes()
	for _, listed := range view.tables {
		key := listed.missedKey.Swap(nil)
		if key == nil || !prefixes.CoversKey([]byte(*key)) || listed.size.rowCount*fingerprint.EstimatedRowBytes > freeBytes {
			continue
		}
		set, err := e.readFingerprints(listed, prefixes)
		if listed.missCount.Store(0); err != nil {
			_ = e.CheckError(err) // Lookups work without fingerprints, so only damage is recorded.
			return false
		}
		listed.fingerprints.Store(set)
		listed.hasUnsavedFingerprints.Store(true)
		listed.missedKey.Store(nil)
		return true
	}
	return false
}

func (e *Engine) readFingerprints(listed *table, prefixes fingerprint.Prefixes) (*fingerprint.Set, error) {
	bytesPerSecond := e.fingerprints.chooseLoadRate(e.options.Governor.GetSpareRate())
	limiter, builder := rate.NewLimiter(rate.Limit(bytesPerSecond), pacing.BurstBytes), fingerprint.NewBuilder(e.fingerprints.key, prefixes)
	bounds, err := listed.readBounds()
	if err != nil {
		return nil, listed.describeError(err)
	}
	rows, pacedBytes := newIterator(finalRead{&e.counters.scans}, []spanList{{{listed, bounds}}}, KeyRange{}), int64(0)
	for row := rows.GetRow(); row != nil && err == nil; row = rows.GetRow() {
		builder.AddRow(row.Key, row.Value)
		for rows.Advance(); err == nil && !e.options.Deterministic && rows.consumed.rowBytes-pacedBytes >= pacingUnitBytes; pacedBytes += pacingUnitBytes {
			err = limiter.WaitN(e.background, pacingUnitBytes)
			e.options.Governor.YieldToSyncs()
		}
	}
	return builder.BuildSet(), cmp.Or(rows.Close(), err)
}
