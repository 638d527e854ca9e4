package operatorcmd

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/admin/fleet"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

func newFleetStatusCommand() *cobra.Command {
	var options fleet.QueryOptions
	var asJSON, problemsOnly bool
	command := &cobra.Command{
		Use:   "status INVENTORY",
		Short: "Show leader, lag and ledger agreement of every cluster in an inventory",
		Long: `Query every node of every cluster in parallel, and compare the nodes' Merkle roots.

INVENTORY is a CSV file with the column name, and endpoints (separated by spaces)
or credentials (a directory such as the admin directory of init) or both. The
columns ca_file and token_file name single files instead:

  name,endpoints,credentials
  rotterdam,,credentials/rotterdam
  test,http://10.0.0.1:7401 http://10.0.0.2:7401,

The worst clusters are printed last. The exit status is 0 if all are ok, 1 if
one is unavailable or diverged, and 3 if the worst is degraded.`,
		Example: `  ledgerkv fleet status ports.csv
  ledgerkv fleet status ports.csv --problems --json`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.BoolVar(&asJSON, "json", false, "print JSON, one object per cluster and line, in the inventory's order")
	flags.BoolVar(&problemsOnly, "problems", false, "omit the clusters that are ok")
	flags.DurationVar(&options.Timeout, "timeout", fleet.DefaultTimeout, "time limit of a cluster's query")
	flags.Uint64Var((*uint64)(&options.MaxLag), "max-lag", fleet.DefaultMaxLag, "`versions` that a node may lack before its cluster is degraded")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.Timeout <= 0 {
			return cmdline.NewUsageError("--timeout is %v, expected a positive duration", options.Timeout)
		}
		clusters, err := fleet.LoadInventory(arguments[0])
		if err != nil {
			return cmdline.UsageError{Err: err}
		}
		reports := fleet.QueryFleet(command.Context(), clusters, options)
		summary, healthErr := summarizeFleet(reports)
		if problemsOnly {
			reports = slices.DeleteFunc(reports, func(report fleet.ClusterReport) bool { return report.Health == fleet.HealthOK })
		}
		printer := cmdline.NewResultPrinter(command.OutOrStdout(), asJSON)
		if asJSON {
			for _, report := range reports {
				printer.PrintJSON(report)
			}
		} else {
			printFleetTable(printer, reports)
			fmt.Fprintf(printer, "\n%s\n", summary)
		}
		return printer.FinishOutput(healthErr)
	}
	return command
}

// summarizeFleet returns an error that selects the exit status, unless all clusters are ok.
func summarizeFleet(reports []fleet.ClusterReport) (summary string, err error) {
	counts := map[fleet.Health]int{}
	pendingCount := 0
	for _, report := range reports {
		if counts[report.Health]++; report.Upgrade == cluster.UpgradeFinalizePending {
			pendingCount++
		}
	}
	var parts []string
	for _, health := range fleet.HealthLevels {
		if counts[health] == 0 {
			continue
		}
		parts = append(parts, fmt.Sprintf("%d %s", counts[health], health))
		if health != fleet.HealthOK {
			err = fmt.Errorf("%d of %d clusters are %s", counts[health], len(reports), health)
		}
		if health == fleet.HealthDegraded {
			err = cmdline.DegradedError{Err: err}
		}
	}
	summary = fmt.Sprintf("%d clusters: %s.", len(reports), strings.Join(parts, ", "))
	if pendingCount > 0 {
		summary += fmt.Sprintf(" A finalize step is pending in %d; run `ledgerkv fleet finalize`.", pendingCount)
	}
	return summary, err
}

func printFleetTable(printer *cmdline.ResultPrinter, reports []fleet.ClusterReport) {
	slices.SortStableFunc(reports, func(a, b fleet.ClusterReport) int { return a.Health.GetSeverity() - b.Health.GetSeverity() })
	rows := [][]string{{"CLUSTER", "HEALTH", "LEADER", "NODES", "COMMITTED", "LAG", "LEDGER", "BUILD", "CLUSTER VERSION", "PROBLEM"}}
	for _, report := range reports {
		var committed, lag, problem string
		if report.RespondingCount > 0 {
			committed, lag = report.Committed.String(), fmt.Sprint(report.MaxLag)
		}
		agreement := string(report.Ledger)
		if report.Ledger == fleet.LedgerAgrees {
			agreement = fmt.Sprintf("%d agree", report.ComparedCount)
		}
		if len(report.Problems) > 0 {
			problem = report.Problems[0]
		}
		if len(report.Problems) > 1 {
			problem += fmt.Sprintf(" (and %d more)", len(report.Problems)-1)
		}
		rows = append(rows, []string{
			report.Name, string(report.Health), cmdline.FormatNodeID(report.LeaderID),
			fmt.Sprintf("%d/%d", report.RespondingCount, len(report.Nodes)), committed, lag, agreement,
			strings.Join(report.Releases, ","), formatClusterVersion(report.Versions), problem,
		})
	}
	printer.PrintAlignedRows(rows)
}
