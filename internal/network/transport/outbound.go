package transport

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// queueEntryOverheadBytes is charged per queued message, so that the byte bound
// also bounds the number of empty messages.
const queueEntryOverheadBytes = 64

// maxAttachedWriteBytes take a worker about 0.1 ms.
const maxAttachedWriteBytes = 128 << 10

// outboundStream is the sending end of one connection. Its queue ends with it:
// a replacement never carries stale messages.
type outboundStream struct {
	connection     net.Conn
	peerInstanceID string
	peerBuild      cluster.Build
	peerMinVersion ledger.ClusterVersion
	maxQueuedBytes int

	// ctx ends with the stream; its cause is the reason.
	ctx    context.Context
	cancel context.CancelCauseFunc

	mutex sync.Mutex
	queue []splitMessage
	// queuedBytes includes the messages being written.
	queuedBytes int
	flushing    bool
	congestion  congestionMeter

	sentBytes         atomic.Uint64
	acknowledgedBytes atomic.Uint64

	writer       *reactor.Task
	writeStarted chan struct{}
	acknowledged chan struct{}
}

// startOutboundStream takes ownership of an activated connection.
func (t *Transport) startOutboundStream(ctx context.Context, connection upgradedConnection, streamType cluster.StreamType) *outboundStream {
	s := &outboundStream{
		connection:     connection.Conn,
		peerInstanceID: connection.peerInstanceID,
		peerBuild:      connection.peerBuild,
		peerMinVersion: connection.peerMinVersion,
		maxQueuedBytes: streamProperties[streamType].maxQueuedBytes,
		writeStarted:   make(chan struct{}, 1),
		acknowledged:   make(chan struct{}, 1),
	}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	socket := getSocket(s.connection).(*dialedSocket)
	if streamType == cluster.ControlStream {
		// The end of this stream starts an election.
		context.AfterFunc(s.ctx, host.CloseFirstAtExit(socket.Conn))
	}
	s.writer = reactor.NewTask(reactor.Urgent, s.writeMessages)
	socket.Register(nil)
	socket.SetWriter(s.writer)
	t.goroutines.Go(s.writer.Run)
	t.goroutines.Go(s.readAcknowledgements)
	return s
}

func (s *outboundStream) isOpen() bool {
	return s.ctx.Err() == nil
}

func (s *outboundStream) enqueueMessage(message splitMessage) bool {
	sizeBytes := message.getSizeBytes() + queueEntryOverheadBytes
	s.mutex.Lock()
	accepted := s.isOpen() && !s.flushing && s.queuedBytes+sizeBytes <= s.maxQueuedBytes
	if accepted {
		s.queue = append(s.queue, message)
		s.queuedBytes += sizeBytes
		s.congestion.recordFrame(frameHeaderBytes+message.getSizeBytes(), s.acknowledgedBytes.Load())
	}
	s.mutex.Unlock()
	if accepted {
		s.writer.Wake()
	}
	return accepted
}

// writeMessages sends everything that is queued together. It runs after the task that
// queued the messages, so those of one round of the loop share a system call.
func (s *outboundStream) writeMessages(task *reactor.Task) {
	var batch []splitMessage
	for ; s.isOpen(); task.Suspend() {
		s.mutex.Lock()
		batch, s.queue = s.queue, batch[:0]
		batchBytes, flushing := s.queuedBytes, s.flushing
		s.mutex.Unlock()

		if batchBytes > maxAttachedWriteBytes {
			task.Detach()
		}
		s.sentBytes.Add(uint64(batchBytes + len(batch)*(frameHeaderBytes-queueEntryOverheadBytes)))
		sendSignal(s.writeStarted)
		if err := writeFrames(s.connection, batch); err != nil {
			s.cancel(fmt.Errorf("write messages: %w", err))
			return
		}
		clear(batch)

		s.mutex.Lock()
		s.queuedBytes -= batchBytes
		s.mutex.Unlock()
		if flushing {
			s.closeWrite()
			return
		}
	}
}

// closeWrite sends EOF. The peer closes the connection once it has read
// everything, which ends the stream.
func (s *outboundStream) closeWrite() {
	if connection, ok := s.connection.(interface{ CloseWrite() error }); ok {
		if err := connection.CloseWrite(); err != nil {
			s.cancel(err)
		}
	}
}

// readAcknowledgements also detects at once that the peer closed the connection.
func (s *outboundStream) readAcknowledgements() {
	context.AfterFunc(s.ctx, func() {
		s.connection.Close()
		s.writer.Wake()
	})
	for {
		receivedBytes, err := readAcknowledgement(s.connection)
		if err != nil {
			s.cancel(fmt.Errorf("read acknowledgement: %w", err))
			return
		}
		s.acknowledgedBytes.Store(receivedBytes)
		sendSignal(s.acknowledged)
	}
}

// waitForAcknowledgement reports whether an acknowledgement arrived since the
// previous call or within timeout.
func (s *outboundStream) waitForAcknowledgement(timeout time.Duration) bool {
	select {
	case <-s.acknowledged:
		return true
	case <-time.After(timeout):
	case <-s.ctx.Done():
	}
	return false
}

// waitUntilStalled returns when sent bytes have had no acknowledgement for
// stallTimeout, or the stream has ended. No timer runs on an idle stream.
func (s *outboundStream) waitUntilStalled() {
	for {
		for s.acknowledgedBytes.Load() < s.sentBytes.Load() {
			if !s.waitForAcknowledgement(stallTimeout) {
				return
			}
		}
		select {
		case <-s.writeStarted:
		case <-s.ctx.Done():
			return
		}
	}
}

// flushQueue refuses further messages and waits until the peer has read the
// queued ones or ctx ends.
func (s *outboundStream) flushQueue(ctx context.Context) {
	s.mutex.Lock()
	s.flushing = true
	s.mutex.Unlock()
	s.writer.Wake()
	select {
	case <-s.ctx.Done():
	case <-ctx.Done():
	}
}

// abortConnection ends the stream and also discards the kernel's send buffer,
// which a plain close would keep retransmitting.
func (s *outboundStream) abortConnection(cause error) {
	_ = getSocket(s.connection).(*dialedSocket).DiscardAtClose() // Fails only if the connection is already closed.
	s.cancel(cause)
}
