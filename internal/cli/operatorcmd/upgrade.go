package operatorcmd

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/fleet"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/ledger"
)

func NewUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade COMMAND",
		Short: "Show the state of a rolling upgrade, and finalize it",
		Long: `To upgrade a cluster, restart one node at a time with the new binary. The cluster
keeps its formats and behaviour, and any node can go back, until you finalize.`,
		Args: cobra.NoArgs,
		RunE: cmdline.RefuseMissingSubcommand,
	}
	command.AddCommand(newUpgradeStatusCommand(), newUpgradeFinalizeCommand(), newUpgradeMigrateCommand())
	return command
}

func newUpgradeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "Print each node's build, the cluster version and the next step",
		Example: "  ledgerkv upgrade status --cluster-dir cluster",
		Args:    cobra.NoArgs,
	}
	flags := addMemberFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runOnCluster(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			report := fleet.QueryCluster(command.Context(), connection, *flags.Endpoints, fleet.QueryOptions{Timeout: flags.Timeout, MaxLag: fleet.DefaultMaxLag})
			printBuilds(printer, report)
			return cmdline.CheckClusterHealth(report)
		})
	}
	return command
}

func printBuilds(printer *cmdline.ResultPrinter, report fleet.ClusterReport) {
	if printer.JSON {
		printer.PrintJSON(report)
		return
	}
	rows := [][]string{{"NODE", "ENDPOINT", "BUILD", "MAX CLUSTER VERSION", "ERROR"}}
	for _, node := range report.Nodes {
		build := node.GetBuild()
		rows = append(rows, []string{cmdline.FormatNodeID(node.NodeID), node.Endpoint, build.Release, formatKnownVersion(build.MaxClusterVersion), node.Error})
	}
	printer.PrintAlignedRows(rows)
	fmt.Fprintln(printer)
	printer.PrintUpgradeState(report.Versions)
	for _, sentence := range report.DescribeUnusedAuthorities() {
		fmt.Fprintf(printer, "The %s.\n", sentence)
	}
}

func formatKnownVersion(version ledger.ClusterVersion) string {
	if version == 0 {
		return ""
	}
	return fmt.Sprint(version)
}

func formatClusterVersion(versions fleet.Versions) string {
	if cmdline.UpgradeAdvice[versions.Upgrade] == "" {
		return formatKnownVersion(versions.ClusterVersion)
	}
	return fmt.Sprintf("%d, upgrade %s", versions.ClusterVersion, strings.ReplaceAll(string(versions.Upgrade), "_", " "))
}

func addFinalizeFlags(command *cobra.Command) *fleet.FinalizeOptions {
	options := &fleet.FinalizeOptions{}
	command.Flags().Uint8Var((*uint8)(&options.Target), "cluster-version", uint8(ledger.MaxClusterVersion), "cluster `version` to activate")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "only check that every member responds and supports that version")
	return options
}

func validateFinalizeOptions(options *fleet.FinalizeOptions) error {
	switch {
	case options.Target == 0:
		return cmdline.NewUsageError("--cluster-version is 0, expected at least 1")
	case options.Timeout <= 0:
		return cmdline.NewUsageError("--timeout is %v, expected a positive duration", options.Timeout)
	}
	return nil
}

func newUpgradeFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Activate the formats and behaviour of the new release; this cannot be undone",
		Long: `Commit a ledger record that raises the cluster version. Afterwards an older binary
refuses the data directories, and the nodes refuse it as a peer.

The command is refused, and changes nothing, unless every member, learners too,
is up and supports the version, and every CA of clients has moved from ca.crt to
client-ca.crt. It needs the admin right, and may be repeated.`,
		Example: "  ledgerkv upgrade finalize --cluster-dir cluster",
		Args:    cobra.NoArgs,
	}
	flags, options := addMemberFlags(command), addFinalizeFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.Timeout = flags.Timeout
		if err := validateFinalizeOptions(options); err != nil {
			return err
		}
		return flags.runOnCluster(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			return printFinalizeResults(printer, command.ErrOrStderr(), fleet.FinalizeCluster(command.Context(), connection, *flags.Endpoints, *options))
		})
	}
	return command
}

func newFleetFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize INVENTORY",
		Short: "Finalize the upgrade of every cluster in an inventory; this cannot be undone",
		Long: `Run "ledgerkv upgrade finalize" on all clusters in parallel. INVENTORY is that of
"ledgerkv fleet status", with credentials that have the admin right.

A cluster that fails does not stop the others. The exit status is then 1, and the
command may be repeated.`,
		Example: `  ledgerkv fleet finalize ports.csv --dry-run
  ledgerkv fleet finalize ports.csv`,
		Args: cobra.ExactArgs(1),
	}
	options := addFinalizeFlags(command)
	command.Flags().DurationVar(&options.Timeout, "timeout", cmdline.DefaultRequestTimeout, "time limit of a cluster's query, and of its request")
	asJSON := command.Flags().Bool("json", false, "print JSON, one object per cluster and line")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := validateFinalizeOptions(options); err != nil {
			return err
		}
		clusters, err := fleet.LoadInventory(arguments[0])
		if err != nil {
			return cmdline.UsageError{Err: err}
		}
		printer := cmdline.NewResultPrinter(command.OutOrStdout(), *asJSON)
		return printer.FinishOutput(printFinalizeResults(printer, command.ErrOrStderr(), fleet.FinalizeFleet(command.Context(), clusters, *options)...))
	}
	return command
}

// printFinalizeResults returns an error if a cluster failed.
func printFinalizeResults(printer *cmdline.ResultPrinter, stderr io.Writer, results ...fleet.FinalizeResult) error {
	rows, failedCount := [][]string{{"CLUSTER", "OUTCOME", "CLUSTER VERSION", "ERROR"}}, 0
	for _, result := range results {
		rows = append(rows, []string{result.Name, string(result.Outcome), formatKnownVersion(result.ClusterVersion), result.Error})
		if result.Outcome == fleet.OutcomeFailed {
			failedCount++
		}
		if printer.JSON {
			printer.PrintJSON(result)
		}
	}
	if !printer.JSON {
		printer.PrintAlignedRows(rows)
	}
	if slices.ContainsFunc(results, func(result fleet.FinalizeResult) bool {
		return result.HasArchive && (result.Outcome == fleet.OutcomeReady || result.Outcome == fleet.OutcomeFinalized)
	}) {
		fmt.Fprintln(stderr, "After the finalize step, the previous release cannot restore the archive itself. To go back, give it the output of `ledgerkv audit extract --before-upgrade`.")
	}
	if failedCount > 0 {
		return fmt.Errorf("the finalize step failed in %d of %d clusters", failedCount, len(results))
	}
	return nil
}
