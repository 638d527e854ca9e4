package httpapi

import (
	"bytes"
	"net/http"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/server/http1"
	"hubbard.example/ledgerkv/internal/server/service"
)

const streamPattern = "/v1/transactions/stream"

// headerOnlyFields decide how a request is read or executed, as do the names that begin with If- or Ledger-.
var headerOnlyFields = []string{
	"authorization", "content-encoding", "content-length", "content-range", "content-type", "host", "idempotency-key", "trailer", "transfer-encoding",
}

// checkBodyFraming refuses a request that probably has a body without a stated length. HTTP takes such a body
// for empty, and its bytes for the next request, so the connection must close after a refusal. route may be nil.
func checkBodyFraming(request *http1.Request, route *route) *service.Error {
	if request.HasBodyHeader || route == nil || request.Method != http.MethodPut && request.Method != http.MethodPost {
		return nil
	}
	// Elsewhere a missing body is no mistake, or fails to parse anyway.
	if route.pattern == keyPattern || route.pattern == streamPattern || request.Header.HasField(headerContentType) {
		return newHeaderError("header Content-Length is missing; an empty body needs Content-Length: 0, which curl sends with -d ''")
	}
	return nil
}

// checkAnnouncedTrailers precedes the body, whose lines a stream executes before any trailer arrives.
func checkAnnouncedTrailers(header *http1.Header) *service.Error {
	for names := range header.ListValues("Trailer") {
		if failure := checkTrailers(names); failure != nil {
			return failure
		}
	}
	return nil
}

// checkTrailers refuses a condition or a request ID that follows a chunked body. names is separated by commas.
func checkTrailers(names []byte) *service.Error {
	if len(names) == 0 {
		return nil
	}
	for trailer := range bytes.SplitSeq(names, []byte(",")) {
		trailer = bytes.TrimSpace(trailer)
		if name := strings.ToLower(string(trailer)); strings.HasPrefix(name, "if-") || strings.HasPrefix(name, "ledger-") || slices.Contains(headerOnlyFields, name) {
			return newHeaderError("trailer %.40q: must be sent as a header", trailer)
		}
	}
	return nil
}
