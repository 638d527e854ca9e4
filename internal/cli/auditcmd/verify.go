package auditcmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/ledger"
)

type auditVerifyFlags struct {
	trustPath          string
	childPath          string
	checkpointPaths    []string
	saveCheckpointPath string
	resume             bool
	allowUnsigned      bool
	requireSigned      bool
	outputJSON         bool
	versions           audit.Range
	selection          *rangeFlags
}

func newAuditVerifyCommand() *cobra.Command {
	var flags auditVerifyFlags
	var archived *archiveFlags
	command := &cobra.Command{
		Use:   "verify [LEDGER_DIR] --trust FILE",
		Short: "Check every checksum, chunk boundary, snapshot digest and signature",
		Example: `  ledgerkv audit verify data/ledger --trust trust.json --save-checkpoint kept.note
  ledgerkv audit verify data/ledger --trust trust.json --checkpoint kept.note --resume
  ledgerkv audit verify data/ledger --trust trust.json --archive s3://ledgers/rotterdam`,
		RunE: func(command *cobra.Command, arguments []string) error {
			if isRanged := command.Flags().Changed("from") || command.Flags().Changed("to"); isRanged && (flags.resume || flags.childPath != "") {
				return cmdline.NewUsageError("--from and --to exclude --resume and --child")
			} else if command.Flags().Changed("from") && flags.saveCheckpointPath != "" {
				return cmdline.NewUsageError("--from excludes --save-checkpoint, because --resume would take the earlier versions for verified")
			} else if command.Flags().Changed("to") && (flags.requireSigned || flags.allowUnsigned) {
				return cmdline.NewUsageError("--to excludes --require-signed and --allow-unsigned, because a signature must cover it")
			}
			options, err := flags.readOptions()
			if err != nil {
				return err
			}
			stdout := command.OutOrStdout()
			var result *audit.VerifyResult
			source, err := archived.openSource(command.Context(), arguments, options.Genesis)
			if err == nil {
				err = flags.selection.resolveChunkRange(command.Context(), source, audit.SignatureOptions{Genesis: options.Genesis})
			}
			if options.Range = flags.versions; err == nil {
				result, err = runAuditVerify(command, source, options, flags)
			}
			switch err = explainAuditError(err); {
			case err != nil && flags.outputJSON:
				return cmdline.PrintAuditFailureJSON(stdout, err)
			case err != nil:
				return err
			case flags.outputJSON:
				return json.NewEncoder(stdout).Encode(struct {
					OK bool `json:"ok"`
					*audit.VerifyResult
					acceptedRecords
					Warnings []string `json:"warnings,omitempty"`
				}{true, result, flags.getAcceptedRecords(result), listVerifyWarnings(options, result)})
			}
			printVerifyResult(stdout, result, flags.getAcceptedRecords(result))
			for _, warning := range listVerifyWarnings(options, result) {
				fmt.Fprintln(stdout, warning)
			}
			return nil
		},
	}
	archived = addArchiveFlags(command)
	command.Args = archived.checkSingleSource
	command.Flags().StringVar(&flags.trustPath, "trust", "", "the cluster's trust.json `file`")
	command.Flags().StringArrayVar(&flags.checkpointPaths, "checkpoint", nil, cmdline.KeptCheckpointUsage)
	command.Flags().StringVar(&flags.saveCheckpointPath, "save-checkpoint", "", "write the newest signed checkpoint to this `file` after success")
	command.Flags().StringVar(&flags.childPath, "child", "", "trust.json `file` of a ledger that was restored from this one; checks the link")
	command.Flags().BoolVar(&flags.resume, "resume", false, "skip the chunks that were verified when --checkpoint was saved")
	command.Flags().BoolVar(&flags.allowUnsigned, "allow-unsigned", false, "extend the result to the unsigned tail, and accept a ledger without any signature")
	command.Flags().BoolVar(&flags.requireSigned, "require-signed", false, "also fail if the unsigned tail has a transaction")
	flags.selection = addRangeFlags(command, &flags.versions)
	command.Flags().BoolVar(&flags.outputJSON, "json", false, "print the result as JSON")
	return command
}

