package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/internal/network/session"
)

// The time between the starts of two dials doubles between these bounds.
const (
	minRedialInterval = 5 * time.Millisecond
	maxRedialInterval = 500 * time.Millisecond
)

var (
	errPeerRestarted  = errors.New("the peer restarted")
	errStalled        = errors.New("the peer acknowledged nothing")
	errReplaced       = errors.New("the peer acknowledged nothing, but answered on a new connection")
	errQueueDiscarded = errors.New("this node discarded the stream's queue, which held the entries of its earlier leadership")
)

// link keeps the session of one channel to one peer supplied with a working outboundStream.
//
// TCP alone cannot do this. A proxy that has stopped forwarding still
// acknowledges segments, and TCP_USER_TIMEOUT also closes the connection to a
// paused peer whose receive buffer is full.
type link struct {
	transport *Transport
	peer      *peerState
	channel   linkmeter.Channel
	logger    *slog.Logger

	// Only maintainStream stores to session and stream. Each is nil while there is none.
	session atomic.Pointer[outboundSession]
	stream  atomic.Pointer[outboundStream]
	stopped atomic.Bool

	cancelDial    atomic.Pointer[context.CancelFunc]
	peerConnected chan struct{}

	dialLog, mismatchLog, endLog, oversizeLog rate.Sometimes
}

