package transport

import (
	"errors"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// A stream is congested once a message has waited congestionDelay for its acknowledgement,
// until a later one has waited less, or fewer than minCongestionBytes are unacknowledged.
const (
	congestionDelay    = 750 * time.Millisecond
	minCongestionBytes = 16 << 10
)

var errQueueDiscarded = errors.New("this node discarded the stream's queue, which held the entries of its earlier leadership")

// congestionMeter times one message of a stream at a time. Its offsets count the bytes of frames.
type congestionMeter struct {
	endOffset, sampleEndOffset uint64
	sampledAt                  time.Time
	isCongested                bool
}

func (m *congestionMeter) recordFrame(sizeBytes int, acknowledgedBytes uint64) {
	m.endOffset += uint64(sizeBytes)
	if acknowledgedBytes >= m.sampleEndOffset {
		m.isCongested = m.isCongested && time.Since(m.sampledAt) >= congestionDelay
		m.sampleEndOffset, m.sampledAt = m.endOffset, time.Now()
	}
}

func (m *congestionMeter) checkCongestion(acknowledgedBytes uint64) bool {
	if m.endOffset < acknowledgedBytes+minCongestionBytes {
		m.isCongested = false
		return false
	}
	m.recordFrame(0, acknowledgedBytes) // This times the frames behind an acknowledged sample.
	m.isCongested = m.isCongested || time.Since(m.sampledAt) >= congestionDelay
	return m.isCongested
}

// IsCongested reports whether a further message on the data stream to peer would wait behind a lasting queue.
// That includes the buffers of the kernel and of proxies, which accept megabytes.
func (t *Transport) IsCongested(peer ledger.NodeID) bool {
	state := t.getPeer(peer)
	if state == nil {
		return false
	}
	stream := state.links[cluster.DataStream].stream.Load()
	if stream == nil {
		return false
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	return stream.congestion.checkCongestion(stream.acknowledgedBytes.Load())
}

// ResetDataStream replaces the data stream to peer. Its undelivered messages are lost, including those in the kernel's buffer.
func (t *Transport) ResetDataStream(peer ledger.NodeID) {
	if state := t.getPeer(peer); state != nil {
		if stream := state.links[cluster.DataStream].stream.Load(); stream != nil {
			stream.abortConnection(errQueueDiscarded)
		}
	}
}