func (f auditVerifyFlags) readOptions() (audit.VerifyOptions, error) {
	options := audit.VerifyOptions{Resume: f.resume}
	var err error
	if options.Genesis, err = cmdline.ReadTrustFile(f.trustPath); err != nil {
		return options, err
	}
	if f.childPath != "" {
		if options.Child, err = cmdline.ReadGenesisFile("--child", f.childPath); err != nil {
			return options, err
		}
	}
	if f.allowUnsigned && f.requireSigned {
		return options, cmdline.NewUsageError("--allow-unsigned and --require-signed exclude each other")
	}
	if f.resume && len(f.checkpointPaths) == 0 {
		return options, cmdline.NewUsageError("--resume requires --checkpoint")
	}
	for index, path := range cmdline.ListKeptPaths(f.checkpointPaths, f.saveCheckpointPath) {
		switch content, err := cmdline.ReadAuditInput(path); {
		case err != nil:
			return options, cmdline.NewUsageError("--checkpoint: %w", err)
		case index == 0:
			options.Checkpoint = content
		default:
			options.OtherCheckpoints = append(options.OtherCheckpoints, content)
		}
	}
	return options, nil
}

func runAuditVerify(command *cobra.Command, source audit.Source, options audit.VerifyOptions, flags auditVerifyFlags) (*audit.VerifyResult, error) {
	progress := cmdline.NewProgressLine(command.ErrOrStderr())
	defer progress.ClearLine()
	options.ReportProgress = func(verifiedChunkCount, totalChunkCount int) {
		progress.PrintLine("verified %d of %d chunks (%d%%)", verifiedChunkCount, totalChunkCount, 100*verifiedChunkCount/totalChunkCount)
	}
	result, err := source.Verify(command.Context(), options)
	if err == nil {
		err = flags.checkSigned(result)
	}
	if err != nil || flags.saveCheckpointPath == "" {
		return result, err
	}
	if result.Checkpoint == nil {
		return nil, errors.New("--save-checkpoint: the ledger is consistent, but holds no signed checkpoint yet")
	}
	if err := cmdline.SaveCheckpoint(flags.saveCheckpointPath, result.Checkpoint); err != nil {
		return nil, fmt.Errorf("--save-checkpoint: %w", err)
	}
	return result, nil
}

// checkSigned refuses a ledger that anyone could have written in full. A trust.json
// authenticates restored keys, and that of --child the records that were restored.
func (f auditVerifyFlags) checkSigned(result *audit.VerifyResult) error {
	hasSignature := result.SignedVersion > 0
	switch count := result.UnsignedTransactionCount; {
	case count == 0, !hasSignature && result.Parent != nil && result.Parent.Genesis == nil && count == result.Parent.KeyCount:
		return nil
	case f.requireSigned:
		return fmt.Errorf("no signature covers %d transactions in versions %d to %d, and --require-signed is given", count, result.SignedVersion+1, result.LastVersion)
	case hasSignature || result.ChildID != "" || f.allowUnsigned:
		return nil
	default:
		return fmt.Errorf("no signature covers any of versions 1 to %d, so anyone could have written their %d transactions; --allow-unsigned checks only their consistency", result.LastVersion, count)
	}
}

// acceptedRecords describes the records that the verdict "ok" applies to.
type acceptedRecords struct {
	Version          ledger.Version `json:"accepted_version"`
	TransactionCount uint64         `json:"accepted_transaction_count"`
	StateDigest      string         `json:"state_digest"`
}

func (f auditVerifyFlags) getAcceptedRecords(result *audit.VerifyResult) acceptedRecords {
	if f.allowUnsigned || result.SignedVersion == 0 {
		return acceptedRecords{Version: result.LastVersion, TransactionCount: result.TransactionCount, StateDigest: result.StateDigest.String()}
	}
	return acceptedRecords{Version: result.SignedVersion, TransactionCount: result.TransactionCount - result.UnsignedTransactionCount, StateDigest: result.SignedStateDigest.String()}
}

