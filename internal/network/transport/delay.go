package transport

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// Frames that are queued within delaySampleInterval share one delaySample.
const delaySampleInterval = 50 * time.Millisecond

type delaySample struct {
	endOffset uint64
	queuedAt  time.Time
}

// delayMeter holds the times of a stream's unacknowledged frames, oldest first.
type delayMeter struct {
	samples []delaySample
}

func (m *delayMeter) recordFrame(endOffset, acknowledgedBytes uint64) {
	m.dropAcknowledgedSamples(acknowledgedBytes)
	if last := len(m.samples) - 1; last >= 0 && time.Since(m.samples[last].queuedAt) < delaySampleInterval {
		m.samples[last].endOffset = endOffset
	} else {
		m.samples = append(m.samples, delaySample{endOffset, time.Now()})
	}
}

func (m *delayMeter) dropAcknowledgedSamples(acknowledgedBytes uint64) {
	for len(m.samples) > 0 && m.samples[0].endOffset <= acknowledgedBytes {
		m.samples = m.samples[1:]
	}
}

func (m *delayMeter) getDelay(acknowledgedBytes uint64) time.Duration {
	if m.dropAcknowledgedSamples(acknowledgedBytes); len(m.samples) == 0 {
		return 0
	}
	return time.Since(m.samples[0].queuedAt)
}

// GetAcknowledgementDelays returns the age of the oldest unacknowledged message, or 0, for each peer with an open control stream.
// While messages are frequent, that is the round-trip time plus up to acknowledgementInterval.
func (t *Transport) GetAcknowledgementDelays() map[ledger.NodeID]time.Duration {
	delays := map[ledger.NodeID]time.Duration{}
	for peerID, peer := range t.peers.Load().states {
		if stream := peer.links[cluster.ControlStream].stream.Load(); stream != nil && stream.isOpen() {
			stream.mutex.Lock()
			delays[peerID] = stream.delay.getDelay(stream.acknowledgedBytes.Load())
			stream.mutex.Unlock()
		}
	}
	return delays
}
