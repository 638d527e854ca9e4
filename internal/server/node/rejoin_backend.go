package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// rejoinPath returns a peer's rejoinReport, after it has confirmed the disk of the start in confirmedStartHeader.
	rejoinPath           = "/rejoin"
	confirmedStartHeader = "Ledger-Confirmed-Start"
	principalHeader      = "Ledger-Principal"
	rejoinPeerTimeout    = 2 * time.Second
	maxRejoinReportBytes = 1 << 20
)

var errReplicaReopening = errors.New("replica is closed")

type rejoinQuery struct {
	confirmedStartID uint64
	principalName    string
}

type rejoinReport struct {
	cluster.RejoinNode
	// RunningCommit replaces Committed on a joined node. The logs of the other nodes may have been read before that commit.
	RunningCommit cluster.RejoinPosition `json:"running_commit,omitzero"`
	// PrincipalItems has the newest committed and the newest logged record of the queried principal.
	PrincipalItems []transaction.Item `json:"principal_items,omitempty"`
}

// GetRejoinPlan implements service.MemberBackend.
func (b memberBackend) GetRejoinPlan(ctx context.Context, principalName string) (plan cluster.RejoinPlan, principalItems []transaction.Item, _ error) {
	if b.peers.IsRemoved.Load() {
		return plan, nil, fmt.Errorf("%w: node %d was removed from the cluster", cluster.ErrUnavailable, b.config.NodeID)
	}
	release, err := admission.AdmitPeerRequests(ctx)
	if err != nil {
		return plan, nil, err
	}
	defer release()
	voterSets := b.getVoterSets()
	plan.LedgerID = b.config.Genesis.LedgerID
	reports := b.queryRejoinNodes(ctx, voterSets[len(voterSets)-1], nil, principalName)
	for _, report := range reports {
		plan.Nodes, principalItems = append(plan.Nodes, report.RejoinNode), append(principalItems, report.PrincipalItems...)
	}
	hasJoinedNodes := len(plan.ListNodeIDs(cluster.RejoinJoined)) > 0
	if rejoin.MarkWaitingNodes(plan.Nodes); len(plan.ListNodeIDs(cluster.RejoinWaiting)) > 0 && hasJoinedNodes {
		b.addRunningCommits(ctx, plan.Nodes, reports)
		rejoin.MarkWaitingNodes(plan.Nodes)
	}
	if err := rejoin.CheckConfirmation(voterSets, plan.Nodes); err != nil {
		plan.Refusal = err.Error()
	}
	return plan, principalItems, nil
}

func (b memberBackend) getVoterSets() [][]ledger.NodeID {
	if voterSets := b.peers.GetKnownMembership().GetVoterSets(); len(voterSets) > 0 {
		return voterSets
	}
	return [][]ledger.NodeID{b.config.Genesis.GetMemberIDs()}
}

// addRunningCommits gives nodes the commit positions in reports, which is parallel to it. It then reads the logs again,
// because a running node may have committed an entry after another had reported its log.
func (b memberBackend) addRunningCommits(ctx context.Context, nodes []cluster.RejoinNode, reports []rejoinReport) {
	var queries sync.WaitGroup
	for index, report := range reports {
		if report.State == cluster.RejoinUnreachable {
			continue
		}
		queries.Go(func() {
			nodes[index] = b.queryRejoinNodes(ctx, []ledger.NodeID{report.ID}, nil, "")[0].RejoinNode
			nodes[index].Committed = cmp.Or(report.Committed, report.RunningCommit)
		})
	}
	queries.Wait()
}

// ConfirmDisks implements service.MemberBackend.
func (b memberBackend) ConfirmDisks(ctx context.Context, plan cluster.RejoinPlan) (cluster.RejoinPlan, error) {
	release, err := admission.AdmitPeerRequests(ctx)
	if err != nil {
		return plan, err
	}
	defer release()
	startIDs := map[ledger.NodeID]uint64{}
	for _, node := range plan.Nodes {
		startIDs[node.ID] = node.StartID
	}
	for _, node := range b.queryRejoinNodes(ctx, plan.ListNodeIDs(cluster.RejoinWaiting), startIDs, "") {
		if node.State != cluster.RejoinConfirmed && node.State != cluster.RejoinJoined {
			return plan, fmt.Errorf("%w: node %d restarted or became unreachable before the confirmation, and has state %q", cluster.ErrUnavailable, node.ID, node.State)
		}
		plan.Nodes[slices.IndexFunc(plan.Nodes, func(other cluster.RejoinNode) bool { return other.ID == node.ID })] = node.RejoinNode
	}
	return plan, nil
}

