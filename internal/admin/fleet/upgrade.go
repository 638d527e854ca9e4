package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// Versions summarizes the builds and the cluster version of the responding nodes.
type Versions struct {
	// ClusterVersion is 0 if no node responds.
	ClusterVersion ledger.ClusterVersion `json:"cluster_version"`
	// Releases lists each release once.
	Releases []string             `json:"build_versions,omitempty"`
	Upgrade  cluster.UpgradeState `json:"upgrade,omitempty"`
}

// GetBuild returns the zero Build for a node that did not respond.
func (n *NodeReport) GetBuild() cluster.Build {
	switch {
	case n.Status == nil:
		return cluster.Build{}
	case n.Status.MaxClusterVersion == 0:
		// Release 0.1.0 reports no build. A fleet may still have such clusters.
		return cluster.Build{Release: "0.1.0", MaxClusterVersion: ledger.ClusterVersion1}
	}
	return cluster.Build{Release: n.Status.BuildVersion, MaxClusterVersion: n.Status.MaxClusterVersion}
}

// listMembers omits the endpoints that the leader does not list, such as that of a removed node.
func (r *ClusterReport) listMembers() []NodeReport {
	index := slices.IndexFunc(r.Nodes, func(node NodeReport) bool { return node.Status != nil && node.NodeID == r.LeaderID })
	if index < 0 {
		return r.Nodes
	}
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(node NodeReport) bool {
		return !slices.ContainsFunc(r.Nodes[index].Status.Members, func(member client.Member) bool { return member.ID == node.NodeID })
	})
}

func (r *ClusterReport) summarizeVersions() {
	var minimum ledger.ClusterVersion
	var builds []cluster.Build
	for _, node := range r.listMembers() {
		if builds = append(builds, node.GetBuild()); node.Status != nil {
			r.Releases = append(r.Releases, node.GetBuild().Release)
			r.ClusterVersion = max(r.ClusterVersion, node.Status.ClusterVersion, ledger.ClusterVersion1)
			minimum = max(minimum, node.Status.MinClusterVersion)
		}
	}
	slices.Sort(r.Releases)
	r.Releases, r.Upgrade = slices.Compact(r.Releases), cluster.GetUpgradeState(r.ClusterVersion, minimum, builds)
}

// FinalizeOptions configures the finalization of an upgrade.
type FinalizeOptions struct {
	Target ledger.ClusterVersion
	// Timeout bounds the query of a cluster, and then its request.
	Timeout  time.Duration
	IsDryRun bool
}

// FinalizeOutcome is what happened to one cluster.
type FinalizeOutcome string

// The outcomes.
const (
	OutcomeFinalized FinalizeOutcome = "finalized"
	// OutcomeUnchanged is that of a cluster that was already at the target version.
	OutcomeUnchanged FinalizeOutcome = "unchanged"
	// OutcomeReady is that of a dry run that found no obstacle.
	OutcomeReady  FinalizeOutcome = "ready"
	OutcomeFailed FinalizeOutcome = "failed"
)

// FinalizeResult is the result for one cluster.
type FinalizeResult struct {
	Name           string                `json:"name"`
	Outcome        FinalizeOutcome       `json:"outcome"`
	ClusterVersion ledger.ClusterVersion `json:"cluster_version"`
	Error          string                `json:"error,omitempty"`

	// HasArchive is set if a node that answered has an archive.
	HasArchive bool `json:"-"`

	ledgerID string
}

func (r *FinalizeResult) setError(err error) {
	r.Outcome, r.Error = OutcomeFailed, err.Error()
}

