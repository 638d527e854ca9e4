package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/network/session"
)

// acknowledgementInterval is the longest time for which received bytes go without an acknowledgement.
const acknowledgementInterval = linkmeter.SampleInterval

// receiver accepts the streams of one channel from one peer. Only the most
// recently activated stream delivers messages.
type receiver struct {
	transport *Transport
	peer      *peerState
	channel   linkmeter.Channel
	logger    *slog.Logger

	cancelCurrent atomic.Pointer[context.CancelFunc]
	// deliveryLock is a semaphore held by the stream that uses session and calls the
	// Handler. It keeps a replaced stream's last message ahead of its successor's first.
	deliveryLock chan struct{}
	// session is nil unless a stream uses it or may resume it.
	session   *session.Receiver
	sessionID uint64

	corruptionLog rate.Sometimes
}

func newReceiver(transport *Transport, peer *peerState, channel linkmeter.Channel) *receiver {
	return &receiver{
		transport:     transport,
		peer:          peer,
		channel:       channel,
		logger:        transport.options.Logger.With("peer_id", peer.id, "stream", channelProperties[channel].name),
		deliveryLock:  make(chan struct{}, 1),
		corruptionLog: rate.Sometimes{Interval: logInterval},
	}
}

// serveStream upgrades the request and reads the stream until it ends.
func (r *receiver) serveStream(writer http.ResponseWriter, request *http.Request) {
	if actual := request.Header.Get("Upgrade"); actual != upgradeProtocol {
		http.Error(writer, fmt.Sprintf("Upgrade header is %.32q, expected %q", actual, upgradeProtocol), http.StatusUpgradeRequired)
		return
	}
	// The peer sends nothing before the response, so the buffers can be dropped.
	connection, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		http.Error(writer, fmt.Sprintf("upgrade connection: %v", err), http.StatusInternalServerError)
		return
	}
	accepted := getSocket(connection).(*pki.LimitedConnection)
	socket := reactor.NewSocket(accepted.Conn)
	socket.Register(nil)
	accepted.ReplaceSocket(socket)
	var acknowledger sync.WaitGroup
	defer acknowledger.Wait()
	ctx, cancel := context.WithCancel(r.peer.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { getSocket(connection).Close() })

	if !r.transport.options.usesLegacyFraming {
		writer.Header().Set(sessionsHeader, sessionsVersion)
	}
	requested, err := acceptUpgrade(connection, writer.Header())
	if err != nil {
		r.logger.Debug("a peer did not activate its stream", "error", err)
		return
	}
	if cancelPrevious := r.cancelCurrent.Swap(&cancel); cancelPrevious != nil {
		(*cancelPrevious)()
	}
	// The offset of a resumed session is known only once the previous stream has stopped reading.
	if requested.kind != resumeSession {
		_ = writeAcknowledgement(connection, 0) // The first Read reports a failure.
	}
	select {
	case r.deliveryLock <- struct{}{}:
		defer func() { <-r.deliveryLock }()
	case <-ctx.Done():
		return
	}
	if requested.kind != resumeSession {
		r.session, r.sessionID = session.NewReceiver(getMaxMessageBytes(r.channel), channelProperties[r.channel].readBufferBytes), requested.sessionID
	} else if r.session == nil || r.sessionID != requested.sessionID {
		_ = writeAcknowledgement(connection, unknownSession) // Without it, the peer tries again.
		return
	}
	stream := &inboundStream{peer: r.peer, connection: connection, session: r.session, readReturned: make(chan struct{}, 1)}
	r.session.SetConnection(stream)
	stream.sendAcknowledgement(requested.kind == resumeSession)
	acknowledger.Go(func() { stream.sendLateAcknowledgements(ctx) })
	if r.channel == linkmeter.Control && host.CanHoldUntilExit() {
		r.transport.goroutines.Go(func() { r.transport.watchPeerExit(ctx, r.peer) })
	}
	for _, link := range r.peer.links {
		link.handlePeerConnected(request.Header.Get(instanceHeader))
	}
	reactor.NewTask(reactor.Urgent, func(task *reactor.Task) {
		socket.SetReader(task)
		r.deliverMessages(ctx, stream)
	}).Run()
}

// deliverMessages returns when stream fails, or ctx ends because stream was
// replaced or the Transport closed.
func (r *receiver) deliverMessages(ctx context.Context, stream *inboundStream) {
	handler := r.transport.options.Handler
	if r.channel == linkmeter.Data {
		handler.HandleConnect(r.peer.id)
	}
	for ctx.Err() == nil {
		delivery, err := r.session.ReadFrame()
		if errors.Is(err, session.ErrCorrupt) {
			r.session = nil
			r.corruptionLog.Do(func() { r.logger.Error("closed the stream from a peer", "error", err) })
		} else if err != nil && ctx.Err() == nil && r.channel == linkmeter.Control {
			handler.HandleDisconnect(r.peer.id)
		}
		if err != nil {
			return
		}
		if delivery.RequestsAcknowledgement {
			stream.sendAcknowledgement(false)
		}
		if delivery.Message != nil {
			handler.HandleMessage(r.peer.id, delivery.Message)
		}
	}
}

// inboundStream is the receiving end of one connection. It acknowledges the bytes of its session.
type inboundStream struct {
	peer         *peerState
	connection   net.Conn
	session      *session.Receiver
	reading      atomic.Bool
	readReturned chan struct{}

	// mutex keeps the acknowledgements in ascending order.
	mutex             sync.Mutex
	acknowledgedBytes uint64
}

func (s *inboundStream) Read(buffer []byte) (int, error) {
	s.reading.Store(true)
	byteCount, err := s.connection.Read(buffer)
	s.reading.Store(false)
	if sendSignal(s.readReturned); byteCount > 0 {
		s.peer.activityCount.Add(1)
	}
	return byteCount, err
}

// sendAcknowledgement leaves a failure of the connection to the next Read.
func (s *inboundStream) sendAcknowledgement(mayRepeat bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if receivedBytes := s.session.GetReceivedBytes(); mayRepeat || receivedBytes != s.acknowledgedBytes {
		s.acknowledgedBytes = receivedBytes
		_ = writeAcknowledgement(s.connection, receivedBytes)
	}
}

// sendLateAcknowledgements covers the bytes for which the sender has requested none. It repeats the
// acknowledgement while the Handler blocks, so that the sender does not mistake backpressure for a dead connection.
func (s *inboundStream) sendLateAcknowledgements(ctx context.Context) {
	for {
		if s.reading.Load() {
			select {
			case <-s.readReturned:
			case <-ctx.Done():
			}
		}
		if !timing.SleepContext(ctx, acknowledgementInterval) {
			return
		}
		s.sendAcknowledgement(!s.reading.Load())
	}
}
