package engine

import (
	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/fingerprint"
)

// No failure of a fingerprint file is damage: the table has the same information. journal/decisions/330 has the figures.
const (
	// fingerprintFileBytesPerSecond loads the 8 GiB of a 200 GB store in half a minute, with a fifth of an SSD's bandwidth.
	fingerprintFileBytesPerSecond = 256 << 20
	// A smaller set is computed again within milliseconds, which is not worth a file.
	minSavedFingerprintBytes = 32 << 10
)

// saveFingerprints writes the missing fingerprint files of the current tables, and removes those of other tables.
func (e *Engine) saveFingerprints() {
	files := e.options.FingerprintFiles
	if files == nil {
		return
	}
	view := e.AcquireView()
	defer view.Release()
	isListed := make(map[uint64]bool, len(view.tables))
	for _, listed := range view.tables {
		isListed[listed.number] = true
	}
	files.RemoveExcessFiles(func(number uint64) bool { return isListed[number] })
	spareBytes := files.GetSpareBytes()
	for _, listed := range view.tables {
		set := listed.fingerprints.Load()
		// Only a hash tree makes a table's hash cover its rows.
		isEligible := set.GetSizeBytes() >= minSavedFingerprintBytes && listed.hashTree.root.BlockCount > 0
		if !isEligible || set.GetSizeBytes() > spareBytes || e.background.Err() != nil || !listed.hasUnsavedFingerprints.Swap(false) {
			continue
		}
		hash := listed.computeHash()
		if err := files.WriteSet(listed.number, hash[:], set); err != nil {
			e.options.Logger.Warn("cannot save fingerprints; the next start computes them from the table", "error", err)
			return
		}
		fileBytes, _ := files.GetFileBytes(listed.number)
		spareBytes -= fileBytes
		e.counters.savedFingerprintBytes.Add(uint64(fileBytes))
	}
}

// loadNextFingerprintFile reads the file of the newest table that has no fingerprints in memory, and
// reports whether there was one that fits into freeBytes.
func (e *Engine) loadNextFingerprintFile(view *View, freeBytes int64) bool {
	files := e.options.FingerprintFiles
	if files == nil {
		return false
	}
	for _, listed := range view.tables {
		// Lookups need the filter of a table before its fingerprints.
		if listed.fingerprints.Load() != nil || listed.tail.Load() == nil {
			continue
		}
		if fileBytes, exists := files.GetFileBytes(listed.number); !exists || fileBytes > freeBytes {
			continue
		}
		hash := listed.computeHash()
		set, err := files.ReadSet(listed.number, hash[:], e.throttleFingerprintRead)
		if err == nil {
			e.fingerprints.demand.AssumePrefixes(set.GetPrefixes())
			listed.fingerprints.Store(set)
			listed.missCount.Store(0)
			listed.missedKey.Store(nil)
		} else if e.background.Err() == nil {
			e.options.Logger.Info("discarded a fingerprint file that does not match its table", "error", err)
		}
		return true
	}
	return false
}

func newFingerprintFileLimiter() *rate.Limiter {
	return rate.NewLimiter(fingerprintFileBytesPerSecond, pacing.BurstBytes)
}

func (e *Engine) throttleFingerprintRead() error {
	if e.options.Deterministic {
		return nil
	}
	e.options.Governor.YieldToSyncs()
	return e.fingerprints.fileLimiter.WaitN(e.background, fingerprint.BufferBytes)
}
