package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// DefaultTimeout keeps the query of a cluster within 5 s.
	DefaultTimeout = 4 * time.Second
	// DefaultMaxLag is one second of the main job.
	DefaultMaxLag = 30_000
	// maxConcurrentClusters bounds the open sockets.
	maxConcurrentClusters = 1000
	// A cluster's TLS handshakes take about 12 ms of CPU time. If hundreds started at once, they would use up
	// their timeouts in this process. So few start at a time, and one that hangs counts for maxStartDuration.
	startingClustersPerProcessor = 4
	maxStartDuration             = 150 * time.Millisecond
)

// QueryOptions configures a query.
type QueryOptions struct {
	// Timeout bounds the query of one cluster, however many nodes hang.
	Timeout time.Duration
	// MaxLag is the most versions that a node of a healthy cluster may lack.
	MaxLag ledger.Version
}

// QueryCluster queries endpoints, then the members that these name but do not
// include, and then the roots that it compares.
func QueryCluster(ctx context.Context, connection *client.Client, endpoints []string, options QueryOptions) ClusterReport {
	startTime := time.Now()
	runStage := func(endFraction float64, run func(context.Context)) {
		ctx, cancel := context.WithDeadline(ctx, startTime.Add(time.Duration(float64(options.Timeout)*endFraction)))
		defer cancel()
		run(ctx)
	}
	var nodes []NodeReport
	for _, endpoint := range endpoints {
		nodes = append(nodes, NodeReport{Endpoint: normalizeEndpoint(endpoint)})
	}
	formerEndpoints := connection.GetEndpoints()
	runStage(0.5, func(ctx context.Context) { queryNodes(ctx, connection, nodes) })
	// The responses may have shown that an endpoint is no longer a member's.
	currentEndpoints := connection.GetEndpoints()
	nodes = slices.DeleteFunc(nodes, func(node NodeReport) bool {
		return node.Status == nil && slices.Contains(formerEndpoints, node.Endpoint) && !slices.Contains(currentEndpoints, node.Endpoint)
	})
	queriedCount := len(nodes)
	nodes = addUnlistedMembers(nodes)
	runStage(0.75, func(ctx context.Context) { queryNodes(ctx, connection, nodes[queriedCount:]) })
	nodes = removeAliases(nodes)
	runStage(1, func(ctx context.Context) { compareRoots(ctx, connection, nodes) })
	report := newClusterReport(nodes, options.MaxLag)
	if expected := connection.GetConfiguredLedgerID(); expected != "" && report.LedgerID != "" && report.LedgerID != expected {
		report.addProblem(HealthUnavailable, "the nodes serve ledger %.64q, expected ledger %s", report.LedgerID, expected)
	}
	return report
}

func queryNodes(ctx context.Context, connection *client.Client, nodes []NodeReport) {
	var group sync.WaitGroup
	for index := range nodes {
		node := &nodes[index]
		group.Go(func() {
			if status, err := connection.GetNodeStatusWithRoot(ctx, node.Endpoint, 0); err != nil {
				node.Error, node.RefusesCredential = describeError(ctx, err), errors.Is(err, client.ErrUnauthenticated)
			} else {
				node.NodeID, node.Status = status.NodeID, &status
			}
		})
	}
	group.Wait()
}

func describeError(ctx context.Context, err error) string {
	if deadline, _ := ctx.Deadline(); !time.Now().Before(deadline) {
		return "no response within the timeout"
	}
	if networkErr, found := errors.AsType[*net.OpError](err); found {
		return networkErr.Err.Error()
	}
	return err.Error()
}

// addUnlistedMembers also gives an ID to each unreachable endpoint that is a member's address.
func addUnlistedMembers(nodes []NodeReport) []NodeReport {
	for _, source := range slices.Clone(nodes) {
		if source.Status == nil {
			continue
		}
		scheme, _, _ := strings.Cut(source.Endpoint, "://")
		for _, member := range source.Status.Members {
			if slices.ContainsFunc(nodes, func(node NodeReport) bool { return node.NodeID == member.ID }) {
				continue
			}
			endpoint := scheme + "://" + member.ClientAddress
			if index := slices.IndexFunc(nodes, func(node NodeReport) bool { return node.NodeID == 0 && node.Endpoint == endpoint }); index >= 0 {
				nodes[index].NodeID = member.ID
			} else if len(nodes) < 2*maxNodeCount {
				nodes = append(nodes, NodeReport{NodeID: member.ID, Endpoint: endpoint})
			}
		}
	}
	return nodes
}

