package clientcmd

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

func NewWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch [PREFIX...]",
		Short: "Print the writes under prefixes as they commit",
		Long: `Print the committed writes under any PREFIX in order, each once, until interrupted.
The watch continues on another node when one fails.

` + cmdline.WriteColumnsHelp + ` With --json, each line is a
transaction, as in "audit export".`,
		Example: `  ledgerkv watch container/
  ledgerkv watch container/ --after 3.1052 --json
  ledgerkv watch container/ hold/ --partition 0/4
  ledgerkv watch --after 1.1 --limit 100`,
		Args: cobra.ArbitraryArgs,
	}
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	command.Flags().Lookup("timeout").Usage = "time limit for the watch to start"
	var after cursorFlag
	command.Flags().Var(&after, "after", "start after this transaction, which another ledger refuses if it has the form ID@LEDGER_ID; 1.1 replays the whole ledger (default: the next commit)")
	afterTime := cmdline.AcceptTime(command, "after")
	partitionText := command.Flags().String("partition", "", "print only the keys whose CRC-32 modulo COUNT is INDEX, given as `INDEX/COUNT`")
	limit := command.Flags().Int("limit", 0, "exit after this many transactions (default: never)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *limit < 0 {
			return cmdline.NewUsageError("--limit is %d, expected a positive number", *limit)
		}
		options := client.WatchOptions{Prefixes: arguments, Cursor: after.Cursor, AfterTime: afterTime.Instant, IncludeProgress: true}
		if len(arguments) == 0 {
			options.Prefixes = []string{""}
		}
		if *partitionText != "" {
			partition, err := transaction.ParsePartition(*partitionText)
			if err != nil {
				return cmdline.NewUsageError("--partition %v", err)
			}
			options.PartitionIndex, options.PartitionCount = partition.Index, partition.Count
		}
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			return runWatch(command, connection, printer, options, *limit)
		})
	}
	return command
}

// cursorFlag is a transactionIDFlag that may name its ledger.
type cursorFlag struct{ client.Cursor }

func (f *cursorFlag) Set(text string) error {
	idText, _, _ := strings.Cut(text, "@")
	if err := new(transactionIDFlag).Set(idText); err != nil {
		return err
	}
	return f.UnmarshalText([]byte(text))
}

func (f *cursorFlag) Type() string { return "ID" }

func (f *cursorFlag) String() string {
	if f.TransactionID.IsZero() {
		return ""
	}
	return f.Cursor.String()
}

func runWatch(command *cobra.Command, connection *client.Client, printer *cmdline.ResultPrinter, options client.WatchOptions, limit int) error {
	stderr, throttle := command.ErrOrStderr(), rate.Sometimes{Interval: 5 * time.Second}
	var position client.Cursor
	options.OnRetry = func(err error) {
		throttle.Do(func() { fmt.Fprintf(stderr, "reconnecting: %s\n", cmdline.EscapeControlCharacters(err.Error(), "")) })
	}
	defer func() {
		if !position.TransactionID.IsZero() {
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
			if record := convertToRecord(event.Provenance, event.Writes...); printer.JSON {
				fmt.Fprintf(printer, "%s", audit.AppendTransactionJSON(nil, record))
			} else {
				printer.PrintWrites(record)
			}
			transactionCount++
		} else if position.TransactionID.IsZero() {
			fmt.Fprintf(stderr, "watching %s\n", strings.Trim(fmt.Sprintf("%q", options.Prefixes), "[]"))
		}
		if printer.Flush() != nil {
			break // finishOutput reports the error.
		}
		if position = event.GetCursor(); limit > 0 && transactionCount == limit {
			break
		}
	}
	return nil
}
