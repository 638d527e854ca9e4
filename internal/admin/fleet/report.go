package fleet

import (
	"cmp"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

// Health is the worst finding about a cluster.
type Health string

// The health levels.
const (
	HealthOK Health = "ok"
	// HealthDegraded serves, but a node is unreachable, not ready, behind or not compared.
	HealthDegraded Health = "degraded"
	// HealthAlarm serves, but its archive may not restore, or no node can repair its ledger.
	HealthAlarm Health = "alarm"
	// HealthUnavailable has no responding, ready leader.
	HealthUnavailable Health = "unavailable"
	// HealthDiverged has nodes with different ledgers.
	HealthDiverged Health = "diverged"
)

// HealthLevels lists the levels from best to worst.
var HealthLevels = []Health{HealthOK, HealthDegraded, HealthAlarm, HealthUnavailable, HealthDiverged}

// GetSeverity returns the index of h in HealthLevels.
func (h Health) GetSeverity() int {
	return slices.Index(HealthLevels, h)
}

// IsFailure reports whether h is worse than HealthDegraded.
func (h Health) IsFailure() bool {
	return h.GetSeverity() > HealthDegraded.GetSeverity()
}

// Agreement is the result of comparing the ledgers of a cluster.
type Agreement string

// The results.
const (
	LedgerAgrees  Agreement = "agree"
	LedgerDiffers Agreement = "differ"
	// LedgerUnchecked means that no two nodes could be compared.
	LedgerUnchecked Agreement = "unchecked"
)

// Comparison is a node's Merkle root at Version against that of node ReferenceID.
type Comparison struct {
	ReferenceID ledger.NodeID  `json:"reference_id"`
	Version     ledger.Version `json:"version"`
	IsEqual     bool           `json:"equal"`
}

// NodeReport is the response of one endpoint, or the reason why there is none.
type NodeReport struct {
	// NodeID is 0 for an unreachable endpoint that is no member's client address.
	NodeID   ledger.NodeID              `json:"node_id"`
	Endpoint string                     `json:"endpoint"`
	Status   *client.NodeStatusWithRoot `json:"status,omitempty"`
	Error    string                     `json:"error,omitempty"`
	// RefusesCredential means that the node is reachable although it has no Status.
	RefusesCredential bool `json:"refuses_credential,omitempty"`
	// Lag is the number of versions that the node lacks.
	Lag ledger.Version `json:"lag"`
	// Comparison is nil for the reference, and for a node that was not compared.
	Comparison *Comparison `json:"comparison,omitempty"`
}

func (n *NodeReport) hasRoot() bool {
	return n.Status != nil && n.Status.Root != ""
}

// ClusterReport is the state of one cluster.
type ClusterReport struct {
	Name     string `json:"name"`
	LedgerID string `json:"ledger_id"`
	Health   Health `json:"health"`
	// LeaderID is the ready leader of the highest term, or 0.
	LeaderID        ledger.NodeID        `json:"leader_id"`
	Committed       ledger.TransactionID `json:"committed"`
	MaxLag          ledger.Version       `json:"max_lag"`
	RespondingCount int                  `json:"responding_count"`
	Ledger          Agreement            `json:"ledger"`
	// ComparedCount counts the nodes whose roots were compared.
	ComparedCount int `json:"compared_count"`
	Versions
	// Problems has the most severe first.
	Problems []string     `json:"problems"`
	Nodes    []NodeReport `json:"nodes"`
}

func (r *ClusterReport) addProblem(health Health, format string, arguments ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, arguments...))
	if health.GetSeverity() > r.Health.GetSeverity() {
		r.Health = health
	}
}

func newClusterReport(nodes []NodeReport, maxLag ledger.Version) ClusterReport {
	report := ClusterReport{Health: HealthOK, Ledger: LedgerUnchecked, Problems: []string{}, Nodes: nodes}
	var leaderTerm ledger.Term
	for _, node := range nodes {
		status := node.Status
		if status == nil {
			continue
		}
		report.RespondingCount++
		report.Name = cmp.Or(report.Name, status.ClusterName)
		if status.Committed.Version > report.Committed.Version {
			report.Committed = status.Committed
		}
		if status.Role == "leader" && status.Ready && status.Term > leaderTerm {
			report.LeaderID, leaderTerm = status.NodeID, status.Term
		}
	}
	report.checkLedgers()
	if report.RespondingCount == 0 {
		if index := slices.IndexFunc(nodes, func(node NodeReport) bool { return node.RefusesCredential }); index >= 0 {
			report.addProblem(HealthUnavailable, "no node accepts the credential: %s", nodes[index].Error)
		} else {
			report.addProblem(HealthUnavailable, "no node responds: %s", nodes[0].Error)
		}
		return report
	}
	report.summarizeVersions()
	if report.LeaderID == 0 {
		report.addProblem(HealthUnavailable, "no responding node is a ready leader with links to a majority")
	}
	if !slices.ContainsFunc(nodes, func(node NodeReport) bool {
		return node.Status != nil && node.Status.Ready && node.Status.DamagedChunkCount == 0
	}) && report.LeaderID != 0 {
		report.addProblem(HealthAlarm, "every ready node has damaged or missing chunks, so records may be lost; keep the backups")
	}
	for index := range nodes {
		report.checkNode(&nodes[index], maxLag)
	}
	return report
}

