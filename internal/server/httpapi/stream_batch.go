package httpapi

import (
	"bytes"
	"io"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
)

// A batch is a small stream whose whole body has arrived. It gets an ordinary response, so its connection
// stays open and an outbox needs no handshake per batch. See journal/decisions/104-the-outbox.md.

var errBatchAborted = service.NewError(service.CodeInternal, "the stream was aborted; send the same lines again")

// readBatch reports whether the stream is a batch. In either case, s.body still yields the whole body.
func (s *stream) readBatch(bodyBytes int) bool {
	if !s.isDeferred || bodyBytes > streamBufferBytes {
		return false
	}
	_ = s.connection.SetReadDeadline(time.Now().Add(s.server.limits.streamStallTimeout)) // The read reports a closed connection.
	body := make([]byte, bodyBytes)
	receivedBytes, err := io.ReadFull(s.body, body)
	s.body = io.MultiReader(bytes.NewReader(body[:receivedBytes]), s.body)
	s.isDeferred = err == nil
	s.isBatch = err == nil && bytes.Count(body, []byte{'\n'}) <= transaction.MaxGroupRequests
	return s.isBatch
}

func (s *stream) answerBatch(e *exchange) *service.Error {
	results := bytes.NewBuffer(e.output.Buf)
	if _, err := s.WriteTo(results); err != nil {
		e.closeAfterResponse()
		return errBatchAborted
	}
	e.output.Buf = results.Bytes()
	e.response.ContentType = streamContentType
	return nil
}
