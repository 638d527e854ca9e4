package archiver

import (
	"math"
	"time"
)

// The schedule that bounds the lag, in percent of Options.MaxLag. journal/decisions/119 derives it.
const (
	// incrementDuePercent is the lag at which an increment is due.
	incrementDuePercent = 15
	// urgentPercent is the lag at which uploads are no longer paced.
	urgentPercent = 30
	// windowPercent is the time in which the archive must be able to take the backlog that bulk writes cause.
	windowPercent = 35
	// The second member takes over after takeoverPercent without an advance of the archive, and each further one takeoverPercentPerRank later.
	takeoverPercent        = 35
	takeoverPercentPerRank = 12
	// slowTakeoverPercent is the lag at which the second member takes over although the archive advances.
	// Each further one does so slowTakeoverPercentPerRank later, and the last in time for its upload.
	slowTakeoverPercent        = 60
	slowTakeoverPercentPerRank = 8
	maxSlowTakeoverPercent     = 84
	// Beyond a lag of outagePercent, an early takeover cannot restore the bound, and would share a link that may be slow.
	outagePercent = 200
)

const (
	// initialWindowBytes of backlog are allowed without any evidence of the archive's throughput.
	initialWindowBytes = 32 << 20
	// windowFillTime is the time in which bulk writes may fill the rest of the window. It exceeds the time between two samples.
	windowFillTime = 250 * time.Millisecond
	// With a full window, bulk writes keep minBulkBytesPerSecond, or minBulkShare of the archive's throughput if that is more.
	minBulkBytesPerSecond = 4 << 20
	minBulkShare          = 0.25

	// A paced upload reads and then sends its bytes, so it needs over twice the rate at which the ledger grows.
	uploadRatePerGrowth     = 3
	minUploadBytesPerSecond = 32 << 20
)

// backlog describes the committed records that the archive lacks, at one instant.
type backlog struct {
	maxLag time.Duration
	// lag is the age of the oldest record, and stallTime the part of it since the archive last advanced.
	lag, stallTime time.Duration
	sizeBytes      int64
	// recentlyArchivedBytes were archived within windowPercent.
	recentlyArchivedBytes int64
}

func (a *Archiver) measureBacklog() backlog {
	return a.lag.measureBacklog(time.Now())
}

// GetBulkRate returns the rate of bulk writes at which Options.MaxLag holds. It is +Inf during an outage of the archive.
func (a *Archiver) GetBulkRate() float64 {
	return a.measureBacklog().getBulkRate()
}

// GetUploadRate is the pacing.NeedFunc of TransferChunk and TransferIncrement.
func (a *Archiver) GetUploadRate(growthBytesPerSecond float64) float64 {
	if current := a.measureBacklog(); current.lag > current.getDuration(urgentPercent) || current.isWindowNearlyFull() || a.uploadCount.Load() > 1 {
		return math.Inf(1)
	}
	return max(uploadRatePerGrowth*growthBytesPerSecond, minUploadBytesPerSecond)
}

func (b backlog) getDuration(percent int) time.Duration {
	return b.maxLag / 100 * time.Duration(percent)
}

// getWindowBytes returns the size to which bulk writes may raise the backlog. Like a congestion
// window, it grows with each advance until the archive's throughput limits it.
func (b backlog) getWindowBytes() int64 {
	return initialWindowBytes + b.recentlyArchivedBytes
}

func (b backlog) isWindowNearlyFull() bool {
	return b.sizeBytes >= b.getWindowBytes()/4*3
}

func (b backlog) getBulkRate() float64 {
	if b.stallTime > b.maxLag {
		return math.Inf(1)
	}
	throughput := float64(b.recentlyArchivedBytes) / b.getDuration(windowPercent).Seconds()
	return max(float64(b.getWindowBytes()-b.sizeBytes)/windowFillTime.Seconds(), minBulkShare*throughput, minBulkBytesPerSecond)
}

func (b backlog) isIncrementDue() bool {
	return b.lag > b.getDuration(incrementDuePercent) || b.isWindowNearlyFull()
}

// isTakeoverDue reports whether the member of a rank above 0 must upload. After an outage, it waits for
// standbyDelay, unless isUploaderIdle: an uploader that has stored all that it has is itself behind.
func (b backlog) isTakeoverDue(rank int, standbyDelay time.Duration, isUploaderIdle bool) bool {
	if b.lag > b.getDuration(outagePercent) {
		return b.stallTime > standbyDelay || isUploaderIdle
	}
	return b.stallTime > b.getDuration(takeoverPercent+(rank-1)*takeoverPercentPerRank) ||
		b.lag > b.getDuration(min(slowTakeoverPercent+(rank-1)*slowTakeoverPercentPerRank, maxSlowTakeoverPercent))
}
