package scrub

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/server/volume"
)

// maxChunkScrubDuration bounds a pass over the local chunks that has half of the scrub's rate.
const maxChunkScrubDuration = 14 * 24 * time.Hour

func getScrubRate(configuredBytesPerSecond int64, storeBytes uint64, ledgerBytes int64) rate.Limit {
	return rate.Limit(max(float64(configuredBytesPerSecond), float64(storeBytes)/volume.MaxStorePassDuration.Seconds(), 2*float64(ledgerBytes)/maxChunkScrubDuration.Seconds()))
}

// adjustScrubRate follows the sizes of the store and of the local ledger.
func (s *Scrubber) adjustScrubRate(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = timing.SleepContext(ctx, time.Minute) {
		ledgerBytes := int64(s.Current.Replica.GetChunks().CountSealedChunks()) * s.Config.Genesis.ChunkSizeBytes
		s.Disk.StoreBytes.Store(s.Current.Replica.GetStore().GetMetrics().DiskBytes)
		s.localLedgerBytes.Store(ledgerBytes)
		s.Limiter.SetMaxRate(int64(getScrubRate(s.Config.ScrubBytesPerSecond, s.Disk.StoreBytes.Load(), ledgerBytes)))
	}
}

// getRequiredScrubRate is the scrub's pacing.NeedFunc.
func (s *Scrubber) getRequiredScrubRate(float64) float64 {
	return float64(getScrubRate(0, s.Disk.StoreBytes.Load(), s.localLedgerBytes.Load()))
}
