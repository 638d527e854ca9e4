package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/fleet"
	"hubbard.example/ledgerkv/ledger"
)

func newStatusCommand() *cobra.Command {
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
	flags := addClientFlags(command, fleet.DefaultTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWithClient(command, func(connection *client.Client, printer *resultPrinter) error {
			if len(arguments) == 1 {
				return showTransactionStatus(command.Context(), connection, arguments[0], printer)
			}
			report := fleet.QueryCluster(command.Context(), connection, *flags.endpoints, fleet.QueryOptions{Timeout: flags.timeout, MaxLag: fleet.DefaultMaxLag})
			if printer.json {
				printer.printJSON(report)
			} else {
				printer.printClusterReport(report)
			}
			if report.RespondingCount == 0 && strings.Join(*flags.endpoints, ",") == devEndpoints {
				report.Problems = append(report.Problems, `check --endpoints, or start a local cluster with "ledgerkv dev"`)
			}
			return checkClusterHealth(report)
		})
	}
	return command
}

func checkClusterHealth(report fleet.ClusterReport) error {
	if report.Health.IsFailure() {
		return errors.New(escapeControlCharacters(strings.Join(report.Problems, "; "), ""))
	}
	return nil
}

func showTransactionStatus(ctx context.Context, connection *client.Client, text string, printer *resultPrinter) error {
	id, err := ledger.ParseTransactionID(text)
	if err != nil {
		return usageError{err}
	}
	status, err := connection.GetTransactionStatus(ctx, id)
	if err != nil {
		return err
	}
	printer.printTransactionStatus(id, status, nil)
	if status != client.StatusCommitted {
		return fmt.Errorf("transaction %s has status %q", id, status)
	}
	return nil
}
