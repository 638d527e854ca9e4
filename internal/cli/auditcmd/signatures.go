package auditcmd

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

// auditTailTimeout is several times the interval at which a running cluster signs.
const auditTailTimeout = 2 * time.Second

// signedSourceFlags are the flags of a command that prints the records of one ledger.
type signedSourceFlags struct {
	archive          *archiveFlags
	trustPath        string
	checkpointPath   string
	includeUnsigned  bool
	ignoresSnapshots bool
}

func addSignedSourceFlags(command *cobra.Command) *signedSourceFlags {
	f := &signedSourceFlags{archive: addArchiveFlags(command)}
	command.Args = f.archive.checkSingleSource
	command.Flags().StringVar(&f.trustPath, "trust", "", "the cluster's trust.json `file` (default: the keys in the ledger's first record)")
	command.Flags().StringVar(&f.checkpointPath, "checkpoint", "", "`file` with a kept checkpoint, for its root and its membership changes")
	command.Flags().BoolVar(&f.includeUnsigned, "include-unsigned", false, "also use the records that no signature covers; without --trust and --checkpoint, check no signature")
	return f
}

// addIgnoreSnapshotsFlag is for a command that uses a snapshot by default.
func (f *signedSourceFlags) addIgnoreSnapshotsFlag(command *cobra.Command) {
	command.Flags().BoolVar(&f.ignoresSnapshots, "ignore-snapshots", false, "read the records back to version 1 instead of a signed snapshot in --archive")
}

// readSource runs read, and then states on standard error what the signatures covered. recordNoun is plural.
func (f *signedSourceFlags) readSource(command *cobra.Command, arguments []string, recordNoun string, read func(audit.Source) error) (err error) {
	var coverage audit.Coverage
	options := &audit.SignatureOptions{IncludeUnsigned: f.includeUnsigned, TailTimeout: auditTailTimeout, ReportCoverage: func(reported audit.Coverage) { coverage = reported }}
	if f.trustPath != "" {
		if options.Genesis, err = cmdline.ReadTrustFile(f.trustPath); err != nil {
			return err
		}
	}
	if f.checkpointPath != "" {
		if options.Checkpoint, err = cmdline.ReadAuditInput(f.checkpointPath); err != nil {
			return cmdline.NewUsageError("--checkpoint: %w", err)
		}
	}
	source, err := f.archive.openSource(command.Context(), arguments, options.Genesis)
	if err == nil {
		if source.Signatures = options; !f.ignoresSnapshots {
			source.Snapshots, _ = source.Archive.(audit.SnapshotReader)
		}
		err = read(source)
	}
	if err == nil {
		f.printCoverage(command.ErrOrStderr(), coverage, recordNoun)
	}
	return explainAuditError(err)
}

func (f *signedSourceFlags) printCoverage(stderr io.Writer, coverage audit.Coverage, recordNoun string) {
	switch {
	case coverage.SignedVersion == 0:
		fmt.Fprintln(stderr, "no signature was checked")
	case f.trustPath == "":
		fmt.Fprintf(stderr, "signed through version %d by the members that the ledger itself names; --trust checks that they are the cluster's\n", coverage.SignedVersion)
	default:
		fmt.Fprintf(stderr, "signed by a majority through version %d\n", coverage.SignedVersion)
	}
	if count, versions := coverage.UnsignedCount, coverage.UnsignedVersions; count > 0 && f.includeUnsigned {
		fmt.Fprintf(stderr, "included %d %s in versions %d to %d that no signature covers\n", count, recordNoun, versions.From, versions.To)
	} else if count > 0 {
		fmt.Fprintf(stderr, "omitted %d %s in versions %d to %d that no signature covers; --include-unsigned includes them\n", count, recordNoun, versions.From, versions.To)
	}
}
