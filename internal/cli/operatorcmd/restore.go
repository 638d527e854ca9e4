package operatorcmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/replication/continuation"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

// newLedgerFlags are the flags that restore and recover share.
type newLedgerFlags struct {
	droppedRuleNames []string
	initFlags
	trustPath              string
	dryRun                 bool
	keepClientIDs          bool
	outputJSON             bool
	skipHistory            bool
	acceptUnsignedState    bool
	acceptMissingHistory   bool
	acceptUncheckedHistory bool
	ignoreSuccessor        bool
	checkpointPath         string
	successionKeyPath      string
	historyLocations       []string
	credentialsPath        *string
}

func addNewLedgerFlags(command *cobra.Command) *newLedgerFlags {
	f := &newLedgerFlags{}
	f.addFlags(command)
	for _, name := range []string{"name", "chunk-size", "snapshot-interval"} {
		flag := command.Flags().Lookup(name)
		flag.Usage, flag.DefValue = flag.Usage+" (default: the old cluster's)", map[string]string{"uint64": "0"}[flag.Value.Type()]
	}
	command.Flags().StringVar(&f.trustPath, "trust", "", "the old cluster's trust.json `file`")
	command.Flags().BoolVar(&f.dryRun, "dry-run", false, "build and check the state, say what would be kept, and leave no file")
	command.Flags().BoolVar(&f.keepClientIDs, "keep-client-ids", false,
		"let clients continue under their old client IDs; a resent request whose outcome is lost then executes, even if it was refused")
	command.Flags().StringArrayVar(&f.historyLocations, "history", nil, "backup or archive `location` with earlier records that the source lacks; may be repeated")
	command.Flags().BoolVar(&f.skipHistory, "skip-history", false, "keep only the last chunk of the old records; the new cluster can never serve the earlier ones")
	command.MarkFlagsMutuallyExclusive("history", "skip-history")
	command.Flags().BoolVar(&f.acceptMissingHistory, "accept-missing-history", false, "if a chunk that the state does not need is lost, give up that chunk and all earlier records")
	command.MarkFlagsMutuallyExclusive("accept-missing-history", "skip-history")
	command.Flags().BoolVar(&f.acceptUncheckedHistory, "accept-unchecked-history", false,
		"if the archive that the new cluster shares is the only source, read only its newest 256 chunks; damage in an older one then shows only in the new cluster")
	command.MarkFlagsMutuallyExclusive("accept-unchecked-history", "skip-history")
	command.Flags().StringVar(&f.checkpointPath, "checkpoint", "", "kept checkpoint or receipt `file` that the source must contain")
	command.Flags().BoolVar(&f.acceptUnsignedState, "accept-unsigned-state", false,
		"use a snapshot or a store that no majority signed, instead of replaying the records; whoever could write to it may have changed it")
	command.Flags().StringVar(&f.successionKeyPath, "succession-key", "", "`FILE` with the old cluster's succession key, so that its clients follow; it needs the old --ca-cert and --ca-key")
	command.Flags().BoolVar(&f.ignoreSuccessor, "ignore-successor", false, "continue this ledger although a standby of it was promoted, and lose that successor's writes and revocations")
	addDropRuleFlag(command, &f.droppedRuleNames)
	f.credentialsPath = cmdline.AddStorageCredentialsFlag(command)
	command.Flags().BoolVar(&f.outputJSON, "json", false, "print the result as JSON")
	cobra.CheckErr(command.MarkFlagRequired("output-dir"))
	return f
}

func addDropRuleFlag(command *cobra.Command, names *[]string) {
	command.Flags().StringSliceVar(names, "drop-rule", nil, "`NAME` of a rule to end, if the kept and the discarded records have more rules than a ledger holds (repeatable)")
}

