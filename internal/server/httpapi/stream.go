package httpapi

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/clientport"
	"hubbard.example/ledgerkv/internal/server/service"
)

const (
	streamContentType = "application/x-ndjson"
	streamBufferBytes = 64 << 10
	// streamShutdownTimeout is how long a stream keeps answering lines after Shutdown starts.
	streamShutdownTimeout = time.Second
)

var errShutdown = service.NewError(service.CodeUnavailable, "not executed, because the node is shutting down; continue in a new stream on another node")

// stream serves one POST /v1/transactions/stream with three goroutines:
//
//	readLines -> pending -> executeGroups -> results -> WriteTo
//
// Invariant: at most one group is submitted at a time, and none after a line
// whose execution may still follow. Lines therefore execute in input order.
type stream struct {
	server     *Server
	call       *service.Call
	client     *admission.Client
	connection *clientport.Connection
	body       io.Reader
	// getTrailerNames follows the end of body.
	getTrailerNames func() []byte
	// principal is fixed: any change of it, or a pin of the certificate that its common name admitted, ends the stream.
	principal access.Authentication
	// The end of the certificate's validity ends the stream too.
	certificate certificateValidity
	// preemption ends the input, when another principal needs the stream's lease.
	preemption context.Context
	// timeout bounds the execution of each group.
	timeout time.Duration
	// isBatch is set if the connection outlives the stream.
	isBatch bool
	// sendsHeadFirst is set if the client may wait for the head of the response before it sends a line.
	sendsHeadFirst bool

	mutex sync.Mutex
	// changed is broadcast when any field below changes.
	changed sync.Cond
	// pending collects the lines that arrive while a group executes. It is nil if there are none.
	pending *lineGroup
	// results holds the result lines that WriteTo has not taken yet.
	results []byte
	// unsentBytes counts results, and what WriteTo is sending. resultMemory covers it.
	unsentBytes  int
	resultMemory admission.Reservation
	// isCollecting holds the first group back while its lines arrive. A batch
	// would otherwise take one commit for its first lines and one for the others.
	isCollecting bool
	// isDeferred holds the response back while the body arrives, because nginx stops
	// sending a body at the first byte of its response. The lines execute meanwhile.
	isDeferred bool
	// isReadDeadlineFinal stops reads from extending the read deadline.
	isReadDeadlineFinal bool
	isInputDone         bool
	isExecutionDone     bool
	// isAborted is set when results can no longer be delivered.
	isAborted bool
}

func (s *Server) handleStream(e *exchange) *service.Error {
	if failure := s.service.StartStream(e.call); failure != nil {
		return failure
	}
	bodyBytes := e.request.ContentLength
	lines := &stream{
		server:          s,
		call:            e.call,
		connection:      e.connection.Connection,
		body:            &e.request.Body,
		getTrailerNames: e.request.Body.GetTrailerNames,
		principal:       s.service.GetAuthentication(e.call),
		certificate:     e.certificate,
		preemption:      e.call.GetPreemption(),
		timeout:         e.query.timeout,
		resultMemory:    e.connection.Client.NewReservation(),
		client:          e.connection.Client,
		isCollecting:    bodyBytes > 0,
		isDeferred:      bodyBytes > 0 && bodyBytes <= s.limits.maxDeferredBodyBytes,
	}
	lines.changed.L = &lines.mutex
	if e.request.IsHTTP11 && lines.readBatch(bodyBytes) {
		return lines.answerBatch(e)
	}
	e.closeAfterResponse()
	e.response.ContentType = streamContentType
	lines.sendsHeadFirst, e.bodyStream = !lines.isDeferred, lines
	return nil
}

