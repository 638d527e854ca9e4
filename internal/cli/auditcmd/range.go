package auditcmd

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/ledger"
)

// rangeFlags are --from and --to of an audit command. Each takes a version or a time.
type rangeFlags struct {
	versions *audit.Range
	from, to *cmdline.TimeFlag
}

func addRangeFlags(command *cobra.Command, versions *audit.Range) *rangeFlags {
	cmdline.AddVersionFlag(command, &versions.From, "from", "first `version` (default: 1)")
	cmdline.AddVersionFlag(command, &versions.To, "to", "last `version` (default: the last signed one)")
	f := &rangeFlags{versions: versions, from: cmdline.AcceptTime(command, "from"), to: cmdline.AcceptTime(command, "to")}
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if first := max(versions.From, 1); f.to.Instant.IsZero() && command.Flags().Changed("to") && versions.To < first {
			return cmdline.NewUsageError("--to is %d, expected at least the first version, %d", versions.To, first)
		} else if !f.to.Instant.IsZero() && f.to.Instant.Before(f.from.Instant) {
			return cmdline.NewUsageError("--to is %s, expected at least --from, which is %s", f.to.Instant.Format(time.RFC3339Nano), f.from.Instant.Format(time.RFC3339Nano))
		}
		return nil
	}
	return f
}

// resolveTimes replaces each time with its version in source.
func (f *rangeFlags) resolveTimes(ctx context.Context, source audit.Source) error {
	if err := f.from.ResolveVersion(ctx, source.FindFirstVersion, &f.versions.From); err != nil {
		return err
	}
	return f.to.ResolveVersion(ctx, source.FindLastVersion, &f.versions.To)
}

// resolveChunkRange is resolveTimes for a command that reads whole chunks, and so has nothing to do for an empty range.
func (f *rangeFlags) resolveChunkRange(ctx context.Context, source audit.Source, signatures audit.SignatureOptions) error {
	signatures.TailTimeout, source.Signatures = auditTailTimeout, &signatures
	err := f.resolveTimes(ctx, source)
	if err == nil && f.versions.To != 0 && f.versions.To < f.versions.From {
		err = fmt.Errorf("the range has no record: --from is version %d, and --to version %d", f.versions.From, f.versions.To)
	}
	return err
}

// checkRangeIsReached fails if archived ends before a selected version. The name of an open chunk does not show its end.
func (f *rangeFlags) checkRangeIsReached(ctx context.Context, archived audit.Archive) error {
	last, isReached := max(f.versions.From, f.versions.To), false
	if last == 0 {
		return nil
	}
	err := audit.Source{Archive: archived}.ReadUnverifiedRecords(ctx, audit.Range{From: last, To: last}, func(*ledger.Record) error {
		isReached = true
		return nil
	})
	if err == nil && !isReached {
		err = fmt.Errorf("%s ends before version %d", archived.GetLocation(), last)
	}
	return err
}
