// Package linkmeter estimates the round trip and the delivery rate of the link to one peer, from the
// acknowledgements of its streams. Every window, timeout and rate between peers derives from that estimate.
//
// It has no clock and does no I/O, so the transport and the simulator share it. No result affects safety.
package linkmeter

import (
	"cmp"
	"math"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// Estimate describes the link from this node to one peer. The zero value means that nothing is known.
type Estimate struct {
	// RoundTrip is the shorter of the last two round trips of a control message, so one stall does not raise it.
	// It includes the queues that the network shares between all connections.
	RoundTrip time.Duration
	// MinRoundTrip is the recent round trip without any queue.
	MinRoundTrip time.Duration
	// IsDistant is set if the round trips of the last second show that the link leaves the site.
	IsDistant bool
	// MayLackBandwidth is set for a distant link that was saturated within scarcityMemory, or that is long enough for a wide area network.
	MayLackBandwidth bool
	// BytesPerSecond is the highest recent delivery rate of data. Unless IsSaturated, the link may carry much more.
	BytesPerSecond float64
	// IsSaturated is set if data has waited for the link throughout the last two rate samples. BytesPerSecond is then this peer's share of it.
	IsSaturated bool
	// DeliveredBytes counts all data that the peer has acknowledged.
	DeliveredBytes uint64
	// PendingBytes counts the data that is queued or unacknowledged.
	PendingBytes int
	// MaxPendingBytes is what a link that was recently saturated or has stalled delivers within maxQueueDelay, and 0 for any other link.
	MaxPendingBytes int
	// QueueDelay is the time that further data is expected to wait behind PendingBytes.
	QueueDelay time.Duration
	// ControlDelay is RoundTrip, or else the time for which a control message has been unacknowledged, if that is longer.
	ControlDelay time.Duration
	// ResponseDelay is ControlDelay, or else the time for which data has had no acknowledgement, if that is longer.
	ResponseDelay time.Duration
}

// GetBudgetBytes returns how much further data the link should be given. Other data should stay with its producer,
// where it has one copy and ends at its deadline. In a queue or in the buffers of the kernel and of proxies, neither holds.
func (e Estimate) GetBudgetBytes() int {
	if e.MaxPendingBytes == 0 {
		return math.MaxInt
	}
	return max(e.MaxPendingBytes-e.PendingBytes, 0)
}

// Channel selects one of the two ordered byte streams to a peer.
type Channel uint8

// The channels.
const (
	// Control carries little, so its acknowledgements show the round trip.
	Control Channel = iota
	// Data has a window, and its acknowledgements show the delivery rate.
	Data
	ChannelCount
)

// SelectChannel returns the channel that carries streamType.
func SelectChannel(streamType cluster.StreamType) Channel {
	if streamType == cluster.ControlStream {
		return Control
	}
	return Data
}

const (
	// SampleInterval is the longest time between two requests for an acknowledgement on a channel that is in use.
	SampleInterval = 200 * time.Millisecond

	// The window holds one round trip of data, and a queue of minQueueDelay or of another MinRoundTrip, whichever is longer.
	minQueueDelay = 20 * time.Millisecond
	// The round trip counts for at most maxSharedQueueDelay above its minimum. The window thus competes with other traffic for an ordinary
	// router queue and follows a longer path, but does not fill a very long queue, in which votes and heartbeats would wait too.
	maxSharedQueueDelay = 250 * time.Millisecond
	// From minAmbiguousRoundTrip on, a window that fills the round trip would be harmful if that is a queue.
	minAmbiguousRoundTrip = 2 * maxSharedQueueDelay
	// The window is at least minWindowBytes while the link is limited to its rate, and defaultWindowBytes otherwise.
	minWindowBytes, defaultWindowBytes = 8 << 10, 128 << 10
	maxWindowBytes                     = 16 << 20
	// Producers keep about maxQueueDelay of data pending on a saturated link, and may always have minPendingBytes.
	maxQueueDelay   = 500 * time.Millisecond
	minPendingBytes = 4 << 10
	// AcknowledgementsPerWindow keeps the window open while the link has spare bandwidth.
	AcknowledgementsPerWindow = 4
)

// Meter measures the link to one peer. Its zero value is ready for use. It is not safe for concurrent use.
type Meter struct {
	flows                [ChannelCount]flow
	roundTrip            roundTripFilter
	rate                 rateFilter
	acknowledgementDelay time.Duration
	// longQueueAt is the last time at which two round trips showed a long shared queue.
	longQueueAt time.Time
}

// SetAcknowledgementsDelayed says whether the peer ignores requests, and acknowledges once per SampleInterval, as release 0.2.0 does.
func (m *Meter) SetAcknowledgementsDelayed(isDelayed bool) {
	if m.acknowledgementDelay = 0; isDelayed {
		m.acknowledgementDelay = SampleInterval
	}
}

// flow counts the bytes of one channel since the Meter's start.
type flow struct {
	queuedOffset, sentOffset, acknowledgedOffset uint64
	// requests holds the unanswered requests for an acknowledgement, oldest first.
	requests    []request
	lastRequest request
	progressAt  time.Time
}

// request asks the peer to acknowledge at once when it has received offset bytes.
type request struct {
	offset       uint64
	sentAt       time.Time
	mayHaveQueue bool
}

func (f *flow) getInFlightBytes() int {
	return int(f.sentOffset - f.acknowledgedOffset)
}

func (f *flow) getSilence(now time.Time) time.Duration {
	if len(f.requests) == 0 {
		return 0
	}
	return max(min(now.Sub(f.requests[0].sentAt), now.Sub(f.progressAt)), 0)
}

// RecordQueued counts sizeBytes that wait for RecordSent.
func (m *Meter) RecordQueued(channel Channel, sizeBytes int, now time.Time) {
	f := &m.flows[channel]
	wasIdle := f.queuedOffset == f.acknowledgedOffset
	f.queuedOffset += uint64(sizeBytes)
	if channel == Data && wasIdle {
		m.rate.startSample(f, now)
	}
}

// RecordSent counts sizeBytes of the queued bytes as sent. It reports whether a request for an acknowledgement must follow them.
func (m *Meter) RecordSent(channel Channel, sizeBytes int, now time.Time) (requestsAcknowledgement bool) {
	f := &m.flows[channel]
	f.sentOffset += uint64(sizeBytes)
	isDue := now.Sub(f.lastRequest.sentAt) >= SampleInterval
	if channel == Data {
		isDue = isDue || int(f.sentOffset-f.lastRequest.offset) >= m.GetWindowBytes(now)/AcknowledgementsPerWindow
	} else {
		isDue = isDue || len(f.requests) == 0 && m.roundTrip.needsConfirmation()
	}
	if isDue {
		f.lastRequest = request{offset: f.sentOffset, sentAt: now, mayHaveQueue: m.mayHaveQueue(now)}
		f.requests = append(f.requests, f.lastRequest)
	}
	return isDue
}

// mayHaveQueue reports whether a round trip may include a standing queue of this node's own data, which a smaller window would shorten.
func (m *Meter) mayHaveQueue(now time.Time) bool {
	return m.flows[Data].getInFlightBytes() > 2*minWindowBytes && (m.hasLongSharedQueue(now) || m.rate.lastSaturatedRate > 0 || m.rate.wasRecentlySaturated(now))
}

// GetSentOffset returns the number of bytes that RecordSent has counted.
func (m *Meter) GetSentOffset(channel Channel) uint64 {
	return m.flows[channel].sentOffset
}

// RecordAcknowledgement notes that the peer has received the bytes before offset. isPrompt is unset if
// the acknowledgement may have waited for a new connection, and so shows no round trip.
func (m *Meter) RecordAcknowledgement(channel Channel, offset uint64, isPrompt bool, now time.Time) {
	f := &m.flows[channel]
	if offset = min(offset, f.sentOffset); offset <= f.acknowledgedOffset {
		return
	}
	f.acknowledgedOffset, f.progressAt = offset, now
	answeredCount := 0
	for answeredCount < len(f.requests) && f.requests[answeredCount].offset <= offset {
		answeredCount++
	}
	if channel == Data {
		previousRate := m.rate.bytesPerSecond
		if m.rate.advanceSample(f, m.roundTrip.getCurrent()+minQueueDelay, now); m.isMinimumAmbiguous() && previousRate > 0 {
			// The window allows no more. A higher sample counts bytes from before its restart, or those that waited behind a lost segment.
			m.rate.bytesPerSecond = min(m.rate.bytesPerSecond, 2*previousRate)
		}
	} else if answeredCount > 0 && isPrompt {
		answered := f.requests[answeredCount-1]
		// A delayed acknowledgement shows only a lower bound, which must not lower the minimum of the handshake.
		if m.acknowledgementDelay > 0 {
			answered.sentAt = now.Add(-max(now.Sub(answered.sentAt)-m.acknowledgementDelay, m.roundTrip.getMinimum()))
		}
		m.addRoundTrip(answered, now)
	}
	f.requests = append(f.requests[:0], f.requests[answeredCount:]...)
}

// RecordHandshake takes a round trip of a new connection, which was measured from sentAt to now.
func (m *Meter) RecordHandshake(sentAt, now time.Time) {
	m.addRoundTrip(request{sentAt: sentAt, mayHaveQueue: m.mayHaveQueue(now)}, now)
}

func (m *Meter) addRoundTrip(answered request, now time.Time) {
	wasAmbiguous := m.isMinimumAmbiguous()
	if m.roundTrip.addSample(answered, now); m.isMinimumAmbiguous() && !wasAmbiguous {
		// The earlier rate times this round trip may be far more than the link holds, so the window restarts from its smallest size.
		m.rate.bytesPerSecond = minWindowBytes / m.getWindowDuration().Seconds()
	}
	if m.isLongQueueDelay(m.roundTrip.getCurrent()) {
		// A sender of bursts never counts as saturated. With its earlier window it would refill the queue whenever that drains, and starve the other links.
		smallestRate := minWindowBytes / m.getWindowDuration().Seconds()
		m.longQueueAt, m.rate.bytesPerSecond = now, min(cmp.Or(m.rate.bytesPerSecond, smallestRate), smallestRate)
	}
}

// isMinimumAmbiguous reports a minimum round trip that may be a standing queue of other nodes' data, or a path that has become longer.
// A queue forms and varies, so a round trip that has never been clearly shorter is that of the path.
func (m *Meter) isMinimumAmbiguous() bool {
	minimum := m.roundTrip.getMinimum()
	return minimum >= minAmbiguousRoundTrip && m.roundTrip.lowestSample < minimum-minimum/steadyDivisor
}

// isLimitedToRate reports whether the link must be assumed to carry no more than its measured rate.
func (m *Meter) isLimitedToRate(now time.Time) bool {
	return m.rate.wasRecentlySaturated(now) || now.Sub(m.longQueueAt) < saturationMemory || m.isMinimumAmbiguous()
}

// DiscardPending forgets the bytes that are queued or unacknowledged. They count as sent, but not as delivered.
func (m *Meter) DiscardPending(channel Channel) {
	f := &m.flows[channel]
	if channel == Data {
		m.rate.discardedBytes += f.queuedOffset - f.acknowledgedOffset
	}
	*f = flow{queuedOffset: f.queuedOffset, sentOffset: f.queuedOffset, acknowledgedOffset: f.queuedOffset}
}

// getWindowDuration returns the time in which the link delivers one window.
func (m *Meter) getWindowDuration() time.Duration {
	minRoundTrip := m.roundTrip.getMinimum()
	return min(m.roundTrip.getCurrent(), minRoundTrip+maxSharedQueueDelay) + max(minQueueDelay, minRoundTrip)
}

func (m *Meter) getControlDelay(now time.Time) time.Duration {
	if requests := m.flows[Control].requests; len(requests) > 0 {
		return max(m.roundTrip.getCurrent(), now.Sub(requests[0].sentAt)-m.acknowledgementDelay)
	}
	return m.roundTrip.getCurrent()
}

// hasLongSharedQueue reports a delay of twice what a window can cause. The rate is then outdated, and its next sample is far away.
func (m *Meter) hasLongSharedQueue(now time.Time) bool {
	return m.isLongQueueDelay(m.getControlDelay(now))
}

func (m *Meter) isLongQueueDelay(delay time.Duration) bool {
	return delay > 2*(2*m.roundTrip.getMinimum()+maxSharedQueueDelay)
}

// GetWindowBytes returns how much data may be unacknowledged.
func (m *Meter) GetWindowBytes(now time.Time) int {
	if m.hasLongSharedQueue(now) {
		return minWindowBytes
	}
	floorBytes := defaultWindowBytes
	if m.isLimitedToRate(now) {
		floorBytes = minWindowBytes
	}
	return max(int(min(m.rate.bytesPerSecond*m.getWindowDuration().Seconds(), maxWindowBytes)), floorBytes)
}

// GetInFlightBytes returns the bytes that are sent and not acknowledged.
func (m *Meter) GetInFlightBytes(channel Channel) int {
	return m.flows[channel].getInFlightBytes()
}

// GetMaxRoundTrip returns the longer of the last two round trips. It suits a timeout whose false alarm would add load.
func (m *Meter) GetMaxRoundTrip() time.Duration {
	return max(m.roundTrip.samples[0], m.roundTrip.samples[1])
}

// GetEstimate returns the state at now.
func (m *Meter) GetEstimate(now time.Time) Estimate {
	data := &m.flows[Data]
	estimate := Estimate{
		RoundTrip:      m.roundTrip.getCurrent(),
		MinRoundTrip:   m.roundTrip.getMinimum(),
		IsDistant:      m.roundTrip.recentMinimum.getValue() >= minDistantRoundTrip,
		BytesPerSecond: m.rate.bytesPerSecond,
		IsSaturated:    m.rate.isSaturated() && len(data.requests) > 0,
		DeliveredBytes: data.acknowledgedOffset - m.rate.discardedBytes,
		PendingBytes:   int(data.queuedOffset - data.acknowledgedOffset),
		ControlDelay:   m.getControlDelay(now),
	}
	estimate.MayLackBandwidth = estimate.IsDistant && (m.roundTrip.recentMinimum.getValue() >= minWideAreaRoundTrip || now.Sub(m.rate.saturatedAt) < scarcityMemory)
	estimate.ResponseDelay = max(estimate.ControlDelay, data.getSilence(now)-m.acknowledgementDelay)
	bytesPerSecond := estimate.BytesPerSecond
	if !m.isLimitedToRate(now) {
		// The rate may only show how little was sent. The link is assumed to deliver its window.
		bytesPerSecond = max(bytesPerSecond, float64(m.GetWindowBytes(now))/m.getWindowDuration().Seconds())
	}
	drainTime := time.Duration(float64(estimate.PendingBytes) / bytesPerSecond * float64(time.Second))
	estimate.QueueDelay = max(max(drainTime, data.getSilence(now))-estimate.RoundTrip-m.acknowledgementDelay, 0)
	if m.hasLongSharedQueue(now) || data.getSilence(now) >= estimate.RoundTrip+m.acknowledgementDelay+maxQueueDelay {
		estimate.MaxPendingBytes = minPendingBytes
	} else if m.isLimitedToRate(now) {
		estimate.MaxPendingBytes = max(int(bytesPerSecond*(m.getWindowDuration()+m.acknowledgementDelay+maxQueueDelay).Seconds()), minPendingBytes)
	}
	return estimate
}
