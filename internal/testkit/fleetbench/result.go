package fleetbench

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"hubbard.example/ledgerkv/internal/admin/fleet"
	"hubbard.example/ledgerkv/internal/testkit/bench"
)

// resultFormatVersion is the version of Result's JSON form.
const resultFormatVersion = 1

// Result holds the figures of a run that passed its checks.
type Result struct {
	FormatVersion int                `json:"format_version"`
	Options       Options            `json:"options"`
	BusiestRate   int                `json:"busiest_rate"`
	QuietestRate  int                `json:"quietest_rate"`
	Load          *bench.GroupResult `json:"load"`
	Idle          IdleFootprint      `json:"idle"`

	StatusUnderLoad     StatusRun `json:"status_under_load"`
	StatusWithHungNodes StatusRun `json:"status_with_hung_nodes"`

	// The peaks are the host's growth since the start, by any process.
	PeakHostMemoryBytes uint64 `json:"peak_host_memory_bytes"`
	PeakHostDiskBytes   uint64 `json:"peak_host_disk_bytes"`
	PeakHostThreadCount uint64 `json:"peak_host_threads"`
}

func (s Spread) String() string {
	return fmt.Sprintf("median %.1f, p95 %.1f, max %.1f", s.Median, s.P95, s.Max)
}

func (s StatusRun) String() string {
	parts := []string{fmt.Sprintf("%.2f s; ledgers agree in %d", s.Seconds, s.AgreeingCount)}
	for _, health := range fleet.HealthLevels {
		if count := s.HealthCounts[health]; count > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", count, health))
		}
	}
	return strings.Join(parts, ", ")
}

// GetSummary returns the figures as text.
func (r *Result) GetSummary() (rows []bench.SummaryRow) {
	addRow := func(label, format string, arguments ...any) {
		rows = append(rows, bench.SummaryRow{Label: label, Text: fmt.Sprintf(format, arguments...)})
	}
	addWrites := func(label string, writes *bench.Statistics) {
		if writes != nil {
			addRow(label, "%.0f committed/s; %d refused, %d unknown, %d unsent, %d retries",
				writes.SuccessPerSecond, writes.RefusedCount, writes.UnknownCount, writes.UnsentCount, writes.RetryCount)
			addRow("", "%s", writes.Latency)
		}
	}
	options, load := r.Options, r.Load
	addRow("fleet", "%d clusters, %d processes; %d/s offered, from %d/s to %d/s per cluster; %s, seed %d",
		options.ClusterCount, options.ClusterCount*nodesPerCluster, options.Rate, r.QuietestRate, r.BusiestRate, options.Duration, options.Seed)
	addWrites("fault-free", load.FaultFree)
	addWrites("faulted", load.Faulted)
	addRow("faults", "%d injected; %d elections in fault-free clusters", load.FaultCount, load.FaultFreeElectionCount)
	addRow("cost", "%.1f cores in the nodes, %.1f in the generator and proxies; %s/s written", load.NodeCores, load.GeneratorCores, humanize.Bytes(uint64(load.DiskWriteRate)))
	addRow("host peak", "%s of memory, %s of disk, %d threads", humanize.Bytes(r.PeakHostMemoryBytes), humanize.Bytes(r.PeakHostDiskBytes), r.PeakHostThreadCount)
	addRow("status", "under load: %s", r.StatusUnderLoad)
	addRow("", "with hung nodes: %s", r.StatusWithHungNodes)
	addRow("idle CPU", "%s %% of a core", r.Idle.CPUPercent)
	addRow("idle memory", "%s MB resident; private: %s", r.Idle.ResidentMB, r.Idle.PrivateMB)
	addRow("", "proportional: %s", r.Idle.ProportionalMB)
	addRow("idle disk", "%s MB; without the ledger: %s", r.Idle.DiskMB, r.Idle.DiskWithoutLedgerMB)
	addRow("checks", "passed in every cluster: answers, final state, fleet status, ledger records, equal replicas, audit")
	return rows
}
