package operatorcmd

import (
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/admin/recovery"
	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/storage/datadir"
)

func NewRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover DATA_DIR... --trust FILE --output-dir DIR --member ID,PEER_ADDR,CLIENT_ADDR [--member ...]",
		Short: "Create a cluster from the survivors of one that lost its majority permanently",
		Long: `Create a cluster from the survivors of one that lost its majority permanently.

Stop the survivors, and name each one's data directory or a copy of it; they are
only read. The most up-to-date log is kept through its last entry. A write that
reached only the lost nodes is lost, so use --dry-run first. DIR receives what
restore writes, and the old ledger through the last kept record.

Each record need be intact in only one directory, or in --history.`,
		Example: `  ledgerkv recover node-2/data node-5/data --trust old/trust.json --output-dir cluster --dry-run`,
		Args:    cobra.MinimumNArgs(1),
	}
	flags := addNewLedgerFlags(command)
	acceptLoss := command.Flags().Bool("accept-loss", false, "keep the records before damage that hides later ones")
	acceptUnmarkedLog := command.Flags().Bool("accept-unmarked-log", false, "take the log of a release before 0.2.0 for whole, although nothing marks its end")
	includeUnsigned := command.Flags().Bool("include-unsigned", false, "also keep the last records of --history or --archive, which no checkpoint covers and no survivor has")
	acceptEmptyArchive := command.Flags().Bool("accept-empty-archive", false, "confirm that an empty --archive is new, and not unmounted")
	preferredDirectory := command.Flags().String("prefer", "", "the `DATA_DIR` whose log is kept if the survivors' logs conflict")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		options := recovery.Options{
			Directories: arguments, AcceptLoss: *acceptLoss, AcceptUnmarkedLog: *acceptUnmarkedLog, IncludeUnsigned: *includeUnsigned,
			AcceptEmptyArchive: *acceptEmptyArchive, PreferredDirectory: *preferredDirectory,
		}
		if options.Target, options.Genesis, err = flags.parseTarget(command); err != nil {
			return err
		}
		result, err := recovery.Run(command.Context(), options)
		if err != nil {
			return markInvalidOptions(err)
		}
		if flags.outputJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		}
		printRecoverResult(command.OutOrStdout(), options.Target, result)
		return nil
	}
	return command
}

func printRecoverResult(stdout io.Writer, target restore.Target, result *recovery.Result) {
	isSourceReplaced := !slices.ContainsFunc(result.Survivors, func(survivor *recovery.Survivor) bool {
		return survivor.NodeID == result.SourceID && survivor.Conflict == nil
	})
	for _, survivor := range result.Survivors {
		fmt.Fprintf(stdout, "Node %d in %s: committed through %s, log through %s.\n", survivor.NodeID, cmdline.QuoteShellWord(survivor.Directory), survivor.CommittedID, survivor.LastID)
		if survivor.Damage != "" {
			fmt.Fprintf(stdout, "  It counts as missing: %s.\n", survivor.Damage)
		}
		if survivor.Conflict != nil && isSourceReplaced {
			fmt.Fprintf(stdout, "  Its records from %s on are not kept: --history or --archive has other records in their place.\n", survivor.Conflict)
		} else if survivor.Conflict != nil {
			fmt.Fprintf(stdout, "  Its records from %s on are not kept: the log of node %d has other entries in their place.\n", survivor.Conflict, result.SourceID)
		}
	}
	printKeptState(stdout, result.NewLedger)
	fmt.Fprintf(stdout, "The records were replayed from %s.\n", result.Base)
	lastID := result.Parent.TransactionID
	if !slices.ContainsFunc(result.Survivors, func(survivor *recovery.Survivor) bool { return !lastID.IsAfter(survivor.LastID) }) {
		fmt.Fprintln(stdout, "The last records are from --history or --archive; no survivor has them.")
	} else if lastID.IsAfter(result.CommittedID) {
		fmt.Fprintf(stdout, "Versions %d to %d are only in the write-ahead log of node %d. They may have been acknowledged, so they are kept.\n",
			result.CommittedID.Version+1, lastID.Version, result.SourceID)
	}
	if result.MayLoseWrites {
		fmt.Fprintf(stdout, "May be lost: the conflicting records, if any, and later writes and revocations that reached only the missing nodes %v.\n", result.MissingIDs)
	} else {
		fmt.Fprintln(stdout, "Every majority includes one of these nodes: if their directories are current, no acknowledged write is lost.")
	}
	if !target.DryRun {
		fmt.Fprintf(stdout, "Keep %s for the auditors: it is the old ledger through that record.\n",
			cmdline.QuoteShellWord(filepath.Join(target.OutputDirectory, recovery.ParentDirectoryName, datadir.LedgerDirectoryName)))
	}
	printNewLedger(stdout, target, result.NewLedger)
}
