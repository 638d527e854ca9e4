package node

import (
	"context"
	"net/http"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	peerReadinessPath    = "/ready"
	peerReadinessTimeout = 400 * time.Millisecond
)

// addReadinessRoute serves this node's readiness, connections and declarations to the other members, and passes the rest to routes.
func (n *Node) addReadinessRoute(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == peerConnectionPath:
			n.serveConnectionState(writer, request)
		case request.URL.Path == heldVersionPath:
			n.serveDeclaration(writer, request)
		case request.URL.Path != peerReadinessPath:
			routes.ServeHTTP(writer, request)
		case n.GetStatus().Ready:
			writer.WriteHeader(http.StatusNoContent)
		default:
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
}

// isMemberReady selects the members to which connections move, so it may exclude a distant one.
func (n *Node) isMemberReady(id ledger.NodeID) bool {
	return n.fetchMemberReadiness(context.Background(), id, peerReadinessTimeout)
}

func (n *Node) fetchMemberReadiness(ctx context.Context, id ledger.NodeID, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := n.transport.Get(ctx, id, peerReadinessPath, nil)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusNoContent
}
