package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/testkit/bench"
)

func newReportCommand() *cobra.Command {
	command := &cobra.Command{Use: "report PLAN_DIRECTORY AUDIT_FILE LOAD_FILE...", Short: "Compare the files with each other and with the answers, and summarize each window", Args: cobra.MinimumNArgs(3)}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		clusters, planErr := readPlan(arguments[0])
		replicas, auditErr := readJSONLines[replicaFiles](arguments[1])
		results, loadErr := readJSONLines[loadResult](arguments[2:]...)
		if err := errors.Join(planErr, auditErr, loadErr); err != nil {
			return err
		}
		if err := checkReplicas(clusters, replicas, results); err != nil {
			return err
		}
		windows := map[string][]loadResult{}
		for _, result := range results {
			windows[result.Label] = append(windows[result.Label], result)
		}
		var rows []bench.SummaryRow
		for _, label := range slices.Sorted(maps.Keys(windows)) {
			rows = append(rows, summarizeWindow(windows[label])...)
		}
		rows = append(rows, bench.SummaryRow{Label: "checks", Text: fmt.Sprintf("passed in %d clusters: answers, final state, ledger records, equal replicas, audit", len(clusters))})
		return bench.WriteSummary(command.OutOrStdout(), rows)
	}
	return command
}

func summarizeWindow(results []loadResult) []bench.SummaryRow {
	var total bench.Statistics
	var offeredRate int
	var electionCount uint64
	for _, result := range results {
		offeredRate, electionCount = offeredRate+result.Rate, electionCount+result.ElectionCount
		total.SuccessPerSecond += result.Writes.SuccessPerSecond
		total.RetryCount += result.Writes.RetryCount
		total.UnknownCount += result.Writes.UnknownCount
		total.UnsentCount += result.Writes.UnsentCount
	}
	rows := []bench.SummaryRow{{Label: results[0].Label, Text: fmt.Sprintf("%d clusters; %d/s offered, %.0f committed/s; %d unknown, %d unsent, %d retries; %d elections",
		len(results), offeredRate, total.SuccessPerSecond, total.UnknownCount, total.UnsentCount, total.RetryCount, electionCount)}}
	if total.UnsentCount > 0 {
		rows = append(rows, bench.SummaryRow{Label: "  INVALID", Text: "the rate was not offered, so the waits are lower bounds"})
	}
	addSpread := func(label string, getValue func(loadResult) bench.Milliseconds) {
		slices.SortFunc(results, func(a, b loadResult) int { return cmp.Compare(getValue(a), getValue(b)) })
		worst := results[len(results)-1]
		rows = append(rows, bench.SummaryRow{Label: "  " + label, Text: fmt.Sprintf("best cluster %.1f, median %.1f, 90th percentile %.1f, worst %.1f ms (%s)",
			getValue(results[0]), getValue(results[len(results)/2]), getValue(results[len(results)*9/10]), getValue(worst), worst.Name)})
	}
	addSpread("p50", func(result loadResult) bench.Milliseconds { return result.Writes.Latency.P50 })
	addSpread("p99", func(result loadResult) bench.Milliseconds { return result.Writes.Latency.P99 })
	addSpread("worst "+bench.TimelineStep.String(), func(result loadResult) bench.Milliseconds { return slices.Max(result.Timeline) })
	addSpread("gap", func(result loadResult) bench.Milliseconds { return result.LongestCommitGap })
	addSpread("send lag", func(result loadResult) bench.Milliseconds { return result.SchedulingLag.P99 })
	return rows
}
