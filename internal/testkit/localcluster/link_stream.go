package localcluster

import (
	"context"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/sitenet"
)

const (
	// A stream holds at most this many segments in flight; beyond that, TCP flow control stops the sender.
	// Terminals have one request outstanding, and there are thousands of them.
	maxPeerSegments, maxTerminalSegments = 4096, 256
	// A stream's read buffer starts at minReadBytes, and doubles whenever a read fills it.
	minReadBytes = 2 << 10
	// A write that takes blockedWriteDuration has waited for its receiver, which is no lag of the proxy.
	blockedWriteDuration = 5 * time.Millisecond
)

var modelOrigin = time.Now()

// getModelTime is the clock of every sitenet.Path in this process.
func getModelTime() time.Duration {
	return time.Since(modelOrigin)
}

// segment is the result of one read.
type segment struct {
	data      []byte
	arrivalAt time.Duration
}

// segmentPool keeps the proxied bytes from causing garbage collections, which would delay deliveries.
var segmentPool = sync.Pool{New: func() any { return new(segment) }}

// stream is one direction of a proxied connection.
type stream struct {
	link           *Link
	source, target net.Conn
	route          sitenet.Route
	inFlight       chan *segment
}

func (l *Link) newStream(source, target net.Conn, siteRoute sitenet.Route, ownPath *sitenet.Path) *stream {
	segmentLimit := maxPeerSegments
	if l.From == 0 {
		segmentLimit = maxTerminalSegments
	}
	return &stream{link: l, source: source, target: target, route: append(slices.Clone(siteRoute), ownPath), inFlight: make(chan *segment, segmentLimit)}
}

// readSegments ends with an empty segment, which delays the close as it would a byte.
func (s *stream) readSegments(ctx context.Context) {
	defer close(s.inFlight)
	timer, buffer := time.NewTimer(math.MaxInt64), make([]byte, minReadBytes)
	for {
		byteCount, err := s.source.Read(buffer[:min(len(buffer), s.route.GetSegmentBytes())])
		s.link.waitUntilHealed(ctx) // A cut link takes no bandwidth.
		next := segmentPool.Get().(*segment)
		var resumeAt time.Duration
		next.data = append(next.data[:0], buffer[:byteCount]...)
		next.arrivalAt, resumeAt = s.route.SendSegment(getModelTime(), byteCount)
		select {
		case s.inFlight <- next:
		case <-ctx.Done():
			return
		}
		if err != nil || !sleepUntilModelTime(ctx, timer, resumeAt) {
			return
		}
		if byteCount == len(buffer) {
			buffer = make([]byte, min(2*byteCount, sitenet.MaxSegmentBytes))
		}
	}
}

func (s *stream) writeSegments(ctx context.Context) {
	timer := time.NewTimer(math.MaxInt64)
	// dueAt is the earliest delivery that the model, the order of the stream, cuts and the receiver allow.
	var dueAt time.Duration
	for next := range s.inFlight {
		dueAt = max(dueAt, next.arrivalAt)
		sleepUntilModelTime(ctx, timer, dueAt)
		if s.link.waitUntilHealed(ctx) {
			dueAt = getModelTime()
		}
		if ctx.Err() != nil {
			return
		}
		writtenAt := getModelTime()
		if recordLag := s.link.network.lagObserver.Load(); recordLag != nil && s.link.outboundSiteRoute != nil {
			(*recordLag)(writtenAt - dueAt)
		}
		if _, err := s.target.Write(next.data); err != nil {
			return
		}
		if now := getModelTime(); now-writtenAt >= blockedWriteDuration {
			dueAt = now
		}
		segmentPool.Put(next)
	}
}

// sleepUntilModelTime returns false if ctx ends before deadline.
func sleepUntilModelTime(ctx context.Context, timer *time.Timer, deadline time.Duration) bool {
	remaining := deadline - getModelTime()
	if remaining <= 0 {
		return true
	}
	timer.Reset(remaining)
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}
