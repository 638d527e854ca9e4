package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Print the value of a key",
		Long: `Print the value of a key. A pipe or a file receives the exact bytes; on a
terminal, control characters are escaped. A missing key exits with status 1.`,
		Example: `  ledgerkv get container/MSCU1234566
  ledgerkv get manifest/9 > manifest.pdf
  ledgerkv get container/MSCU1234566 --as-of 3.1052 --json`,
		Args: cobra.ExactArgs(1),
	}
	flags, session := addClientFlags(command, defaultRequestTimeout), addSessionFlag(command)
	var asOf transactionIDFlag
	command.Flags().Var(&asOf, "as-of", "read the value that the key had after this transaction")
	command.MarkFlagsMutuallyExclusive("as-of", "min-transaction-id")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWithClient(command, func(connection *client.Client, printer *resultPrinter) (err error) {
			var item client.Item
			if command.Flags().Changed("as-of") {
				item, err = connection.GetAsOf(command.Context(), arguments[0], asOf.TransactionID)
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
