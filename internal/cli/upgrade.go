//go:build unix

package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/fleet"
	"hubbard.example/ledgerkv/ledger"
)

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade COMMAND",
		Short: "Show the state of a rolling upgrade, and finalize it",
		Long: `To upgrade a cluster, restart one node at a time with the new binary. The cluster
keeps its formats and behaviour, and any node can go back, until you finalize.`,
		Args: cobra.NoArgs,
		RunE: refuseMissingSubcommand,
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
		return flags.runOnCluster(command, func(connection *client.Client, printer *resultPrinter) error {
			report := fleet.QueryCluster(command.Context(), connection, *flags.endpoints, fleet.QueryOptions{Timeout: flags.timeout, MaxLag: fleet.DefaultMaxLag})
			printer.printBuilds(report)
			return checkClusterHealth(report)
		})
	}
	return command
}

func (p *resultPrinter) printBuilds(report fleet.ClusterReport) {
	if p.json {
		p.printJSON(report)
		return
	}
	rows := [][]string{{"NODE", "ENDPOINT", "BUILD", "MAX CLUSTER VERSION", "ERROR"}}
	for _, node := range report.Nodes {
		build := node.GetBuild()
		rows = append(rows, []string{formatNodeID(node.NodeID), node.Endpoint, build.Release, formatKnownVersion(build.MaxClusterVersion), node.Error})
	}
	p.printAlignedRows(rows)
	fmt.Fprintln(p)
	p.printUpgradeState(report.Versions)
	for _, sentence := range report.DescribeUnusedAuthorities() {
		fmt.Fprintf(p, "The %s.\n", sentence)
	}
}

func formatKnownVersion(version ledger.ClusterVersion) string {
	if version == 0 {
		return ""
	}
	return fmt.Sprint(version)
}

func formatClusterVersion(versions fleet.Versions) string {
	if upgradeAdvice[versions.Upgrade] == "" {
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
		return newUsageError("--cluster-version is 0, expected at least 1")
	case options.Timeout <= 0:
		return newUsageError("--timeout is %v, expected a positive duration", options.Timeout)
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
		options.Timeout = flags.timeout
		if err := validateFinalizeOptions(options); err != nil {
			return err
		}
		return flags.runOnCluster(command, func(connection *client.Client, printer *resultPrinter) error {
			return printer.printFinalizeResults(fleet.FinalizeCluster(command.Context(), connection, *flags.endpoints, *options))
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
	command.Flags().DurationVar(&options.Timeout, "timeout", defaultRequestTimeout, "time limit of a cluster's query, and of its request")
	asJSON := command.Flags().Bool("json", false, "print JSON, one object per cluster and line")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := validateFinalizeOptions(options); err != nil {
			return err
		}
		clusters, err := fleet.LoadInventory(arguments[0])
		if err != nil {
			return usageError{err}
		}
		printer := newResultPrinter(command.OutOrStdout(), *asJSON)
		return printer.finishOutput(printer.printFinalizeResults(fleet.FinalizeFleet(command.Context(), clusters, *options)...))
	}
	return command
}

// printFinalizeResults returns an error if a cluster failed.
func (p *resultPrinter) printFinalizeResults(results ...fleet.FinalizeResult) error {
	rows, failedCount := [][]string{{"CLUSTER", "OUTCOME", "CLUSTER VERSION", "ERROR"}}, 0
	for _, result := range results {
		rows = append(rows, []string{result.Name, string(result.Outcome), formatKnownVersion(result.ClusterVersion), result.Error})
		if result.Outcome == fleet.OutcomeFailed {
			failedCount++
		}
		if p.json {
			p.printJSON(result)
		}
	}
	if !p.json {
		p.printAlignedRows(rows)
	}
	if failedCount > 0 {
		return fmt.Errorf("the finalize step failed in %d of %d clusters", failedCount, len(results))
	}
	return nil
}
