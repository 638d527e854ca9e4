package chaos

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// resultFormatVersion is the version of the JSON forms of Result and of the history.
const resultFormatVersion = 1

// Check is the verdict on one property.
type Check struct {
	Name   string `json:"name"`
	Passed bool   `json:"passed"`
	// Detail is what the check covered, or its first violation.
	Detail string `json:"detail"`
}

// Result describes a completed run.
type Result struct {
	FormatVersion int    `json:"format_version"`
	Passed        bool   `json:"passed"`
	Seed          uint64 `json:"seed"`
	// LeaderChangeCount is a lower bound: the leader is sampled once per round of faults.
	LeaderChangeCount int                            `json:"leader_changes"`
	FaultCounts       map[localcluster.FaultKind]int `json:"faults"`
	// OperationCount is the length of the history on the contended keys.
	OperationCount int `json:"operations"`
	// Load is nil if the handoff load failed.
	Load   *bench.Result `json:"load,omitempty"`
	Checks []Check       `json:"checks"`
	// Directory holds the logs, the data and the history of a failed run.
	Directory string `json:"directory,omitempty"`
}

func (r *Result) addCheck(name string, err error, coverage string) {
	added := Check{Name: name, Passed: err == nil, Detail: coverage}
	if err != nil {
		added.Detail = err.Error()
	}
	r.Checks = append(r.Checks, added)
}

func (r *Result) summarizeRun(faults *injector, recorded *history) {
	r.LeaderChangeCount, r.FaultCounts, r.OperationCount = faults.leaderChangeCount, faults.faultCounts, len(recorded.Operations)
	r.Passed = !slices.ContainsFunc(r.Checks, func(check Check) bool { return !check.Passed })
}

// GetSummary returns the figures and one row per check.
func (r *Result) GetSummary() (rows []bench.SummaryRow) {
	addRow := func(label, format string, arguments ...any) {
		rows = append(rows, bench.SummaryRow{Label: label, Text: fmt.Sprintf(format, arguments...)})
	}
	var faultCount int
	var faultTexts []string
	for _, kind := range slices.Sorted(maps.Keys(r.FaultCounts)) {
		faultCount += r.FaultCounts[kind]
		faultTexts = append(faultTexts, fmt.Sprintf("%s %d", kind, r.FaultCounts[kind]))
	}
	addRow("seed", "%d", r.Seed)
	addRow("faults", "%d: %s", faultCount, strings.Join(faultTexts, ", "))
	addRow("leaders", "%d changes", r.LeaderChangeCount)
	if load := r.Load; load != nil && load.Writes != nil {
		writes := load.Writes
		addRow("load", "%d/s offered by %d terminals for %.1fs; commits in %d terms",
			load.Options.Rate, load.Options.TerminalCount, load.Options.Duration.Seconds(), load.TermCount)
		addRow("handoffs", "%.0f committed/s; %d committed, %d refused, %d unknown, %d unsent, %d retries",
			writes.SuccessPerSecond, writes.SuccessCount, writes.RefusedCount, writes.UnknownCount, writes.UnsentCount, writes.RetryCount)
		addRow("write wait", "%s", writes.Latency)
	}
	addRow("history", "%d operations on contended keys", r.OperationCount)
	for _, check := range r.Checks {
		label := "pass"
		if !check.Passed {
			label = "FAIL"
		}
		addRow(label, "%s: %s", check.Name, check.Detail)
	}
	return rows
}

// GetReport returns the summary and, if the load completed, its charts.
func (r *Result) GetReport() (report bench.Report) {
	if r.Load != nil {
		report = r.Load.GetReport()
	}
	report.Title, report.Summary = fmt.Sprintf("ledgerkv chaos: seed %d", r.Seed), r.GetSummary()
	return report
}
