// Package http1 reads the requests and writes the responses of HTTP/1.1 and HTTP/1.0 (RFC 9112).
// It has no sockets, timeouts or routes. journal/decisions/251 says why it replaces a library.
//
// Invariants:
//   - A request is accepted only if every recipient must agree on where it ends. Whatever
//     RFC 9112 lets a server either reject or repair, such as a folded line or a bare LF, is rejected.
//   - The memory of a request is its head and the names of its trailers. Each is
//     bounded by the size of the input's buffer, whatever the number of fields.
//   - ErrMalformed and ErrAmbiguousBody describe complete lines. Input that ends early gives another error.
package http1

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
)

// Chunked is the ContentLength of a chunked body.
const Chunked = -1

// The errors of a request that was received, but is not acceptable. Its connection cannot be used again.
var (
	ErrMalformed     = errors.New("malformed HTTP request")
	ErrAmbiguousBody = errors.New("the end of the body is ambiguous")
	ErrHeadTooLarge  = errors.New("the request line and headers, or the trailers, exceed their limit")
)

// Request is the head of a request, and the reader of its body. It may be used again, which invalidates its slices.
type Request struct {
	Method string
	// Path and Query are not decoded or normalized. Either may contain #.
	Path, Query []byte
	// Host is that of an absolute target, or else of the header.
	Host     []byte
	IsHTTP11 bool
	Header   Header
	// ContentLength is Chunked or a number of bytes. HasBodyHeader is false if no header states it, and it is then 0.
	ContentLength int
	HasBodyHeader bool
	// IsLast is set if the client sends no further request on the connection.
	IsLast bool
	// ExpectsContinue is set if the client may wait for WriteContinue before it sends the body.
	ExpectsContinue bool
	Body            Body
}

// ReadHead reads the request line and the header, which must fit in the buffer of input.
func (r *Request) ReadHead(input *bufio.Reader) error {
	*r = Request{Header: Header{head: r.Header.head[:0]}}
	requestLine, err := r.Header.readHead(input)
	if err != nil {
		clear(r.Header.spans[:])
		return err
	}
	if err := r.parseRequestLine(requestLine); err != nil {
		return err
	}
	if err := r.findBodyLength(); err != nil {
		return err
	}
	r.Body = Body{input: input, isChunked: r.ContentLength == Chunked, remainingBytes: max(r.ContentLength, 0)}
	r.IsLast = r.Header.hasToken("Connection", "close") || !r.IsHTTP11 && !r.Header.hasToken("Connection", "keep-alive")
	r.ExpectsContinue = r.IsHTTP11 && r.Header.hasToken("Expect", "100-continue")
	return r.checkSingleFields()
}

func (r *Request) parseRequestLine(line []byte) error {
	method, rest, _ := bytes.Cut(line, []byte(" "))
	target, version, _ := bytes.Cut(rest, []byte(" "))
	if len(method) == 0 || countTokenBytes(method) < len(method) || len(target) == 0 || hasControlByte(line) || bytes.IndexByte(target, '\t') >= 0 {
		return fmt.Errorf("%w: the request line is not a method, a target and a version", ErrMalformed)
	}
	if r.IsHTTP11 = string(version) == "HTTP/1.1"; !r.IsHTTP11 && string(version) != "HTTP/1.0" {
		return fmt.Errorf("%w: the version is %.20q, expected HTTP/1.1 or HTTP/1.0; a space in the target is written %%20", ErrMalformed, version)
	}
	r.Method, r.Host = internMethod(method), r.Header.GetValue("Host")
	if target[0] != '/' {
		scheme, location, _ := bytes.Cut(target, []byte("://"))
		hostBytes := bytes.IndexAny(location, "/?#@")
		if !isEqualFold(scheme, "http") && !isEqualFold(scheme, "https") || hostBytes <= 0 || location[hostBytes] != '/' {
			return fmt.Errorf("%w: the target is neither a path nor an HTTP URL with a path", ErrMalformed)
		}
		r.Host, target = location[:hostBytes], location[hostBytes:]
	}
	r.Path, r.Query, _ = bytes.Cut(target, []byte("?"))
	return nil
}

// internMethod allocates only for a method that the API does not use.
func internMethod(method []byte) string {
	for _, known := range [...]string{http.MethodPost, http.MethodGet, http.MethodPut, http.MethodDelete, http.MethodHead} {
		if string(method) == known {
			return known
		}
	}
	return string(method)
}

func (r *Request) findBodyLength() error {
	length, lengthCount := r.Header.GetValues("Content-Length")
	encoding, encodingCount := r.Header.GetValues("Transfer-Encoding")
	r.HasBodyHeader = lengthCount+encodingCount > 0
	switch {
	case lengthCount > 1 || encodingCount > 1:
		return fmt.Errorf("%w: header Content-Length or Transfer-Encoding is repeated", ErrMalformed)
	case lengthCount == 1 && encodingCount == 1:
		return fmt.Errorf("%w: headers Content-Length and Transfer-Encoding are both present, expected one of them", ErrAmbiguousBody)
	case encodingCount == 1 && (!r.IsHTTP11 || !isEqualFold(encoding, "chunked")):
		return fmt.Errorf("%w: header Transfer-Encoding is %.40q, expected Content-Length or, with HTTP/1.1, chunked", ErrAmbiguousBody, encoding)
	case encodingCount == 1:
		r.ContentLength = Chunked
	case lengthCount == 1:
		sizeBytes, err := strconv.ParseUint(string(length), 10, strconv.IntSize-2)
		if err != nil {
			return fmt.Errorf("%w: header Content-Length is %.40q, expected a number of bytes", ErrMalformed, length)
		}
		r.ContentLength = int(sizeBytes)
	}
	return nil
}

// checkSingleFields refuses the fields of which a proxy and this server could each use a different one.
func (r *Request) checkSingleFields() error {
	if host, count := r.Header.GetValues("Host"); count > 1 || r.IsHTTP11 && len(host) == 0 {
		return fmt.Errorf("%w: header Host is missing, empty or repeated", ErrMalformed)
	}
	if first, count := r.Header.GetValues("Content-Type"); count > 1 {
		for other := range r.Header.ListValues("Content-Type") {
			if !bytes.Equal(other, first) {
				return fmt.Errorf("%w: header Content-Type is repeated with different values", ErrMalformed)
			}
		}
	}
	return nil
}

// convertInputError describes a read that failed within a request.
func convertInputError(err error) error {
	switch {
	case errors.Is(err, io.EOF):
		return io.ErrUnexpectedEOF
	case errors.Is(err, bufio.ErrBufferFull):
		return ErrHeadTooLarge
	}
	return err
}
