package auditcmd

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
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
	var versions audit.Range
	var selection *rangeFlags
	command := &cobra.Command{
		Use:   "replay [LEDGER_DIR]",
		Short: "Rebuild the state at a version and print it in key order as JSON Lines",
		Example: `  ledgerkv audit replay data/ledger --to 50000 > state.jsonl
  ledgerkv audit replay --archive s3://ledgers/ports --trust trust.json --from 2027-01-15T00:00:00Z --save-state port.state --quiet
  ledgerkv audit replay --archive s3://ledgers/ports --trust trust.json --from-state port.state --save-state port.state --quiet`,
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("from") && sourceFlags.archive.location == "" {
				return cmdline.NewUsageError("--from needs --archive, which holds the snapshots")
			} else if flags.saveStatePath != "" && sourceFlags.includeUnsigned {
				return cmdline.NewUsageError("--save-state excludes --include-unsigned")
			}
			return sourceFlags.readSource(command, arguments, "records", func(source audit.Source) error {
				if err := selection.resolveTimes(command.Context(), source); err != nil {
					return err
				}
				flags.options.From, flags.options.To = versions.From, versions.To
				if flags.saveStatePath == "" {
					return flags.replaySource(command, source)
				}
				return cmdline.ReplaceAuditFile(flags.saveStatePath, func(file io.Writer) error {
					flags.options.SaveState = file
					return flags.replaySource(command, source)
				})
			})
		},
	}
	sourceFlags = addSignedSourceFlags(command)
	selection = addRangeFlags(command, &versions)
	command.Flag("to").Usage = strings.Replace(command.Flag("to").Usage, "last `version`", "`version` of the state", 1)
	command.Flag("from").Usage += "; the replay starts from the newest signed snapshot before it"
	command.Flags().StringVar(&flags.statePath, "from-state", "", "continue from the state in this `file`, and read only the later records")
	command.Flags().StringVar(&flags.saveStatePath, "save-state", "", "write the state to this `file` after success")
	command.Flags().BoolVar(&flags.isQuiet, "quiet", false, "print no keys")
	command.Flags().StringVar(&flags.options.TemporaryDirectory, "temp-dir", "", "`directory` for the sorted writes (default: $TMPDIR)")
	command.Flags().BoolVar(&flags.options.AcceptsUncheckedRemovals, "accept-unchecked-removals", false, "succeed although the source lacks the puts that show whether a retention policy's removals were due")
	command.MarkFlagsMutuallyExclusive("from", "from-state")
	return command
}

func (f *auditReplayFlags) replaySource(command *cobra.Command, source audit.Source) error {
	options, stderr := f.options, command.ErrOrStderr()
	if f.statePath != "" {
		file, err := os.Open(f.statePath)
		if err != nil {
			return cmdline.NewUsageError("--from-state: %w", err)
		}
		defer func() { _ = file.Close() }() // It is only read.
		if info, err := file.Stat(); err == nil {
			options.StateBytes = info.Size()
		}
		options.State = file
	}
	progress := cmdline.NewProgressLine(stderr)
	if !f.isQuiet && cmdline.IsCharacterDevice(command.OutOrStdout()) {
		progress = cmdline.NewProgressLine(io.Discard)
	}
	options.ReportProgress = func(reached audit.ReplayProgress) {
		if reached.TotalBytes == 0 {
			progress.PrintLine("read through version %d", reached.Version)
		} else {
			progress.PrintLine("checking the keys at version %d (%d%%)", reached.Version, 100*reached.MergedBytes/reached.TotalBytes)
		}
	}
	output := bufio.NewWriterSize(command.OutOrStdout(), replayOutputBufferBytes)
	result, err := source.Replay(command.Context(), options, func(entry *audit.Entry) (err error) {
		if !f.isQuiet {
			_, err = output.Write(append(entry.AppendJSON(output.AvailableBuffer()), '\n'))
		}
		return err
	})
	progress.ClearLine()
	if errors.Is(err, audit.ErrRemovalsUnchecked) {
		err = fmt.Errorf("%w; add the archive, if there is one, or give --accept-unchecked-removals", err)
	}
	if err := cmp.Or(err, output.Flush()); err != nil {
		return err
	}
	if result.SavedVersion != 0 && f.statePath == "" {
		fmt.Fprintf(stderr, "started from the snapshot of version %d, which a majority has signed\n", result.SavedVersion)
	} else if result.SavedVersion != 0 {
		fmt.Fprintf(stderr, "continued from the saved state at version %d\n", result.SavedVersion)
	}
	if result.UncheckedRemovalCount > 0 {
		fmt.Fprintf(stderr, "not checked: whether %d removals by a retention policy were due, since the source lacks the records of their puts\n", result.UncheckedRemovalCount)
	}
	fmt.Fprintf(stderr, "state at %s: %d keys, digest %s\n", result.LastID, result.KeyCount, result.StateDigest)
	return nil
}
