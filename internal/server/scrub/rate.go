package scrub

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/server/volume"
)

const (
	// maxChunkScrubDuration bounds a pass over the local chunks that has half of the scrub's rate.
	maxChunkScrubDuration = 14 * 24 * time.Hour
	// A store that smallStoreBytesPerSecond reads within volume.MaxStorePassDuration is small. Its scrub never pauses.
	smallStoreBytesPerSecond = 8 << 20
	// largeStorePassDuration leaves time for passInterval and for pauses before the pass is overdue at maxStorePassAge.
	largeStorePassDuration = 20 * time.Hour
	maxStorePassAge        = 24 * time.Hour
	// The free space is low for the tables that a pass retains below the store's size over retentionSpaceDivisor.
	retentionSpaceDivisor = 4

	// A process that uses overloadCPUShare of its cores is overloaded.
	overloadCPUShare = 0.75
	// The pace of a large store follows the load every loadSampleInterval, and that of a small one only its size.
	loadSampleInterval = time.Second
	sizeSampleInterval = time.Minute
)

// paceInputs is what the rate of the scrub depends on.
type paceInputs struct {
	storeBytes, rowBytes, ledgerBytes uint64
	// activePassCount passes share the rate equally.
	activePassCount int32
	storePassAge    time.Duration
	// isBusy is set during a peer's rebuild or an overload.
	isBusy bool
	// isShortOfSpace is set if the disk may not hold the tables that the pass retains for a day.
	isShortOfSpace bool
}

func (p paceInputs) isStoreLarge() bool {
	return float64(max(p.storeBytes, p.rowBytes)) > smallStoreBytesPerSecond*volume.MaxStorePassDuration.Seconds()
}

// computePace returns the least rate of all passes together. An overdue pass does not pause, so no load can starve it.
func (p paceInputs) computePace() (bytesPerSecond float64, isPaused bool) {
	isOverdue := p.storePassAge >= maxStorePassAge
	storeRate := float64(p.storeBytes) / volume.MaxStorePassDuration.Seconds()
	if !p.isShortOfSpace && (!isOverdue || p.isBusy) {
		storeRate = min(storeRate, smallStoreBytesPerSecond)
	}
	// A pass reads the files, and then the rows.
	dailyRate := float64(max(p.activePassCount, 1)) * float64(p.storeBytes+p.rowBytes) / largeStorePassDuration.Seconds()
	return max(storeRate, dailyRate, 2*float64(p.ledgerBytes)/maxChunkScrubDuration.Seconds()), p.isStoreLarge() && p.isBusy && !isOverdue
}

// adjustScrubRate follows the sizes of the store and of the local ledger, and the node's load.
func (s *Scrubber) adjustScrubRate(ctx context.Context) {
	sampledAt, cpuTime := time.Now(), host.GetCPUTime()
	for interval := time.Duration(0); timing.SleepContext(ctx, interval); {
		committed := s.Current.Replica.GetStore()
		s.Disk.RecordStoreSize(committed.GetMetrics().DiskBytes, committed.GetPosition().KeyCount)
		inputs := paceInputs{
			storeBytes: s.Disk.StoreBytes.Load(), rowBytes: s.Disk.RowBytes.Load(),
			ledgerBytes:     uint64(s.Current.Replica.GetChunks().CountSealedChunks()) * uint64(s.Config.Genesis.ChunkSizeBytes),
			activePassCount: s.activePassCount.Load(), storePassAge: s.Progress.getAge(health.KindStore),
		}
		if interval = sizeSampleInterval; inputs.isStoreLarge() {
			interval = loadSampleInterval
			availableTime := time.Since(sampledAt).Seconds() * float64(host.GetBusyProcessorCount())
			inputs.isBusy = (host.GetCPUTime()-cpuTime).Seconds() > overloadCPUShare*availableTime || s.IsBusy != nil && s.IsBusy()
			if freeBytes, _, err := s.Disk.GetSpace(); err == nil && freeBytes < inputs.storeBytes/retentionSpaceDivisor {
				s.isShortOfSpace.Store(true)
			}
			inputs.isShortOfSpace = s.isShortOfSpace.Load() && s.Progress.getPosition().IsDigestNext
		}
		sampledAt, cpuTime = time.Now(), host.GetCPUTime()
		s.applyPace(inputs)
	}
}

func (s *Scrubber) applyPace(inputs paceInputs) {
	bytesPerSecond, isPaused := inputs.computePace()
	s.requiredBytesPerSecond.Store(int64(bytesPerSecond))
	s.Limiter.SetMaxRate(max(s.Config.ScrubBytesPerSecond, int64(bytesPerSecond)))
	s.isPaused.Store(isPaused)
}

// getRequiredScrubRate is the scrub's pacing.NeedFunc.
func (s *Scrubber) getRequiredScrubRate(float64) float64 {
	return float64(s.requiredBytesPerSecond.Load())
}

// waitWhilePaused also returns after CancelDigestPass, so that a paused pass releases its tables.
func (s *Scrubber) waitWhilePaused(ctx context.Context) {
	for count := s.cancellationCount.Load(); s.isPaused.Load() && count == s.cancellationCount.Load() && timing.SleepContext(ctx, loadSampleInterval); {
		continue
	}
}
