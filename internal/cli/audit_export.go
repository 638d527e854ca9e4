package cli

import (
	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
)

func newAuditExportCommand() *cobra.Command {
	var options audit.ExportOptions
	var archived *archiveFlags
	command := &cobra.Command{
		Use:   "export [LEDGER_DIR]",
		Short: "Print transactions as JSON Lines or CSV",
		Example: `  ledgerkv audit export data/ledger --from 1000 --to 2000
  ledgerkv audit export data/ledger --prefix container/MSCU1234566 --format csv > custody.csv`,
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.Format != audit.FormatJSONLines && options.Format != audit.FormatCSV {
				return newUsageError("--format is %q, expected %s or %s", options.Format, audit.FormatJSONLines, audit.FormatCSV)
			}
			source, err := archived.openSource(command.Context(), arguments, nil)
			if err == nil {
				err = source.Export(command.Context(), options, command.OutOrStdout())
			}
			return explainAuditError(err)
		},
	}
	archived = addArchiveFlags(command)
	command.Args = archived.checkSingleSource
	addRangeFlags(command, &options.Range)
	command.Flags().StringVar(&options.Prefix, "prefix", "", "only transactions that write a key with this `prefix`")
	command.Flags().StringVar((*string)(&options.Format), "format", string(audit.FormatJSONLines), "output `format`: jsonl or csv")
	return command
}
