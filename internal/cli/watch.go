package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/client"
)

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch [PREFIX]",
		Short: "Print the writes under a prefix as they commit",
		Long: `Print the committed writes under PREFIX in order, each once, until interrupted.
The watch continues on another node when one fails.

` + writeColumnsHelp + ` With --json, each line is a
transaction, as in "audit export".`,
		Example: `  ledgerkv watch container/
  ledgerkv watch container/ --after 3.1052 --json
  ledgerkv watch --after 1.1 --limit 100`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addClientFlags(command, defaultRequestTimeout)
	command.Flags().Lookup("timeout").Usage = "time limit for the watch to start"
	var after transactionIDFlag
	command.Flags().Var(&after, "after", "start after this transaction; 1.1 replays the whole ledger (default: the next commit)")
	afterTime := acceptTime(command, "after")
	limit := command.Flags().Int("limit", 0, "exit after this many transactions (default: never)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *limit < 0 {
			return newUsageError("--limit is %d, expected a positive number", *limit)
		}
		options := client.WatchOptions{After: after.TransactionID, AfterTime: afterTime.instant, IncludeProgress: true}
		if len(arguments) == 1 {
			options.Prefix = arguments[0]
		}
		return flags.runWithClient(command, func(connection *client.Client, printer *resultPrinter) error {
			return runWatch(command, connection, printer, options, *limit)
		})
	}
	return command
}

func runWatch(command *cobra.Command, connection *client.Client, printer *resultPrinter, options client.WatchOptions, limit int) error {
	stderr, throttle := command.ErrOrStderr(), rate.Sometimes{Interval: 5 * time.Second}
	var position client.TransactionID
	options.OnRetry = func(err error) {
		throttle.Do(func() { fmt.Fprintf(stderr, "reconnecting: %s\n", escapeControlCharacters(err.Error(), "")) })
	}
	defer func() {
		if !position.IsZero() {
			fmt.Fprintf(stderr, "to resume, add --after %s\n", position)
		}
	}()
	transactionCount := 0
	for event, err := range connection.Watch(command.Context(), options) {
		if errors.Is(err, client.ErrCanceled) {
			break
		} else if err != nil {
			return err
		}
		if len(event.Writes) > 0 {
			if record := convertToRecord(event.Provenance, event.Writes...); printer.json {
				fmt.Fprintf(printer, "%s", audit.AppendTransactionJSON(nil, record))
			} else {
				printer.printWrites(record)
			}
			transactionCount++
		} else if position.IsZero() {
			fmt.Fprintf(stderr, "watching %q\n", options.Prefix)
		}
		if printer.Flush() != nil {
			break // finishOutput reports the error.
		}
		if position = event.TransactionID; limit > 0 && transactionCount == limit {
			break
		}
	}
	return nil
}
