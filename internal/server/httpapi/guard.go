package httpapi

import (
	"bytes"
	"net/http"
	"net/netip"

	"hubbard.example/ledgerkv/internal/server/http1"
	"hubbard.example/ledgerkv/internal/server/service"
)

const (
	headerContentType       = "Content-Type"
	headerIfMatch           = "If-Match"
	headerIfNoneMatch       = "If-None-Match"
	headerIfUnmodifiedSince = "If-Unmodified-Since"
)

// checkOrigin refuses requests that a web page caused. The API serves no
// pages, so no Origin is legitimate, not even its own: browsers send that one
// after DNS rebinding, which the Host check covers on loopback only.
func (s *Server) checkOrigin(request *http1.Request) *service.Error {
	header := &request.Header
	if origin := header.GetValue("Origin"); len(origin) > 0 {
		return service.NewError(service.CodePermissionDenied, "header Origin is %.40q: web pages may not call this API", origin)
	}
	if site := header.GetValue("Sec-Fetch-Site"); len(site) > 0 && string(site) != "none" && string(site) != "same-origin" {
		return service.NewError(service.CodePermissionDenied, "header Sec-Fetch-Site is %.40q: web pages may not call this API", site)
	}
	if s.loopbackOnly && !isLoopbackHost(request.Host) {
		return service.NewError(service.CodePermissionDenied, "header Host is %.40q, expected localhost or a loopback address because the node listens on loopback", request.Host)
	}
	return nil
}

// isLoopbackHost reports whether a Host header, with or without port, names the local machine.
func isLoopbackHost(host []byte) bool {
	if offset := bytes.LastIndexByte(host, ':'); offset > bytes.LastIndexByte(host, ']') {
		host = host[:offset]
	}
	// The first comparison saves the allocation of ParseAddr in the common case.
	if string(host) == "127.0.0.1" || bytes.EqualFold(host, []byte("localhost")) {
		return true
	}
	address, err := netip.ParseAddr(string(bytes.Trim(host, "[]")))
	return err == nil && address.IsLoopback()
}

// checkContentType requires a media type that an HTML form cannot send.
func checkContentType(header *http1.Header) *service.Error {
	if !hasMediaType(header, jsonContentType) {
		return newHeaderError("header Content-Type is %.40q, expected application/json; with curl, add -H 'Content-Type: application/json'", header.GetValue(headerContentType))
	}
	return nil
}

func hasMediaType(header *http1.Header, expected string) bool {
	mediaType, _, _ := bytes.Cut(header.GetValue(headerContentType), []byte(";"))
	return bytes.EqualFold(bytes.TrimSpace(mediaType), []byte(expected))
}

// checkReadHeaders refuses what the sender of a read may expect to restrict the response.
func checkReadHeaders(request *http1.Request) *service.Error {
	header := &request.Header
	if request.Method != http.MethodPost && request.ContentLength > 0 {
		return service.NewError(service.CodeInvalidRequest, "body: has %d bytes, but %s takes none; parameters go in the query", request.ContentLength, request.Method)
	}
	if request.Method != http.MethodPost && request.ContentLength == http1.Chunked {
		return service.NewError(service.CodeInvalidRequest, "body: is chunked, but %s takes none; parameters go in the query", request.Method)
	}
	for _, name := range []string{headerIfMatch, headerIfUnmodifiedSince} {
		if len(header.GetValue(name)) > 0 {
			return newHeaderError("header %s: a read takes no precondition; the query parameter as_of selects a version", name)
		}
	}
	if _, count := header.GetValues(headerLastEventID); count > 1 {
		return newHeaderError("header %s: occurs %d times, expected at most once", headerLastEventID, count)
	}
	return nil
}

// checkBodyHeaders refuses a body before any of it is read.
func checkBodyHeaders(request *http1.Request, route *route) *service.Error {
	header := &request.Header
	if route.maxBodyBytes > 0 && request.ContentLength > route.maxBodyBytes {
		return service.NewError(service.CodeTooLarge, "body: has %d bytes, the limit is %d", request.ContentLength, route.maxBodyBytes)
	}
	for encoding := range header.ListValues("Content-Encoding") {
		if len(encoding) > 0 && !bytes.EqualFold(encoding, []byte("identity")) {
			return newHeaderError("header Content-Encoding is %.40q, but compressed bodies are not supported", encoding)
		}
	}
	if failure := checkAnnouncedTrailers(header); failure != nil {
		return failure
	}
	if !route.isWrite {
		return checkReadHeaders(request)
	}
	// Ignoring the first would store a part as the whole value, and the second would drop a condition.
	if part := header.GetValue("Content-Range"); len(part) > 0 {
		return newHeaderError("header Content-Range is %.40q, but a write takes its whole body", part)
	}
	if date := header.GetValue(headerIfUnmodifiedSince); len(date) > 0 {
		return newHeaderError("header If-Unmodified-Since is %.40q, but a condition takes a transaction ID, not a time", date)
	}
	if route.pattern != keyPattern {
		return checkNoWriteHeaders(header)
	}
	if hasMediaType(header, "multipart/form-data") {
		return newHeaderError("header Content-Type is multipart/form-data, but the whole body would become the value; with curl, use --data-binary in place of -F")
	}
	return nil
}
