package auditcmd

import (
	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

func newAuditExportCommand() *cobra.Command {
	var options audit.ExportOptions
	var flags *signedSourceFlags
	var selection *rangeFlags
	command := &cobra.Command{
		Use:   "export [LEDGER_DIR]",
		Short: "Print signed transactions as JSON Lines or CSV",
		Example: `  ledgerkv audit export data/ledger --trust trust.json --from 1000 --to 2000
  ledgerkv audit export data/ledger --from 2027-01-15T09:00:00Z --to 2027-01-15T09:30:00Z
  ledgerkv audit export data/ledger --prefix container/MSCU1234566 --format csv > custody.csv`,
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.Format != audit.FormatJSONLines && options.Format != audit.FormatCSV {
				return cmdline.NewUsageError("--format is %q, expected %s or %s", options.Format, audit.FormatJSONLines, audit.FormatCSV)
			}
			return flags.readSource(command, arguments, "transactions", func(source audit.Source) error {
				if err := selection.resolveTimes(command.Context(), source); err != nil {
					return err
				}
				options.FromTime = selection.from.Instant
				return source.Export(command.Context(), options, command.OutOrStdout())
			})
		},
	}
	flags = addSignedSourceFlags(command)
	selection = addRangeFlags(command, &options.Range)
	command.Flags().StringVar(&options.Prefix, "prefix", "", "only transactions that write a key with this `prefix`")
	command.Flags().StringVar((*string)(&options.Format), "format", string(audit.FormatJSONLines), "output `format`: jsonl or csv")
	return command
}
