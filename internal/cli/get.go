package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
)

func newGetCommand() *cobra.Command {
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
	flags, session := addClientFlags(command, defaultRequestTimeout), addSessionFlag(command)
	var asOf transactionIDFlag
	command.Flags().Var(&asOf, "as-of", "read the value that the key had after this transaction")
	asOfTime := acceptTime(command, "as-of")
	command.MarkFlagsMutuallyExclusive("as-of", "min-transaction-id")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWithClient(command, func(connection *client.Client, printer *resultPrinter) (err error) {
			if !asOfTime.instant.IsZero() {
				if asOf.TransactionID, err = connection.FindTransactionID(command.Context(), asOfTime.instant); err != nil {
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
				return printer.printRequestedItems(arguments, page)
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
				printer.printValue(item)
			}
			return err
		})
	}
	return command
}

func (p *resultPrinter) printValue(item client.Item) {
	switch {
	case p.json:
		p.printJSON(convertItemToJSON(item))
	case p.isTerminal:
		fmt.Fprintln(p, escapeControlCharacters(strings.TrimSuffix(string(item.Value), "\n"), "\n\t"))
	default:
		fmt.Fprintf(p, "%s", item.Value)
	}
}

// printRequestedItems fails after printing page if that lacks one of keys.
func (p *resultPrinter) printRequestedItems(keys []string, page client.Page) error {
	isFound := map[string]bool{}
	for _, item := range page.Items {
		p.printItemLine(item)
		isFound[item.Key] = true
	}
	if missing := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return isFound[key] }); len(missing) > 0 {
		return &client.Error{Code: client.ErrNotFound, ReadAt: page.ReadAt, Message: fmt.Sprintf("%d of %d keys do not exist; the first is %q", len(missing), len(keys), missing[0])}
	}
	return nil
}
