package peerset

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	ReadinessPath        = "/ready"
	peerReadinessTimeout = 400 * time.Millisecond
)

// IsMemberReady selects the members to which connections move, so it may exclude a distant one.
func (s *Set) IsMemberReady(id ledger.NodeID) bool {
	return s.FetchReadiness(context.Background(), id, peerReadinessTimeout)
}

// FetchReadiness reports whether member id answers within timeout that it is ready.
func (s *Set) FetchReadiness(ctx context.Context, id ledger.NodeID, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := s.Transport.Get(ctx, id, ReadinessPath, nil)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusNoContent
}

const (
	ConnectionPath        = "/connection"
	peerConnectionTimeout = time.Second
)

// QueryPeer returns the HTTP status of a request, or 0.
func (s *Set) QueryPeer(ctx context.Context, id ledger.NodeID, path string, timeout time.Duration) int {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := s.Transport.Get(ctx, id, path, nil)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

// ServeConnectionState answers 204 if this node is connected to the member in the parameter node_id.
func (s *Set) ServeConnectionState(writer http.ResponseWriter, request *http.Request) {
	if id, err := strconv.ParseUint(request.URL.Query().Get("node_id"), 10, 63); err == nil && s.Transport.IsConnected(ledger.NodeID(id)) {
		writer.WriteHeader(http.StatusNoContent)
	} else {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}

// IsConnectedToAnyMember distinguishes a member that is only cut off from this node from one that is down.
func (s *Set) IsConnectedToAnyMember(ctx context.Context, id ledger.NodeID) bool {
	if id == s.config.NodeID || s.Transport.IsConnected(id) {
		return true
	}
	members := s.ListStatuses()
	answers := make(chan bool, len(members))
	for _, witness := range members {
		go func() {
			answers <- witness.Connected && witness.ID != s.config.NodeID &&
				s.QueryPeer(ctx, witness.ID, fmt.Sprintf("%s?node_id=%d", ConnectionPath, id), peerConnectionTimeout) == http.StatusNoContent
		}()
	}
	for range members {
		if <-answers {
			return true
		}
	}
	return false
}

// GetFromConnectedPeer spares each poll of the voters the timeout of one that is down.
func (s *Set) GetFromConnectedPeer(ctx context.Context, peerID ledger.NodeID, path string, header http.Header) (*http.Response, error) {
	if !s.Transport.IsConnected(peerID) {
		return nil, errors.New("not connected")
	}
	return s.Transport.Get(ctx, peerID, path, header)
}
