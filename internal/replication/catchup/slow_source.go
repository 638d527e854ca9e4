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

// A receiver leaves a slow source only for a peer that has just sent several times as fast. If its own
// link or disk is the limit, no peer does, and so it never discards its downloads without a gain.
const (
	// A source is slow below half of the rate to which its own pacing may reduce it.
	slowSourceBytesPerSecond = pacing.MinRebuildBytesPerSecond / 2
	// The rate is averaged over minRateWindow, and over up to maxRateWindow if much would be lost or no peer was faster.
	minRateWindow, maxRateWindow = 5 * time.Second, 2 * time.Minute
	// The source is the limit if a transfer waited for it in minWaitShare of the samples.
	waitSampleInterval = 100 * time.Millisecond
	minWaitShare       = 0.8

	probeDuration = time.Second
	minProbeBytes = 256 << 10
	minSpeedup    = 4
)

// transferMeter measures the transfers of one session. It is safe for concurrent use.
type transferMeter struct {
	receivedBytes atomic.Int64
	// waitingCount transfers are blocked on a peer.
	waitingCount atomic.Int32
	// interruptionCount counts the transfers that failed after they had stored something.
	interruptionCount atomic.Int64

	mutex      sync.Mutex
	receivedAt time.Time
	// duration is the time spent receiving since the last resetDuration.
	duration time.Duration
}

func (m *transferMeter) recordBytes(bytes int) {
	m.receivedBytes.Add(int64(bytes))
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

// openStream counts the wait for open, and for each read of its result.
func (m *transferMeter) openStream(open func() (io.ReadCloser, error)) (io.ReadCloser, error) {
	m.waitingCount.Add(1)
	defer m.waitingCount.Add(-1)
	stream, err := open()
	return meteredStream{stream, m}, err
}

type meteredStream struct {
	io.ReadCloser
	meter *transferMeter
}

func (s meteredStream) Read(buffer []byte) (int, error) {
	s.meter.waitingCount.Add(1)
	count, err := s.ReadCloser.Read(buffer)
	if s.meter.waitingCount.Add(-1); count > 0 {
		s.meter.recordBytes(count)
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
		r.failedPeerIDs = append(r.failedPeerIDs, faster.PeerID)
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
		if client, isClient := peer.(Client); isClient && (client.PeerID != s.getSourceID() || hasLedgerPeer) && !slices.Contains(s.failedPeerIDs, client.PeerID) {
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
		probeBytes := max(int64(speedup*sourceRate*probeDuration.Seconds()), minProbeBytes)
		for _, candidate := range candidates {
			startBytes := s.meter.receivedBytes.Load()
			// A source that has recovered meanwhile is kept.
			if probeBytes <= MaxBytesPerSecond && probePeer(ctx, candidate, s.NodeID, probeBytes, isUsable) && minSpeedup*(s.meter.receivedBytes.Load()-startBytes) <= probeBytes {
				return &candidate
			}
		}
		window = min(2*window, maxRateWindow)
	}
	return nil
}

// probePeer reports whether peer sends sizeBytes of its snapshot files within probeDuration.
func probePeer(ctx context.Context, peer Client, receiverID ledger.NodeID, sizeBytes int64, isUsable func(Inventory) bool) bool {
	inventory, err := peer.GetInventory(ctx, receiverID)
	if err != nil || !isUsable(inventory) || len(inventory.Deltas) == 0 {
		return false
	}
	files := inventory.listFiles(inventory.Deltas)
	// The largest files need the fewest round trips.
	slices.SortFunc(files, func(left, right File) int { return int(right.SizeBytes - left.SizeBytes) })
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
