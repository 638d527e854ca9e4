package clientcmd

import (
	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/ledger"
)

const historyPageEntryCount = 1000

func NewHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history KEY",
		Short: "List who wrote a key, when and what, newest first",
		Long: "List the committed puts and deletes of a key, newest first.\n\n" + cmdline.WriteColumnsHelp + `

A key that was never written exits with status 1.`,
		Example: `  ledgerkv history container/MSCU1234566
  ledgerkv history container/MSCU1234566 --before 3.1052 --limit 10 --json`,
		Args: cobra.ExactArgs(1),
	}
	flags, session := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout), addSessionFlag(command)
	var before transactionIDFlag
	command.Flags().Var(&before, "before", "list only the writes before this transaction")
	beforeTime := cmdline.AcceptTime(command, "before")
	limit := command.Flags().Int("limit", 0, "maximum number of writes (default: all)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *limit < 0 {
			return cmdline.NewUsageError("--limit is %d, expected a positive number", *limit)
		}
		options := client.HistoryOptions{Before: before.TransactionID, BeforeTime: beforeTime.Instant, Limit: historyPageEntryCount}
		if *limit > 0 {
			options.Limit = min(options.Limit, *limit)
		}
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			entryCount := 0
			for entry, err := range connection.IterateHistory(command.Context(), arguments[0], options, session.selectConsistency(connection)) {
				if err != nil {
					return err
				}
				printer.PrintHistoryEntry(convertToRecord(entry.Provenance, entry.Write))
				if entryCount++; entryCount == *limit {
					break
				}
			}
			if entryCount == 0 && !command.Flags().Changed("before") {
				return &client.Error{Code: client.ErrNotFound, Message: "the key was never written"}
			}
			return nil
		})
	}
	return command
}

func convertToRecord(provenance client.Provenance, writes ...client.Write) *ledger.Record {
	record := &ledger.Record{
		Kind: ledger.KindTransaction, ID: provenance.TransactionID, Time: ledger.Timestamp(provenance.Time.UnixMicro()), TimeBound: provenance.TimeBound,
		Principal: []byte(provenance.Principal), ClientID: []byte(provenance.RequestID.ClientID), RequestNumber: provenance.RequestID.Number,
	}
	for _, write := range writes {
		record.Writes = append(record.Writes, ledger.Write{Key: []byte(write.Key), Value: write.Value, Delete: write.Delete})
	}
	return record
}
