package clientcmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

const scanPageItemCount = 1000

func NewScanCommand() *cobra.Command {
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
	flags, session := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout), addSessionFlag(command)
	options := client.ScanOptions{Limit: scanPageItemCount}
	command.Flags().StringVar(&options.StartAfter, "start-after", "", "list only the keys after this `KEY`, in the order of the scan")
	command.Flags().StringVar(&options.EndBefore, "end-before", "", "list only the keys before this `KEY`, in the order of the scan")
	command.Flags().BoolVar(&options.Reverse, "reverse", false, "list the keys in descending order")
	command.Flags().BoolVar(&options.KeysOnly, "keys-only", false, "omit the values")
	isCountOnly := command.Flags().Bool("count-only", false, "print only the number of keys")
	limit := command.Flags().Int("limit", 0, "maximum number of keys (default: all)")
	var asOf transactionIDFlag
	command.Flags().Var(&asOf, "as-of", "list the keys and values as they were after this transaction")
	asOfTime := cmdline.AcceptTime(command, "as-of")
	command.MarkFlagsMutuallyExclusive("as-of", "min-transaction-id")
	command.MarkFlagsMutuallyExclusive("count-only", "keys-only")
	command.MarkFlagsMutuallyExclusive("count-only", "limit")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options.AsOf, options.AsOfTime = asOf.TransactionID, asOfTime.Instant
		if len(arguments) == 1 {
			options.Prefix = arguments[0]
		}
		if *limit < 0 {
			return cmdline.NewUsageError("--limit is %d, expected a positive number", *limit)
		}
		if *limit > 0 {
			options.Limit = min(options.Limit, *limit)
		}
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			if *isCountOnly {
				options.Limit = 0
				keyCount, readAt, err := connection.CountKeys(command.Context(), options, session.selectConsistency(connection))
				if err == nil {
					printKeyCount(printer, keyCount, readAt)
				}
				return err
			}
			printLine, itemCount := printItemLine, 0
			if options.KeysOnly {
				printLine = printKeyLine
			}
			for item, err := range connection.ScanAll(command.Context(), options, session.selectConsistency(connection)) {
				if err != nil {
					return err
				}
				printLine(printer, item)
				if itemCount++; itemCount == *limit {
					break
				}
			}
			return nil
		})
	}
	return command
}

func printItemLine(printer *cmdline.ResultPrinter, item client.Item) {
	if printer.JSON {
		printer.PrintJSON(cmdline.ConvertItemToJSON(item))
	} else {
		fmt.Fprintf(printer, "%s\t%s\t%s\n", cmdline.QuoteField(item.Key), item.TransactionID, cmdline.QuoteField(string(item.Value)))
	}
}

func printKeyLine(printer *cmdline.ResultPrinter, item client.Item) {
	if printer.JSON {
		printer.PrintJSON(struct {
			Key           string               `json:"key"`
			TransactionID client.TransactionID `json:"transaction_id"`
			ReadAt        client.TransactionID `json:"read_at"`
		}{item.Key, item.TransactionID, item.ReadAt})
	} else {
		fmt.Fprintf(printer, "%s\t%s\n", cmdline.QuoteField(item.Key), item.TransactionID)
	}
}

func printKeyCount(printer *cmdline.ResultPrinter, keyCount int64, readAt client.TransactionID) {
	if printer.JSON {
		printer.PrintJSON(struct {
			Count  int64                `json:"count"`
			ReadAt client.TransactionID `json:"read_at"`
		}{keyCount, readAt})
	} else {
		fmt.Fprintln(printer, keyCount)
	}
}
