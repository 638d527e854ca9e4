package clientcmd

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

func NewGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY...",
		Short: "Print the value of a key, or of several at one version",
		Long: `Print the value of a key. A pipe or a file receives the exact bytes; on a
terminal, control characters are escaped. A missing key exits with status 1.
Several keys are read at one version, and those that exist are listed as by scan.`,
		Example: `  ledgerkv get container/MSCU1234566
  ledgerkv get manifest/9 > manifest.pdf
  ledgerkv get container/MSCU1234566 --as-of 3.1052 --json
  ledgerkv get container/MSCU1234566 --as-of 2027-01-15T09:30:00+01:00
  ledgerkv get container/MSCU1234566 hold/MSCU1234566`,
		Args: cobra.MinimumNArgs(1),
	}
	flags, session := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout), addSessionFlag(command)
	var asOf transactionIDFlag
	command.Flags().Var(&asOf, "as-of", "read the value that the key had after this transaction")
	asOfTime := cmdline.AcceptTime(command, "as-of")
	command.MarkFlagsMutuallyExclusive("as-of", "min-transaction-id")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) (err error) {
			if !asOfTime.Instant.IsZero() {
				if asOf.TransactionID, err = connection.FindTransactionID(command.Context(), asOfTime.Instant); err != nil {
					return err
				}
			}
			if len(arguments) > 1 {
				var page client.Page
				if command.Flags().Changed("as-of") {
					page, err = connection.GetManyAsOf(command.Context(), arguments, asOf.TransactionID)
				} else {
					page, err = connection.GetMany(command.Context(), arguments, session.selectConsistency(connection))
				}
				if err != nil {
					return err
				}
				return printRequestedItems(printer, arguments, page)
			}
			var item client.Item
			if command.Flags().Changed("as-of") {
				item, err = connection.GetAsOf(command.Context(), arguments[0], asOf.TransactionID)
				if failure, isFailure := errors.AsType[*client.Error](err); isFailure && failure.Code == client.ErrNotFound {
					failure.Message = fmt.Sprintf("the key had no value as of transaction %s", asOf.TransactionID)
				}
			} else {
				item, err = connection.Get(command.Context(), arguments[0], session.selectConsistency(connection))
			}
			if err == nil {
				printValue(printer, item)
			}
			return err
		})
	}
	return command
}

func printValue(printer *cmdline.ResultPrinter, item client.Item) {
	switch {
	case printer.JSON:
		printer.PrintJSON(cmdline.ConvertItemToJSON(item))
	case printer.IsTerminal:
		fmt.Fprintln(printer, cmdline.EscapeControlCharacters(strings.TrimSuffix(string(item.Value), "\n"), "\n\t"))
	default:
		fmt.Fprintf(printer, "%s", item.Value)
	}
}

// printRequestedItems fails after printing page if that lacks one of keys.
func printRequestedItems(printer *cmdline.ResultPrinter, keys []string, page client.Page) error {
	isFound := map[string]bool{}
	for _, item := range page.Items {
		printItemLine(printer, item)
		isFound[item.Key] = true
	}
	if missing := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return isFound[key] }); len(missing) > 0 {
		return &client.Error{Code: client.ErrNotFound, ReadAt: page.ReadAt, Message: fmt.Sprintf("%d of %d keys do not exist; the first is %q", len(missing), len(keys), missing[0])}
	}
	return nil
}
