package node

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// rejoinPath returns a peer's cluster.RejoinNode, after it has confirmed the disk of the start in confirmedStartHeader.
	rejoinPath           = "/rejoin"
	confirmedStartHeader = "Ledger-Confirmed-Start"
	rejoinPeerTimeout    = 2 * time.Second
	maxRejoinNodeBytes   = 16 << 10
)

// GetRejoinPlan implements service.MemberBackend.
func (b memberBackend) GetRejoinPlan(ctx context.Context) cluster.RejoinPlan {
	voterSets := b.members.view.Load().knownMembership.GetVoterSets()
	if len(voterSets) == 0 {
		voterSets = append(voterSets, b.config.Genesis.GetMemberIDs())
	}
	plan := cluster.RejoinPlan{LedgerID: b.config.Genesis.LedgerID, Nodes: b.queryRejoinNodes(ctx, voterSets[len(voterSets)-1], nil)}
	if err := rejoin.CheckConfirmation(voterSets, plan.Nodes); err != nil {
		plan.Refusal = err.Error()
	}
	return plan
}

// ConfirmDisks implements service.MemberBackend.
func (b memberBackend) ConfirmDisks(ctx context.Context, plan cluster.RejoinPlan) (cluster.RejoinPlan, error) {
	startIDs := map[ledger.NodeID]uint64{}
	for _, node := range plan.Nodes {
		startIDs[node.ID] = node.StartID
	}
	for _, node := range b.queryRejoinNodes(ctx, plan.ListNodeIDs(cluster.RejoinWaiting), startIDs) {
		if node.State != cluster.RejoinConfirmed && node.State != cluster.RejoinJoined {
			return plan, fmt.Errorf("%w: node %d restarted or became unreachable before the confirmation, and has state %q", cluster.ErrUnavailable, node.ID, node.State)
		}
		plan.Nodes[slices.IndexFunc(plan.Nodes, func(other cluster.RejoinNode) bool { return other.ID == node.ID })] = node
	}
	return plan, nil
}

// queryRejoinNodes asks the nodes in parallel, and confirms the disks of confirmedStartIDs.
func (b memberBackend) queryRejoinNodes(ctx context.Context, ids []ledger.NodeID, confirmedStartIDs map[ledger.NodeID]uint64) []cluster.RejoinNode {
	// A silent peer must leave time for the response.
	ctx, cancel := context.WithTimeout(ctx, min(rejoinPeerTimeout, time.Until(getDeadline(ctx))/2))
	defer cancel()
	nodes := make([]cluster.RejoinNode, len(ids))
	var queries sync.WaitGroup
	for index, id := range ids {
		queries.Go(func() { nodes[index] = b.queryRejoinNode(ctx, id, confirmedStartIDs[id]) })
	}
	queries.Wait()
	return nodes
}

func (b memberBackend) queryRejoinNode(ctx context.Context, id ledger.NodeID, confirmedStartID uint64) (node cluster.RejoinNode) {
	var err error
	if id == b.config.NodeID {
		node, err = b.describeOwnRejoin(ctx, confirmedStartID)
	} else {
		node, err = b.fetchPeerRejoin(ctx, id, confirmedStartID)
	}
	if err != nil {
		return cluster.RejoinNode{ID: id, State: cluster.RejoinUnreachable, Error: err.Error()}
	}
	return node
}

func (b memberBackend) describeOwnRejoin(ctx context.Context, confirmedStartID uint64) (node cluster.RejoinNode, err error) {
	current := b.instance.Load()
	if current == nil {
		return node, fmt.Errorf("replica is closed: %s", *b.unavailableReason.Load())
	}
	result := make(chan cluster.RejoinNode, 1)
	current.postAction(func() {
		if confirmedStartID != 0 {
			current.replica.ConfirmDisk(confirmedStartID)
		}
		result <- current.replica.DescribeRejoin()
	})
	select {
	case node = <-result:
		return node, nil
	case <-ctx.Done():
		return node, ctx.Err()
	}
}

func (b memberBackend) fetchPeerRejoin(ctx context.Context, peerID ledger.NodeID, confirmedStartID uint64) (node cluster.RejoinNode, err error) {
	if !b.transport.IsConnected(peerID) {
		return node, fmt.Errorf("not connected to node %d", b.config.NodeID)
	}
	if build := b.transport.GetPeerBuild(peerID); build.MaxClusterVersion == ledger.ClusterVersion1 {
		return node, fmt.Errorf("release %s accepts no confirmation; restart the node with a newer one", build.Release)
	}
	response, err := b.transport.Get(ctx, peerID, rejoinPath, http.Header{confirmedStartHeader: {strconv.FormatUint(confirmedStartID, 10)}})
	if err != nil {
		return node, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return node, fmt.Errorf("GET %s has HTTP status %d", rejoinPath, response.StatusCode)
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxRejoinNodeBytes)).Decode(&node)
	node.ID = peerID
	return node, err
}

// addRejoinRoute lets peers call fetchPeerRejoin.
func (b memberBackend) addRejoinRoute(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != rejoinPath {
			routes.ServeHTTP(writer, request)
		} else if startID, err := strconv.ParseUint(request.Header.Get(confirmedStartHeader), 10, 64); err != nil {
			http.Error(writer, confirmedStartHeader+": "+err.Error(), http.StatusBadRequest)
		} else {
			_ = json.NewEncoder(writer).Encode(b.queryRejoinNode(request.Context(), b.config.NodeID, startID)) // The peer detects a truncated body.
		}
	})
}
