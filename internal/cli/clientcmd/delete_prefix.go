package clientcmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

func NewDeletePrefixCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete-prefix PREFIX [--confirm PREFIX]",
		Short: "Delete all keys under a prefix",
		Long: `Delete every key that begins with PREFIX, and print how many. Their history stays.
Without --confirm the command deletes nothing, and describes the keys.

The keys are deleted in ascending order, 500 per transaction. A key that is put after
--through stays. The command stops at a key that a rule protects, and may be repeated.
If it had to repeat a request, it prints "at least", since a lost response has a count too.`,
		Example: `  ledgerkv delete-prefix event/MSCU1234566/
  ledgerkv delete-prefix event/MSCU1234566/ --confirm event/MSCU1234566/`,
		Args: cobra.ExactArgs(1),
	}
	var selection client.PrefixDelete
	var through transactionIDFlag
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	command.Flags().StringVar(&selection.Confirm, "confirm", "", "the `PREFIX` again, to confirm the deletion of its keys")
	command.Flags().StringVar(&selection.StartAfter, "start-after", "", "delete only the keys after this `KEY`")
	command.Flags().Var(&through, "through", "keep the keys that were put after this transaction (default: the start of the command)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if selection.Prefix, selection.Through = arguments[0], through.TransactionID; selection.Prefix == "" {
			return cmdline.NewUsageError("PREFIX is empty, expected the start of the keys to delete")
		} else if err := checkConfirmation(command, selection.Confirm, selection.Prefix); err != nil {
			return err
		}
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			if selection.Confirm == "" {
				description, readAt, err := describeKeys(command.Context(), connection, client.ScanOptions{Prefix: selection.Prefix, StartAfter: selection.StartAfter})
				if err != nil {
					return err
				} else if selection.Through.IsZero() {
					selection.Through = readAt
				}
				return fmt.Errorf("nothing was deleted. This command deletes every key that begins with %q; %s. To confirm, repeat it with --confirm %s --through %s",
					selection.Prefix, description, quoteArgument(selection.Prefix), selection.Through)
			}
			result, err := connection.DeletePrefixWithResult(command.Context(), selection)
			count := fmt.Sprint(result.DeletedCount)
			if result.IsLowerBound {
				count = "at least " + count
			}
			switch {
			case err != nil:
				return fmt.Errorf("stopped after %s deleted keys: %w", count, err)
			case printer.JSON:
				printer.PrintJSON(result)
			default:
				fmt.Fprintf(printer, "deleted %s keys\n", count)
			}
			return nil
		})
	}
	return command
}
