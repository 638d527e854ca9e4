package auditcmd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/ledger"
)

// attestationTimeout exceeds the time in which a running cluster attests an uploaded chunk.
const attestationTimeout = 10 * time.Second

type auditCompareFlags struct {
	archive    *archiveFlags
	trustPath  string
	versions   audit.Range
	selection  *rangeFlags
	outputJSON bool
	// allowMissing accepts chunks that a voter has not attested.
	allowMissing bool
}

// compareReport has a CompareResult if directories were given, and Attestations if an archive was.
type compareReport struct {
	OK bool `json:"ok"`
	*audit.CompareResult
	// SignedVersion is the last common version that a majority signed. It is nil if no signature was checked.
	SignedVersion *ledger.Version                 `json:"signed_version,omitempty"`
	Attestations  *archiveaudit.AttestationReport `json:"attestations,omitempty"`
	Error         *compareFailure                 `json:"error,omitempty"`
}

type compareFailure struct {
	Message string `json:"message"`
}

func newAuditCompareCommand() *cobra.Command {
	var flags auditCompareFlags
	command := &cobra.Command{
		Use:   "compare LEDGER_DIR LEDGER_DIR...",
		Short: "Check that replicas hold the same bytes, or name the first differing version",
		Long: `Check that replicas hold the same bytes, or name the first differing version.

With --archive and --trust, any number of directories is compared with the archive,
and each archived chunk with the signed attestation of every voter. The exit status
is 1 if the archive lacks a selected version, or if a present voter has attested
neither a chunk nor a later one.`,
		Example: `  ledgerkv audit compare node-1/ledger node-2/ledger node-3/ledger
  ledgerkv audit compare --archive s3://ledgers/rotterdam --trust trust.json`,
		Args: func(command *cobra.Command, directories []string) error {
			if flags.archive.location != "" {
				return requireDirectories(cobra.ArbitraryArgs)(command, directories)
			}
			if flags.allowMissing {
				return errors.New("--allow-missing-attestations needs --archive")
			}
			return cmp.Or(flags.archive.checkNoLedgerID(), requireDirectories(cobra.MinimumNArgs(2))(command, directories))
		},
		RunE: func(command *cobra.Command, directories []string) error {
			stdout := command.OutOrStdout()
			report, err := flags.compareReplicas(command.Context(), directories)
			switch err = explainAuditError(err); {
			case err != nil && flags.outputJSON:
				return cmdline.PrintAuditFailureJSON(stdout, err)
			case err != nil:
				return err
			}
			if !flags.allowMissing {
				err = report.checkAllVotersAttested()
			}
			if err != nil {
				report.OK, report.Error = false, &compareFailure{Message: err.Error()}
			}
			if flags.outputJSON {
				return errors.Join(err, json.NewEncoder(stdout).Encode(report))
			}
			report.printText(stdout)
			return err
		},
	}
	flags.archive = addArchiveFlags(command)
	command.Flags().StringVar(&flags.trustPath, "trust", "", "the cluster's trust.json `file`; also checks the signatures, and is needed with --archive")
	flags.selection = addRangeFlags(command, &flags.versions)
	command.Flag("to").Usage = strings.Replace(command.Flag("to").Usage, "signed ", "", 1)
	command.Flags().BoolVar(&flags.allowMissing, "allow-missing-attestations", false, "list the chunks that a voter has not attested, but exit with status 0")
	command.Flags().BoolVar(&flags.outputJSON, "json", false, "print the result as JSON")
	return command
}

func (f *auditCompareFlags) compareReplicas(ctx context.Context, directories []string) (report compareReport, err error) {
	report.OK = true
	var genesis *ledger.Genesis
	if f.trustPath != "" || f.archive.location != "" {
		if genesis, err = cmdline.ReadTrustFile(f.trustPath); err != nil {
			return report, err
		}
	}
	if f.archive.location == "" {
		sources := newAuditSources(directories, nil)
		if err := f.selection.resolveChunkRange(ctx, sources[0], audit.SignatureOptions{Genesis: genesis}); err != nil {
			return report, err
		}
		return f.compareSources(ctx, sources, genesis)
	}
	archived, err := f.archive.openArchive(ctx, "", genesis)
	if err != nil {
		return report, err
	}
	sources := append(newAuditSources(directories, archived), audit.Source{Archive: archived})
	if err := f.selection.resolveChunkRange(ctx, sources[0], audit.SignatureOptions{Genesis: genesis}); err != nil {
		return report, err
	}
	if len(directories) > 0 {
		if report, err = f.compareSources(ctx, sources, genesis); err != nil {
			return report, err
		}
	}
	archived.AttestationTimeout, archived.LastComparedVersion = attestationTimeout, f.versions.To
	// A backup has no attestation, and is compared with directories only.
	if report.Attestations, err = archived.CompareAttestations(genesis, f.versions.From); err == nil && len(report.Attestations.Replicas)+len(report.Attestations.Missing)+len(directories) == 0 {
		err = fmt.Errorf("nothing was compared: %s has no attestation from version %d on", archived.GetLocation(), max(f.versions.From, 1))
	}
	if err == nil && f.versions.To != 0 {
		err = f.selection.checkRangeIsReached(ctx, archived)
	}
	return report, err
}