func printVerifyResult(stdout io.Writer, result *audit.VerifyResult, accepted acceptedRecords) {
	fmt.Fprintf(stdout, "ok: versions %d to %d: %d transactions\n", result.FirstVersion, accepted.Version, accepted.TransactionCount)
	fmt.Fprintf(stdout, "state digest at version %d: %s\n", accepted.Version, accepted.StateDigest)
	fmt.Fprintf(stdout, "checked %d chunks, %d snapshots and %d checkpoints\n", result.ChunkCount, result.SnapshotCount, result.CheckpointCount)
	printRestores(stdout, result)
	if result.SignedVersion > 0 {
		fmt.Fprintf(stdout, "signed by a majority through version %d\n", result.SignedVersion)
	}
	if result.Membership.Version > ledger.GenesisID.Version {
		fmt.Fprintf(stdout, "voters since version %d: %v\n", result.Membership.Version, result.Membership.GetVoterIDs())
	}
	if pending := result.PendingMembership; pending != nil {
		fmt.Fprintf(stdout, "the membership record at version %d is not signed yet and does not count\n", pending.Version)
	}
	if result.HasLaterChunks {
		return
	}
	if result.UnsignedRecordCount > 0 {
		fmt.Fprintf(stdout, "unsigned tail: versions %d to %d are consistent but not authenticated\n", result.SignedVersion+1, result.LastVersion)
	}
	if result.UnsignedTransactionCount > 0 {
		fmt.Fprintf(stdout, "not verified: no signature covers the %d transactions of that tail, so anyone could have written them\n", result.UnsignedTransactionCount)
	}
	for _, location := range result.IncompleteTails {
		fmt.Fprintf(stdout, "incomplete write at the end of an open chunk: %s\n", location)
	}
	if !result.HasOpenChunk {
		fmt.Fprintln(stdout, "no open chunk: the node's later records are not in this directory")
	}
}

// copiedStateWarning concerns a ledger that release 0.1.0 restored, whose link to the parent's keys is the additive state digest.
const copiedStateWarning = "not verified: that the copied values are the parent's; compare audit replay of both ledgers at the restored version"

func listVerifyWarnings(options audit.VerifyOptions, result *audit.VerifyResult) []string {
	for _, link := range []*ledger.Parent{result.Parent, options.Child.FindLink(options.Genesis.LedgerID)} {
		if link != nil && link.Genesis == nil {
			return []string{copiedStateWarning}
		}
	}
	return nil
}

// printRestores describes the restore that created the ledger, and that of its child.
func printRestores(stdout io.Writer, result *audit.VerifyResult) {
	if parent := result.Parent; parent != nil && parent.Genesis == nil {
		fmt.Fprintf(stdout, "starts with the %d keys of ledger %s at %s, without their history; verify that ledger with --child to check the link\n", parent.KeyCount, parent.LedgerID, parent.TransactionID)
	} else if parent != nil {
		fmt.Fprintf(stdout, "continues ledger %s after %s; verify that ledger with --child to see what followed there\n", parent.LedgerID, parent.TransactionID)
		if parent.FirstVersion != 0 {
			fmt.Fprintf(stdout, "incomplete history: the restore had no records before version %d\n", parent.FirstVersion)
		}
	}
	discarded := result.Discarded
	if discarded == nil {
		return
	}
	fmt.Fprintf(stdout, "ledger %s was restored from this ledger at %s\n", result.ChildID, discarded.LastKeptID)
	if first, last := discarded.FirstSignedID, discarded.LastSignedID; discarded.SignedCount > 0 {
		fmt.Fprintf(stdout, "the restore discarded %d signed transactions, from %s through %s; audit export --from %d --to %d prints them\n",
			discarded.SignedCount, first, last, first.Version, last.Version)
	}
	if discarded.UnsignedCount > 0 {
		fmt.Fprintf(stdout, "the restore discarded %d transactions of the unsigned tail\n", discarded.UnsignedCount)
	}
}
