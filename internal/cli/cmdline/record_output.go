package cmdline

import (
	"fmt"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/ledger"
)

const WriteColumnsHelp = `Each line has, separated by tabs: transaction ID, time, principal, client ID,
"put" or "delete", key and value. An empty principal or client ID is "-". A field
with control characters or binary data is quoted. A time that is uncertain by
more than 250 ms is a range, EARLIEST/LATEST.`

// PrintHistoryEntry prints a record that has one write.
func (p *ResultPrinter) PrintHistoryEntry(record *ledger.Record) {
	if p.JSON {
		fmt.Fprintf(p, "%s\n", audit.AppendHistoryJSON(nil, record, &record.Writes[0]))
	} else {
		p.PrintWrites(record)
	}
}

// PrintWrites prints a line per write, as WriteColumnsHelp describes.
func (p *ResultPrinter) PrintWrites(record *ledger.Record) {
	for _, write := range record.Writes {
		fmt.Fprintf(p, "%s\t%s\t%s\t%s\t%s\n", record.ID, formatRecordTime(record),
			QuoteOptionalField(record.Principal), QuoteOptionalField(record.ClientID), FormatWrite(write))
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

func FormatWrite(write ledger.Write) string {
	if write.Delete {
		return "delete\t" + QuoteField(string(write.Key))
	}
	return "put\t" + QuoteField(string(write.Key)) + "\t" + QuoteField(string(write.Value))
}

func QuoteOptionalField(text []byte) string {
	switch string(text) {
	case "":
		return "-"
	case "-":
		return `"-"`
	}
	return QuoteField(string(text))
}
