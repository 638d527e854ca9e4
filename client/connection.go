package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
)

const (
	connectionBufferBytes = 4 << 10
	maxResponseHeadBytes  = 16 << 10
	maxResponseBodyBytes  = 256 << 20
	// contextPollInterval bounds the time for which pollResponse ignores its context.
	contextPollInterval = 20 * time.Millisecond
)

// request is the content of every attempt of one call.
type request struct {
	target      string // the escaped path and query
	contentType string // set if there is a body
	method      string // empty for POST with a contentType, and for GET without
	ledgerID    string // the Ledger-Id header, if any
	// followsLedger gives each attempt the client's ledger of that time, in place of ledgerID.
	followsLedger bool
	principalName string // the Ledger-Principal header, if any
	// needsSessions is set if the body has a field that release 0.2.0 rejects.
	needsSessions bool
	// asksForMembers requests the members from an endpoint that takes no part in discovery.
	asksForMembers bool
	// isUnrepeatable ends the call with the first attempt that may have been submitted.
	isUnrepeatable bool
	// isDivisible ends the call with the first attempt that the link may have failed to carry.
	isDivisible bool
	body        []byte
	class       latencyClass
	deadline    time.Time
}

// response is a complete HTTP response.
type response struct {
	statusCode int
	body       []byte
	keepAlive  bool
	ledgerID   string // set only in the response to anyLedgerID
	members    string // set only if the node has another list than it last sent
	succession string // accompanies members
	date       [len(http.TimeFormat)]byte
}

// connection is an HTTP/1.1 connection with at most one request in flight.
// Unlike a general HTTP client, it can start an exchange on the caller's
// goroutine and finish it on another.
type connection struct {
	endpoint *endpoint
	socket   net.Conn
	lastUsed time.Time
	trust    serverTrust
	// monitored carries socket if that uses TLS.
	monitored monitoredSocket
	// checkedRevision is the revision of the members at which the server's certificate was last accepted.
	checkedRevision uint64
	// rotationCount is that of the endpoint's dialer before the dial.
	rotationCount uint64
	// probeTarget is the path of the latest request if that is a probe, and otherwise empty.
	probeTarget string
	// buffer holds the request while it is written, then the first bytes of the response.
	buffer []byte
}

func dialEndpoint(ctx context.Context, target *endpoint, options *Options) (link *connection, err error) {
	link = &connection{endpoint: target, rotationCount: target.dialer.rotationCount.Load(), buffer: make([]byte, 0, connectionBufferBytes)}
	if link.socket, err = target.dialer.dialAddress(ctx, target.address); err == nil && target.useTLS {
		link.monitored.Conn = link.socket
		link.socket, link.trust, err = startTLS(ctx, &link.monitored, target.address, options, target.getTLSConfig(options))
	}
	if err != nil {
		return nil, err
	}
	return link, nil
}

// startTLS closes plain if the handshake fails.
func startTLS(ctx context.Context, plain net.Conn, address string, options *Options, config *tls.Config) (net.Conn, serverTrust, error) {
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // The dial has parsed it.
	}
	socket := tls.Client(plain, config)
	if err := socket.HandshakeContext(ctx); err != nil {
		_ = plain.Close() // The first error is the cause.
		return nil, serverTrust{}, options.authority.explainHandshakeError(err)
	}
	return socket, newServerTrust(options, config, socket.ConnectionState()), nil
}

// isCertificateAccepted reports false if the server has been removed from the cluster since the handshake, or is no longer trusted.
func (c *connection) isCertificateAccepted() bool {
	if !c.trust.isTrusted() {
		return false
	}
	secured, isTLS := c.socket.(*tls.Conn)
	discovery := c.endpoint.discovery
	if !isTLS || discovery == nil || c.checkedRevision == discovery.owner.revision.Load() {
		return true
	}
	c.checkedRevision = discovery.owner.revision.Load()
	return discovery.checkCertificateURIs(secured.ConnectionState().PeerCertificates[0].URIs) == nil
}

func (c *connection) closeSocket() {
	socket := c.socket
	// The alert that closes a TLS connection can block for seconds on a paused node.
	if secured, ok := socket.(*tls.Conn); ok {
		socket = secured.NetConn()
	}
	_ = socket.Close() // The result of the exchange does not depend on it.
}

