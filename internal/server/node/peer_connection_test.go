package node

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/ledger"
)

// probeNetwork has the voters 1 to 5 and the learner 6.
type probeNetwork struct {
	links                   [][2]ledger.NodeID
	earlierIDs, timedOutIDs []ledger.NodeID
}

func (n probeNetwork) newProber(nodeID ledger.NodeID) connectionProber {
	prober := connectionProber{nodeID: nodeID}
	for id := ledger.NodeID(1); id <= 6; id++ {
		isConnected := id == nodeID || slices.Contains(n.links, [2]ledger.NodeID{min(id, nodeID), max(id, nodeID)})
		prober.members = append(prober.members, cluster.MemberStatus{ID: id, IsLearner: id == 6, Connected: isConnected})
	}
	prober.get = func(ctx context.Context, peerID ledger.NodeID, path string, _ http.Header) (*http.Response, error) {
		recorder := httptest.NewRecorder()
		switch {
		case slices.Contains(n.timedOutIDs, peerID):
			return nil, errors.New("timeout")
		case slices.Contains(n.earlierIDs, peerID):
			recorder.WriteHeader(http.StatusNotFound)
		default:
			n.newProber(peerID).serveConnectionState(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
		}
		return recorder.Result(), nil
	}
	return prober
}

func TestProbeFindsAnyPathToAMember(t *testing.T) {
	type links = [][2]ledger.NodeID
	for name, test := range map[string]struct {
		network  probeNetwork
		expected catchup.Reachability
	}{
		"direct":                   {probeNetwork{links: links{{1, 3}}}, catchup.Reachable},
		"through a peer":           {probeNetwork{links: links{{1, 2}, {1, 4}, {2, 3}}}, catchup.Reachable},
		"through two peers":        {probeNetwork{links: links{{1, 4}, {1, 5}, {4, 5}, {2, 4}, {2, 3}}}, catchup.Reachable},
		"through a learner":        {probeNetwork{links: links{{1, 2}, {1, 4}, {1, 6}, {3, 6}}}, catchup.Reachable},
		"down":                     {probeNetwork{links: links{{1, 2}, {1, 4}, {2, 4}, {2, 5}, {4, 5}}}, catchup.Unreachable},
		"down beside old releases": {probeNetwork{links: links{{1, 2}, {1, 4}}, earlierIDs: []ledger.NodeID{2, 4}}, catchup.Unreachable},
		"minority":                 {probeNetwork{links: links{{1, 2}, {1, 6}, {3, 4}}}, catchup.ReachabilityUnknown},
		"too few answers":          {probeNetwork{links: links{{1, 2}, {1, 4}, {3, 4}}, timedOutIDs: []ledger.NodeID{4}}, catchup.ReachabilityUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, test.network.newProber(1).probeMember(t.Context(), 3, nil), "reachability of node 3")
		})
	}
}
