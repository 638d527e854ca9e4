package fleetbench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/admin/fleet"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// StatusRun is one run of "ledgerkv fleet status".
type StatusRun struct {
	Seconds      float64              `json:"seconds"`
	HealthCounts map[fleet.Health]int `json:"health"`
	// AgreeingCount counts the clusters whose ledgers were compared and agree.
	AgreeingCount int `json:"agreeing"`
}

func (r *runner) getInventoryPath() string {
	return filepath.Join(r.directory, "inventory.csv")
}

func (r *runner) writeInventory() error {
	content := []byte("name,endpoints\n")
	for _, member := range r.group {
		content = fmt.Appendf(content, "%s,%s\n", member.Name, strings.Join(member.Cluster.GetEndpoints(), " "))
	}
	return os.WriteFile(r.getInventoryPath(), content, 0o600)
}

// runFleetStatus times the real command. A diverged cluster fails the run.
func (r *runner) runFleetStatus(ctx context.Context) (run StatusRun, reports []fleet.ClusterReport, err error) {
	startTime := time.Now()
	command := exec.CommandContext(ctx, r.options.Binary, "fleet", "status", "--json", r.getInventoryPath())
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	// The exit status is nonzero whenever a fault is in progress.
	output, exitErr := command.Output()
	run = StatusRun{Seconds: time.Since(startTime).Seconds(), HealthCounts: map[fleet.Health]int{}}
	for line := range bytes.Lines(output) {
		var report fleet.ClusterReport
		if err := json.Unmarshal(line, &report); err != nil {
			return run, nil, fmt.Errorf("decode the output of fleet status: %w", err)
		}
		if report.Health == fleet.HealthDiverged {
			return run, nil, fmt.Errorf("%w: cluster %s: %s", bench.ErrCheckFailed, report.Name, report.Problems[0])
		}
		run.HealthCounts[report.Health]++
		if report.Ledger == fleet.LedgerAgrees {
			run.AgreeingCount++
		}
		reports = append(reports, report)
	}
	if len(reports) != len(r.group) {
		return run, nil, errors.Join(fmt.Errorf("fleet status reported %d clusters, expected %d: %s", len(reports), len(r.group), &diagnostics), exitErr)
	}
	return run, reports, nil
}

// checkStatusWithHungNodes pauses a follower of each faulted cluster, and
// requires the command to report exactly those clusters as degraded.
func (r *runner) checkStatusWithHungNodes(ctx context.Context) (run StatusRun, err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, member := range r.group {
		leader, waitErr := member.Cluster.WaitForLeader(ctx)
		if waitErr = errors.Join(waitErr, member.Cluster.WaitUntilReady(ctx)); waitErr != nil {
			return run, fmt.Errorf("cluster %s: %w", member.Name, waitErr)
		}
		if member.Fault == bench.FaultNone {
			continue
		}
		follower := member.Cluster.Nodes[slices.IndexFunc(member.Cluster.Nodes, func(node *localcluster.Node) bool { return node != leader })]
		if err := follower.Pause(); err != nil {
			return run, err
		}
		defer func() { err = errors.Join(err, follower.Resume()) }()
	}
	run, reports, err := r.runFleetStatus(ctx)
	for index, report := range reports {
		expected := fleet.HealthDegraded
		if r.group[index].Fault == bench.FaultNone {
			expected = fleet.HealthOK
		}
		if report.Health != expected || report.Ledger != fleet.LedgerAgrees {
			return run, fmt.Errorf("fleet status reports cluster %s with health=%s ledger=%s problems=%q, expected health=%s ledger=%s",
				report.Name, report.Health, report.Ledger, report.Problems, expected, fleet.LedgerAgrees)
		}
	}
	return run, err
}
