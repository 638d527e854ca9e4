package transport

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// inactivityTimeout fails a Get, at either end, when one read or write takes
// this long. The whole transfer has no limit, because it may hold many gigabytes.
const inactivityTimeout = 30 * time.Second

// maxRequestConnections to one peer include the dials that outlive a canceled request. A further Get waits.
const maxRequestConnections = 48

// Get sends a GET request to the Routes of peer. path starts with a slash and
// may have a query; header may be nil. The caller checks the status and closes
// the body. A refusal by the identity check is ErrIdentityMismatch.
func (t *Transport) Get(ctx context.Context, peer ledger.NodeID, path string, header http.Header) (*http.Response, error) {
	state := t.getPeer(peer)
	if state == nil || state.address == "" {
		return nil, fmt.Errorf("get %q: node %d is not a peer of node %d", path, peer, t.options.NodeID)
	}
	response, err := t.sendRequest(ctx, state, path, header)
	if err != nil {
		return nil, fmt.Errorf("get %q from node %d at %s: %w", path, peer, state.address, err)
	}
	return response, nil
}

func (t *Transport) sendRequest(ctx context.Context, peer *peerState, path string, header http.Header) (*http.Response, error) {
	if t.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	request, err := t.newRequest(ctx, peer, path, header)
	if err != nil {
		return nil, err
	}
	response, err := peer.client.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := t.checkResponse(peer.id, response); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

func (t *Transport) newRequest(ctx context.Context, peer *peerState, path string, header http.Header) (*http.Request, error) {
	if !strings.HasPrefix(path, "/") {
		return nil, fmt.Errorf("path %q does not start with a slash", path)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+peer.address+path, nil)
	if err != nil {
		return nil, err
	}
	if header != nil {
		request.Header = header.Clone()
	}
	t.setIdentityHeaders(request.Header, peer.id)
	return request, nil
}

// newHTTPClient returns a client that uses no proxy and follows no redirect. TLS is
// below it, so its URLs have the scheme http.
func (t *Transport) newHTTPClient(peer *peerState) *http.Transport {
	return &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, peer.getTimeouts().request)
			defer cancel()
			connection, err := t.dialPeer(ctx, peer)
			if err != nil {
				return nil, err
			}
			return deadlineConnection{connection}, nil
		},
		// Short, so that a connection from before a partition is not reused after it.
		IdleConnTimeout:        time.Second,
		MaxConnsPerHost:        maxRequestConnections,
		DisableCompression:     true,
		MaxResponseHeaderBytes: maxHeaderBytes,
	}
}

// deadlineConnection applies inactivityTimeout to each read of a response.
type deadlineConnection struct{ net.Conn }

func (c deadlineConnection) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(inactivityTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

// deadlineWriter applies inactivityTimeout to each write of a response.
type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Write(buffer []byte) (int, error) {
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(inactivityTimeout)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(buffer)
}

// Unwrap supports http.ResponseController.
func (w deadlineWriter) Unwrap() http.ResponseWriter {
	return w.ResponseWriter
}