func (f *newLedgerFlags) parseTarget(command *cobra.Command) (target restore.Target, genesis *ledger.Genesis, err error) {
	target = restore.Target{OutputDirectory: f.outputDirectory, DryRun: f.dryRun, KeepClientIDs: f.keepClientIDs, SkipHistory: f.skipHistory, CredentialsFile: *f.credentialsPath}
	target.AcceptUnsignedState, target.AcceptMissingHistory, target.IgnoreSuccessor = f.acceptUnsignedState, f.acceptMissingHistory, f.ignoreSuccessor
	target.DroppedRuleNames, target.AcceptUncheckedHistory = f.droppedRuleNames, f.acceptUncheckedHistory
	if target.Cluster, err = f.parseClusterOptions(); err != nil {
		return target, nil, err
	}
	if len(f.members) == 0 && !f.dryRun {
		return target, nil, cmdline.NewUsageError("--member is required, unless --dry-run is given")
	}
	if !command.Flags().Changed("chunk-size") {
		target.Cluster.ChunkSizeBytes = 0
	}
	if !command.Flags().Changed("snapshot-interval") {
		target.Cluster.SnapshotInterval = 0
	}
	if f.checkpointPath != "" {
		if target.Checkpoint, err = cmdline.ReadAuditInput(f.checkpointPath); err != nil {
			return target, nil, cmdline.NewUsageError("--checkpoint: %w", err)
		}
	}
	if f.successionKeyPath != "" {
		if !f.insecure && target.Cluster.Certificates.AuthorityPath == "" {
			return target, nil, cmdline.NewUsageError("--succession-key needs the old cluster's --ca-cert and --ca-key, since its clients trust no other CA")
		}
		if target.SuccessionKey, err = provision.LoadSuccessionKey(f.successionKeyPath); err != nil {
			return target, nil, cmdline.NewUsageError("--succession-key: %w", err)
		}
	}
	for _, location := range f.historyLocations {
		bucket, err := openLocation(location, *f.credentialsPath)
		if err != nil {
			return target, nil, err
		}
		if err := ResolveArchiveLocation(&location); err != nil {
			return target, nil, err
		}
		target.HistoryBuckets, target.HistoryLocations = append(target.HistoryBuckets, bucket), append(target.HistoryLocations, location)
	}
	if certificates := &target.Cluster.Certificates; certificates.ClientAuthorities == nil && !f.insecure {
		if certificates.ClientAuthorities, err = provision.FindClientAuthorities(f.trustPath); err != nil {
			return target, nil, fmt.Errorf("%w, or give --client-ca", err)
		}
	}
	genesis, err = cmdline.ReadTrustFile(f.trustPath)
	return target, genesis, err
}

func markInvalidOptions(err error) error {
	if errors.Is(err, provision.ErrInvalidOptions) {
		return cmdline.UsageError{Err: err}
	}
	return err
}

func printKeptState(stdout io.Writer, created *restore.NewLedger) {
	parent := created.Parent
	fmt.Fprintf(stdout, "Keeps ledger %s through %s of %s: %d keys.\n", parent.LedgerID, parent.TransactionID, created.ParentTime.Format(time.RFC3339Nano), parent.KeyCount)
}

func describePrincipalChange(change continuation.PrincipalChange) string {
	switch {
	case change.IsRevoked:
		return "it stays revoked"
	case change.NeedsCredential:
		return "its removed credentials stay invalid, and it has no other, so issue a new one with ledgerkv principal rotate"
	case change.IsReduced:
		return "what it lost stays removed, and what it gained is not kept"
	}
	return "what it gained is not kept"
}

func printLaterChanges(stdout io.Writer, principals []continuation.PrincipalChange, settings []continuation.SettingChange) {
	for _, change := range principals {
		fmt.Fprintf(stdout, "Principal %q was changed later, by %s: %s.\n", change.Name, change.TransactionID, describePrincipalChange(change))
		if limit := change.RateLimit; limit != (access.RateLimit{}) {
			fmt.Fprintf(stdout, "Principal %q keeps its lowest rate limit: requests_per_second=%d bytes_per_second=%d, where 0 is no bound.\n", change.Name, limit.RequestsPerSecond, limit.BytesPerSecond)
		}
	}
	for _, change := range settings {
		fmt.Fprintln(stdout, change.Description)
	}
}