func (c *connection) writeRequest(r *request, ledgerID string) error {
	method := "GET"
	if r.contentType != "" {
		method = "POST"
	}
	c.probeTarget = ""
	if r.target == probePath {
		c.probeTarget = c.endpoint.getProbeTarget()
	}
	message := append(append(append(c.buffer[:0], cmp.Or(r.method, method)...), ' '), cmp.Or(c.probeTarget, r.target)...)
	message = append(append(message, " HTTP/1.1\r\nHost: "...), c.endpoint.host...)
	if c.endpoint.authorization != "" {
		message = append(append(message, "\r\nAuthorization: "...), c.endpoint.authorization...)
	}
	if ledgerID != "" {
		message = append(append(message, "\r\n"+headerLedgerID+": "...), ledgerID...)
	}
	if r.principalName != "" {
		message = append(append(message, "\r\n"+headerPrincipal+": "...), r.principalName...)
	}
	if r.asksForMembers {
		message = append(message, "\r\n"+cluster.AdvertisementHeader+": "+unknownMembersTag...)
	} else if c.endpoint.discovery != nil {
		message = append(append(message, "\r\n"+cluster.AdvertisementHeader+": "...), *c.endpoint.discovery.membersTag.Load()...)
	}
	if r.contentType != "" {
		message = append(append(message, "\r\nContent-Type: "...), r.contentType...)
		message = strconv.AppendInt(append(message, "\r\nContent-Length: "...), int64(len(r.body)), 10)
	}
	message = append(message, "\r\n\r\n"...)
	c.buffer = c.buffer[:0]
	if len(message)+len(r.body) > cap(message) {
		_, err := (&net.Buffers{message, r.body}).WriteTo(c.socket)
		return err
	}
	_, err := c.socket.Write(append(message, r.body...))
	return err
}

// pollResponse waits for the first bytes of the response until deadline, or
// until ctx ends. Unless they are a complete response, readResponse can continue
// the exchange, and reports any lasting error.
func (c *connection) pollResponse(ctx context.Context, deadline time.Time) (result response, complete bool) {
	defer c.socket.SetReadDeadline(time.Time{}) //nolint:errcheck // It fails only on a closed socket, as the next read does.
	for len(c.buffer) == 0 {
		now := time.Now()
		if !now.Before(deadline) || ctx.Err() != nil || c.socket.SetReadDeadline(now.Add(min(deadline.Sub(now), contextPollInterval))) != nil {
			return response{}, false
		}
		if err := c.fillBuffer(); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return response{}, false
		}
	}
	result, err := parseResponse(c.buffer, nil)
	// Without keep-alive, only the end of the stream may delimit the body.
	return result, err == nil && result.keepAlive
}

func (c *connection) fillBuffer() error {
	byteCount, err := c.socket.Read(c.buffer[:cap(c.buffer)])
	c.buffer = c.buffer[:byteCount]
	return err
}

// readResponse takes a parser only after the first bytes have arrived, so that
// the attempts that wait out an election do not allocate one each. progress may be nil.
func (c *connection) readResponse(progress *responseProgress) (response, error) {
	if len(c.buffer) == 0 {
		if err := c.fillBuffer(); len(c.buffer) == 0 {
			return response{}, cmp.Or(err, io.ErrNoProgress)
		}
	}
	if progress == nil {
		return parseResponse(c.buffer, c.socket)
	}
	progress.receivedBytes.Add(int64(len(c.buffer)))
	c.monitored.progress = progress
	defer func() { c.monitored.progress = nil }()
	return parseResponse(c.buffer, progressReader{progress, c.socket})
}

// responseParser is pooled so that an idle connection holds only one small buffer.
type responseParser struct {
	prefix   bytes.Reader
	reader   *bufio.Reader
	response fasthttp.Response
}

var responseParsers = sync.Pool{New: func() any {
	return &responseParser{reader: bufio.NewReaderSize(nil, maxResponseHeadBytes)}
}}

// parseResponse parses a response from prefix and then from remainder, if not nil.
func parseResponse(prefix []byte, remainder io.Reader) (response, error) {
	parser := responseParsers.Get().(*responseParser)
	defer responseParsers.Put(parser)
	defer parser.response.ReleaseBody(connectionBufferBytes)
	parser.prefix.Reset(prefix)
	if remainder == nil {
		parser.reader.Reset(&parser.prefix)
	} else {
		parser.reader.Reset(io.MultiReader(&parser.prefix, remainder))
	}
	if err := parser.response.ReadLimitBody(parser.reader, maxResponseBodyBytes); err != nil {
		return response{}, err
	}
	var date [len(http.TimeFormat)]byte
	copy(date[:], parser.response.Header.Peek(fasthttp.HeaderDate))
	return response{
		date:       date,
		statusCode: parser.response.StatusCode(),
		body:       bytes.Clone(parser.response.Body()),
		succession: string(parser.response.Header.Peek(succession.AnnouncementHeader)),
		ledgerID:   string(parser.response.Header.Peek(headerLedgerID)),
		members:    string(parser.response.Header.Peek(cluster.AdvertisementHeader)),
		keepAlive:  !parser.response.ConnectionClose() && parser.reader.Buffered() == 0,
	}, nil
}
