package clientcmd

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/fleet"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/ledger"
)

func NewStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [TRANSACTION_ID]",
		Short: "Show the state of every node, or of one transaction",
		Long: `Query every member in parallel and show its role, its lag in versions, whether its
ledger agrees with the longest one, and why it is not ready. The exit status is
1 if no leader is ready, the ledgers differ, every node has damaged chunks, or the
archive is damaged, behind or unreachable. With an ID, show that transaction's
status: committed, invalid, pending or unknown. The exit status is then 1 unless
it is committed.`,
		Example: `  ledgerkv status
  ledgerkv status --endpoints http://10.0.0.1:7400 --json
  ledgerkv status 3.1052`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := cmdline.AddClientFlags(command, fleet.DefaultTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			if len(arguments) == 1 {
				return showTransactionStatus(command.Context(), connection, arguments[0], printer)
			}
			report := fleet.QueryCluster(command.Context(), connection, *flags.Endpoints, fleet.QueryOptions{Timeout: flags.Timeout, MaxLag: fleet.DefaultMaxLag})
			if printer.JSON {
				printer.PrintJSON(report)
			} else {
				printClusterReport(printer, report)
			}
			if report.RespondingCount == 0 && strings.Join(*flags.Endpoints, ",") == cmdline.DevEndpoints {
				report.Problems = append(report.Problems, `check --endpoints, or start a local cluster with "ledgerkv dev"`)
			}
			return cmdline.CheckClusterHealth(report)
		})
	}
	return command
}

func showTransactionStatus(ctx context.Context, connection *client.Client, text string, printer *cmdline.ResultPrinter) error {
	id, err := ledger.ParseTransactionID(text)
	if err != nil {
		return cmdline.UsageError{Err: err}
	}
	status, err := connection.GetTransactionStatus(ctx, id)
	if err != nil {
		return err
	}
	printer.PrintTransactionStatus(id, status, nil)
	if status != client.StatusCommitted {
		return fmt.Errorf("transaction %s has status %q", id, status)
	}
	return nil
}