func newLink(transport *Transport, peer *peerState, channel linkmeter.Channel) *link {
	return &link{
		transport:     transport,
		peer:          peer,
		channel:       channel,
		logger:        transport.options.Logger.With("peer_id", peer.id, "peer_address", peer.address, "stream", channelProperties[channel].name),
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

func (l *link) sendMessage(streamType cluster.StreamType, message session.Message) bool {
	if limit := getMaxMessageBytes(l.channel); message.GetSizeBytes() > limit {
		l.oversizeLog.Do(func() {
			l.logger.Error("dropped an oversized message", "size_bytes", message.GetSizeBytes(), "limit_bytes", limit)
		})
		return false
	}
	current := l.session.Load()
	if current == nil || !current.Enqueue(streamType, message) {
		return false
	}
	if stream := l.stream.Load(); stream != nil {
		stream.writer.Wake()
	}
	return true
}

// flushAndStop stops redialing and writes out the queue until ctx ends.
func (l *link) flushAndStop(ctx context.Context) {
	l.stopped.Store(true)
	if stream := l.stream.Load(); stream != nil {
		stream.flushQueue(ctx)
	}
}

// discardQueue loses the undelivered messages, including those in the kernel's buffer. A new session follows.
func (l *link) discardQueue() {
	if current := l.session.Load(); current != nil {
		current.Close()
		if stream := l.stream.Load(); stream != nil && stream.session == current {
			stream.abortConnection(errQueueDiscarded)
		}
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
	defer l.endSession()
	var disconnectedAt time.Time
	for interval := minRedialInterval; !l.stopped.Load(); interval = min(2*interval, maxRedialInterval) {
		dialTime := time.Now()
		connection, err := l.dialPeer(l.peer.ctx)
		if err == nil {
			err = l.activateStream(connection)
		}
		if err == nil {
			l.superviseStream()
			interval, disconnectedAt = minRedialInterval, time.Now()
		} else {
			l.logDialFailure(err)
		}
		if isRefusal(err) || time.Since(disconnectedAt) > l.peer.getTimeouts().session {
			l.endSession()
		}
		select {
		case <-time.After(interval - time.Since(dialTime)):
		case <-l.peerConnected:
		case <-l.peer.ctx.Done():
		}
	}
}

// isRefusal reports whether err, of a handshake, shows that no connection will continue the session.
func isRefusal(err error) bool {
	return slices.ContainsFunc([]error{syscall.ECONNREFUSED, errUnknownSession, errRemoved, ErrIdentityMismatch}, func(refusal error) bool { return errors.Is(err, refusal) })
}

func (l *link) endSession() {
	if previous := l.session.Swap(nil); previous != nil {
		previous.Close()
	}
}

// dialPeer returns context.Canceled if handlePeerConnected interrupts it.
func (l *link) dialPeer(ctx context.Context) (upgradedConnection, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l.cancelDial.Store(&cancel)
	return l.transport.dialUpgraded(ctx, l.peer, getStreamPath(l.channel))
}

// activateStream makes connection the channel's stream at both ends. It resumes the session if the same process of the peer answers.
func (l *link) activateStream(connection upgradedConnection) error {
	defer context.AfterFunc(l.peer.ctx, func() { connection.Close() })()
	current, request := l.session.Load(), activation{kind: plainActivation}
	if current != nil && connection.hasSessions && current.peerInstanceID == connection.peerInstanceID && !current.IsClosed() {
		request = activation{resumeSession, current.id}
	} else if connection.hasSessions {
		request = activation{startSession, rand.Uint64()}
	}
	receivedBytes, err := requestActivation(connection, l.peer, request)
	if err != nil {
		connection.Close()
		return fmt.Errorf("activate stream: %w", err)
	}
	// Before the activation, the peer would have taken the end of a control stream for a crash.
	if previous := l.stream.Load(); previous != nil {
		previous.abortConnection(errReplaced)
		l.removeStream(previous)
	}
	if request.kind != resumeSession {
		l.endSession()
		current = &outboundSession{id: request.sessionID, peerInstanceID: connection.peerInstanceID, Sender: session.NewSender(session.SenderOptions{
			Meter: &l.peer.meter, Channel: l.channel, MaxQueuedBytes: channelProperties[l.channel].maxQueuedBytes, IsLegacy: !connection.hasSessions,
		})}
	} else if err := current.Resume(receivedBytes); err != nil {
		l.endSession()
		connection.Close()
		return fmt.Errorf("resume session: %w", err)
	}
	l.startStream(connection, current)
	l.logger.Debug("opened a stream to a peer", "is_resumed", request.kind == resumeSession)
	if l.channel == linkmeter.Data {
		l.transport.options.Handler.HandleConnect(l.peer.id)
	}
	return nil
}

// superviseStream returns when the stream has ended without a replacement.
func (l *link) superviseStream() {
	for stream := l.stream.Load(); stream != nil; stream = l.stream.Load() {
		if stream.waitUntilStalled(); stream.isOpen() {
			l.resolveStall(stream)
		} else {
			l.removeStream(stream)
		}
	}
}

// removeStream follows the end of stream. Afterwards, nothing writes its session.
func (l *link) removeStream(stream *outboundStream) {
	l.stream.Store(nil)
	stream.tasks.Wait()
	if !stream.isResumable() {
		l.endSession()
	}
	if cause := context.Cause(stream.ctx); !l.stopped.Load() && !errors.Is(cause, errMinVersionRaised) {
		l.endLog.Do(func() { l.logger.Warn("lost the stream to a peer", "error", cause) })
	}
}

// resolveStall opens other connections until stream gets an acknowledgement, is replaced by one of them, or ends.
// A connection that fails says nothing about stream: the peer may be paused, or the handshake may wait in a long queue.
func (l *link) resolveStall(stream *outboundStream) {
	ctx, cancel := context.WithCancel(stream.ctx)
	defer cancel()
	stream.onAcknowledgement.Store(&cancel)
	defer stream.onAcknowledgement.Store(nil)
	stalledAt := time.Now()
	for interval := minRedialInterval; ctx.Err() == nil; interval = min(2*interval, maxRedialInterval) {
		dialTime := time.Now()
		connection, err := l.dialPeer(ctx)
		if err == nil {
			// After a cut, the stream's next retransmission may be as far away as the cut was long.
			if !getSocket(connection.Conn).(*dialedSocket).wasPathDown && !timing.SleepContext(ctx, l.peer.getTimeouts().resume) {
				connection.Close()
				return
			}
			if err = l.activateStream(connection); err == nil {
				return
			}
		}
		if ctx.Err() == nil && (isRefusal(err) || time.Since(stalledAt) > l.peer.getTimeouts().session) {
			stream.abortConnection(fmt.Errorf("%w: %w", errStalled, err))
		}
		timing.SleepContext(ctx, interval-time.Since(dialTime))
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
