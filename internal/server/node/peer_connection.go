package node

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	peerConnectionPath    = "/connection"
	peerConnectionTimeout = time.Second
)

// serveConnectionState answers 204 if this node is connected to the member in the parameter node_id.
func (n *Node) serveConnectionState(writer http.ResponseWriter, request *http.Request) {
	status := http.StatusServiceUnavailable
	if id, err := strconv.ParseUint(request.URL.Query().Get("node_id"), 10, 64); err == nil && n.transport.IsConnected(ledger.NodeID(id)) {
		status = http.StatusNoContent
	}
	writer.WriteHeader(status)
}

// isConnectedToAnyMember distinguishes a member that is only cut off from this node from a lost one.
// A peer of an earlier release lacks the route, and so reports no connection.
func (n *Node) isConnectedToAnyMember(ctx context.Context, id ledger.NodeID) bool {
	if id == n.config.NodeID || n.transport.IsConnected(id) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, peerConnectionTimeout)
	defer cancel()
	var isConnected atomic.Bool
	var queries sync.WaitGroup
	for _, peer := range n.listMemberStatuses() {
		if peer.ID == n.config.NodeID || !peer.Connected {
			continue
		}
		queries.Go(func() {
			if response, err := n.transport.Get(ctx, peer.ID, fmt.Sprintf("%s?node_id=%d", peerConnectionPath, id), nil); err == nil {
				defer response.Body.Close()
				isConnected.CompareAndSwap(false, response.StatusCode == http.StatusNoContent)
			}
		})
	}
	queries.Wait()
	return isConnected.Load()
}
