package transport

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// queueEntryOverheadBytes is charged per queued message, so that the byte bound
// also bounds the number of empty messages.
const queueEntryOverheadBytes = 64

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
	queue [][]byte
	// queuedBytes includes the messages being written.
	queuedBytes int
	flushing    bool

	sentBytes         atomic.Uint64
	acknowledgedBytes atomic.Uint64

	queueChanged chan struct{}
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
		queueChanged:   make(chan struct{}, 1),
		writeStarted:   make(chan struct{}, 1),
		acknowledged:   make(chan struct{}, 1),
	}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	if streamType == cluster.ControlStream {
		// The end of this stream starts an election.
		context.AfterFunc(s.ctx, host.CloseFirstAtExit(getSocket(s.connection)))
	}
	t.goroutines.Go(s.writeMessages)
	t.goroutines.Go(s.readAcknowledgements)
	return s
}

func (s *outboundStream) isOpen() bool {
	return s.ctx.Err() == nil
}

func (s *outboundStream) enqueueMessage(message []byte) bool {
	sizeBytes := len(message) + queueEntryOverheadBytes
	s.mutex.Lock()
	accepted := s.isOpen() && !s.flushing && s.queuedBytes+sizeBytes <= s.maxQueuedBytes
	if accepted {
		s.queue = append(s.queue, message)
		s.queuedBytes += sizeBytes
	}
	s.mutex.Unlock()
	if accepted {
		sendSignal(s.queueChanged)
	}
	return accepted
}

// writeMessages sends everything that is queued with one vectored write.
// Batches form while the previous write runs, never from a timer.
func (s *outboundStream) writeMessages() {
	var (
		batch, vectors [][]byte
		headers        []byte
	)
	writeVectors := newVectorWriter(s.connection)
	for s.isOpen() {
		<-s.queueChanged
		s.mutex.Lock()
		batch, s.queue = s.queue, batch[:0]
		batchBytes, flushing := s.queuedBytes, s.flushing
		s.mutex.Unlock()

		headers, vectors = headers[:0], vectors[:0]
		frameBytes := 0
		for _, message := range batch {
			headers = appendFrameHeader(headers, message)
			vectors = append(vectors, headers[len(headers)-frameHeaderBytes:], message)
			frameBytes += frameHeaderBytes + len(message)
		}
		s.sentBytes.Add(uint64(frameBytes))
		sendSignal(s.writeStarted)
		if err := writeVectors(vectors); err != nil {
			s.cancel(fmt.Errorf("write messages: %w", err))
			return
		}
		clear(batch)
		clear(vectors)

		s.mutex.Lock()
		s.queuedBytes -= batchBytes
		s.mutex.Unlock()
		if flushing {
			s.closeWrite()
			return
		}
	}
}

// newVectorWriter returns a function that writes vectors, which it may modify.
func newVectorWriter(connection net.Conn) func(vectors [][]byte) error {
	var unwritten net.Buffers
	if _, isSecured := connection.(securedConnection); !isSecured {
		return func(vectors [][]byte) error {
			unwritten = vectors
			_, err := unwritten.WriteTo(connection)
			return err
		}
	}
	// TLS has no vectored write: each vector would be a record and a system call.
	const maxRecordBytes = 16 << 10
	writer := bufio.NewWriterSize(connection, maxRecordBytes)
	return func(vectors [][]byte) error {
		for _, vector := range vectors {
			_, _ = writer.Write(vector) // Flush returns the error.
		}
		return writer.Flush()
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
		sendSignal(s.queueChanged)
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
	sendSignal(s.queueChanged)
	select {
	case <-s.ctx.Done():
	case <-ctx.Done():
	}
}

// abortConnection ends the stream and also discards the kernel's send buffer,
// which a plain close would keep retransmitting.
func (s *outboundStream) abortConnection(cause error) {
	if connection, ok := getSocket(s.connection).(*net.TCPConn); ok {
		_ = connection.SetLinger(0) // Fails only if the connection is already closed.
	}
	s.cancel(cause)
}
