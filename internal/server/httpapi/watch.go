package httpapi

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/server/watch"
	"hubbard.example/ledgerkv/ledger"
)

const (
	headerLastEventID = "Last-Event-ID"
	// watchWriteBytes is the most that a watcher sends under one write deadline.
	watchWriteBytes = 32 << 10
	// watchEndTimeout is how long an ended watcher may take to receive the cause.
	watchEndTimeout = 100 * time.Millisecond
)

// watchEndError is the cause of a watcher that the API ends.
type watchEndError struct{ failure *service.Error }

func (e watchEndError) Error() string { return e.failure.Message }

var (
	errWatchShutdown  = watchEndError{service.NewError(service.CodeUnavailable, "the node is shutting down; resume on another node")}
	errWatchPrincipal = watchEndError{service.ErrPrincipalChanged}

	watchBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, watchWriteBytes) }}
)

// eventStream is the body of one GET /v1/watch.
type eventStream struct {
	server      *Server
	watcher     *watch.Watcher
	principal   access.Authentication
	certificate certificateValidity
	connection  net.Conn
	chunks      io.Writer
	// endDeadline bounds all writes after the watcher has ended.
	endDeadline time.Time
}

func (s *Server) handleWatch(e *exchange) *service.Error {
	q := &e.query
	if len(q.filter.Prefixes) == 0 {
		q.filter.Prefixes = [][]byte{nil}
	}
	// A reconnecting client repeats its first URL, so the header takes precedence.
	if header := e.request.Header.GetValue(headerLastEventID); len(header) > 0 {
		if failure := q.setCursor(header); failure != nil {
			return failure.AddPrefix("header " + headerLastEventID)
		}
	} else if failure := s.resolveTimes(e, q.filter.Prefixes...); failure != nil {
		return failure
	}
	var after *ledger.Cursor
	if q.boundID != nil {
		after = &ledger.Cursor{TransactionID: *q.boundID, LedgerID: q.afterLedgerID}
	}
	watcher, failure := s.service.StartWatcher(e.call, q.filter, after)
	if failure != nil {
		return failure
	}
	e.connection.LimitUnsentBytes(watchWriteBytes)
	if string(e.request.Header.GetValue(headerLedgerID)) != anyLedgerID {
		e.response.AddField(headerLedgerID, s.getLedgerID()) // Otherwise checkLedgerID has added it.
	}
	e.response.ContentType = "text/event-stream"
	e.response.AddField("X-Accel-Buffering", "no") // nginx would hold events back.
	e.bodyStream = &eventStream{server: s, watcher: watcher, principal: s.service.GetAuthentication(e.call), certificate: e.certificate, connection: e.connection}
	return nil
}

func (q *query) setCursor(text []byte) *service.Error {
	var cursor ledger.Cursor
	if err := cursor.UnmarshalText(text); err != nil {
		return service.NewError(service.CodeInvalidRequest, ": %v", err)
	}
	q.boundID, q.afterLedgerID = &cursor.TransactionID, cursor.LedgerID
	return nil
}

func parsePartition(text []byte) (transaction.Partition, *service.Error) {
	partition, err := transaction.ParsePartition(string(text))
	if err != nil {
		return partition, service.NewError(service.CodeInvalidRequest, ": %v", err)
	}
	return partition, nil
}

// Close ends the watcher, also if WriteTo was never called.
func (s *eventStream) Close() error {
	s.watcher.Close(watch.ErrClosed)
	return nil
}

// WriteTo sends events until the watcher ends, and then the cause. It counts no bytes.
func (s *eventStream) WriteTo(chunks io.Writer) (int64, error) {
	s.chunks = chunks
	var monitor sync.WaitGroup
	defer monitor.Wait()
	monitor.Go(s.monitorWatcher)
	defer s.watcher.Close(watch.ErrClosed)
	for {
		events, cause := s.watcher.TakeEvents()
		if cause == nil && s.principal.IsSuperseded() {
			cause = errWatchPrincipal // The events may follow the revocation.
		}
		if cause != nil {
			events = [][]byte{s.encodeErrorEvent(cause)}
		}
		err := s.sendEvents(events)
		if connection, canAbort := s.connection.(interface{ Abort() }); canAbort && err != nil {
			connection.Abort()
		}
		if err != nil || cause != nil {
			return 0, err
		}
	}
}

// monitorWatcher ends the watcher for the API's own reasons, and interrupts a blocked write once it has ended.
func (s *eventStream) monitorWatcher() {
	certificateEnded, stop := s.certificate.newEndSignal()
	defer stop()
	superseded, stopResolving := s.principal.NewSupersededSignal()
	defer stopResolving()
	select {
	case <-s.watcher.GetContext().Done():
	case <-s.server.shutdownContext.Done():
		s.watcher.Close(errWatchShutdown)
	case <-superseded:
		s.watcher.Close(errWatchPrincipal)
	case <-certificateEnded:
		s.watcher.Close(watchEndError{cmp.Or(s.certificate.checkValidity(), errCertificateUntrusted)})
	}
	s.setWriteTimeout(watchEndTimeout)
}

// setWriteTimeout fails only on a closed connection, which the next write reports.
func (s *eventStream) setWriteTimeout(timeout time.Duration) {
	_ = s.connection.SetWriteDeadline(time.Now().Add(timeout))
}

// sendEvents joins small slices into one write.
func (s *eventStream) sendEvents(events [][]byte) error {
	buffer := watchBuffers.Get().(*bufio.Writer)
	defer watchBuffers.Put(buffer)
	defer buffer.Reset(nil)
	buffer.Reset(s)
	for _, segment := range events {
		_, _ = buffer.Write(segment) // Flush returns the first error.
	}
	return buffer.Flush()
}

// Write sends data, for as long as the client keeps reading.
func (s *eventStream) Write(data []byte) (sentBytes int, err error) {
	for sentBytes < len(data) && err == nil {
		s.setWriteTimeout(s.server.limits.transferTimeout)
		// In this order, the deadline above never replaces that of monitorWatcher.
		if s.watcher.GetContext().Err() != nil {
			if s.endDeadline.IsZero() {
				s.endDeadline = time.Now().Add(watchEndTimeout)
			}
			s.setWriteTimeout(time.Until(s.endDeadline))
		}
		var count int
		count, err = s.chunks.Write(data[sentBytes:min(sentBytes+watchWriteBytes, len(data))])
		sentBytes += count
		s.watcher.RecordSend()
	}
	return sentBytes, err
}

func (s *eventStream) encodeErrorEvent(cause error) []byte {
	ended, isEnded := errors.AsType[watchEndError](cause)
	if !isEnded {
		ended.failure = s.server.service.ConvertError(cause)
	}
	var event encoder
	event.RawStr("event: error\ndata: ")
	event.writeError(ended.failure, false)
	return append(event.Buf, '\n')
}