// checkFinalization finds what the leader cannot report: the unused CAs of other
// nodes, and all obstacles in a dry run. Only a dry run needs every client port, since the leader checks all members.
func (r *ClusterReport) checkFinalization(options FinalizeOptions) error {
	var reasons []string
	if r.Health.GetSeverity() >= HealthUnavailable.GetSeverity() {
		reasons = append(reasons, r.Problems[0])
	}
	if r.ClusterVersion > options.Target {
		reasons = append(reasons, fmt.Sprintf("the cluster version is %d, and cannot go back to %d", r.ClusterVersion, options.Target))
	}
	for _, node := range r.listMembers() {
		isChecked := node.Status != nil || options.IsDryRun && node.NodeID != 0
		if err := node.GetBuild().CheckSupport(node.NodeID, options.Target); err != nil && isChecked && r.ClusterVersion < options.Target {
			reasons = append(reasons, err.Error())
		}
	}
	if r.ClusterVersion < options.Target && options.IsDryRun {
		reasons = append(reasons, r.describeUnreadyMembers(options.Target)...)
	}
	if r.ClusterVersion < options.Target {
		reasons = append(reasons, r.DescribeUnusedAuthorities()...)
	}
	if len(reasons) > 0 {
		return errors.New(strings.Join(reasons, "; "))
	}
	return nil
}

// describeUnreadyMembers has a sentence for each member that the leader would refuse, although it may answer on its client port.
func (r *ClusterReport) describeUnreadyMembers(target ledger.ClusterVersion) (sentences []string) {
	for _, node := range r.Nodes {
		if node.Status == nil || node.NodeID != r.LeaderID {
			continue
		}
		for _, member := range node.Status.Members {
			if member.ID != r.LeaderID && !member.Connected {
				sentences = append(sentences, fmt.Sprintf("node %d has no link to the leader", member.ID))
			} else if member.IsLearner && target >= ledger.ClusterVersion3 {
				sentences = append(sentences, fmt.Sprintf("node %d is a learner, so wait for its promotion", member.ID))
			}
		}
	}
	return sentences
}

// DescribeUnusedAuthorities has a sentence for each node whose peer port trusts a CA that no member needs.
func (r *ClusterReport) DescribeUnusedAuthorities() (sentences []string) {
	for _, node := range r.Nodes {
		if node.Status != nil && len(node.Status.UnusedAuthorities) > 0 {
			sentences = append(sentences, cluster.DescribeUnusedAuthorities(node.NodeID, node.Status.UnusedAuthorities))
		}
	}
	return sentences
}

// FinalizeCluster finalizes the upgrade of the cluster at endpoints.
func FinalizeCluster(ctx context.Context, connection *client.Client, endpoints []string, options FinalizeOptions) FinalizeResult {
	report := QueryCluster(ctx, connection, endpoints, QueryOptions{Timeout: options.Timeout, MaxLag: DefaultMaxLag})
	result := FinalizeResult{Name: report.Name, ClusterVersion: report.ClusterVersion, ledgerID: report.LedgerID}
	result.HasArchive = slices.ContainsFunc(report.Nodes, func(node NodeReport) bool { return node.Status != nil && node.Status.Archive != nil })
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	switch err := report.checkFinalization(options); {
	case err != nil:
		result.setError(err)
	case report.ClusterVersion == options.Target:
		result.Outcome = OutcomeUnchanged
	case options.IsDryRun:
		result.Outcome = OutcomeReady
	default:
		if members, err := connection.FinalizeUpgrade(ctx, options.Target); err != nil {
			result.setError(err)
		} else {
			result.Outcome, result.ClusterVersion = OutcomeFinalized, members.ClusterVersion
		}
	}
	return result
}

// FinalizeFleet finalizes the clusters independently, and returns their results in the same order.
func FinalizeFleet(ctx context.Context, clusters []Cluster, options FinalizeOptions) []FinalizeResult {
	// Each node converts its store and reconnects. If all nodes of a shared host did so at once, commits would wait for a second.
	const minConcurrency, maxRoundCount = 4, 64
	results := visitClusters(clusters, max(minConcurrency, len(clusters)/maxRoundCount), func(entry Cluster) (result FinalizeResult) {
		if connection, endpoints, err := entry.newClient(); err != nil {
			result.setError(err)
		} else {
			defer connection.Close()
			result = FinalizeCluster(ctx, connection, endpoints, options)
		}
		result.Name = entry.Name
		return result
	})
	names := ledgerNames{}
	for index := range results {
		if err := names.addCluster(results[index].ledgerID, results[index].Name); err != nil {
			results[index].setError(err)
		}
	}
	return results
}