func printNewLedger(stdout io.Writer, target restore.Target, created *restore.NewLedger) {
	for _, warning := range created.Warnings {
		fmt.Fprintf(stdout, "Warning: %s\n", warning)
	}
	printLaterChanges(stdout, created.LaterPrincipals, created.LaterSettings)
	if first := created.Parent.FirstVersion; first != 0 {
		fmt.Fprintf(stdout, "History, earlier values and receipts start at version %d; requests for older ones get history_unavailable.\n", first)
	}
	if shared := created.Parent.SharedVersion; shared != 0 {
		fmt.Fprintf(stdout, "The new cluster reads the records through version %d from the part %s of its archive; never delete that part.\n", shared, created.Parent.LedgerID)
	}
	if created.ClientTag != "" {
		fmt.Fprintf(stdout, "Every client_id must now contain %s, or its new requests get ledger_restored. The Go client and the commands add it to the IDs that they generate.\n", created.ClientTag)
	}
	if target.DryRun {
		fmt.Fprintln(stdout, "\nThis was a dry run; no cluster was created.")
		return
	}
	fmt.Fprintf(stdout, "\nCreated ledger %s. Auditors need %s.\n", created.LedgerID, cmdline.QuoteShellWord(config.GetTrustPath(target.OutputDirectory)))
	fmt.Fprintln(stdout, "Stop every old node permanently: none can join this cluster, but a majority of them would still serve clients.")
	if created.Statement != "" {
		fmt.Fprintf(stdout, "The old clients follow once one of their addresses leads to a new node, or to an old one that has received this statement:\n  %s\n", created.Statement)
	} else if !target.Cluster.Insecure {
		fmt.Fprintf(stdout, "The old principals keep their credentials; give their clients the new ca.crt and ledger_id. The new admin is %s.\n", created.AdminName)
	}
	if target.Cluster.Certificates.ClientAuthorities != nil {
		fmt.Fprintf(stdout, "The nodes also accept the client certificates of the CAs in their %s.\n", pki.ClientAuthorityFileName)
	}
	fmt.Fprintln(stdout)
	printStartCommands(stdout, target.OutputDirectory, target.Cluster)
}

func NewRestoreCommand() *cobra.Command {
	var options restore.Options
	command := &cobra.Command{
		Use:   "restore LOCATION --trust FILE --output-dir DIR --member ID,PEER_ADDR,CLIENT_ADDR [--member ...]",
		Short: "Create a cluster from a backup or an archive",
		Long: `Create a cluster with the state of a backup or an archive at one version.

It is init with data: DIR receives new keys, a new ledger ID and a filled data
directory for each node. The new ledger continues the old one's records.
LOCATION is authenticated against the old trust.json, and is only read.`,
		Example: `  ledgerkv restore /mnt/backups --trust old/trust.json --output-dir cluster --dry-run
  ledgerkv restore /mnt/backups --trust old/trust.json --output-dir cluster --to 1052 \
    --member 1,10.0.1.1:7500,10.0.1.1:7400 --member 2,10.0.1.2:7500,10.0.1.2:7400 --member 3,10.0.1.3:7500,10.0.1.3:7400`,
		Args: cobra.ExactArgs(1),
	}
	flags := addNewLedgerFlags(command)
	cmdline.AddVersionFlag(command, &options.Version, "to", "last `version` to keep (default: the newest signed one)")
	command.Flags().BoolVar(&options.IncludeUnsigned, "include-unsigned", false, "also keep the last records, which no checkpoint in LOCATION covers")
	command.Flags().BoolVar(&options.ForgetParent, "forget-parent", false, "accept a ledger that release 0.1.0 restored and that has no snapshot; its parent's transaction IDs become invalid")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if command.Flags().Changed("to") && options.Version == 0 {
			return cmdline.NewUsageError("--to is 0, expected at least 1")
		}
		if options.Target, options.Genesis, err = flags.parseTarget(command); err != nil {
			return err
		}
		if options.Bucket, err = openLocation(arguments[0], *flags.credentialsPath); err != nil {
			return err
		}
		options.Location = arguments[0]
		if err := ResolveArchiveLocation(&options.Location); err != nil {
			return err
		}
		result, err := restore.Run(command.Context(), options)
		if err != nil {
			return markInvalidOptions(err)
		}
		if flags.outputJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		}
		printRestoreResult(command.OutOrStdout(), options, result)
		return nil
	}
	return command
}

func printRestoreResult(stdout io.Writer, options restore.Options, result *restore.Result) {
	printKeptState(stdout, result.NewLedger)
	fmt.Fprintf(stdout, "The source ends at version %d, and is signed through version %d. %d later transactions in it are not kept.\n",
		result.LastVersion, result.SignedVersion, result.DiscardedCount)
	if options.Version == 0 && result.DiscardedCount > 0 {
		fmt.Fprintln(stdout, "They are unsigned; --include-unsigned keeps them.")
	}
	fmt.Fprintln(stdout, "Writes and revocations after the end of the source are lost.")
	printNewLedger(stdout, options.Target, result.NewLedger)
}
