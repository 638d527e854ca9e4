package cli

import (
	"bufio"
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
)

const replayOutputBufferBytes = 256 << 10

func newAuditReplayCommand() *cobra.Command {
	var options audit.ReplayOptions
	var flags *signedSourceFlags
	var to *timeFlag
	command := &cobra.Command{
		Use:     "replay [LEDGER_DIR]",
		Short:   "Rebuild the state at a version and print it in key order as JSON Lines",
		Example: "  ledgerkv audit replay data/ledger --to 50000 > state.jsonl",
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("to") && options.To == 0 && to.instant.IsZero() {
				return newUsageError("--to is 0, expected at least 1")
			}
			return flags.readSource(command, arguments, "records", func(source audit.Source) error {
				if err := to.resolveVersion(command.Context(), source.FindLastVersion, &options.To); err != nil {
					return err
				}
				output := bufio.NewWriterSize(command.OutOrStdout(), replayOutputBufferBytes)
				result, err := source.Replay(command.Context(), options, func(entry *audit.Entry) error {
					_, err := output.Write(append(entry.AppendJSON(output.AvailableBuffer()), '\n'))
					return err
				})
				if err := cmp.Or(err, output.Flush()); err != nil {
					return err
				}
				fmt.Fprintf(command.ErrOrStderr(), "state at %s: %d keys, digest %s\n", result.LastID, result.KeyCount, result.StateDigest)
				return nil
			})
		},
	}
	flags = addSignedSourceFlags(command)
	addVersionFlag(command, &options.To, "to", "`version` of the state (default: the last signed one)")
	to = acceptTime(command, "to")
	command.Flags().StringVar(&options.TemporaryDirectory, "temp-dir", "", "`directory` for the sorted writes (default: $TMPDIR)")
	return command
}
