package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
)

const replayOutputBufferBytes = 256 << 10

type auditReplayFlags struct {
	options                  audit.ReplayOptions
	statePath, saveStatePath string
	isQuiet                  bool
}

func newAuditReplayCommand() *cobra.Command {
	var flags auditReplayFlags
	var sourceFlags *signedSourceFlags
	var to *timeFlag
	command := &cobra.Command{
		Use:   "replay [LEDGER_DIR]",
		Short: "Rebuild the state at a version and print it in key order as JSON Lines",
		Example: `  ledgerkv audit replay data/ledger --to 50000 > state.jsonl
  ledgerkv audit replay --archive s3://ledgers/ports --trust trust.json --from-state port.state --save-state port.state --quiet`,
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("to") && flags.options.To == 0 && to.instant.IsZero() {
				return newUsageError("--to is 0, expected at least 1")
			} else if flags.saveStatePath != "" && sourceFlags.includeUnsigned {
				return newUsageError("--save-state excludes --include-unsigned")
			}
			return sourceFlags.readSource(command, arguments, "records", func(source audit.Source) error {
				if err := to.resolveVersion(command.Context(), source.FindLastVersion, &flags.options.To); err != nil {
					return err
				}
				if flags.saveStatePath == "" {
					return flags.replaySource(command, source)
				}
				return replaceAuditFile(flags.saveStatePath, func(file io.Writer) error {
					flags.options.SaveState = file
					return flags.replaySource(command, source)
				})
			})
		},
	}
	sourceFlags = addSignedSourceFlags(command)
	addVersionFlag(command, &flags.options.To, "to", "`version` of the state (default: the last signed one)")
	to = acceptTime(command, "to")
	command.Flags().StringVar(&flags.statePath, "from-state", "", "continue from the state in this `file`, and read only the later records")
	command.Flags().StringVar(&flags.saveStatePath, "save-state", "", "write the state to this `file` after success")
	command.Flags().BoolVar(&flags.isQuiet, "quiet", false, "print no keys")
	command.Flags().StringVar(&flags.options.TemporaryDirectory, "temp-dir", "", "`directory` for the sorted writes (default: $TMPDIR)")
	return command
}

func (f *auditReplayFlags) replaySource(command *cobra.Command, source audit.Source) error {
	options, stderr := f.options, command.ErrOrStderr()
	if f.statePath != "" {
		file, err := os.Open(f.statePath)
		if err != nil {
			return newUsageError("--from-state: %w", err)
		}
		defer func() { _ = file.Close() }() // It is only read.
		if info, err := file.Stat(); err == nil {
			options.StateBytes = info.Size()
		}
		options.State = file
	}
	progress := newProgressLine(stderr)
	if !f.isQuiet && isCharacterDevice(command.OutOrStdout()) {
		progress = newProgressLine(io.Discard)
	}
	options.ReportProgress = func(reached audit.ReplayProgress) {
		if reached.TotalBytes == 0 {
			progress.printLine("read through version %d", reached.Version)
		} else {
			progress.printLine("checking the keys at version %d (%d%%)", reached.Version, 100*reached.MergedBytes/reached.TotalBytes)
		}
	}
	output := bufio.NewWriterSize(command.OutOrStdout(), replayOutputBufferBytes)
	result, err := source.Replay(command.Context(), options, func(entry *audit.Entry) (err error) {
		if !f.isQuiet {
			_, err = output.Write(append(entry.AppendJSON(output.AvailableBuffer()), '\n'))
		}
		return err
	})
	progress.clearLine()
	if err := cmp.Or(err, output.Flush()); err != nil {
		return err
	}
	if result.SavedVersion != 0 {
		fmt.Fprintf(stderr, "continued from the saved state at version %d\n", result.SavedVersion)
	}
	fmt.Fprintf(stderr, "state at %s: %d keys, digest %s\n", result.LastID, result.KeyCount, result.StateDigest)
	return nil
}
