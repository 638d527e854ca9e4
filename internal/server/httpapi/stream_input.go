package httpapi

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
)

const (
	// lineOverheadBytes is reserved per line for its bookkeeping and its result.
	lineOverheadBytes = 512
	// maxPooledGroupBytes bounds the arena that a pooled group keeps.
	maxPooledGroupBytes = 1 << 20
)

// lineGroup holds consecutive lines of a stream.
type lineGroup struct {
	service.Group
	decoder decoder
	// sizeBytes is the encoded size plus overhead, and so exceeds the size of
	// the keys and values. memory covers it.
	sizeBytes int
	memory    reservation
}

var groupPool = sync.Pool{New: func() any { return new(lineGroup) }}

func (g *lineGroup) releaseGroup() {
	g.memory.releaseBytes()
	g.decoder.resetBuffers(maxPooledGroupBytes)
	g.RemoveLines()
	g.sizeBytes = 0
	groupPool.Put(g)
}

// tryAddLine adds a line, or failure in its place. It reports false if the
// group or the memory budget is full. An empty group always accepts a failure.
func (g *lineGroup) tryAddLine(line []byte, failure *service.Error) bool {
	sizeBytes := g.sizeBytes + len(line) + lineOverheadBytes
	isFull := g.GetLineCount() == transaction.MaxGroupRequests || (g.GetLineCount() > 0 && sizeBytes > transaction.MaxGroupBytes)
	if isFull || !g.memory.tryResize(sizeBytes) {
		return false
	}
	g.sizeBytes = sizeBytes
	var request transaction.Request
	if failure == nil {
		request, failure = g.decoder.decodeTransaction(line)
	}
	g.AddLine(request, failure)
	return true
}

// readLines decodes the request body into pending groups. If the body ends
// abnormally, it drops the incomplete line and adds a final error line.
func (s *stream) readLines() {
	defer s.updateState(func() { s.isInputDone, s.isCollecting = true, false })
	reader := bufio.NewReaderSize(s, streamBufferBytes)
	lineMemory := reservation{budget: &s.server.budget}
	defer lineMemory.releaseBytes()
	for {
		line, failure, err := s.readLine(reader, &lineMemory)
		if err != nil && !errors.Is(err, io.EOF) {
			s.enqueueLine(nil, s.convertInputError(err))
			return
		}
		isBlank := failure == nil && len(bytes.TrimLeft(bytes.TrimPrefix(line, byteOrderMark), " \t\r\n")) == 0
		if !isBlank && !s.enqueueLine(line, failure) {
			return
		}
		if err != nil {
			return
		}
		lineMemory.releaseBytes()
	}
}

// readLine returns the next line, valid until the next call. If the line
// exceeds its limit or the memory budget, it skips the line and returns a failure.
func (s *stream) readLine(reader *bufio.Reader, memory *reservation) (line []byte, failure *service.Error, err error) {
	for {
		fragment, err := reader.ReadSlice('\n')
		isLastFragment := !errors.Is(err, bufio.ErrBufferFull)
		sizeBytes := len(line) + len(fragment)
		switch {
		case failure != nil:
		case isLastFragment && line == nil:
			line = fragment
		case sizeBytes > maxTransactionBodyBytes:
			line, failure = nil, service.NewError(service.CodeTooLarge, "line: exceeds the limit of %d bytes", maxTransactionBodyBytes)
		case !s.retryUntil(time.Now().Add(s.timeout), func() bool { return memory.tryResize(sizeBytes) }):
			line, failure = nil, memory.budget.newExhaustedError()
		default:
			line = append(line, fragment...)
		}
		if failure != nil {
			memory.releaseBytes()
		}
		if isLastFragment {
			return line, failure, err
		}
	}
}

func (s *stream) convertInputError(err error) *service.Error {
	if s.server.shutdownContext.Err() != nil {
		return errShutdown
	}
	if s.principal.IsSuperseded() {
		return service.ErrPrincipalChanged
	}
	if !s.expiresAt.IsZero() && !time.Now().Before(s.expiresAt) {
		return errCertificateExpired
	}
	if convertTransferError(err).Code == service.CodeRequestTimeout {
		return service.NewError(service.CodeUnavailable, "the stream was closed after %v without input", s.server.limits.idleTimeout)
	}
	return service.NewError(service.CodeUnavailable, "the stream was closed because its body is truncated or malformed: %.200q", err.Error())
}

// enqueueLine waits until the pending group accepts the line. It reports false if the stream is aborted.
func (s *stream) enqueueLine(line []byte, failure *service.Error) bool {
	isAdded, isAborted := s.tryEnqueueLine(line, failure)
	if isAdded || isAborted {
		return isAdded
	}
	s.retryUntil(time.Now().Add(s.timeout), func() bool {
		isAdded, isAborted = s.tryEnqueueLine(line, failure)
		return isAdded || isAborted
	})
	if !isAdded {
		isAdded, _ = s.tryEnqueueLine(nil, s.server.budget.newExhaustedError())
	}
	return isAdded
}

// tryEnqueueLine waits while the pending group is full. It adds nothing if the
// memory budget cannot hold the line even in an empty group.
func (s *stream) tryEnqueueLine(line []byte, failure *service.Error) (isAdded, isAborted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.pending != nil && !s.isAborted {
		if s.pending.tryAddLine(line, failure) {
			return true, false
		}
		if s.isCollecting {
			s.isCollecting = false
			s.changed.Broadcast()
		}
		s.changed.Wait()
	}
	if s.isAborted {
		return false, true
	}
	group := groupPool.Get().(*lineGroup)
	group.memory.budget = &s.server.budget
	if !group.tryAddLine(line, failure) {
		group.releaseGroup()
		return false, false
	}
	s.pending = group
	s.changed.Broadcast()
	return true, false
}
