package http1

import (
	"io"
	"net/http"
	"strconv"
)

// ResponseStream sends a response whose length is unknown. Nothing is sent before the first call of a method.
type ResponseStream struct {
	output io.Writer
	// unsentHead is nil once it has been sent.
	unsentHead []byte
	// isChunked is false for HTTP/1.0, where the close of the connection ends the body, and for HEAD.
	isChunked bool
}

// StartStream begins the last response of a connection. The response to HEAD takes only Close.
func (r *Response) StartStream(output io.Writer, request *Request) *ResponseStream {
	r.IsLast = true
	head := r.appendHead(nil, request)
	if request.IsHTTP11 {
		head = append(head, "Transfer-Encoding: chunked"+lineEnd...)
	}
	return &ResponseStream{output: output, unsentHead: append(head, lineEnd...), isChunked: request.IsHTTP11 && request.Method != http.MethodHead}
}

// Write sends data at once. Without data, it sends only the head.
func (s *ResponseStream) Write(data []byte) (int, error) {
	if err := s.sendChunk(data, s.isChunked && len(data) > 0); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Close tells the client that the body is complete. It does not close the connection.
func (s *ResponseStream) Close() error {
	return s.sendChunk(nil, s.isChunked)
}

func (s *ResponseStream) sendChunk(data []byte, isFramed bool) error {
	writer := acquireWriter(s.output)
	_, _ = writer.Write(s.unsentHead)
	if s.unsentHead = nil; isFramed {
		_, _ = writer.Write(append(strconv.AppendInt(writer.AvailableBuffer(), int64(len(data)), 16), lineEnd...))
	}
	if _, _ = writer.Write(data); isFramed {
		_, _ = writer.WriteString(lineEnd)
	}
	return releaseWriter(writer)
}
