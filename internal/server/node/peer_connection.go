package node

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/ledger"
)

const (
	peerConnectionPath    = "/connection"
	peerConnectionTimeout = time.Second
	// probeTimeout exceeds peerConnectionTimeout, which a peer may spend on its own queries.
	probeTimeout  = 5 * time.Second
	probeInterval = time.Second
)

// connectionProber asks the members whether they are connected to one of them.
type connectionProber struct {
	nodeID  ledger.NodeID
	members []cluster.MemberStatus
	get     func(ctx context.Context, peer ledger.NodeID, path string, header http.Header) (*http.Response, error)
}

func (n *Node) newConnectionProber() connectionProber {
	return connectionProber{nodeID: n.config.NodeID, members: n.listMemberStatuses(), get: n.transport.Get}
}

// serveConnectionState answers 204 if this node is connected to the member in the parameter node_id,
// directly or through members that are not among the parameters asked_id.
func (p connectionProber) serveConnectionState(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), peerConnectionTimeout)
	defer cancel()
	status, query := http.StatusServiceUnavailable, request.URL.Query()
	if id, err := strconv.ParseUint(query.Get("node_id"), 10, 64); err == nil && p.probeMember(ctx, ledger.NodeID(id), query["asked_id"]) == catchup.Reachable {
		status = http.StatusNoContent
	}
	writer.WriteHeader(status)
}

// probeMember asks the connected members that are not in askedIDs. A peer of an earlier release lacks the route, and so reports no connection.
func (p connectionProber) probeMember(ctx context.Context, id ledger.NodeID, askedIDs []string) catchup.Reachability {
	query := url.Values{"node_id": {formatNodeID(id)}, "asked_id": slices.Clone(askedIDs)}
	var witnesses []cluster.MemberStatus
	var voterCount, answerCount int
	for _, member := range p.members {
		if member.ID == id && member.Connected {
			return catchup.Reachable
		}
		if !member.IsLearner {
			voterCount++
		}
		if member.Connected && !slices.Contains(askedIDs, formatNodeID(member.ID)) {
			witnesses = append(witnesses, member)
			query.Add("asked_id", formatNodeID(member.ID))
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	statuses := make([]int, len(witnesses))
	var queries sync.WaitGroup
	for index, witness := range witnesses {
		if witness.ID == p.nodeID {
			statuses[index] = http.StatusServiceUnavailable
			continue
		}
		queries.Go(func() {
			if response, err := p.get(ctx, witness.ID, peerConnectionPath+"?"+query.Encode(), nil); err == nil {
				defer response.Body.Close()
				if statuses[index] = response.StatusCode; response.StatusCode == http.StatusNoContent {
					cancel()
				}
			}
		})
	}
	queries.Wait()
	for index, witness := range witnesses {
		if statuses[index] != 0 && !witness.IsLearner {
			answerCount++
		}
	}
	switch {
	case slices.Contains(statuses, http.StatusNoContent):
		return catchup.Reachable
	case answerCount < cluster.GetMajority(voterCount):
		return catchup.ReachabilityUnknown
	}
	return catchup.Unreachable
}

func formatNodeID(id ledger.NodeID) string {
	return strconv.FormatUint(uint64(id), 10)
}

// isConnectedToAnyMember distinguishes a member that is only cut off from this node from a lost one.
func (n *Node) isConnectedToAnyMember(ctx context.Context, id ledger.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, peerConnectionTimeout)
	defer cancel()
	return n.newConnectionProber().probeMember(ctx, id, nil) == catchup.Reachable
}

// probeHolders supplies peerSilences while this node copies old chunks, or a replaced member awaits its removal.
func (m *maintainer) probeHolders(ctx context.Context) {
	for timing.SleepUntilTick(ctx, probeInterval) {
		members := m.current.getStatus().Membership
		isReplacing := members != nil && slices.ContainsFunc(members.Nodes, func(node ledger.Node) bool { return node.ReplacedID != 0 })
		if !isReplacing && !m.current.replica.GetChunks().IsIncomplete() {
			continue
		}
		prober := m.newConnectionProber()
		var probes sync.WaitGroup
		for _, member := range prober.members {
			probes.Go(func() {
				probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
				defer cancel()
				result := prober.probeMember(probeContext, member.ID, nil)
				m.current.peerSilences.RecordProbe(member.ID, result, time.Now())
			})
		}
		probes.Wait()
	}
}
