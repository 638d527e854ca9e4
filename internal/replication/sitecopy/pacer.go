package sitecopy

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

// A response has no acknowledgements that its sender could see. So the source times small requests to the receiver,
// which wait in the same queues, and sends one pacing.DelayWindow per round trip. As in the catch-up from the log,
// that comes on top of the ledger's growth, which the receiver would take anyway if it were current.
const (
	// partBytes are written at a time. A smaller write is not delayed, since a peer's client may be waiting for it.
	partBytes = 16 << 10
	// minBytesPerSecond keeps concurrent downloads within the receiver's stall timeout.
	minBytesPerSecond = 256 << 10
	minWindowBytes    = 4 << 10
	// minProbeInterval separates the starts of two probes. The probes end after idleTimeout without a write.
	minProbeInterval = 5 * time.Millisecond
	idleTimeout      = time.Second
	// Below minGrowth, there are too few commits for a queue to matter.
	minGrowth = 4 << 10
	// If consecutive probes differ by over maxUsableJitter on average, as on a host without spare CPU time, they cannot show
	// a queue, and a queue hardly matters. The copy then gets noisyGrowthFactor times the growth, so that it ends.
	maxUsableJitter        = 10 * time.Millisecond
	noisyGrowthFactor      = 4
	minNoisyBytesPerSecond = 8 << 20
)

// linkPacer limits all responses to one peer.
type linkPacer struct {
	limiter *rate.Limiter
	// hasWaited is set when a write has found the limiter empty. writtenAt is in Unix nanoseconds.
	hasWaited atomic.Bool
	writtenAt atomic.Int64

	// probeMutex is held by the one response that runs the probes, and guards the fields below.
	probeMutex            sync.Mutex
	lastRoundTrip, jitter time.Duration
	window                pacing.DelayWindow
}

// PaceResponses limits what handler sends to the peers in other sites.
func (c *Coordinator) PaceResponses(handler http.Handler, getPeerID func(*http.Request) ledger.NodeID) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithCancel(request.Context())
		paced := &pacedWriter{ResponseWriter: writer, ctx: ctx, coordinator: c, peerID: getPeerID(request)}
		defer paced.probes.Wait()
		defer cancel()
		handler.ServeHTTP(paced, request)
	})
}

func (c *Coordinator) getPacer(peerID ledger.NodeID) *linkPacer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pacers[peerID] == nil {
		c.pacers[peerID] = &linkPacer{limiter: rate.NewLimiter(minBytesPerSecond, 2*partBytes)}
	}
	return c.pacers[peerID]
}

type pacedWriter struct {
	http.ResponseWriter
	ctx         context.Context
	coordinator *Coordinator
	peerID      ledger.NodeID
	hasQueried  bool
	probes      sync.WaitGroup
}

func (w *pacedWriter) Write(data []byte) (count int, err error) {
	c := w.coordinator
	if len(data) < partBytes || c.options.GetGrowth() < minGrowth {
		return w.ResponseWriter.Write(data)
	}
	if !w.hasQueried && c.options.Site != "" && c.getPeerState(w.peerID).Site == "" {
		w.hasQueried = true
		_ = c.queryPeer(w.ctx, w.peerID) // Without its label, the round trip decides.
	}
	if !c.IsRemote(w.peerID) {
		return w.ResponseWriter.Write(data)
	}
	pacer := c.getPacer(w.peerID)
	for count < len(data) && err == nil {
		if pacer.writtenAt.Store(time.Now().UnixNano()); pacer.probeMutex.TryLock() {
			w.probes.Go(func() {
				defer pacer.probeMutex.Unlock()
				c.runProbes(w.ctx, w.peerID, pacer)
			})
		}
		part := data[count:min(count+partBytes, len(data))]
		if !pacer.limiter.AllowN(time.Now(), len(part)) {
			pacer.hasWaited.Store(true)
			if err := pacer.limiter.WaitN(w.ctx, len(part)); err != nil {
				return count, err
			}
		}
		var partCount int
		partCount, err = w.ResponseWriter.Write(part)
		count += partCount
	}
	return count, err
}

// recordJitter limits each difference, so that one stall does not count as lasting jitter.
func (p *linkPacer) recordJitter(roundTrip time.Duration) {
	const smoothingDivisor = 16
	p.jitter += (min((roundTrip-p.lastRoundTrip).Abs(), 4*maxUsableJitter) - p.jitter) / smoothingDivisor
	p.lastRoundTrip = roundTrip
}

// getTimerDelay assumes that timers are as late as probes if those are unusable.
func (p *linkPacer) getTimerDelay() time.Duration {
	if p.jitter > maxUsableJitter {
		return p.jitter
	}
	return 0
}

// runProbes adjusts the rate until its response ends. The next write of any other response then continues.
func (c *Coordinator) runProbes(ctx context.Context, peerID ledger.NodeID, pacer *linkPacer) {
	for time.Since(time.Unix(0, pacer.writtenAt.Load())) < idleTimeout && ctx.Err() == nil {
		sentAt := time.Now()
		// A canceled request would close its connection, and the handshake of the next would count as a queue.
		if c.queryPeer(context.WithoutCancel(ctx), peerID) == nil {
			if pacer.hasWaited.Swap(false) {
				pacer.window.RecordWait()
			}
			now := time.Now()
			pacer.window.RecordLatency(sentAt, now)
			bytesPerSecond := c.options.GetGrowth() + float64(pacer.window.GetLimitBytes(minWindowBytes))/now.Sub(sentAt).Seconds()
			if pacer.recordJitter(now.Sub(sentAt)); pacer.jitter > maxUsableJitter {
				bytesPerSecond = max(bytesPerSecond, noisyGrowthFactor*c.options.GetGrowth(), minNoisyBytesPerSecond)
			}
			pacer.limiter.SetLimit(rate.Limit(max(bytesPerSecond, minBytesPerSecond)))
			// The burst covers a late timer.
			pacer.limiter.SetBurst(max(int(bytesPerSecond*max(time.Millisecond, pacer.getTimerDelay()).Seconds()), 2*partBytes))
		}
		timing.SleepContext(ctx, minProbeInterval-time.Since(sentAt))
	}
}