// WriteTo runs the stream and sends its results. Its goroutines have ended when it returns.
func (s *stream) WriteTo(writer io.Writer) (sentBytes int64, err error) {
	if s.sendsHeadFirst {
		if _, err := writer.Write(nil); err != nil {
			return 0, err
		}
	}
	var workers sync.WaitGroup
	stopWatching := context.AfterFunc(s.server.shutdownContext, func() {
		s.updateState(func() { s.limitInputLocked(streamShutdownTimeout) })
	})
	collectTimer := time.AfterFunc(s.server.limits.streamCollectTimeout, func() {
		s.updateState(func() { s.isCollecting = false })
	})
	defer collectTimer.Stop()
	finished := make(chan struct{})
	workers.Go(func() {
		certificateEnded, stop := s.certificate.newEndSignal()
		defer stop()
		superseded, stopResolving := s.principal.NewSupersededSignal()
		defer stopResolving()
		select {
		case <-superseded:
			s.updateState(func() { s.limitInputLocked(streamShutdownTimeout) })
		case <-certificateEnded:
			s.updateState(func() { s.limitInputLocked(0) })
		case <-s.preemption.Done():
			s.updateState(func() { s.limitInputLocked(0) })
		case <-finished:
		}
	})
	defer func() {
		stopWatching()
		close(finished)
		if !s.isBatch || err != nil {
			s.abortStream()
		}
		workers.Wait()
		if s.pending != nil {
			s.pending.releaseGroup()
		}
		s.resultMemory.Release()
	}()
	for _, run := range []func(){s.readLines, s.executeGroups} {
		workers.Go(func() {
			defer s.server.recoverPanic(s.abortStream)
			run()
		})
	}

	for {
		results, err := s.takeResults()
		s.extendWriteDeadline() // Also for the final chunk, which the caller writes.
		if len(results) == 0 {
			return sentBytes, err
		}
		for chunk := range slices.Chunk(results, streamBufferBytes) {
			if _, err := writer.Write(chunk); err != nil {
				return sentBytes, err
			}
			sentBytes += int64(len(chunk))
			s.extendWriteDeadline()
		}
		s.updateState(func() { s.addUnsentBytesLocked(-len(results)) })
	}
}

// takeResults waits for results. It returns none at the end of the stream.
func (s *stream) takeResults() ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for (len(s.results) == 0 || s.isResponseHeldLocked()) && !s.isExecutionDone && !s.isAborted {
		s.changed.Wait()
	}
	results := s.results
	s.results = nil
	if s.isAborted {
		return results, io.ErrClosedPipe
	}
	return results, nil
}

// isResponseHeldLocked is false once the client has sent everything.
func (s *stream) isResponseHeldLocked() bool {
	return s.isDeferred && !s.isInputDone && !s.connection.IsPeerClosed()
}

func (s *stream) addUnsentBytesLocked(deltaBytes int) {
	s.unsentBytes += deltaBytes
	s.resultMemory.Resize(s.unsentBytes)
}

func (s *stream) updateState(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
	s.changed.Broadcast()
}

func (s *stream) abortStream() {
	s.client.Cancel()
	s.updateState(func() {
		s.isAborted = true
		s.limitInputLocked(0)
	})
}

// The deadline calls below fail only on a closed connection, which the next read or write reports.

// limitInputLocked makes reads fail after timeout.
func (s *stream) limitInputLocked(timeout time.Duration) {
	if !s.isInputDone && (timeout == 0 || !s.isReadDeadlineFinal) {
		s.isReadDeadlineFinal = true
		_ = s.connection.SetReadDeadline(time.Now().Add(timeout))
	}
}

// extendWriteDeadline is called on progress in either direction, because a
// client may send all of its lines before it reads.
func (s *stream) extendWriteDeadline() {
	_ = s.connection.SetWriteDeadline(time.Now().Add(s.server.limits.transferTimeout + s.timeout))
}

// Read reads the request body, and waits for the idle timeout at most.
func (s *stream) Read(buffer []byte) (int, error) {
	s.mutex.Lock()
	if !s.isReadDeadlineFinal {
		_ = s.connection.SetReadDeadline(time.Now().Add(s.server.limits.idleTimeout))
	}
	if s.isDeferred {
		defer time.AfterFunc(s.server.limits.streamStallTimeout, func() {
			s.updateState(func() { s.isDeferred = false })
		}).Stop()
	}
	s.mutex.Unlock()
	s.extendWriteDeadline()
	return s.body.Read(buffer)
}
