package auditcmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/ledger"
)

func newAuditGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get [LEDGER_DIR] KEY",
		Short: "Print the signed write that gave a key its value at a time or version",
		Long: "Print the last signed write of a key, up to a time or version.\n\n" + cmdline.WriteColumnsHelp + `

A key that had no value then exits with status 1, after printing its delete or its expired put if there is one.`,
		Example: "  ledgerkv audit get data/ledger container/MSCU1234566 --as-of 2027-01-15T09:30:00+01:00 --trust trust.json",
	}
	flags := addSignedSourceFlags(command)
	flags.addIgnoreSnapshotsFlag(command)
	command.Args = cobra.MatchAll(cobra.RangeArgs(1, 2), func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 1 && flags.archive.location == "" {
			return errors.New("expected LEDGER_DIR and KEY, or KEY and --archive")
		}
		return flags.archive.checkSingleSource(command, arguments[:len(arguments)-1])
	})
	var version ledger.Version
	cmdline.AddVersionFlag(command, &version, "as-of", "last `version` (default: the last signed one)")
	asOf, asJSON := cmdline.AcceptTime(command, "as-of"), command.Flags().Bool("json", false, `print JSON, as "history" does`)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("as-of") && version == 0 && asOf.Instant.IsZero() {
			return cmdline.NewUsageError("--as-of is 0, expected at least 1")
		}
		var record *ledger.Record
		var isExpired bool
		key := arguments[len(arguments)-1]
		err := flags.readSource(command, arguments[:len(arguments)-1], "writes", func(source audit.Source) (err error) {
			if err = asOf.ResolveVersion(command.Context(), source.FindLastVersion, &version); err == nil {
				record, isExpired, err = source.FindValue(command.Context(), []byte(key), version)
			}
			return err
		})
		printer := cmdline.NewResultPrinter(command.OutOrStdout(), *asJSON)
		switch {
		case err != nil:
			return err
		case record == nil:
			return fmt.Errorf("key %.200q had not been written", key)
		case record.Writes[0].Delete:
			err = fmt.Errorf("key %.200q had been deleted", key)
		case isExpired:
			err = fmt.Errorf("key %.200q had expired under a retention policy", key)
		}
		printer.PrintHistoryEntry(record)
		return printer.FinishOutput(err)
	}
	return command
}
