package bench

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// resultFormatVersion is the version of Result's JSON form.
const resultFormatVersion = 1

// Result holds the figures of a run that passed its checks. They cover the
// measured window, except for the terms and the peak memory.
type Result struct {
	FormatVersion int     `json:"format_version"`
	Target        string  `json:"target"`
	Options       Options `json:"options"`
	// WindowStart is the end of the warm-up, for a comparison with other records of the run.
	WindowStart time.Time `json:"window_start"`
	// WaitPhases is nil without writes, and with streams.
	WaitPhases *WaitPhases `json:"wait_phases,omitempty"`
	// Writes and Reads are nil if the workload has none.
	Writes *Statistics `json:"writes,omitempty"`
	Reads  *Statistics `json:"reads,omitempty"`
	// Observers is nil without watchers and history reads.
	Observers *ObserverResult `json:"observers,omitempty"`
	// Background is nil without heavy workloads beside the load.
	Background *BackgroundResult `json:"neighbours,omitempty"`
	// Soak is nil unless RunSoak gave the result.
	Soak *SoakResult `json:"soak,omitempty"`
	// Sites is nil unless the nodes were in several sites.
	Sites *SiteResult `json:"sites,omitempty"`
	// Production is nil without the production profile.
	Production *ProductionResult `json:"production,omitempty"`

	// LongestCommitGap is the longest time in which no terminal received a commit.
	LongestCommitGap Milliseconds  `json:"longest_commit_gap_ms"`
	Faults           []FaultRecord `json:"faults,omitempty"`
	MedianFaultGap   Milliseconds  `json:"median_fault_gap_ms"`
	WorstFaultGap    Milliseconds  `json:"worst_fault_gap_ms"`
	// ConnectedWait is that of the terminals that FaultReconnectHalf leaves connected. It is nil without that fault.
	ConnectedWait *Percentiles `json:"connected_wait,omitempty"`
	// TermCount is the number of terms in which a write committed, warm-up
	// included. TermIncrease also counts the elections between them that failed.
	TermCount    int    `json:"terms"`
	TermIncrease uint64 `json:"elections"`
	// PeakArchiveLag covers the whole run, including the loading of keys. It is 0 without a local cluster's archive.
	PeakArchiveLag Milliseconds `json:"peak_archive_lag_ms,omitempty"`

	// The costs are per committed transaction, or per read if there are no
	// writes. Zero means not available.
	NodeCPUMicroseconds      float64 `json:"node_cpu_us_per_operation"`
	GeneratorCPUMicroseconds float64 `json:"generator_cpu_us_per_operation"`
	DiskWriteBytes           float64 `json:"disk_write_bytes_per_operation"`
	// StolenFraction is the part of the machine's processor time that its hypervisor withheld during the window.
	StolenFraction float64 `json:"stolen_fraction"`
	// PeakResidentBytes is that of the largest node.
	PeakResidentBytes uint64 `json:"peak_resident_bytes"`
	// Store is nil if no node reported a snapshot.
	Store *StoreUsage `json:"store,omitempty"`
	// Costs is nil without a dataset. Production has those of the profile.
	Costs *Costs `json:"costs,omitempty"`
	// SchedulingLag is the generator's own part of the latency.
	SchedulingLag Percentiles `json:"scheduling_lag"`

	// Checks names the checks that passed.
	Checks []string `json:"checks"`
}

