package operatorcmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

func NewRejoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rejoin [--confirm-no-disk-restored]",
		Short: "Resume a cluster that waits for a missing node after a power loss",
		Long: `Print each voter's log position, and let a rebooted majority resume without the rest.

After a reboot, a node cannot tell its data directory from an old copy, so it waits
for its peers, and then for the longest log that they have reported. If some do not
return, confirm one fact: no waiting node's data directory was replaced by a backup,
a disk snapshot or another earlier copy since that node last served.

If that is true, no committed write is lost and no transaction ID is issued again,
and the missing nodes may return later with any disk. The command is refused if no
majority is reachable with intact disks, or if the logs show that a disk was restored.

It needs the admin right. The exit status is 0 once the cluster serves.`,
		Example: `  ledgerkv rejoin --cluster-dir cluster
  ledgerkv rejoin --cluster-dir cluster --confirm-no-disk-restored`,
		Args: cobra.NoArgs,
	}
	flags := addMemberFlags(command)
	isConfirmed := command.Flags().Bool("confirm-no-disk-restored", false, "confirm that no waiting node runs on an earlier copy of its data directory")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ledgerID, err := flags.applyClusterDirectory(command)
		if err != nil {
			return err
		}
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			ctx := command.Context()
			plan, err := connection.GetRejoinPlan(ctx)
			if err == nil {
				err = flags.checkLedgerID(ledgerID, plan.LedgerID)
			}
			if err == nil && *isConfirmed && plan.Refusal == "" {
				plan, err = connection.ConfirmNoDiskRestored(ctx)
			}
			if err != nil {
				return err
			}
			printRejoinPlan(printer, plan)
			if plan.Refusal != "" {
				return errors.New("the cluster cannot resume safely: " + plan.Refusal)
			}
			if waitingIDs := plan.ListNodeIDs(cluster.RejoinWaiting); len(waitingIDs) > 0 {
				return fmt.Errorf("nodes %v wait for their peers. If none of their data directories was replaced by a backup, a disk snapshot or another earlier copy, repeat the command with --confirm-no-disk-restored", waitingIDs)
			}
			if _, err := connection.ListMembers(ctx); err != nil {
				return fmt.Errorf(`no disk needs a confirmation, but the cluster does not serve yet; see "ledgerkv status": %w`, err)
			}
			if !printer.JSON {
				fmt.Fprintln(printer, "\nThe cluster has a leader and serves.")
			}
			return nil
		})
	}
	return command
}

func printRejoinPlan(printer *cmdline.ResultPrinter, plan client.RejoinPlan) {
	if printer.JSON {
		printer.PrintJSON(plan)
		return
	}
	rows := [][]string{{"NODE", "STATE", "TERM", "LAST LOG TERM", "LAST LOG INDEX", "ERROR"}}
	for _, node := range plan.Nodes {
		row := []string{cmdline.FormatNodeID(node.ID), string(node.State), "", "", "", node.Error}
		if node.State != cluster.RejoinUnreachable {
			row[2], row[3], row[4] = fmt.Sprint(node.Term), fmt.Sprint(node.LogEnd.Term), fmt.Sprint(node.LogEnd.Index)
		}
		rows = append(rows, row)
	}
	printer.PrintAlignedRows(rows)
}
