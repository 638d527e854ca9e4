// Package sitenet models the links between sites. It has no clock and does no I/O, so the
// proxies of a local cluster apply it in real time, and the simulator in simulated time.
//
// It describes what TCP gives an application: an ordered stream that a lost packet delays,
// and whose sender waits while the bottleneck's queue is full. It has no congestion window.
// journal/decisions/180 compares it with the kernel's TCP.
package sitenet

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// A packet carries at most packetPayloadBytes, after the headers of Ethernet, IPv4 and TCP with timestamps.
	packetPayloadBytes = 1448
	packetHeaderBytes  = 66
	// MaxSegmentBytes bounds the result of Route.GetSegmentBytes.
	MaxSegmentBytes = 64 << 10
	// segmentDuration is how long one stream may occupy a limited path before the next has its turn.
	segmentDuration = 500 * time.Microsecond
	// DefaultQueue applies if Conditions.Queue is 0.
	DefaultQueue = 20 * time.Millisecond
)

// Conditions describes both directions of a link. The zero value is a link without delay or limit.
type Conditions struct {
	RoundTrip time.Duration `json:"round_trip_ns"`
	// Jitter bounds a uniform random delay that each direction adds.
	Jitter time.Duration `json:"jitter_ns"`
	// Loss is the share of packets that each direction loses. It is below 1.
	Loss float64 `json:"loss"`
	// Mbit is the bandwidth of each direction in Mbit/s, packet headers included, or 0 without a limit.
	Mbit float64 `json:"mbit"`
	// Queue is the queueing delay above which senders wait.
	Queue time.Duration `json:"queue_ns"`
}

// String has the syntax of ParseTopology.
func (c Conditions) String() string {
	return fmt.Sprintf("rtt=%s,jitter=%s,loss=%.4g%%,mbit=%v,queue=%s", c.RoundTrip, c.Jitter, 100*c.Loss, c.Mbit, cmp.Or(c.Queue, DefaultQueue))
}

// GetBytesPerSecond returns the bandwidth, or +Inf without a limit.
func (c Conditions) GetBytesPerSecond() float64 {
	return cmp.Or(c.Mbit*1e6/8, math.Inf(1))
}

// Path is one direction of a link: a FIFO queue that all its streams share, and then a delay.
// Times are relative to any fixed origin. It is safe for concurrent use.
type Path struct {
	mutex      sync.Mutex
	conditions Conditions
	random     *rand.Rand
	// idleAt is when the last queued byte will have left.
	idleAt    time.Duration
	sentBytes uint64
}

// NewPath returns a path without delay or limit. seed determines its jitter and its losses.
func NewPath(seed uint64) *Path {
	return &Path{random: rand.New(rand.NewPCG(seed, 0))}
}

// SetConditions applies to later segments.
func (p *Path) SetConditions(conditions Conditions) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.conditions = conditions
}

// GetConditions returns the argument of the last SetConditions.
func (p *Path) GetConditions() Conditions {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.conditions
}

// GetSentBytes counts every segment so far, with packet headers and retransmissions.
func (p *Path) GetSentBytes() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sentBytes
}

// AddStall makes the path send nothing for duration, after the segments that it has accepted.
func (p *Path) AddStall(now, duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idleAt = max(p.idleAt, now) + duration
}

func (p *Path) sendSegment(now time.Duration, payloadBytes int) (arrivalAt, resumeAt time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	conditions := p.conditions
	packetCount := max((payloadBytes+packetPayloadBytes-1)/packetPayloadBytes, 1)
	packetBytes := payloadBytes + packetCount*packetHeaderBytes
	retransmissionCount, recoveryCount := p.drawLosses(packetCount)
	wireBytes := packetBytes + retransmissionCount*packetBytes/packetCount
	p.sentBytes += uint64(wireBytes)
	departureAt := max(p.idleAt, now) + time.Duration(float64(wireBytes)/conditions.GetBytesPerSecond()*float64(time.Second))
	if conditions.Mbit > 0 {
		// A path without a limit has no queue, so a segment that an earlier path has delayed holds up no other stream.
		p.idleAt = departureAt
	}

	// A sender detects a loss after a round trip and a reordering window of a quarter of one (RFC 8985).
	delay := conditions.RoundTrip/2 + time.Duration(recoveryCount)*conditions.RoundTrip*5/4
	if conditions.Jitter > 0 {
		delay += time.Duration(p.random.Int64N(int64(conditions.Jitter) + 1))
	}
	return departureAt + delay, departureAt - cmp.Or(conditions.Queue, DefaultQueue)
}

// drawLosses returns the number of retransmissions of all packets, and the highest number of one packet.
func (p *Path) drawLosses(packetCount int) (totalCount, maxCount int) {
	if p.conditions.Loss == 0 {
		return 0, 0
	}
	for range packetCount {
		for count := 1; p.random.Float64() < p.conditions.Loss; count++ {
			totalCount, maxCount = totalCount+1, max(maxCount, count)
		}
	}
	return totalCount, maxCount
}

// Route lists the paths that a stream crosses, in order. No limited path may follow one with a delay, since a queue takes segments in the order of time.
type Route []*Path

// SendSegment queues bytes of a stream; more than GetSegmentBytes delay other streams unfairly. The caller delivers them at arrivalAt or after
// the stream's previous segment, whichever is later, and sends the stream's next segment no earlier than resumeAt.
func (r Route) SendSegment(now time.Duration, payloadBytes int) (arrivalAt, resumeAt time.Duration) {
	arrivalAt, resumeAt = now, now
	for _, path := range r {
		enteredAt := arrivalAt
		var pathResumeAt time.Duration
		arrivalAt, pathResumeAt = path.sendSegment(enteredAt, payloadBytes)
		// The time before this path is no part of its queue.
		resumeAt = max(resumeAt, now+pathResumeAt-enteredAt)
	}
	return arrivalAt, resumeAt
}

// GetSegmentBytes returns the whole packets that the slowest path sends in segmentDuration, and at least one.
func (r Route) GetSegmentBytes() int {
	segmentBytes := float64(MaxSegmentBytes)
	for _, path := range r {
		segmentBytes = min(segmentBytes, path.GetConditions().GetBytesPerSecond()*segmentDuration.Seconds())
	}
	return max(int(segmentBytes)/packetPayloadBytes, 1) * packetPayloadBytes
}