func newResult(options Options, target Target, measured *phase, usage windowUsage, faults []FaultRecord) *Result {
	result := &Result{
		FormatVersion: resultFormatVersion, Target: target.Description, Options: options,
		Writes: measured.writes.GetStatistics(), Reads: measured.reads.GetStatistics(), Faults: faults,
		PeakResidentBytes: usage.nodes.PeakResidentBytes, SchedulingLag: measured.schedulingLag.getPercentiles(),
		WindowStart: measured.startTime.Add(measured.writes.start), WaitPhases: measured.waitPhases.getPhases(),
	}
	costBasis := result.Reads
	if result.Writes != nil {
		costBasis = result.Writes
		result.LongestCommitGap = toMilliseconds(measured.writes.GetLongestGap())
		result.MedianFaultGap, result.WorstFaultGap = measured.writes.SetFaultGaps(faults)
		measured.writes.setRecoveryLatencies(faults)
		if len(faults) > 0 && faults[0].Description == string(FaultReconnectHalf) {
			result.ConnectedWait = new(measured.connectedWaits.getPercentiles())
		}
	}
	result.StolenFraction = usage.stolenFraction
	if costBasis != nil && costBasis.SuccessPerSecond > 0 {
		operationCount := costBasis.SuccessPerSecond * options.Duration.Seconds()
		result.NodeCPUMicroseconds = float64(usage.nodes.CPUTime.Microseconds()) / operationCount
		result.GeneratorCPUMicroseconds = float64(usage.generatorCPUTime.Microseconds()) / operationCount
		result.DiskWriteBytes = float64(usage.nodes.DiskWriteBytes) / operationCount
	}
	return result
}

// CheckOfferedRate reports scheduled requests that were never sent. Their waits
// end at the drain timeout, so the percentiles are only lower bounds.
func (r *Result) CheckOfferedRate() error {
	var unsentCount, scheduledCount uint64
	for _, statistics := range []*Statistics{r.Writes, r.Reads} {
		if statistics != nil {
			unsentCount, scheduledCount = unsentCount+statistics.UnsentCount, scheduledCount+statistics.Latency.Count
		}
	}
	if unsentCount == 0 {
		return nil
	}
	return fmt.Errorf("the rate was not offered: %d of %d scheduled requests were never sent, so the waits are lower bounds; "+
		"lower --rate or --read-rate, add terminals, or measure capacity with --rate 0", unsentCount, scheduledCount)
}

// SummaryRow is one labelled line of a summary.
type SummaryRow struct {
	Label, Text string
}

func (p Percentiles) String() string {
	return fmt.Sprintf("p50 %.2f  p90 %.2f  p99 %.2f  p99.9 %.2f  max %.2f ms", p.P50, p.P90, p.P99, p.P999, p.Max)
}

func (o Options) describeLoad() string {
	pacing := "closed loop"
	if o.Rate > 0 {
		pacing = fmt.Sprintf("%d/s offered", o.Rate)
	}
	return fmt.Sprintf("%s, %d terminals, %s, %s after %s of excluded warm-up, seed %d",
		o.Workload, o.TerminalCount, pacing, o.Duration, o.Warmup, o.Seed)
}

