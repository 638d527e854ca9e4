package httpapi

import (
	"bytes"
	"strings"

	"github.com/valyala/fasthttp"

	"hubbard.example/ledgerkv/internal/server/service"
)

const streamPattern = "/v1/transactions/stream"

// checkBodyFraming refuses a request whose body has no single, stated end. route may be nil.
// fasthttp takes such a body for empty and its bytes for the next request, or lets
// Transfer-Encoding override Content-Length. The connection must close after a refusal.
func checkBodyFraming(header *fasthttp.RequestHeader, route *route) *service.Error {
	// fasthttp marks every request that has both headers for closing.
	if header.ContentLength() > 0 && !header.ConnectionClose() {
		return nil
	}
	hasLength, hasEncoding := hasRawHeader(header, fasthttp.HeaderContentLength), hasRawHeader(header, fasthttp.HeaderTransferEncoding)
	switch {
	case hasLength && hasEncoding:
		return newHeaderError("headers Content-Length and Transfer-Encoding are both present, expected one of them")
	case hasEncoding && header.ContentLength() != chunkedLength:
		return newHeaderError("header Transfer-Encoding is identity, expected chunked or Content-Length")
	case !hasLength && !hasEncoding && impliesBody(header, route):
		return newHeaderError("header Content-Length is missing; an empty body needs Content-Length: 0, which curl sends with -d ''")
	}
	return nil
}

// impliesBody is false where a missing body is no mistake, or fails to parse anyway.
func impliesBody(header *fasthttp.RequestHeader, route *route) bool {
	return route != nil && (header.IsPut() || header.IsPost()) &&
		(route.pattern == keyPattern || route.pattern == streamPattern || hasRawHeader(header, fasthttp.HeaderContentType))
}

// hasRawHeader searches the received bytes, because fasthttp adds and removes framing headers.
func hasRawHeader(header *fasthttp.RequestHeader, name string) bool {
	for line := range bytes.Lines(header.RawHeaders()) {
		if len(line) > len(name) && line[len(name)] == ':' && bytes.EqualFold(line[:len(name)], []byte(name)) {
			return true
		}
	}
	return false
}

// checkTrailers refuses a condition or a request ID that follows a chunked body. Before the
// body is read it sees the announced trailers, which is all that a stream can check.
func checkTrailers(header *fasthttp.RequestHeader) *service.Error {
	for _, trailer := range header.PeekTrailerKeys() {
		if name := strings.ToLower(string(trailer)); strings.HasPrefix(name, "if-") || strings.HasPrefix(name, "ledger-") || strings.EqualFold(name, headerIdempotencyKey) {
			return newHeaderError("trailer %.40q: must be sent as a header", trailer)
		}
	}
	return nil
}
