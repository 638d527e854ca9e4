package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

const (
	historyPageEntryCount = 1000
	writeColumnsHelp      = `Each line has, separated by tabs: transaction ID, time, principal, client ID,
"put" or "delete", key and value. An empty principal or client ID is "-". A field
with control characters or binary data is quoted. A time that is uncertain by
more than 250 ms is a range, EARLIEST/LATEST.`
)

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history KEY",
		Short: "List who wrote a key, when and what, newest first",
		Long: "List the committed puts and deletes of a key, newest first.\n\n" + writeColumnsHelp + `

A key that was never written exits with status 1.`,
		Example: `  ledgerkv history container/MSCU1234566
  ledgerkv history container/MSCU1234566 --before 3.1052 --limit 10 --json`,
		Args: cobra.ExactArgs(1),
	}
	flags, session := addClientFlags(command, defaultRequestTimeout), addSessionFlag(command)
	var before transactionIDFlag
	command.Flags().Var(&before, "before", "list only the writes before this transaction")
	beforeTime := acceptTime(command, "before")
	limit := command.Flags().Int("limit", 0, "maximum number of writes (default: all)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *limit < 0 {
			return newUsageError("--limit is %d, expected a positive number", *limit)
		}
		options := client.HistoryOptions{Before: before.TransactionID, BeforeTime: beforeTime.instant, Limit: historyPageEntryCount}
		if *limit > 0 {
			options.Limit = min(options.Limit, *limit)
		}
		return flags.runWithClient(command, func(connection *client.Client, printer *resultPrinter) error {
			entryCount := 0
			for entry, err := range connection.IterateHistory(command.Context(), arguments[0], options, session.selectConsistency(connection)) {
				if err != nil {
					return err
				}
				printer.printHistoryEntry(convertToRecord(entry.Provenance, entry.Write))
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

// printHistoryEntry prints a record that has one write.
func (p *resultPrinter) printHistoryEntry(record *ledger.Record) {
	if p.json {
		fmt.Fprintf(p, "%s\n", audit.AppendHistoryJSON(nil, record, &record.Writes[0]))
	} else {
		p.printWrites(record)
	}
}

// printWrites prints a line per write, as writeColumnsHelp describes.
func (p *resultPrinter) printWrites(record *ledger.Record) {
	for _, write := range record.Writes {
		fmt.Fprintf(p, "%s\t%s\t%s\t%s\t%s\n", record.ID, formatRecordTime(record),
			quoteOptionalField(record.Principal), quoteOptionalField(record.ClientID), formatWrite(write))
	}
}

// formatRecordTime writes a time with a wide bound as an ISO 8601 interval, so that it cannot pass for an exact one.
func formatRecordTime(record *ledger.Record) []byte {
	text := audit.AppendTime(nil, record.Time)
	if record.TimeBound <= ledger.TimeTolerance {
		return text
	}
	return audit.AppendTime(append(text, '/'), ledger.NewTimestamp(record.Time.GetTime().Add(record.TimeBound)))
}

func formatWrite(write ledger.Write) string {
	if write.Delete {
		return "delete\t" + quoteField(string(write.Key))
	}
	return "put\t" + quoteField(string(write.Key)) + "\t" + quoteField(string(write.Value))
}

func quoteOptionalField(text []byte) string {
	switch string(text) {
	case "":
		return "-"
	case "-":
		return `"-"`
	}
	return quoteField(string(text))
}
