package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
)

func newTxnCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "txn [FILE]",
		Short: "Execute transactions from JSON",
		Long: `Execute the transactions in FILE or on standard input, in the JSON form of
POST /v1/transactions. Several transactions (JSON Lines) are pipelined and
executed in order, with one result line each. A refusal does not stop the later
ones, but makes the exit status 1. Malformed input stops at that transaction.`,
		Example: `  ledgerkv txn handoffs.jsonl
  echo '{"conditions": [{"key": "container/MSCU1234566", "value": "held by A"}],
         "writes": [{"key": "container/MSCU1234566", "value": "held by B"},
                    {"key": "hold/MSCU1234566", "delete": true}]}' | ledgerkv txn`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addClientFlags(command, defaultRequestTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path := "-"
		if len(arguments) == 1 {
			path = arguments[0]
		}
		return flags.runWithClient(command, func(connection *client.Client, printer *resultPrinter) error {
			input, err := openInput(command, path)
			if err != nil {
				return err
			}
			defer input.Close()
			return executeTransactions(command.Context(), connection, client.NewTransactionDecoder(input), printer)
		})
	}
	return command
}

func executeTransactions(ctx context.Context, connection *client.Client, decoder *client.TransactionDecoder, printer *resultPrinter) error {
	first, err := decoder.DecodeTransaction()
	if errors.Is(err, io.EOF) {
		return errors.New("the input holds no transaction")
	}
	if err != nil {
		return err
	}
	second, err := decoder.DecodeTransaction()
	if errors.Is(err, io.EOF) {
		return printer.printCommit(connection.Commit(ctx, first))
	}
	if err != nil {
		return fmt.Errorf("%w; no transaction was sent", err)
	}

	var resultCount, failureCount int
	stream := connection.NewStream(ctx, func(result client.Result, err error) {
		resultCount++
		if failure, failed := errors.AsType[*client.Error](printer.printCommit(result, err)); failed {
			failureCount++
			printer.printFailure(failure)
		}
	})
	err = errors.Join(stream.Send(first), stream.Send(second))
	for err == nil {
		var transaction client.Transaction
		if transaction, err = decoder.DecodeTransaction(); err == nil {
			err = stream.Send(transaction)
		}
	}
	if closeErr := stream.Close(); closeErr != nil {
		err = closeErr
	}
	summary := fmt.Sprintf("%d of %d transactions sent are confirmed as committed", resultCount-failureCount, resultCount)
	switch {
	case !errors.Is(err, io.EOF) || errors.As(err, new(*client.Error)):
		// Not wrapped: --json prints exactly one line per transaction.
		return errors.New(escapeControlCharacters(err.Error(), "") + "; " + summary)
	case failureCount > 0:
		return errors.New(summary)
	}
	return nil
}

func (p *resultPrinter) printFailure(failure *client.Error) {
	if p.json {
		p.printJSON(convertFailureToJSON(failure))
		return
	}
	fmt.Fprintln(p, escapeControlCharacters(failure.Error(), ""))
}
