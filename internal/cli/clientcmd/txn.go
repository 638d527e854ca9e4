package clientcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

func NewTxnCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "txn [FILE]",
		Short: "Execute transactions from JSON",
		Long: `Execute the transactions in FILE or on standard input, in the JSON form of
POST /v1/transactions. Several transactions (JSON Lines) are pipelined and
executed in order. Each is sent when it has been read, and its result line is
printed at once. A refusal does not stop the later ones, but makes the exit
status 1. Malformed input stops at that transaction.`,
		Example: `  ledgerkv txn handoffs.jsonl
  echo '{"conditions": [{"key": "container/MSCU1234566", "value": "held by A"}],
         "writes": [{"key": "container/MSCU1234566", "value": "held by B"},
                    {"key": "hold/MSCU1234566", "delete": true}]}' | ledgerkv txn`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path := "-"
		if len(arguments) == 1 {
			path = arguments[0]
		}
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			input, err := cmdline.OpenInput(command, path)
			if err != nil {
				return err
			}
			defer input.Close()
			return executeTransactions(command.Context(), connection, client.NewTransactionDecoder(input), printer)
		})
	}
	return command
}

// executeTransactions sends each transaction as soon as it is decoded, and prints each result
// as soon as it is known, because the input may be a pipe whose writer waits for that result.
func executeTransactions(ctx context.Context, connection *client.Client, decoder *client.TransactionDecoder, printer *cmdline.ResultPrinter) error {
	var resultCount, failureCount int
	var lastFailure *client.Error
	stream := connection.NewStream(ctx, func(result client.Result, err error) {
		resultCount++
		if failure, failed := errors.AsType[*client.Error](printer.PrintCommit(result, err)); failed {
			failureCount, lastFailure = failureCount+1, failure
			printFailure(printer, failure)
		}
		// The writer keeps its first error for FinishOutput.
		_ = printer.Flush()
	})
	var err error
	for err == nil {
		var transaction client.Transaction
		if transaction, err = decoder.DecodeTransaction(); err == nil {
			err = stream.Send(transaction)
		}
	}
	err = cmp.Or(stream.Close(), err)
	isComplete := errors.Is(err, io.EOF) && !errors.As(err, new(*client.Error))
	summary := fmt.Sprintf("%d of %d transactions sent are confirmed as committed", resultCount-failureCount, resultCount)
	switch {
	case resultCount == 0 && isComplete:
		return errors.New("the input holds no transaction")
	case resultCount == 0:
		return err
	case !isComplete:
		// Not wrapped: --json prints exactly one line per transaction.
		return errors.New(cmdline.EscapeControlCharacters(err.Error(), "") + "; " + summary)
	case failureCount > 0:
		return errors.New(summary + "; the last failure is " + cmdline.EscapeControlCharacters(lastFailure.Error(), ""))
	}
	return nil
}

func printFailure(printer *cmdline.ResultPrinter, failure *client.Error) {
	if printer.JSON {
		printer.PrintJSON(cmdline.ConvertFailureToJSON(failure))
		return
	}
	fmt.Fprintln(printer, cmdline.FormatFailure(failure, failure))
}
