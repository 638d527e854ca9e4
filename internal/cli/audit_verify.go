package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/ledger"
)

const (
	auditProgressInterval = 200 * time.Millisecond
	clearTerminalLine     = "\r\x1b[K"
)

type auditVerifyFlags struct {
	trustPath          string
	childPath          string
	checkpointPath     string
	saveCheckpointPath string
	resume             bool
	allowUnsigned      bool
	requireSigned      bool
	outputJSON         bool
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
			options, err := flags.readOptions()
			if err != nil {
				return err
			}
			stdout := command.OutOrStdout()
			var result *audit.VerifyResult
			source, err := archived.openSource(command.Context(), arguments, options.Genesis)
			if err == nil {
				result, err = runAuditVerify(command, source, options, flags)
			}
			switch err = explainAuditError(err); {
			case err != nil && flags.outputJSON:
				return printAuditFailureJSON(stdout, err)
			case err != nil:
				return err
			case flags.outputJSON:
				return json.NewEncoder(stdout).Encode(struct {
					OK bool `json:"ok"`
					*audit.VerifyResult
					StateDigest string `json:"state_digest"`
				}{true, result, result.StateDigest.String()})
			}
			printVerifyResult(stdout, result)
			return nil
		},
	}
	archived = addArchiveFlags(command)
	command.Args = archived.checkSingleSource
	command.Flags().StringVar(&flags.trustPath, "trust", "", "the cluster's trust.json `file`")
	command.Flags().StringVar(&flags.checkpointPath, "checkpoint", "", "`file` with a kept signed checkpoint that the ledger must match (default: an existing --save-checkpoint)")
	command.Flags().StringVar(&flags.saveCheckpointPath, "save-checkpoint", "", "write the newest signed checkpoint to this `file` after success")
	command.Flags().StringVar(&flags.childPath, "child", "", "trust.json `file` of a ledger that was restored from this one; checks the link")
	command.Flags().BoolVar(&flags.resume, "resume", false, "skip the chunks that were verified when --checkpoint was saved")
	command.Flags().BoolVar(&flags.allowUnsigned, "allow-unsigned", false, "accept a ledger that has transactions, but no signature at all")
	command.Flags().BoolVar(&flags.requireSigned, "require-signed", false, "also fail if the unsigned tail has a transaction")
	command.Flags().BoolVar(&flags.outputJSON, "json", false, "print the result as JSON")
	return command
}

func (f auditVerifyFlags) readOptions() (audit.VerifyOptions, error) {
	options := audit.VerifyOptions{Resume: f.resume}
	var err error
	if options.Genesis, err = readTrustFile(f.trustPath); err != nil {
		return options, err
	}
	if f.childPath != "" {
		if options.Child, err = readGenesisFile("--child", f.childPath); err != nil {
			return options, err
		}
	}
	if f.allowUnsigned && f.requireSigned {
		return options, newUsageError("--allow-unsigned and --require-signed exclude each other")
	}
	if f.resume && f.checkpointPath == "" {
		return options, newUsageError("--resume requires --checkpoint")
	}
	if keptPath := selectKeptPath(f.checkpointPath, f.saveCheckpointPath); keptPath != "" {
		if options.Checkpoint, err = readAuditInput(keptPath); err != nil {
			return options, newUsageError("--checkpoint: %w", err)
		}
	}
	return options, nil
}

// selectKeptPath returns the file with the checkpoint that the ledger must extend, or "".
// The default is the file that would be replaced: it may be the only evidence of a rewritten ledger.
func selectKeptPath(checkpointPath, savePath string) string {
	if info, err := os.Stat(savePath); checkpointPath == "" && err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		return savePath
	}
	return checkpointPath
}

func runAuditVerify(command *cobra.Command, source audit.Source, options audit.VerifyOptions, flags auditVerifyFlags) (*audit.VerifyResult, error) {
	if stderr := command.ErrOrStderr(); isCharacterDevice(stderr) {
		throttle := rate.Sometimes{Interval: auditProgressInterval}
		options.ReportProgress = func(verifiedChunkCount, totalChunkCount int) {
			throttle.Do(func() {
				fmt.Fprintf(stderr, "%sverified %d of %d chunks (%d%%)", clearTerminalLine, verifiedChunkCount, totalChunkCount, 100*verifiedChunkCount/totalChunkCount)
			})
		}
		defer fmt.Fprint(stderr, clearTerminalLine)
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
	if err := saveCheckpoint(flags.saveCheckpointPath, result.Checkpoint); err != nil {
		return nil, fmt.Errorf("--save-checkpoint: %w", err)
	}
	return result, nil
}

// checkSigned refuses a ledger that anyone could have written in full. A trust.json
// authenticates restored keys, and that of --child the records that were restored.
func (f auditVerifyFlags) checkSigned(result *audit.VerifyResult) error {
	hasSignature := result.SignedVersion > 0
	switch count := result.UnsignedTransactionCount; {
	case count == 0, !hasSignature && result.Parent != nil && count == result.Parent.KeyCount:
		return nil
	case f.requireSigned:
		return fmt.Errorf("no signature covers %d transactions in versions %d to %d, and --require-signed is given", count, result.SignedVersion+1, result.LastVersion)
	case hasSignature || result.ChildID != "" || f.allowUnsigned:
		return nil
	default:
		return fmt.Errorf("no signature covers any of versions 1 to %d, so anyone could have written their %d transactions; --allow-unsigned checks only their consistency", result.LastVersion, count)
	}
}

func printVerifyResult(stdout io.Writer, result *audit.VerifyResult) {
	fmt.Fprintf(stdout, "ok: versions %d to %d in %d chunks: %d transactions, %d snapshots, %d checkpoints\n",
		result.FirstVersion, result.LastVersion, result.ChunkCount, result.TransactionCount, result.SnapshotCount, result.CheckpointCount)
	fmt.Fprintf(stdout, "state digest at %s: %s\n", result.LastID, result.StateDigest)
	if parent := result.Parent; parent != nil {
		fmt.Fprintf(stdout, "starts with the %d keys of ledger %s at %s; verify that ledger with --child to check the link\n", parent.KeyCount, parent.LedgerID, parent.TransactionID)
	}
	if result.ChildID != "" {
		fmt.Fprintf(stdout, "ledger %s was restored from this ledger\n", result.ChildID)
	}
	if result.SignedVersion > 0 {
		fmt.Fprintf(stdout, "signed by a majority through version %d\n", result.SignedVersion)
	}
	if result.Membership.Version > ledger.GenesisID.Version {
		fmt.Fprintf(stdout, "voters since version %d: %v\n", result.Membership.Version, result.Membership.GetVoterIDs())
	}
	if pending := result.PendingMembership; pending != nil {
		fmt.Fprintf(stdout, "the membership record at version %d is not signed yet and does not count\n", pending.Version)
	}
	if result.UnsignedRecordCount > 0 {
		fmt.Fprintf(stdout, "unsigned tail: versions %d to %d are consistent but not authenticated\n", result.SignedVersion+1, result.LastVersion)
	}
	if result.UnsignedTransactionCount > 0 {
		fmt.Fprintf(stdout, "no signature covers the last %d of the %d transactions: anyone could have written them\n", result.UnsignedTransactionCount, result.TransactionCount)
	}
	for _, location := range result.IncompleteTails {
		fmt.Fprintf(stdout, "incomplete write at the end of an open chunk: %s\n", location)
	}
	if !result.HasOpenChunk {
		fmt.Fprintln(stdout, "no open chunk: the node's later records are not in this directory")
	}
}
