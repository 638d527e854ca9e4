package bench

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

const (
	// periodDuration is the length of a row of the timeline, and of the worst period.
	periodDuration = 10 * time.Second
	// A run is invalid if the p99 of the generator's lag exceeds maxSchedulingLag, or the scan stays below minScanFraction of its rate.
	maxSchedulingLag = Milliseconds(2)
	minScanFraction  = 0.9
)

// ProductionResult holds the figures that only the production profile has.
type ProductionResult struct {
	Options ProductionOptions `json:"options"`
	// InvalidReasons is empty if the run met the conditions that its options state.
	InvalidReasons []string `json:"invalid_reasons,omitempty"`
	// Notes names what was skipped.
	Notes []string `json:"notes,omitempty"`
	// StartDuration is the time until the debt was stable, or until every node was ready after a cold start.
	StartDuration Milliseconds `json:"start_ms"`

	// WorstPeriod has the highest p99 of any ten consecutive seconds.
	WorstPeriod Period   `json:"worst_period"`
	Timeline    []Period `json:"timeline"`

	Receipts  *Statistics `json:"receipts,omitempty"`
	Documents *Statistics `json:"documents,omitempty"`
	Scan      *ScanResult `json:"scan,omitempty"`

	LiveKeyCount      int   `json:"live_keys"`
	MemoryBudgetBytes int64 `json:"memory_budget_bytes"`
	// StateBytes is the live keys and values or, if JSON values make it smaller, the store after the load.
	StateBytes int64 `json:"state_bytes"`
	// DiskBytes is the space of all nodes and the archive at the end of the window.
	DiskBytes uint64 `json:"disk_bytes"`
	Costs     Costs  `json:"costs"`

	Measures Measures     `json:"measures"`
	Nodes    []NodeResult `json:"nodes"`
	// Disks has the shared disk, or one entry per node.
	Disks []DiskResult `json:"disks"`
	// Emulation is nil with RealDiskShared.
	Emulation *EmulationResult `json:"emulation,omitempty"`

	writes *Recorder
}

// Period is a part of the measured window.
type Period struct {
	StartSeconds float64     `json:"start_seconds"`
	Latency      Percentiles `json:"latency"`
	// The other fields are the highest of any node.
	KeyCount            uint64  `json:"keys"`
	StoreBytes          uint64  `json:"store_bytes"`
	RetentionLagSeconds float64 `json:"retention_lag_seconds"`
	DebtBytes           uint64  `json:"compaction_debt_bytes"`
	L0Sublevels         int     `json:"l0_sublevels"`
}

// ScanResult describes the continuous scan.
type ScanResult struct {
	KeysPerSecond  float64     `json:"keys_per_second"`
	PassCount      int         `json:"complete_passes"`
	IsAtOneVersion bool        `json:"at_one_version"`
	Pages          Percentiles `json:"page_latency"`
}

func (p *production) getPeriod(start time.Duration) Period {
	period := Period{StartSeconds: start.Seconds(), Latency: p.result.writes.getLatencyBetween(start, start+periodDuration-1)}
	for index := int(start / metricsInterval); index < min(int((start+periodDuration)/metricsInterval)+1, len(p.gauges)); index++ {
		period.DebtBytes = max(period.DebtBytes, uint64(p.gauges[index][debtMetric]))
		period.KeyCount, period.StoreBytes = max(period.KeyCount, uint64(p.gauges[index]["ledgerkv_keys"])), max(period.StoreBytes, uint64(p.gauges[index][storeSizeMetric]))
		period.RetentionLagSeconds = max(period.RetentionLagSeconds, p.gauges[index][retentionLagMetric])
		period.L0Sublevels = max(period.L0Sublevels, int(p.gauges[index][sublevelsMetric]))
	}
	return period
}

