package catchup

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

// A receiver leaves a slow source only for a peer that has just sent several times as fast. If its own link or disk is the limit,
// no peer does. A burst can pass a probe, so a former source is also judged by its sustained rate, which excludes a cycle of changes.
const (
	// A source is slow below half of the rate to which its own pacing may reduce it.
	slowSourceBytesPerSecond = pacing.MinRebuildBytesPerSecond / 2
	// The rate is averaged over minRateWindow, and over up to maxRateWindow if much would be lost or no peer was faster.
	minRateWindow, maxRateWindow = 5 * time.Second, 2 * time.Minute
	// The source is the limit if a transfer waited for it in minWaitShare of the samples.
	waitSampleInterval = 100 * time.Millisecond
	minWaitShare       = 0.8

	// A peer must pass probeCount probes in a row. The first failure ends them, so a narrow link carries only one.
	probeCount    = 5
	probeDuration = time.Second
	minProbeBytes = 256 << 10
	minSpeedup    = 4
)

// formerSource has the sustained rate at which a peer was left.
type formerSource struct {
	// hasFailed is set for a faster peer that could not complete the copy. Another attempt would again discard the downloads.
	hasFailed      bool
	bytesPerSecond float64
	departureCount int
	// The time until expiresAt doubles with each departure, so it ends up exceeding that of any copy.
	expiresAt time.Time
}

func (r *receiver) recordFormerSource(peerID ledger.NodeID, bytesPerSecond float64) {
	count := r.formerSources[peerID].departureCount
	r.formerSources[peerID] = formerSource{bytesPerSecond: bytesPerSecond, departureCount: count + 1, expiresAt: time.Now().Add(maxRateWindow << count)}
}

// transferMeter measures the transfers of one session. It is safe for concurrent use.
type transferMeter struct {
	receivedBytes atomic.Int64
	// waitingCount transfers are blocked on a peer.
	waitingCount atomic.Int32
	// interruptionCount counts the transfers that failed after they had stored something.
	interruptionCount atomic.Int64

	mutex      sync.Mutex
	receivedAt time.Time
	// duration is the time spent receiving snapshot files since the last resetDuration. Records are kept across sources, so they add nothing.
	duration time.Duration
}

func (m *transferMeter) extendDuration() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A longer gap is other work, or an outage.
	const maxGap = time.Second
	now := time.Now()
	if gap := now.Sub(m.receivedAt); gap <= maxGap {
		m.duration += gap
	}
	m.receivedAt = now
}

func (m *transferMeter) getDuration() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.duration
}

func (m *transferMeter) resetDuration() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.duration = 0
}

// startWait counts the time until stop as a wait for a peer.
func (m *transferMeter) startWait() (stop func()) {
	m.waitingCount.Add(1)
	return func() { m.waitingCount.Add(-1) }
}

// openStream counts the wait for open, and for each read of its result.
func (m *transferMeter) openStream(isSnapshotFile bool, open func() (io.ReadCloser, error)) (io.ReadCloser, error) {
	defer m.startWait()()
	stream, err := open()
	return meteredStream{stream, m, isSnapshotFile}, err
}

type meteredStream struct {
	io.ReadCloser
	meter          *transferMeter
	isSnapshotFile bool
}

func (s meteredStream) Read(buffer []byte) (int, error) {
	s.meter.waitingCount.Add(1)
	count, err := s.ReadCloser.Read(buffer)
	s.meter.waitingCount.Add(-1)
	if s.meter.receivedBytes.Add(int64(count)); count > 0 && s.isSnapshotFile {
		s.meter.extendDuration()
	}
	return count, err
}

// measureRate returns the bytes per second of the next window, and whether the peers limited them.
func (m *transferMeter) measureRate(ctx context.Context, window time.Duration) (bytesPerSecond float64, isLimitedByPeer bool) {
	startTime, startBytes := time.Now(), m.receivedBytes.Load()
	var sampleCount, waitCount float64
	for ; time.Since(startTime) < window && timing.SleepContext(ctx, waitSampleInterval); sampleCount++ {
		if m.waitingCount.Load() > 0 {
			waitCount++
		}
	}
	return float64(m.receivedBytes.Load()-startBytes) / time.Since(startTime).Seconds(), ctx.Err() == nil && waitCount >= minWaitShare*sampleCount
}

