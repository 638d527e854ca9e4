package transport

import "time"

// Each timeout is a bound that holds on a fast link, plus a multiple of the measured round trip.
const (
	minStallTimeout     = 750 * time.Millisecond
	minResumeTimeout    = acknowledgementInterval + 300*time.Millisecond
	minHandshakeTimeout = time.Second
	minSessionTimeout   = 10 * time.Second
	// The kernel would repeat a lost SYN only after a second, which a link would add to each cut.
	minConnectInterval  = 100 * time.Millisecond
	slowConnectInterval = 2 * time.Second

	// roundTripFactor covers the three round trips of TCP, TLS and the upgrade, or a retransmission, with a margin.
	roundTripFactor = 4
	// A handshake that times out yields no round trip, so each doubles minHandshakeTimeout, up to maxHandshakeDoublings times.
	maxHandshakeDoublings = 3
)

// timeouts holds the limits of one peer's connections.
type timeouts struct {
	// stall is how long sent bytes may go without an acknowledgement before a second connection tests the path.
	stall time.Duration
	// resume is how long a stalled stream gets to deliver an acknowledgement after the peer has answered on that connection.
	resume time.Duration
	// handshake bounds each of the dialer's two steps.
	handshake time.Duration
	// request bounds the dial of a Get. It does not double, because its caller should soon try another peer than one that is down.
	request time.Duration
	// session is how long a session keeps its messages without an acknowledgement or a connection.
	session time.Duration
}

func (p *peerState) getTimeouts() timeouts {
	p.meter.Lock()
	roundTrip := p.meter.GetMaxRoundTrip()
	p.meter.Unlock()
	margin := roundTripFactor * roundTrip
	return timeouts{
		stall:     minStallTimeout + margin,
		resume:    minResumeTimeout + roundTrip,
		handshake: minHandshakeTimeout<<p.handshakeTimeoutCount.Load() + margin,
		request:   minHandshakeTimeout + margin,
		session:   minSessionTimeout + 2*margin,
	}
}

// getConnectInterval returns the time until the next overlapping attempt to connect. Those attempts find the end of a cut.
// If the peer's bytes still arrive, there is none, and they would only lengthen the queue that delays the first attempt.
func (p *peerState) getConnectInterval() time.Duration {
	p.meter.Lock()
	defer p.meter.Unlock()
	now, activity := time.Now(), p.activityCount.Load()
	if now.Sub(p.lastAttemptAt) > 2*slowConnectInterval {
		p.heardAt = time.Time{} // Bytes from before this series of attempts say nothing about it.
	} else if activity != p.lastActivityCount {
		p.heardAt = now
	}
	p.lastAttemptAt, p.lastActivityCount = now, activity
	if now.Sub(p.heardAt) < minSessionTimeout/2 {
		return slowConnectInterval
	}
	return minConnectInterval + p.meter.GetMaxRoundTrip()
}