func (p *production) completeResult(result *Result) {
	figures, duration := &p.result, result.Options.Duration
	result.Production, result.Observers = figures, &p.observers.result
	for start := time.Duration(0); start < duration; start += periodDuration {
		figures.Timeline = append(figures.Timeline, p.getPeriod(start))
	}
	for start := time.Duration(0); start <= max(duration-periodDuration, 0); start += time.Second {
		if period := p.getPeriod(start); period.Latency.P99 > figures.WorstPeriod.Latency.P99 {
			figures.WorstPeriod = period
		}
	}
	if result.Writes != nil && result.Writes.SuccessPerSecond > 0 {
		var missing []string
		handoffCount := result.Writes.SuccessPerSecond * duration.Seconds()
		figures.Costs, missing = computeCosts(p.metrics.increases, handoffCount, len(p.cluster.Nodes))
		p.completeNodes(handoffCount)
		p.completeDisks(handoffCount)
		p.completeMeasures(result, handoffCount)
		if len(missing) > 0 {
			p.addNote("the nodes have no metrics of %s", strings.Join(missing, ", "))
		}
	} else {
		p.markInvalid("no handoff committed within the window")
	}
	if p.local.Fault.restartsNode() && len(result.Faults) < int(duration/p.local.FaultInterval) {
		p.addNote("all but %d of %d faults, since each waits until the restarted node is current", len(result.Faults), duration/p.local.FaultInterval)
	}
	if result.PeakResidentBytes > uint64(figures.MemoryBudgetBytes) {
		p.markInvalid("a node had %d MiB resident, expected at most its memory_budget of %d MiB", result.PeakResidentBytes>>20, figures.MemoryBudgetBytes>>20)
	}
	if lag := result.SchedulingLag.P99; lag > maxSchedulingLag {
		p.markInvalid("the generator lagged: the p99 of its send lag is %.2f ms, expected at most %.0f ms", lag, maxSchedulingLag)
	}
	if scan := figures.Scan; scan != nil && scan.KeysPerSecond < minScanFraction*float64(p.ScanRate) {
		p.markInvalid("the scan read %.0f keys/s, expected %d", scan.KeysPerSecond, p.ScanRate)
	}
}

// CheckProfile reports why a run of the production profile is invalid. It returns nil for any other run.
func (r *Result) CheckProfile() error {
	if r.Production == nil || len(r.Production.InvalidReasons) == 0 {
		return nil
	}
	return errors.New("the run is invalid: " + strings.Join(r.Production.InvalidReasons, "; "))
}

func (r *ProductionResult) getSummary() (rows []SummaryRow) {
	addRow := func(label, format string, arguments ...any) {
		rows = append(rows, SummaryRow{label, fmt.Sprintf(format, arguments...)})
	}
	if r.Receipts != nil {
		addRow("receipts", "%.0f/s; %s", r.Receipts.SuccessPerSecond, r.Receipts.Latency)
	}
	if r.Documents != nil {
		addRow("documents", "%.1f/s; %s", r.Documents.SuccessPerSecond, r.Documents.Latency)
	}
	if r.Scan != nil {
		addRow("scan", "%.0f keys/s, %d complete passes; pages %s", r.Scan.KeysPerSecond, r.Scan.PassCount, r.Scan.Pages)
	}
	addRow("start", "%s, after %.1f s", r.Options.Start, r.StartDuration/1e3)
	if r.Options.HasHoldRule {
		addRow("rule", "the container of each handoff must have no hold; %d other containers have one", r.Options.HoldCount)
	}
	addRow("state", "%d live keys at the end; %d MB per node; %.1f GB of disk with the archive", r.LiveKeyCount, r.StateBytes/1e6, float64(r.DiskBytes)/1e9)
	for _, node := range r.Nodes {
		addRow(fmt.Sprint("node ", node.ID), "%s", node)
	}
	for _, node := range r.Nodes {
		addRow(fmt.Sprint("cache ", node.ID), "%s", node.Cache.describeUse(r.LiveKeyCount))
	}
	for index, disk := range r.Disks {
		addRow(fmt.Sprint("disk ", index+1), "%s", disk)
	}
	if r.Emulation != nil {
		rows = append(rows, r.Emulation.getSummary()...)
	}
	rows = append(rows, r.Costs.getSummary()...)
	for _, period := range r.Timeline {
		addRow("timeline", "%s", period)
	}
	addRow("worst 10 s", "%s", r.WorstPeriod)
	for _, note := range r.Notes {
		addRow("skipped", "%s", note)
	}
	return rows
}

func (p Period) String() string {
	text := fmt.Sprintf("%3.0f s: %s; %d L0 sublevels", p.StartSeconds, p.Latency, p.L0Sublevels)
	if p.DebtBytes > 0 {
		text += fmt.Sprintf(", debt %d MB", p.DebtBytes/1e6)
	}
	if text += fmt.Sprintf("; %d keys in %d MB", p.KeyCount, p.StoreBytes/1e6); p.RetentionLagSeconds > 0 {
		text += fmt.Sprintf(", retention %.2f s behind", p.RetentionLagSeconds)
	}
	return text
}

// getHeadline returns the last line of the production profile's summary.
func (r *Result) getHeadline() SummaryRow {
	validity := "valid"
	if r.CheckProfile() != nil || r.CheckOfferedRate() != nil {
		validity = "INVALID"
	}
	if r.Production.Emulation != nil {
		validity += ", emulated disks"
	}
	return SummaryRow{"summary", fmt.Sprintf("%s; %s; %d elections", validity, r.Production.Measures, r.TermIncrease)}
}