func (r *ClusterReport) checkLedgers() {
	var firstID ledger.NodeID
	for _, node := range r.Nodes {
		if node.Status == nil || node.Status.LedgerID == "" {
			continue
		}
		if r.LedgerID == "" {
			firstID, r.LedgerID = node.NodeID, node.Status.LedgerID
		}
		if node.Status.LedgerID != r.LedgerID {
			r.addProblem(HealthDiverged, "node %d has ledger_id %.64q, but node %d has %.64q", node.NodeID, node.Status.LedgerID, firstID, r.LedgerID)
		}
		if node.Status.Diverged {
			r.addProblem(HealthDiverged, "node %d has stopped serving: %s", node.NodeID, node.Status.Detail)
		}
		if comparison := node.Comparison; comparison != nil {
			r.ComparedCount++
			if !comparison.IsEqual {
				r.addProblem(HealthDiverged, "the Merkle roots of nodes %d and %d differ at version %d", node.NodeID, comparison.ReferenceID, comparison.Version)
			}
		}
	}
	if r.ComparedCount > 0 {
		r.ComparedCount++ // The reference.
		r.Ledger = LedgerAgrees
	}
	if r.Health == HealthDiverged {
		r.Ledger = LedgerDiffers
	}
}

// GetReferenceID returns the node that the others were compared with, or 0.
func (r *ClusterReport) GetReferenceID() ledger.NodeID {
	for _, node := range r.Nodes {
		if node.Comparison != nil {
			return node.Comparison.ReferenceID
		}
	}
	return 0
}

func (r *ClusterReport) checkNode(node *NodeReport, maxLag ledger.Version) {
	name := node.Endpoint
	if node.NodeID != 0 {
		name = fmt.Sprint("node ", node.NodeID)
	}
	if node.Status == nil {
		r.addProblem(HealthDegraded, "%s is unreachable: %s", name, node.Error)
		return
	}
	if node.Status.Archive != nil {
		r.checkArchive(name, node.Status.Archive)
	}
	for _, alarm := range node.Status.Alarms {
		r.addProblem(HealthDegraded, "%s has an alarm: %s", name, alarm)
	}
	node.Lag = r.Committed.Version - node.Status.Committed.Version
	r.MaxLag = max(r.MaxLag, node.Lag)
	switch {
	case !node.Status.Ready:
		r.addProblem(HealthDegraded, "%s is not ready: %s", name, node.Status.Detail)
	case node.Lag > maxLag:
		r.addProblem(HealthDegraded, "%s lags by %d versions", name, node.Lag)
	case node.Comparison == nil && node.NodeID != r.GetReferenceID() && r.RespondingCount > 1:
		r.addProblem(HealthDegraded, "the ledger of %s was not compared", name)
	}
}

// checkArchive counts an archive that is behind or unreachable as an alarm, unless another ready node has archived more.
func (r *ClusterReport) checkArchive(name string, archive *client.ArchiveStatus) {
	health := HealthDegraded
	if (archive.Behind || archive.Unreachable) && !slices.ContainsFunc(r.Nodes, func(node NodeReport) bool {
		// A node that is cut off sees no commits, and so no lag.
		if node.Status == nil || !node.Status.Ready || node.Status.Archive == nil {
			return false
		}
		return node.Status.Archive.RestorableVersion > archive.RestorableVersion
	}) {
		health = HealthAlarm
	}
	if len(archive.Alarms) > 0 {
		r.addProblem(HealthAlarm, "%s has %d archive alarms: %s", name, archive.AlarmCount, archive.Alarms[0])
	} else if archive.Failure != "" || archive.Unreachable {
		r.addProblem(health, "%s cannot use its archive: %s", name, cmp.Or(archive.Failure, "it is unreachable"))
	}
	if archive.Behind {
		r.addProblem(health, "%s finds its archive %.0f s behind", name, archive.LagSeconds)
	}
}
