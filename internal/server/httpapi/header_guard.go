package httpapi

import (
	"bytes"
	"errors"
	"io"
	"net"

	"github.com/valyala/fasthttp"

	"hubbard.example/ledgerkv/internal/server/admission"
)

const (
	// maxExemptFieldCount fields of a header or of trailers are part of their connection's memory.
	maxExemptFieldCount = 100
	// fasthttp keeps the largest buffer that each position in a header has needed.
	// A connection keeps them only after a request within these limits.
	maxRetainedFieldCount  = 24
	maxRetainedLineBytes   = 256
	maxRetainedTargetBytes = 1 << 10
)

var errTooManyLargeHeaders = errors.New("too many requests with over 100 header or trailer fields are in flight; send fewer fields, or the same request again")

// requestPhase is the part of a request that fasthttp reads next.
type requestPhase uint8

const (
	phaseIdle requestPhase = iota
	phaseHeader
	// phaseChunkedBody can end with trailers.
	phaseChunkedBody
	phaseSizedBody
)

// headerGuard accounts for the parsed fields of a connection's request. fasthttp allocates about 100 bytes for a line of 4,
// also while the header is incomplete and no handler has run. So the guard counts lines as the connection reads them.
type headerGuard struct {
	client  *admission.Client
	phase   requestPhase
	counter fieldCounter
	// hasPrincipals is false without authentication, when no request matters more than an earlier one.
	hasPrincipals bool
	// hasManyFields describes the last read.
	hasManyFields bool
	// isCharged is set while the request holds a unit of admission.LargeHeaders.
	isCharged bool
	// isRefused is set once a request has not got such a unit. The connection then ends.
	isRefused bool
	// retainsBuffers is set if the next request may reuse the buffers of the header.
	retainsBuffers bool
	// hasInputEnded is set once a read has failed. fasthttp keeps the type of that failure only in some of its errors.
	hasInputEnded bool
}

// readInput reads the plaintext of requests. It does not wait for input while uncharged fields occupy memory.
func (g *headerGuard) readInput(input io.Reader, buffer []byte) (int, error) {
	if g.phase == phaseIdle {
		g.counter = fieldCounter{}
	}
	if !g.chargeFields() {
		return 0, errTooManyLargeHeaders
	}
	byteCount, err := input.Read(buffer)
	g.hasInputEnded = g.hasInputEnded || err != nil
	if g.hasManyFields = g.counter.scanInput(buffer[:byteCount]); g.phase == phaseChunkedBody && !g.chargeFields() {
		return 0, errTooManyLargeHeaders
	}
	return byteCount, err
}

// chargeFields reports whether the request may continue. A refusal is final, because input may have been dropped.
func (g *headerGuard) chargeFields() bool {
	if (g.phase == phaseHeader || g.phase == phaseChunkedBody) && g.hasManyFields && !g.isCharged && !g.isRefused {
		g.isCharged = g.client.AcquireLargeHeader(g.hasPrincipals)
		g.isRefused = !g.isCharged
	}
	return !g.isRefused || g.phase == phaseIdle
}

// observeConnectionState is fasthttp's ConnState. StateActive follows the first byte of a request.
func observeConnectionState(connection net.Conn, state fasthttp.ConnState) {
	if state == fasthttp.StateActive {
		getSocket(connection).headers.phase = phaseHeader
	}
}

// admitHeader reports whether the request of a complete header may continue.
func (g *headerGuard) admitHeader(header *fasthttp.RequestHeader) bool {
	isChunked := header.ContentLength() == chunkedLength
	var counter fieldCounter
	g.retainsBuffers = !isChunked && isHeaderSmall(header)
	g.hasManyFields = isChunked && g.hasManyFields || !g.retainsBuffers && counter.scanInput(header.RawHeaders())
	isAdmitted := g.chargeFields()
	if g.phase = phaseSizedBody; isChunked {
		g.phase = phaseChunkedBody
	}
	return isAdmitted
}

func isHeaderSmall(header *fasthttp.RequestHeader) bool {
	lineCount := 0
	for line := range bytes.Lines(header.RawHeaders()) {
		if lineCount++; lineCount > maxRetainedFieldCount || len(line) > maxRetainedLineBytes || line[0] == ' ' || line[0] == '\t' {
			return false
		}
	}
	return len(header.RequestURI()) <= maxRetainedTargetBytes && len(header.PeekTrailerKeys()) == 0
}

// releaseFields follows the response.
func (g *headerGuard) releaseFields(request *fasthttp.Request) {
	if !g.retainsBuffers {
		freeHeader(request)
	}
	g.releaseCharge()
	g.phase, g.retainsBuffers = phaseIdle, false
}

func (g *headerGuard) releaseCharge() {
	if g.isCharged {
		g.isCharged = false
		g.client.ReleaseLargeHeader()
	}
}

// freeHeader drops the buffers that Reset would keep.
func freeHeader(request *fasthttp.Request) {
	*request.URI() = fasthttp.URI{}
	request.Header = fasthttp.RequestHeader{}
}
