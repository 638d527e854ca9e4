package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
)

const scanPageItemCount = 1000

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scan [PREFIX]",
		Short: "List keys and values in key order",
		Long: `List the keys that start with PREFIX, one per line: key, transaction ID and value,
separated by tabs. A field with control characters or binary data is quoted.
All keys are read at one version: that of --as-of, or the newest when the scan starts.`,
		Example: `  ledgerkv scan container/
  ledgerkv scan event/ --start-after event/MSCU1234566/42 --limit 10 --json
  ledgerkv scan event/MSCU1234566/ --reverse --limit 10
  ledgerkv scan container/ --count-only --as-of 3.1052`,
		Args: cobra.MaximumNArgs(1),
	}
	flags, session := addClientFlags(command, defaultRequestTimeout), addSessionFlag(command)
	options := client.ScanOptions{Limit: scanPageItemCount}
	command.Flags().StringVar(&options.StartAfter, "start-after", "", "list only the keys after this `KEY`, in the order of the scan")
	command.Flags().StringVar(&options.EndBefore, "end-before", "", "list only the keys before this `KEY`, in the order of the scan")
	command.Flags().BoolVar(&options.Reverse, "reverse", false, "list the keys in descending order")
	command.Flags().BoolVar(&options.KeysOnly, "keys-only", false, "omit the values")
	isCountOnly := command.Flags().Bool("count-only", false, "print only the number of keys")
	limit := command.Flags().Int("limit", 0, "maximum number of keys (default: all)")
	var asOf transactionIDFlag
	command.Flags().Var(&asOf, "as-of", "list the keys and values as they were after this transaction")
	asOfTime := acceptTime(command, "as-of")
	command.MarkFlagsMutuallyExclusive("as-of", "min-transaction-id")
	command.MarkFlagsMutuallyExclusive("count-only", "keys-only")
	command.MarkFlagsMutuallyExclusive("count-only", "limit")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options.AsOf, options.AsOfTime = asOf.TransactionID, asOfTime.instant
		if len(arguments) == 1 {
			options.Prefix = arguments[0]
		}
		if *limit < 0 {
			return newUsageError("--limit is %d, expected a positive number", *limit)
		}
		if *limit > 0 {
			options.Limit = min(options.Limit, *limit)
		}
		return flags.runWithClient(command, func(connection *client.Client, printer *resultPrinter) error {
			if *isCountOnly {
				options.Limit = 0
				return printer.printKeyCount(connection.CountKeys(command.Context(), options, session.selectConsistency(connection)))
			}
			printLine, itemCount := printer.printItemLine, 0
			if options.KeysOnly {
				printLine = printer.printKeyLine
			}
			for item, err := range connection.ScanAll(command.Context(), options, session.selectConsistency(connection)) {
				if err != nil {
					return err
				}
				printLine(item)
				if itemCount++; itemCount == *limit {
					break
				}
			}
			return nil
		})
	}
	return command
}

func (p *resultPrinter) printItemLine(item client.Item) {
	if p.json {
		p.printJSON(convertItemToJSON(item))
	} else {
		fmt.Fprintf(p, "%s\t%s\t%s\n", quoteField(item.Key), item.TransactionID, quoteField(string(item.Value)))
	}
}

func (p *resultPrinter) printKeyLine(item client.Item) {
	if p.json {
		p.printJSON(struct {
			Key           string               `json:"key"`
			TransactionID client.TransactionID `json:"transaction_id"`
			ReadAt        client.TransactionID `json:"read_at"`
		}{item.Key, item.TransactionID, item.ReadAt})
	} else {
		fmt.Fprintf(p, "%s\t%s\n", quoteField(item.Key), item.TransactionID)
	}
}

func (p *resultPrinter) printKeyCount(keyCount int64, readAt client.TransactionID, err error) error {
	switch {
	case err != nil:
	case p.json:
		p.printJSON(struct {
			Count  int64                `json:"count"`
			ReadAt client.TransactionID `json:"read_at"`
		}{keyCount, readAt})
	default:
		fmt.Fprintln(p, keyCount)
	}
	return err
}
