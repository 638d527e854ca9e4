package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"sync"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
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
	memory    admission.Reservation
	// retainedBytes estimates the buffers that remain from earlier uses.
	retainedBytes int
}

var groupPool = sync.Pool{New: func() any { return new(lineGroup) }}

func (g *lineGroup) releaseGroup() {
	g.memory.Release()
	g.decoder.resetBuffers(maxPooledGroupBytes)
	g.RemoveLines()
	g.retainedBytes, g.sizeBytes = max(g.retainedBytes, min(g.sizeBytes, maxPooledGroupBytes)), 0
	groupPool.Put(g)
}

// adoptMemory gives memory to an empty group, which keeps its buffers only if memory can cover them.
func (g *lineGroup) adoptMemory(memory admission.Reservation) {
	if !memory.TryGrow(g.retainedBytes) {
		*g = lineGroup{}
	}
	g.memory = memory
}

// tryAddLine adds a line, or failure in its place. It reports false if the
// group is full or would have to wait for memory.
func (g *lineGroup) tryAddLine(line []byte, failure *service.Error) bool {
	sizeBytes := g.sizeBytes + len(line) + lineOverheadBytes
	isFull := g.IsFull() || (g.GetLineCount() > 0 && sizeBytes > transaction.MaxGroupBytes)
	if isFull || !g.memory.TryGrow(bodyMemoryFactor*sizeBytes) {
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
// abnormally, it drops the incomplete line and adds a final error line, as it does for a trailer that only a header may be.
func (s *stream) readLines() {
	defer s.updateState(func() { s.isInputDone, s.isCollecting = true, false })
	reader := bufio.NewReaderSize(s, streamBufferBytes)
	lineMemory := s.client.NewReservation()
	defer lineMemory.Release()
	for {
		line, failure, err := s.readLine(reader, &lineMemory)
		if err != nil && !errors.Is(err, io.EOF) {
			s.enqueueLine(nil, s.convertInputError(err), &lineMemory)
			return
		}
		isBlank := failure == nil && len(bytes.TrimLeft(bytes.TrimPrefix(line, byteOrderMark), " \t\r\n")) == 0
		if !isBlank && !s.enqueueLine(line, failure, &lineMemory) {
			return
		}
		lineMemory.Release()
		if err != nil {
			if failure := checkTrailers(s.getTrailerNames()); failure != nil {
				failure.Message += "; it was ignored, and the results of the preceding lines stand"
				s.enqueueLine(nil, failure, &lineMemory)
			}
			return
		}
	}
}

// readLine returns the next line, valid until the next call. If the line
// exceeds its limit or gets no memory in time, it skips the line and returns a failure.
func (s *stream) readLine(reader *bufio.Reader, memory *admission.Reservation) (line []byte, failure *service.Error, err error) {
	for {
		if line != nil {
			s.client.StartTransfer(admission.Receiving)
		}
		fragment, err := reader.ReadSlice('\n')
		s.client.FinishTransfer(admission.Receiving)
		isLastFragment := !errors.Is(err, bufio.ErrBufferFull)
		sizeBytes := len(line) + len(fragment)
		switch {
		case failure != nil:
		case isLastFragment && line == nil:
			line = fragment
		case sizeBytes > maxTransactionBodyBytes:
			failure = service.NewError(service.CodeTooLarge, "line: exceeds the limit of %d bytes", maxTransactionBodyBytes)
		default:
			if failure = s.reserveLine(memory, sizeBytes); failure == nil {
				line = append(line, fragment...)
			}
		}
		if failure != nil {
			line = nil
			memory.Release()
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
	if failure := s.certificate.checkValidity(); failure != nil {
		return failure
	}
	if cause := context.Cause(s.preemption); cause != nil {
		return service.NewError(service.CodeUnavailable, "not executed, because the %v; continue in a new stream", cause)
	}
	if isTimeout(err) {
		return service.NewError(service.CodeUnavailable, "the stream was closed after %v without input", s.server.limits.idleTimeout)
	}
	return service.NewError(service.CodeUnavailable, "the stream was closed because its body is truncated or malformed: %.200q", err.Error())
}

// reserveLine grows memory to that of a group with one line of sizeBytes.
func (s *stream) reserveLine(memory *admission.Reservation, sizeBytes int) *service.Error {
	sizeBytes = bodyMemoryFactor * (sizeBytes + lineOverheadBytes)
	if memory.TryGrow(sizeBytes) {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.client, s.timeout)
	defer cancel()
	return s.server.service.ConvertError(memory.Grow(ctx, sizeBytes))
}

// enqueueLine adds the line to the pending group, or starts a group that takes over
// lineMemory. It reports false if the stream is aborted.
func (s *stream) enqueueLine(line []byte, failure *service.Error, lineMemory *admission.Reservation) bool {
	if isAdded, isAborted := s.extendPendingGroup(line, failure); isAdded || isAborted {
		return isAdded
	}
	if refusal := s.reserveLine(lineMemory, len(line)); refusal != nil {
		line, failure = nil, refusal
	}
	group := groupPool.Get().(*lineGroup)
	group.adoptMemory(*lineMemory)
	*lineMemory = s.client.NewReservation()
	group.tryAddLine(line, failure) // It is empty, and has the memory.
	s.updateState(func() { s.pending = group })
	return true
}

// extendPendingGroup adds the line, or waits until there is no pending group.
func (s *stream) extendPendingGroup(line []byte, failure *service.Error) (isAdded, isAborted bool) {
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
	return false, s.isAborted
}