// GetSummary returns the figures as text.
func (r *Result) GetSummary() []SummaryRow {
	rows := []SummaryRow{{"target", r.Target}, {"load", r.Options.describeLoad()}}
	addRow := func(isPresent bool, label, format string, arguments ...any) {
		if isPresent {
			rows = append(rows, SummaryRow{label, fmt.Sprintf(format, arguments...)})
		}
	}
	if err := r.CheckOfferedRate(); err != nil {
		rows = slices.Insert(rows, 0, SummaryRow{"INVALID", err.Error()})
	}
	if err := r.CheckProfile(); err != nil {
		rows = slices.Insert(rows, 0, SummaryRow{"INVALID", err.Error()})
	}
	if err := r.CheckSites(); err != nil {
		rows = slices.Insert(rows, 0, SummaryRow{"INVALID", err.Error()})
	}
	unit := "read"
	if writes := r.Writes; writes != nil {
		unit = "transaction"
		addRow(true, "writes", "%.0f committed/s; %d committed, %d refused, %d unknown, %d unsent, %d retries",
			writes.SuccessPerSecond, writes.SuccessCount, writes.RefusedCount, writes.UnknownCount, writes.UnsentCount, writes.RetryCount)
		addRow(true, "write wait", "%s", writes.Latency)
		addRow(r.ConnectedWait != nil, "connected", "%s, for the terminals that did not reconnect", r.ConnectedWait)
		addRow(true, "commit gap", "longest %.1f ms; %d terms, %d elections", r.LongestCommitGap, r.TermCount, r.TermIncrease)
		addRow(len(r.Faults) > 0, "faults", "%d injected; gap median %.1f ms, worst %.1f ms", len(r.Faults), r.MedianFaultGap, r.WorstFaultGap)
	}
	if recoveries := listRecoveries(r.Faults); len(recoveries) > 0 {
		addRow(true, "restarts", "%d of %d current within the window; median %.0f ms, worst %.0f ms",
			len(recoveries), len(r.Faults), recoveries[len(recoveries)/2].Duration, recoveries[len(recoveries)-1].Duration)
		for _, recovery := range recoveries {
			addRow(recovery.CopiedBytes > 0, "rebuild", "%d MB in %.1f s, %.0f MB/s; write p99 meanwhile %.2f ms", recovery.CopiedBytes/1e6,
				recovery.Duration/1e3, float64(recovery.CopiedBytes)/1e3/float64(recovery.Duration), recovery.WriteLatency.P99)
		}
	}
	if reads := r.Reads; reads != nil {
		addRow(true, "reads", "%.0f answered/s; %d answered, %d unknown, %d unsent, %d retries",
			reads.SuccessPerSecond, reads.SuccessCount, reads.UnknownCount, reads.UnsentCount, reads.RetryCount)
		addRow(true, "read wait", "%s", reads.Latency)
	}
	if r.Sites != nil {
		rows = append(rows, r.Sites.getSummary()...)
	}
	if r.Observers != nil {
		rows = append(rows, r.Observers.getSummary()...)
	}
	if r.Production != nil {
		rows = append(rows, r.Production.getSummary()...)
	}
	if r.Background != nil {
		rows = append(rows, r.Background.getSummary()...)
	}
	addRow(r.PeakArchiveLag > 0, "archive lag", "peak %.1f s, including the loading of keys", r.PeakArchiveLag/1e3)
	addRow(r.NodeCPUMicroseconds > 0, "node CPU", "%.1f µs per %s, all nodes together", r.NodeCPUMicroseconds, unit)
	addRow(r.DiskWriteBytes > 0, "disk", "%.0f bytes per %s written to the device, by any process", r.DiskWriteBytes, unit)
	if store := r.Store; store != nil {
		addRow(true, "store", "%d keys in %d MB; write amplification %.1f; %.0f ms per snapshot; %d L0 sublevels",
			store.KeyCount, store.SizeBytes/1e6, store.WriteAmplification, store.FlushDuration, store.L0Sublevels)
	}
	if r.Costs != nil {
		rows = append(rows, r.Costs.getSummary()...)
	}
	addRow(r.PeakResidentBytes > 0, "memory", "%d MiB peak resident, largest node", r.PeakResidentBytes>>20)
	addRow(r.GeneratorCPUMicroseconds > 0, "generator", "%.1f µs CPU per %s", r.GeneratorCPUMicroseconds, unit)
	addRow(r.StolenFraction > 0, "steal time", "%.1f%% of the machine's processor time", 100*r.StolenFraction)
	addRow(r.SchedulingLag.Count > 0, "send lag", "%s", r.SchedulingLag)
	if r.Soak != nil {
		rows = append(rows, r.Soak.getSummary()...)
	}
	addRow(true, "checks", "passed: %s", strings.Join(r.Checks, ", "))
	if r.Production != nil {
		rows = append(rows, r.getHeadline())
	}
	return rows
}

// WriteSummary writes rows as two aligned columns.
func WriteSummary(output io.Writer, rows []SummaryRow) error {
	var text strings.Builder
	for _, row := range rows {
		fmt.Fprintf(&text, "%-11s %s\n", row.Label, row.Text)
	}
	_, err := io.WriteString(output, text.String())
	return err
}
