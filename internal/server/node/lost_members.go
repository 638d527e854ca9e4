package node

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/ledger"
)

const (
	peerConnectionPath    = "/connection"
	peerConnectionTimeout = time.Second
)

// queryPeer returns the HTTP status of a request, or 0.
func (n *Node) queryPeer(ctx context.Context, id ledger.NodeID, path string, timeout time.Duration) int {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := n.transport.Get(ctx, id, path, nil)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

// serveConnectionState answers 204 if this node is connected to the member in the parameter node_id.
func (n *Node) serveConnectionState(writer http.ResponseWriter, request *http.Request) {
	if id, err := strconv.ParseUint(request.URL.Query().Get("node_id"), 10, 63); err == nil && n.transport.IsConnected(ledger.NodeID(id)) {
		writer.WriteHeader(http.StatusNoContent)
	} else {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}

// isConnectedToAnyMember distinguishes a member that is only cut off from this node from one that is down.
func (n *Node) isConnectedToAnyMember(ctx context.Context, id ledger.NodeID) bool {
	if id == n.config.NodeID || n.transport.IsConnected(id) {
		return true
	}
	members := n.listMemberStatuses()
	answers := make(chan bool, len(members))
	for _, witness := range members {
		go func() {
			answers <- witness.Connected && witness.ID != n.config.NodeID &&
				n.queryPeer(ctx, witness.ID, fmt.Sprintf("%s?node_id=%d", peerConnectionPath, id), peerConnectionTimeout) == http.StatusNoContent
		}()
	}
	for range members {
		if <-answers {
			return true
		}
	}
	return false
}

// isLost reports whether no member has been connected to member id for membership.SilentMemberTimeout. Its disk may
// be intact, so its range still needs other copies. Only the wait for it ends, and its claim to an accepted loss.
func (i *instance) isLost(id ledger.NodeID) bool {
	value, _ := i.unreachableSince.Load(id)
	since, isUnreachable := value.(time.Time)
	return isUnreachable && time.Since(since) >= membership.SilentMemberTimeout
}

// trackLostMembers supplies isLost while this node copies old chunks, or a replaced member awaits its removal.
func (m *maintainer) trackLostMembers(ctx context.Context) {
	for timing.SleepUntilTick(ctx, catchup.SurveyInterval) {
		members := m.current.getStatus().Membership
		isReplacing := members != nil && slices.ContainsFunc(members.Nodes, func(node ledger.Node) bool { return node.ReplacedID != 0 })
		if !isReplacing && !m.current.replica.GetChunks().IsIncomplete() {
			m.current.unreachableSince.Clear()
			continue
		}
		for _, member := range m.members.list() {
			if m.isConnectedToAnyMember(ctx, member.ID) {
				m.current.unreachableSince.Delete(member.ID)
			} else {
				m.current.unreachableSince.LoadOrStore(member.ID, time.Now())
			}
		}
	}
}