// removeAliases sorts by node ID. A node that answers at two endpoints stays
// once, or it would be compared with itself.
func removeAliases(nodes []NodeReport) []NodeReport {
	slices.SortStableFunc(nodes, func(a, b NodeReport) int {
		return cmp.Compare(cmp.Or(a.NodeID, math.MaxUint64), cmp.Or(b.NodeID, math.MaxUint64))
	})
	return slices.CompactFunc(nodes, func(a, b NodeReport) bool {
		return a.Status != nil && b.Status != nil && a.NodeID == b.NodeID && a.Status.LedgerID == b.Status.LedgerID && a.Status.Root == b.Status.Root
	})
}

// compareRoots compares each node's whole ledger with the same prefix of the
// longest one, so a node that lags does not weaken the check of the others.
func compareRoots(ctx context.Context, connection *client.Client, nodes []NodeReport) {
	var reference *NodeReport
	for index := range nodes {
		if node := &nodes[index]; node.hasRoot() && (reference == nil || node.Status.RootVersion > reference.Status.RootVersion) {
			reference = node
		}
	}
	var group sync.WaitGroup
	for index := range nodes {
		node := &nodes[index]
		if node == reference || !node.hasRoot() || node.Status.LedgerID != reference.Status.LedgerID {
			continue
		}
		group.Go(func() {
			expected, version := *reference.Status, node.Status.RootVersion
			if expected.RootVersion != version {
				var err error
				if expected, err = connection.GetNodeStatusWithRoot(ctx, reference.Endpoint, version); err != nil {
					return
				}
			}
			if expected.Root != "" && expected.RootVersion == version {
				node.Comparison = &Comparison{ReferenceID: reference.NodeID, Version: version, IsEqual: expected.Root == node.Status.Root}
			}
		})
	}
	group.Wait()
}

// QueryFleet queries the clusters in parallel and returns their reports in the
// same order. Unreadable credentials make only that cluster unavailable.
func QueryFleet(ctx context.Context, clusters []Cluster, options QueryOptions) []ClusterReport {
	reports := visitClusters(clusters, maxConcurrentClusters, func(cluster Cluster) ClusterReport {
		report := ClusterReport{Ledger: LedgerUnchecked, Nodes: []NodeReport{}}
		if connection, endpoints, err := cluster.newClient(); err != nil {
			report.addProblem(HealthUnavailable, "%v", err)
		} else {
			defer connection.Close()
			report = QueryCluster(ctx, connection, endpoints, options)
		}
		report.Name = cluster.Name
		return report
	})
	names := ledgerNames{}
	for index := range reports {
		if err := names.addCluster(reports[index].LedgerID, reports[index].Name); err != nil {
			reports[index].addProblem(HealthDegraded, "%v", err)
		}
	}
	return reports
}

// visitClusters calls visit for concurrency clusters at a time, and returns the results in the order of clusters.
func visitClusters[Result any](clusters []Cluster, concurrency int, visit func(Cluster) Result) []Result {
	results := make([]Result, len(clusters))
	var group errgroup.Group
	group.SetLimit(concurrency)
	startSlots := make(chan struct{}, startingClustersPerProcessor*runtime.GOMAXPROCS(0))
	for index, cluster := range clusters {
		group.Go(func() error {
			startSlots <- struct{}{}
			releaseSlot := sync.OnceFunc(func() { <-startSlots })
			defer releaseSlot()
			defer time.AfterFunc(maxStartDuration, releaseSlot).Stop()
			results[index] = visit(cluster)
			return nil
		})
	}
	_ = group.Wait()
	return results
}

// ledgerNames maps each ledger ID to the first cluster of an inventory that has it.
type ledgerNames map[string]string

// addCluster fails for a copied inventory row, which hides a cluster from the command.
func (n ledgerNames) addCluster(ledgerID, name string) error {
	if first, found := n[ledgerID]; found {
		return fmt.Errorf("its endpoints belong to cluster %q", first)
	}
	if ledgerID != "" {
		n[ledgerID] = name
	}
	return nil
}
