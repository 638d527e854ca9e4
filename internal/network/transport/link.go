package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

const (
	// The time between the starts of two dials doubles between these bounds.
	minRedialInterval = 5 * time.Millisecond
	maxRedialInterval = 500 * time.Millisecond

	// stallTimeout is how long sent bytes may go without an acknowledgement
	// before a second connection tests the path. A false alarm costs one handshake.
	stallTimeout = 750 * time.Millisecond
	// resumeTimeout is how long a stalled stream gets to deliver an
	// acknowledgement after the peer has answered on the second connection.
	resumeTimeout = acknowledgementInterval + 300*time.Millisecond
	// maxStallDuration is how long a stream to a paused peer keeps its queue.
	maxStallDuration = 10 * time.Second
)

var (
	errPeerRestarted = errors.New("the peer restarted")
	errStalled       = errors.New("the peer acknowledged nothing")
)

// link keeps one stream type to one peer supplied with a working outboundStream.
//
// TCP alone cannot do this. A proxy that has stopped forwarding still
// acknowledges segments, and TCP_USER_TIMEOUT also closes the connection to a
// paused peer whose receive buffer is full.
type link struct {
	transport  *Transport
	peer       *peerState
	streamType cluster.StreamType
	logger     *slog.Logger

	stream  atomic.Pointer[outboundStream]
	stopped atomic.Bool

	cancelDial    atomic.Pointer[context.CancelFunc]
	peerConnected chan struct{}

	dialLog, mismatchLog, endLog, oversizeLog rate.Sometimes
}

func newLink(transport *Transport, peer *peerState, streamType cluster.StreamType) *link {
	return &link{
		transport:     transport,
		peer:          peer,
		streamType:    streamType,
		logger:        transport.options.Logger.With("peer_id", peer.id, "peer_address", peer.address, "stream", streamType.String()),
		peerConnected: make(chan struct{}, 1),
		dialLog:       rate.Sometimes{Interval: logInterval},
		mismatchLog:   rate.Sometimes{Interval: logInterval},
		endLog:        rate.Sometimes{Interval: logInterval},
		oversizeLog:   rate.Sometimes{Interval: logInterval},
	}
}

func (l *link) isConnected() bool {
	stream := l.stream.Load()
	return stream != nil && stream.isOpen()
}

func (l *link) sendMessage(message splitMessage) bool {
	if limit := getMaxMessageBytes(l.streamType); message.getSizeBytes() > limit {
		l.oversizeLog.Do(func() {
			l.logger.Error("dropped an oversized message", "size_bytes", message.getSizeBytes(), "limit_bytes", limit)
		})
		return false
	}
	stream := l.stream.Load()
	if stream != nil && l.isHandshakeOutdated(stream) {
		stream.cancel(errMinVersionRaised)
	}
	return stream != nil && stream.enqueueMessage(message)
}

// flushAndStop stops redialing and writes out the queue until ctx ends.
func (l *link) flushAndStop(ctx context.Context) {
	l.stopped.Store(true)
	if stream := l.stream.Load(); stream != nil {
		stream.flushQueue(ctx)
	}
}

// handlePeerConnected reacts to a new stream from the peer, which proves that
// it is running: a backoff, a dial to a host that was down, and a stream to
// its previous process are all obsolete.
func (l *link) handlePeerConnected(peerInstanceID string) {
	if stream := l.stream.Load(); stream != nil && stream.peerInstanceID != peerInstanceID {
		stream.abortConnection(errPeerRestarted)
	}
	if cancel := l.cancelDial.Load(); cancel != nil {
		(*cancel)()
	}
	sendSignal(l.peerConnected)
}

// maintainStream dials, supervises and redials until the peer leaves or the Transport closes.
func (l *link) maintainStream() {
	interval := minRedialInterval
	for !l.stopped.Load() {
		dialTime := time.Now()
		connection, err := l.dialPeer()
		var stream *outboundStream
		if err == nil {
			stream, err = l.activateStream(connection)
		}
		if err == nil {
			l.superviseStream(stream)
			interval = minRedialInterval
		} else {
			l.logDialFailure(err)
		}
		select {
		case <-time.After(interval - time.Since(dialTime)):
		case <-l.peerConnected:
		case <-l.peer.ctx.Done():
		}
		interval = min(2*interval, maxRedialInterval)
	}
}

