// Package pacing gives background reads the rate that they need, and beyond that
// only the disk bandwidth that commits do not miss. journal/decisions/81 has the measurements.
package pacing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// BurstBytes lets a transfer recover the time that a timer overslept.
	BurstBytes = 1 << 20

	windowDuration = 100 * time.Millisecond
	// A window with fewer syncs has too few commits to delay.
	minBusySyncCount = 4
	// A window is slow if its mean sync exceeds twice the disk's fastest by toleratedDelay.
	toleratedDelay = time.Millisecond
	// The fastest sync is forgotten by this fraction per window, since a disk can become slower.
	baselineDecay = 0.002

	minSpareBytesPerSecond = 4 << 20
	maxSpareBytesPerSecond = 1 << 30
	// spareStepBytesPerSecond is added after each busy window that is not slow.
	spareStepBytesPerSecond = 256 << 10
	// growthHorizon is the time over which the ledger's growth is averaged.
	growthHorizon = 5 * time.Second
)

// Governor estimates the spare bandwidth of one node's disk from the duration of its WAL
// syncs, by additive increase and multiplicative decrease. It is safe for concurrent use.
type Governor struct {
	getLedgerBytes func() float64

	mutex                                     sync.Mutex
	windowStart                               time.Time
	syncCount                                 int
	syncDuration, fastestSync                 time.Duration
	ledgerBytes                               float64
	spareBytesPerSecond, growthBytesPerSecond float64
	congestion                                congestionDetector
}

// NewGovernor takes a counter of the bytes that the process has appended to the ledger.
func NewGovernor(getLedgerBytes func() float64) *Governor {
	return &Governor{getLedgerBytes: getLedgerBytes, windowStart: time.Now(), spareBytesPerSecond: minSpareBytesPerSecond}
}

// RecordSync counts one sync of the WAL.
func (g *Governor) RecordSync(duration time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.advanceWindow()
	g.syncCount, g.syncDuration = g.syncCount+1, g.syncDuration+duration
	g.congestion.recordSync(duration)
	if g.fastestSync == 0 || duration < g.fastestSync {
		g.fastestSync = duration
	}
}

// GetRates returns the rate that each task may add to its need, and the ledger's growth, in bytes per second.
func (g *Governor) GetRates() (spare, growth float64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.advanceWindow()
	return g.spareBytesPerSecond, g.growthBytesPerSecond
}

// GetSpareRate returns the first result of GetRates. A nil Governor returns the highest rate.
func (g *Governor) GetSpareRate() float64 {
	if g == nil {
		return maxSpareBytesPerSecond
	}
	spare, _ := g.GetRates()
	return spare
}

func (g *Governor) advanceWindow() {
	elapsed := time.Since(g.windowStart)
	if elapsed < windowDuration {
		return
	}
	spare := g.spareBytesPerSecond
	switch {
	case g.syncCount < minBusySyncCount && g.syncDuration < elapsed/2:
		spare *= 1 + float64(elapsed/windowDuration)
	case g.syncDuration/time.Duration(g.syncCount) > 2*g.fastestSync+toleratedDelay:
		spare /= 2
	default:
		spare += spareStepBytesPerSecond
	}
	g.spareBytesPerSecond = min(max(spare, minSpareBytesPerSecond), maxSpareBytesPerSecond)

	ledgerBytes := g.getLedgerBytes()
	weight := min(elapsed.Seconds()/growthHorizon.Seconds(), 1)
	g.growthBytesPerSecond += weight * ((ledgerBytes-g.ledgerBytes)/elapsed.Seconds() - g.growthBytesPerSecond)
	g.fastestSync += time.Duration(baselineDecay * float64(g.fastestSync))
	g.windowStart, g.ledgerBytes, g.syncCount, g.syncDuration = g.windowStart.Add(elapsed), ledgerBytes, 0, 0
}

// NeedFunc returns the rate at which a task keeps up with a ledger that grows at growthBytesPerSecond.
type NeedFunc func(growthBytesPerSecond float64) (bytesPerSecond float64)

// FollowLedger is the NeedFunc of a task that reads every appended byte once. The excess reduces a backlog.
func FollowLedger(growthBytesPerSecond float64) float64 {
	return 1.1 * growthBytesPerSecond
}

// Limiter paces one task at its need plus the spare rate.
type Limiter struct {
	governor          *Governor
	getNeed           NeedFunc
	maxBytesPerSecond atomic.Int64
	limiter           *rate.Limiter
}

// NewLimiter returns a Limiter that never exceeds maxBytesPerSecond.
func (g *Governor) NewLimiter(maxBytesPerSecond int64, getNeed NeedFunc) *Limiter {
	l := &Limiter{governor: g, getNeed: getNeed, limiter: rate.NewLimiter(minSpareBytesPerSecond, BurstBytes)}
	l.SetMaxRate(maxBytesPerSecond)
	return l
}

// SetMaxRate replaces the first argument of NewLimiter.
func (l *Limiter) SetMaxRate(bytesPerSecond int64) {
	l.maxBytesPerSecond.Store(bytesPerSecond)
}

// WaitN is like that of rate.Limiter, for any number of bytes.
func (l *Limiter) WaitN(ctx context.Context, bytes int) (err error) {
	for ; bytes > 0 && err == nil; bytes -= BurstBytes {
		spare, growth := l.governor.GetRates()
		l.limiter.SetLimit(rate.Limit(min(l.getNeed(growth)+spare, float64(l.maxBytesPerSecond.Load()))))
		// A task that is behind its rate would not recover the delay.
		if l.limiter.Tokens() < BurstBytes/2 {
			l.governor.YieldToSyncs()
		}
		err = l.limiter.WaitN(ctx, min(bytes, BurstBytes))
	}
	return err
}