// copyStateFromFastest starts with peer. It returns to that peer if a faster one cannot complete the copy.
func (r *receiver) copyStateFromFastest(ctx context.Context, peer Peer) error {
	for {
		s := &session{receiver: r, peer: peer}
		err := s.copyStateWithRetries(ctx)
		faster := s.fasterPeer.Load()
		if faster == nil || !isPeerError(err) {
			return err
		}
		// The slow link may be that of the records.
		r.SelectLedgerPeer = nil
		if err = r.copyStateFromFastest(ctx, *faster); !isPeerError(err) || ctx.Err() != nil {
			return err
		}
		r.formerSources[faster.PeerID] = formerSource{hasFailed: true}
	}
}

// watchSourceRate sets fasterPeer once it finds one, which ends each transfer. It runs until stop is called.
func (s *session) watchSourceRate(ctx context.Context) (stop func()) {
	if s.Confirmer == nil {
		return func() {}
	}
	hasLedgerPeer := s.SelectLedgerPeer != nil && s.SelectLedgerPeer(s.peer) != nil
	var candidates []Client
	for _, peer := range s.Peers {
		if client, isClient := peer.(Client); isClient && (client.PeerID != s.getSourceID() || hasLedgerPeer) {
			candidates = append(candidates, client)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	requiredIndex := s.RequiredIndex
	worker.Go(func() {
		s.fasterPeer.Store(s.findFasterPeer(ctx, candidates, func(inventory Inventory) bool { return inventory.GetDurableIndex() >= requiredIndex }))
	})
	return func() {
		cancel()
		worker.Wait()
	}
}

// findFasterPeer returns nil when ctx ends.
func (s *session) findFasterPeer(ctx context.Context, candidates []Client, isUsable func(Inventory) bool) *Client {
	for window := minRateWindow; len(candidates) > 0 && ctx.Err() == nil; {
		repeatDuration := time.Duration(s.stagedBytes.Load()/pacing.MinRebuildBytesPerSecond) * time.Second
		sourceRate, isLimitedByPeer := s.meter.measureRate(ctx, min(max(window, repeatDuration), maxRateWindow))
		if !isLimitedByPeer || sourceRate >= slowSourceBytesPerSecond {
			continue
		}
		// The other peer must send everything in half of the time that the source needs for the rest.
		plannedBytes := float64(s.plannedBytes.Load())
		speedup := max(minSpeedup, 2*plannedBytes/max(plannedBytes-float64(s.stagedBytes.Load()), 1))
		for _, candidate := range candidates {
			requiredRate := speedup * sourceRate
			if former := s.formerSources[candidate.PeerID]; former.hasFailed || time.Now().Before(former.expiresAt) && former.bytesPerSecond <= requiredRate {
				if former.hasFailed || former.departureCount > 1 {
					continue
				}
				// Its congestion may have been brief, so it may return once if it is no longer slow at all.
				requiredRate = max(requiredRate, slowSourceBytesPerSecond)
			}
			probeBytes := max(int64(requiredRate*probeDuration.Seconds()), minProbeBytes)
			startBytes := s.meter.receivedBytes.Load()
			// A source that has recovered meanwhile is kept.
			if probeBytes <= MaxBytesPerSecond && probePeer(ctx, candidate, s.NodeID, probeBytes, isUsable) && minSpeedup*(s.meter.receivedBytes.Load()-startBytes) <= probeCount*probeBytes {
				s.recordFormerSource(s.getSourceID(), sourceRate)
				return &candidate
			}
		}
		window = min(2*window, maxRateWindow)
	}
	return nil
}

// probePeer reports whether peer sends sizeBytes of its snapshot files within probeDuration, probeCount times.
func probePeer(ctx context.Context, peer Client, receiverID ledger.NodeID, sizeBytes int64, isUsable func(Inventory) bool) bool {
	inventory, err := peer.GetInventory(ctx, receiverID)
	if err != nil || !isUsable(inventory) || len(inventory.Deltas) == 0 {
		return false
	}
	files := inventory.listFiles(inventory.Deltas)
	// The largest files need the fewest round trips.
	slices.SortFunc(files, func(left, right File) int { return int(right.SizeBytes - left.SizeBytes) })
	for range probeCount {
		if !probeFiles(ctx, peer, receiverID, files, sizeBytes) {
			return false
		}
	}
	return true
}

func probeFiles(ctx context.Context, peer Client, receiverID ledger.NodeID, files []File, sizeBytes int64) bool {
	ctx, cancel := context.WithTimeout(ctx, probeDuration)
	defer cancel()
	for index := 0; sizeBytes > 0; index++ {
		stream, err := peer.OpenUnverifiedFile(ctx, receiverID, files[index%len(files)].Name, 0)
		if err != nil {
			return false
		}
		count, err := io.Copy(io.Discard, io.LimitReader(stream, sizeBytes))
		if _ = stream.Close(); err != nil || ctx.Err() != nil {
			return false
		}
		sizeBytes -= count
	}
	return true
}