// dialPeer returns context.Canceled if handlePeerConnected interrupts it.
func (l *link) dialPeer() (upgradedConnection, error) {
	ctx, cancel := context.WithCancel(l.peer.ctx)
	defer cancel()
	l.cancelDial.Store(&cancel)
	return l.transport.dialUpgraded(ctx, l.peer, getStreamPath(l.streamType))
}

// activateStream makes connection the stream type's stream at both ends.
func (l *link) activateStream(connection upgradedConnection) (*outboundStream, error) {
	stop := context.AfterFunc(l.peer.ctx, func() { connection.Close() })
	defer stop()
	if err := requestActivation(connection, l.peer); err != nil {
		connection.Close()
		return nil, fmt.Errorf("activate stream: %w", err)
	}
	stream := l.transport.startOutboundStream(l.peer.ctx, connection, l.streamType)
	l.stream.Store(stream)
	l.logger.Debug("opened a stream to a peer")
	if l.streamType == cluster.DataStream {
		l.transport.options.Handler.HandleConnect(l.peer.id)
	}
	return stream, nil
}

// superviseStream returns when stream has ended without a replacement.
func (l *link) superviseStream(stream *outboundStream) {
	for stream.waitUntilStalled(); stream.isOpen(); stream.waitUntilStalled() {
		replacement, err := l.resolveStall(stream)
		switch {
		case err != nil:
			stream.abortConnection(fmt.Errorf("%w: %w", errStalled, err))
		case replacement != nil:
			stream.abortConnection(errStalled)
			l.logStreamEnd(stream)
			stream = replacement
		}
	}
	l.stream.Store(nil)
	l.logStreamEnd(stream)
}

// resolveStall opens a second connection to learn why stream is stalled.
//
//   - The connection fails: the path is down. It returns the error.
//   - It is accepted but not answered: the peer is paused. It keeps trying.
//   - It is answered and stream stays stalled: it returns the replacement.
//   - An acknowledgement arrives on stream: it returns nil, nil.
func (l *link) resolveStall(stream *outboundStream) (*outboundStream, error) {
	deadline := time.Now().Add(maxStallDuration)
	for {
		connection, err := l.dialPeer()
		if err == nil {
			// After a cut, the stream's next retransmission may be as far away as the cut was long.
			if !getSocket(connection.Conn).(*dialedSocket).wasPathDown && stream.waitForAcknowledgement(resumeTimeout) {
				connection.Close()
				return nil, nil
			}
			return l.activateStream(connection)
		}
		if stream.waitForAcknowledgement(minRedialInterval) {
			return nil, nil
		}
		mayBePaused := errors.Is(err, errNoResponse) || errors.Is(err, context.Canceled)
		if !mayBePaused || !stream.isOpen() || time.Now().After(deadline) {
			return nil, err
		}
	}
}

func (l *link) logDialFailure(err error) {
	switch {
	case l.stopped.Load() || errors.Is(err, context.Canceled):
	case errors.Is(err, errRemoved) && l.transport.options.OnRemoved != nil:
		l.transport.options.OnRemoved()
	case errors.Is(err, ErrIdentityMismatch):
		l.mismatchLog.Do(func() { l.logger.Error("a peer refused this node", "error", err) })
	case errors.Is(err, errNegotiationFailed):
		l.mismatchLog.Do(func() { l.logger.Error("refused a peer", "error", err) })
	default:
		l.dialLog.Do(func() { l.logger.Warn("cannot reach a peer", "error", err) })
	}
}

func (l *link) logStreamEnd(stream *outboundStream) {
	if !l.stopped.Load() && !errors.Is(context.Cause(stream.ctx), errMinVersionRaised) {
		l.endLog.Do(func() { l.logger.Warn("lost the stream to a peer", "error", context.Cause(stream.ctx)) })
	}
}
