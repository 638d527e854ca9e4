package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/network/pki"
)

// acknowledgementInterval is the time between acknowledgements on a busy stream.
const acknowledgementInterval = 200 * time.Millisecond

// receiver accepts the streams of one stream type from one peer. Only the most
// recently activated stream delivers messages.
type receiver struct {
	transport  *Transport
	peer       *peerState
	streamType cluster.StreamType
	logger     *slog.Logger

	cancelCurrent atomic.Pointer[context.CancelFunc]
	// deliveryLock is a semaphore held by the stream that calls the Handler. It
	// keeps a replaced stream's last message ahead of its successor's first.
	deliveryLock chan struct{}

	corruptionLog rate.Sometimes
}

func newReceiver(transport *Transport, peer *peerState, streamType cluster.StreamType) *receiver {
	return &receiver{
		transport:     transport,
		peer:          peer,
		streamType:    streamType,
		logger:        transport.options.Logger.With("peer_id", peer.id, "stream", streamType.String()),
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

	if err := acceptUpgrade(connection, writer.Header()); err != nil {
		r.logger.Debug("a peer did not activate its stream", "error", err)
		return
	}
	if cancelPrevious := r.cancelCurrent.Swap(&cancel); cancelPrevious != nil {
		(*cancelPrevious)()
	}
	stream := &inboundStream{connection: connection, readReturned: make(chan struct{}, 1)}
	acknowledger.Go(func() { stream.sendAcknowledgements(ctx) })
	if r.streamType == cluster.ControlStream && host.CanHoldUntilExit() {
		r.transport.goroutines.Go(func() { r.transport.watchPeerExit(ctx, r.peer) })
	}
	for _, link := range r.peer.links {
		link.handlePeerConnected(request.Header.Get(instanceHeader))
	}

	select {
	case r.deliveryLock <- struct{}{}:
		defer func() { <-r.deliveryLock }()
		reactor.NewTask(reactor.Urgent, func(task *reactor.Task) {
			socket.SetReader(task)
			r.deliverMessages(ctx, stream)
		}).Run()
	case <-ctx.Done():
	}
}

// deliverMessages returns when stream fails, or ctx ends because stream was
// replaced or the Transport closed.
func (r *receiver) deliverMessages(ctx context.Context, stream *inboundStream) {
	handler := r.transport.options.Handler
	if r.streamType == cluster.DataStream {
		handler.HandleConnect(r.peer.id)
	}
	reader := bufio.NewReaderSize(stream, streamProperties[r.streamType].readBufferBytes)
	for {
		message, err := readFrame(reader, getMaxMessageBytes(r.streamType))
		switch {
		case ctx.Err() != nil:
		case err == nil:
			handler.HandleMessage(r.peer.id, message)
			continue
		case errors.Is(err, errCorruptFrame):
			r.corruptionLog.Do(func() { r.logger.Error("closed the stream from a peer", "error", err) })
		case r.streamType == cluster.ControlStream:
			handler.HandleDisconnect(r.peer.id)
		}
		return
	}
}

// inboundStream is the receiving end of one connection. It counts the bytes
// read and acknowledges them.
type inboundStream struct {
	connection    net.Conn
	receivedBytes atomic.Uint64
	reading       atomic.Bool
	readReturned  chan struct{}
}

func (s *inboundStream) Read(buffer []byte) (int, error) {
	s.reading.Store(true)
	byteCount, err := s.connection.Read(buffer)
	s.reading.Store(false)
	s.receivedBytes.Add(uint64(byteCount))
	sendSignal(s.readReturned)
	return byteCount, err
}

// sendAcknowledgements is silent only while the stream waits for data. It
// repeats the acknowledgement while the Handler blocks, so that the sender does
// not mistake backpressure for a dead connection.
func (s *inboundStream) sendAcknowledgements(ctx context.Context) {
	for writeAcknowledgement(s.connection, s.receivedBytes.Load()) == nil {
		if s.reading.Load() {
			select {
			case <-s.readReturned:
			case <-ctx.Done():
				return
			}
		}
		if !timing.SleepContext(ctx, acknowledgementInterval) {
			return
		}
	}
}
