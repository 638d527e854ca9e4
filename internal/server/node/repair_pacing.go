package node

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/network/transport"
)

const (
	minBackoffDelay = 50 * time.Millisecond
	// backoffResetInterval without a failure makes the next retry immediate again.
	backoffResetInterval = time.Minute
	// throttleUnitBytes accumulate before a throttle consults its limiter.
	throttleUnitBytes = 64 << 10
)

// maxStoreScrubDuration bounds a pass over the store that has the scrub's rate to
// itself. Until the pass ends, the store keeps every value that is overwritten.
const maxStoreScrubDuration = time.Hour

// maxChunkScrubDuration bounds a pass over the local chunks that has half of the scrub's rate.
const maxChunkScrubDuration = 14 * 24 * time.Hour

func getScrubRate(configuredBytesPerSecond int64, storeBytes uint64, ledgerBytes int64) rate.Limit {
	return rate.Limit(max(float64(configuredBytesPerSecond), float64(storeBytes)/maxStoreScrubDuration.Seconds(), 2*float64(ledgerBytes)/maxChunkScrubDuration.Seconds()))
}

// adjustScrubRate follows the sizes of the store and of the local ledger.
func (m *maintainer) adjustScrubRate(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = timing.SleepContext(ctx, time.Minute) {
		ledgerBytes := int64(m.current.replica.GetChunks().CountSealedChunks()) * m.config.Genesis.ChunkSizeBytes
		m.storeBytes.Store(m.current.replica.GetStore().GetMetrics().DiskBytes)
		m.localLedgerBytes.Store(ledgerBytes)
		m.scrubLimiter.SetMaxRate(int64(getScrubRate(m.config.ScrubBytesPerSecond, m.storeBytes.Load(), ledgerBytes)))
	}
}

// getRequiredScrubRate is the scrub's pacing.NeedFunc.
func (n *Node) getRequiredScrubRate(float64) float64 {
	return float64(getScrubRate(0, n.storeBytes.Load(), n.localLedgerBytes.Load()))
}

// backoff spaces the retries of an operation that keeps failing.
type backoff struct {
	retryCount int
	resetAt    time.Time
}

// getNextDelay returns zero at first, then delays that double up to maxDelay.
func (b *backoff) getNextDelay(maxDelay time.Duration) (delay time.Duration) {
	if time.Now().After(b.resetAt) {
		b.retryCount = 0
	} else {
		delay = timing.ComputeBackoff(minBackoffDelay, maxDelay, b.retryCount)
		b.retryCount++
	}
	b.resetAt = time.Now().Add(delay + backoffResetInterval)
	return delay
}

// byteLimiter is a rate.Limiter or a pacing.Limiter.
type byteLimiter interface {
	WaitN(ctx context.Context, bytes int) error
}

// getStorePassRate is the pacing.NeedFunc of a task that reads one view of the store, and retains its files meanwhile.
func (n *Node) getStorePassRate(float64) float64 {
	return float64(n.storeBytes.Load()) / maxStoreScrubDuration.Seconds()
}

func (n *Node) recordStep(step stage.Step, duration time.Duration) {
	if n.commitMetrics.recordStep(step, duration); step == stage.StepWALSync {
		n.governor.RecordSync(duration)
	}
}

func newLimiter(bytesPerSecond int64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), pacing.BurstBytes)
}

// newThrottle returns a function, for one goroutine, that counts bytes and
// blocks to keep them within limiter. It fails when ctx ends.
func newThrottle(ctx context.Context, limiter byteLimiter, counter prometheus.Counter) pacing.Throttle {
	pendingBytes := 0
	return func(bytes int) error {
		counter.Add(float64(bytes))
		for pendingBytes += bytes; pendingBytes >= throttleUnitBytes; {
			stepBytes := min(pendingBytes, pacing.BurstBytes)
			if err := limiter.WaitN(ctx, stepBytes); err != nil {
				return err
			}
			pendingBytes -= stepBytes
		}
		return ctx.Err()
	}
}

const (
	// A node reads for rebuilding peers at minRebuildBytesPerSecond however late its small commits are,
	// or at rebuildRatePerGrowth times the ledger's growth if that is more, so that the rebuild ends.
	minRebuildBytesPerSecond = 64 << 20
	rebuildRatePerGrowth     = 4
	// verificationRatePerCopyRate counts the transfers of a copied byte that a shared disk carries: the source's, the receiver's and at least one voter's.
	verificationRatePerCopyRate = 3
)

// rebuildLimiter paces the work for a rebuilding peer by the latency of this node's small commits.
type rebuildLimiter struct {
	node    *Node
	maximum *rate.Limiter
}

// WaitN implements byteLimiter, for any number of bytes.
func (l rebuildLimiter) WaitN(ctx context.Context, bytes int) (err error) {
	_, growth := l.node.governor.GetRates()
	weight := minRebuildBytesPerSecond / max(rebuildRatePerGrowth*growth, minRebuildBytesPerSecond)
	now := time.Now()
	dueAt := now.Add(l.node.rebuildBudget.ChargeWork(now, now, weight*float64(bytes)))
	for ; bytes > 0 && err == nil; bytes -= pacing.BurstBytes {
		err = l.maximum.WaitN(ctx, min(bytes, pacing.BurstBytes))
	}
	if delay := time.Until(dueAt); delay > 0 && !timing.SleepContext(ctx, delay) {
		return ctx.Err()
	}
	return err
}

// newVerificationThrottle paces the receiver's hash of a base by the rate that its source has allowed, in case the nodes share a disk.
func newVerificationThrottle(ctx context.Context, getCopyRate func() float64) pacing.Throttle {
	getLimiter := sync.OnceValue(func() *rate.Limiter {
		return newLimiter(int64(verificationRatePerCopyRate * max(getCopyRate(), minRebuildBytesPerSecond)))
	})
	return func(bytes int) error { return getLimiter().WaitN(ctx, min(bytes, pacing.BurstBytes)) }
}

// paceResponses limits a catch-up at its source, since the receiver has no commits by which to judge a disk.
func (n *Node) paceResponses(handler http.Handler) http.Handler {
	limiter := rebuildLimiter{n, newLimiter(catchUpBytesPerSecond)}
	return n.sites.PaceResponses(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(pacedResponseWriter{writer, func(bytes int) error { return limiter.WaitN(request.Context(), bytes) }}, request)
	}), transport.GetSenderID)
}

// pacedResponseWriter does not delay a small write, for which a peer's client may be waiting.
type pacedResponseWriter struct {
	http.ResponseWriter
	throttle pacing.Throttle
}

func (w pacedResponseWriter) Write(data []byte) (int, error) {
	if len(data) >= throttleUnitBytes {
		if err := w.throttle(len(data)); err != nil {
			return 0, err
		}
	}
	return w.ResponseWriter.Write(data)
}