// compareSources checks the signatures of the longest source, unless genesis is nil.
func (f *auditCompareFlags) compareSources(ctx context.Context, sources []audit.Source, genesis *ledger.Genesis) (compareReport, error) {
	result, err := audit.CompareRange(ctx, sources, f.versions)
	report := compareReport{OK: true, CompareResult: result}
	if err != nil || genesis == nil {
		return report, err
	}
	longest := slices.MaxFunc(result.Replicas, func(left, right audit.Replica) int { return cmp.Compare(left.LastVersion, right.LastVersion) })
	source := sources[slices.Index(result.Replicas, longest)]
	source.Signatures = &audit.SignatureOptions{Genesis: genesis}
	signedVersion, err := source.FindSignedVersion(ctx, audit.Range{From: f.versions.From, To: result.CommonVersion})
	report.SignedVersion = &signedVersion
	return report, err
}

// newAuditSources joins each directory with archived, which may be nil.
func newAuditSources(directories []string, archived audit.Archive) (sources []audit.Source) {
	for _, directory := range directories {
		sources = append(sources, audit.Source{Directory: directory, Archive: archived})
	}
	return sources
}

func (r compareReport) checkAllVotersAttested() error {
	switch {
	case r.Attestations == nil:
		return nil
	case len(r.Attestations.Missing) == 0 && r.Attestations.FirstOpenVersion != 0 && r.CompareResult == nil:
		return fmt.Errorf("the audit is incomplete: the selected versions from %d on are in the open chunk, which no voter has attested; "+
			"add the voters' directories, or use --to %d or --allow-missing-attestations", r.Attestations.FirstOpenVersion, r.Attestations.FirstOpenVersion-1)
	case len(r.Attestations.Missing) == 0:
		return nil
	}
	var nodeIDs []ledger.NodeID
	for _, missing := range r.Attestations.Missing {
		nodeIDs = append(nodeIDs, missing.NodeID)
	}
	return fmt.Errorf("the audit is incomplete: the voters %v have not attested every chunk, so their replicas are not compared; "+
		"start, replace or remove them, or use --from or --allow-missing-attestations", slices.Compact(nodeIDs))
}

func (r compareReport) printText(stdout io.Writer) {
	verdict := "ok"
	if !r.OK {
		verdict = "incomplete"
	}
	if r.CompareResult != nil {
		fmt.Fprintf(stdout, "%s: %d replicas agree; all hold version %d\n", verdict, len(r.Replicas), r.CommonVersion)
		for _, replica := range r.Replicas {
			fmt.Fprintf(stdout, "%q ends at version %d\n", replica.Directory, replica.LastVersion)
		}
		if r.SignedVersion == nil {
			fmt.Fprintln(stdout, "no signature was checked; --trust checks them")
		} else {
			fmt.Fprintf(stdout, "signed by a majority through version %d; later records are equal but not authenticated\n", *r.SignedVersion)
		}
	}
	if r.Attestations != nil {
		fmt.Fprintf(stdout, "%s: the attestations of %d nodes match the archive; %d of its %d chunks have none\n",
			verdict, len(r.Attestations.Replicas), r.Attestations.UnattestedCount, r.Attestations.ChunkCount)
		for _, attested := range r.Attestations.Replicas {
			fmt.Fprintf(stdout, "node %d attests %d chunks between versions %d and %d\n", attested.NodeID, attested.ChunkCount, attested.FirstVersion, attested.LastVersion)
		}
		for _, removed := range r.Attestations.Removed {
			fmt.Fprintf(stdout, "node %d was removed before it attested the %d chunks from version %d to %d; its copies of those are not compared\n", removed.NodeID, removed.ChunkCount, removed.FirstVersion, removed.LastVersion)
		}
		for _, implied := range r.Attestations.Implied {
			fmt.Fprintf(stdout, "node %d attests the records of the %d chunks from version %d to %d only through a later chunk, as after a rebuild\n", implied.NodeID, implied.ChunkCount, implied.FirstVersion, implied.LastVersion)
		}
		if first := r.Attestations.FirstOpenVersion; first != 0 {
			fmt.Fprintf(stdout, "no voter has attested the open chunk, from version %d on\n", first)
		}
		for _, missing := range r.Attestations.Missing {
			fmt.Fprintf(stdout, "voter %d has not attested the %d chunks from version %d to %d\n", missing.NodeID, missing.ChunkCount, missing.FirstVersion, missing.LastVersion)
		}
	}
}