// queryRejoinNodes asks the nodes in parallel, and confirms the disks of confirmedStartIDs.
func (b memberBackend) queryRejoinNodes(ctx context.Context, ids []ledger.NodeID, confirmedStartIDs map[ledger.NodeID]uint64, principalName string) []rejoinReport {
	// A silent peer must leave time for the response.
	ctx, cancel := context.WithTimeout(ctx, min(rejoinPeerTimeout, time.Until(instance.GetDeadline(ctx))/2))
	defer cancel()
	nodes := make([]rejoinReport, len(ids))
	var queries sync.WaitGroup
	for index, id := range ids {
		queries.Go(func() { nodes[index] = b.queryRejoinNode(ctx, id, rejoinQuery{confirmedStartIDs[id], principalName}) })
	}
	queries.Wait()
	return nodes
}

func (b memberBackend) queryRejoinNode(ctx context.Context, id ledger.NodeID, query rejoinQuery) (node rejoinReport) {
	var err error
	if id == b.config.NodeID {
		node, err = b.describeOwnRejoin(ctx, query)
	} else {
		node, err = b.fetchPeerRejoin(ctx, id, query)
	}
	if err != nil {
		return rejoinReport{RejoinNode: cluster.RejoinNode{ID: id, State: cluster.RejoinUnreachable, Error: err.Error(), IsReplicaClosed: errors.Is(err, errReplicaReopening)}}
	}
	return node
}

func (b memberBackend) describeOwnRejoin(ctx context.Context, query rejoinQuery) (node rejoinReport, err error) {
	current := b.replicas.Load()
	if current == nil && b.health.GetState().IsDiverged {
		return node, fmt.Errorf("node refuses service: %s", b.replicas.GetUnavailableReason())
	} else if current == nil {
		return node, fmt.Errorf("%w: %s", errReplicaReopening, b.replicas.GetUnavailableReason())
	}
	if node.RejoinNode, err = b.confirmOwnDisk(ctx, current, query.confirmedStartID); node.State == cluster.RejoinJoined {
		node.RunningCommit, node.Committed = node.Committed, cluster.RejoinPosition{}
	}
	if err != nil || query.principalName == "" || b.security.Principals == nil {
		return node, err
	}
	uncertainItems, err := b.security.ApplyLoggedPrincipals(ctx, current, node.Committed.Index)
	if query.principalName == everyAdminName {
		node.PrincipalItems = b.security.SelectAdminItems(uncertainItems)
		return node, err
	}
	key := transaction.GetPrincipalKey(query.principalName)
	if principal := b.security.Principals.GetPrincipal(query.principalName); principal != nil {
		node.PrincipalItems = append(node.PrincipalItems, transaction.Item{Key: key, Value: principal.Encode(), ID: principal.ID})
	}
	for _, item := range slices.Backward(uncertainItems) {
		if bytes.Equal(item.Key, key) {
			node.PrincipalItems = append(node.PrincipalItems, item)
			break
		}
	}
	return node, err
}

// confirmOwnDisk only describes the node if confirmedStartID is 0.
func (b memberBackend) confirmOwnDisk(ctx context.Context, current *instance.Instance, confirmedStartID uint64) (cluster.RejoinNode, error) {
	node, err := current.DescribeRejoin(ctx, 0)
	isConfirmed := confirmedStartID == node.StartID
	if err == nil && node.State == cluster.RejoinJoined && isConfirmed {
		// A copy on an earlier host needs no check, since the node has registered its incarnation.
		return current.DescribeRejoin(ctx, confirmedStartID)
	} else if err != nil || node.State != cluster.RejoinWaiting {
		return node, err
	}
	if err := b.directory.Host.CheckLastMarker(isConfirmed); err != nil {
		node.State, node.Error = cluster.RejoinUnconfirmable, err.Error()
	} else if isConfirmed {
		return current.DescribeRejoin(ctx, confirmedStartID)
	}
	return node, nil
}

func (b memberBackend) fetchPeerRejoin(ctx context.Context, peerID ledger.NodeID, query rejoinQuery) (node rejoinReport, err error) {
	if !b.peers.Transport.IsConnected(peerID) {
		return node, fmt.Errorf("not connected to node %d", b.config.NodeID)
	}
	response, err := b.peers.Transport.Get(ctx, peerID, rejoinPath, http.Header{confirmedStartHeader: {strconv.FormatUint(query.confirmedStartID, 10)}, principalHeader: {query.principalName}})
	if err != nil {
		return node, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return node, fmt.Errorf("GET %s has HTTP status %d", rejoinPath, response.StatusCode)
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxRejoinReportBytes)).Decode(&node)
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
			query := rejoinQuery{startID, request.Header.Get(principalHeader)}
			_ = json.NewEncoder(writer).Encode(b.queryRejoinNode(request.Context(), b.config.NodeID, query)) // The peer detects a truncated body.
		}
	})
}
