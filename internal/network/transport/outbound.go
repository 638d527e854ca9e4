package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/internal/network/session"
)

// maxAttachedWriteBytes take a worker about 0.1 ms.
const maxAttachedWriteBytes = 128 << 10

// outboundSession holds the messages of one channel to one process of a peer.
type outboundSession struct {
	*session.Sender
	id             uint64
	peerInstanceID string
}

// outboundStream is the sending end of the connection that carries a session at present.
type outboundStream struct {
	upgradedConnection
	link    *link
	session *outboundSession

	// ctx ends with the stream; its cause is the reason.
	ctx    context.Context
	cancel context.CancelCauseFunc

	writer, reader *reactor.Task
	tasks          sync.WaitGroup
	writeStarted   chan struct{}
	// onAcknowledgement, unless nil, is called for each acknowledgement.
	onAcknowledgement atomic.Pointer[context.CancelFunc]
}

// startStream takes ownership of a connection that was activated for current.
func (l *link) startStream(connection upgradedConnection, current *outboundSession) {
	s := &outboundStream{upgradedConnection: connection, link: l, session: current, writeStarted: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancelCause(l.peer.ctx)
	socket := getSocket(s.Conn).(*dialedSocket)
	if l.channel == linkmeter.Control {
		// The end of this stream starts an election.
		context.AfterFunc(s.ctx, host.CloseFirstAtExit(socket.Conn))
	}
	s.writer, s.reader = reactor.NewTask(reactor.Urgent, s.writeMessages), reactor.NewTask(reactor.Urgent, s.readAcknowledgements)
	socket.Register(nil)
	socket.SetWriter(s.writer)
	socket.SetReader(s.reader)
	context.AfterFunc(s.ctx, func() {
		s.Close()
		s.writer.Wake()
	})
	// The writer's first run finds the messages that were queued without a stream.
	l.session.Store(current)
	l.stream.Store(s)
	s.tasks.Go(s.writer.Run)
	s.tasks.Go(s.reader.Run)
}

func (s *outboundStream) isOpen() bool {
	return s.ctx.Err() == nil
}

// writeMessages runs after the task that queued the messages, so those of one round of the loop share a system call.
func (s *outboundStream) writeMessages(task *reactor.Task) {
	detach, writeBatch := task.Detach, s.session.WriteBatch
	for s.isOpen() {
		batch := s.session.PrepareBatch(detach)
		// The check follows the choice of the messages, so it sees every raise that preceded one of them.
		if batch.SizeBytes > 0 && s.link.isHandshakeOutdated(s) {
			s.cancel(errMinVersionRaised)
			return
		}
		if batch.SizeBytes > maxAttachedWriteBytes {
			task.Detach()
		}
		if batch.SizeBytes > 0 {
			sendSignal(s.writeStarted)
			if err := writeCoalesced(s.Conn, writeBatch); err != nil {
				s.cancel(fmt.Errorf("write messages: %w", err))
				return
			}
		}
		if batch.IsLast {
			s.closeWrite()
			return
		}
		if !batch.HasMore {
			task.Suspend()
		}
	}
}

// closeWrite sends EOF. The peer closes the connection once it has read
// everything, which ends the stream.
func (s *outboundStream) closeWrite() {
	if connection, ok := s.Conn.(interface{ CloseWrite() error }); ok {
		if err := connection.CloseWrite(); err != nil {
			s.cancel(err)
		}
	}
}

// readAcknowledgements also detects at once that the peer closed the connection.
func (s *outboundStream) readAcknowledgements(*reactor.Task) {
	// A read that the socket cannot fill tells it that the next must wait, which saves a system call.
	input := bufio.NewReaderSize(s.Conn, 16*acknowledgementBytes)
	for {
		receivedBytes, err := readAcknowledgement(input)
		mayWrite := false
		if err == nil {
			mayWrite, err = s.session.Acknowledge(receivedBytes)
		}
		if err != nil {
			s.cancel(fmt.Errorf("read acknowledgement: %w", err))
			return
		}
		if s.link.peer.activityCount.Add(1); mayWrite {
			s.writer.Wake()
		}
		if callback := s.onAcknowledgement.Load(); callback != nil {
			(*callback)()
		}
	}
}

// waitUntilStalled returns when sent bytes have had no acknowledgement for the
// stall timeout, or the stream has ended. No timer runs on an idle stream.
func (s *outboundStream) waitUntilStalled() {
	for s.isOpen() {
		startAt := s.session.GetStallStart()
		if startAt.IsZero() {
			select {
			case <-s.writeStarted:
			case <-s.ctx.Done():
			}
		} else if remaining := s.link.peer.getTimeouts().stall - time.Since(startAt); remaining > 0 {
			timing.SleepContext(s.ctx, remaining)
		} else {
			return
		}
	}
}

// flushQueue refuses further messages and waits until the peer has read the
// queued ones or ctx ends.
func (s *outboundStream) flushQueue(ctx context.Context) {
	s.session.Seal()
	s.writer.Wake()
	select {
	case <-s.ctx.Done():
	case <-ctx.Done():
	}
}

// abortConnection ends the stream and also discards the kernel's send buffer,
// which a plain close would keep retransmitting.
func (s *outboundStream) abortConnection(cause error) {
	_ = getSocket(s.Conn).(*dialedSocket).DiscardAtClose() // Fails only if the connection is already closed.
	s.cancel(cause)
}

// isResumable reports whether another connection may continue the session of this stream, which has ended.
func (s *outboundStream) isResumable() bool {
	cause := context.Cause(s.ctx)
	return s.hasSessions && !errors.Is(cause, session.ErrCorrupt) && !errors.Is(cause, errPeerRestarted) && !errors.Is(cause, errStalled)
}
