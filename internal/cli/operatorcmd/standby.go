package operatorcmd

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/promotion"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

func NewStandbyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "standby",
		Short: "Keep a copy of the cluster in another place, and promote it",
		Args:  cobra.NoArgs,
		RunE:  cmdline.RefuseMissingSubcommand,
	}
	command.AddCommand(newStandbyInitCommand(), newStandbyStatusCommand(), newStandbyPromoteCommand(), newStandbyCancelCommand(), newStandbyRemoveCommand(), newStandbyKeyCommand())
	return command
}

// standbyFlags reach the cluster that a standby follows.
type standbyFlags struct {
	*memberFlags
	keyPath string
}

func addStandbyFlags(command *cobra.Command) *standbyFlags {
	flags := &standbyFlags{memberFlags: &memberFlags{ClientFlags: &cmdline.ClientFlags{ConnectionFlags: cmdline.AddConnectionFlags(command)}}}
	command.Flags().StringVar(&flags.clusterDirectory, "cluster-dir", "", "`DIR` that init wrote for the cluster; it also gives the default endpoints and credentials")
	return flags
}

func (f *standbyFlags) addKeyFlag(command *cobra.Command) *standbyFlags {
	command.Flags().StringVar(&f.keyPath, "succession-key", "", "`FILE` with the succession key (default: "+provision.SuccessionKeyFileName+" in --cluster-dir)")
	return f
}

func (f *standbyFlags) getKeyPath() (string, error) {
	if f.keyPath == "" && f.clusterDirectory == "" {
		return "", cmdline.NewUsageError("give --succession-key, or a --cluster-dir with the file %s", provision.SuccessionKeyFileName)
	}
	return cmp.Or(f.keyPath, filepath.Join(f.clusterDirectory, provision.SuccessionKeyFileName)), nil
}

// loadClusterOptions also returns the ID of the ledger that --cluster-dir selects, or "".
func (f *standbyFlags) loadClusterOptions(command *cobra.Command) (options client.Options, ledgerID string, err error) {
	if ledgerID, err = f.applyClusterDirectory(command); err == nil {
		options, err = f.LoadClientOptions()
	}
	return options, ledgerID, err
}

// loadPromotionOptions leaves Cluster nil unless needsCluster is set.
func (f *standbyFlags) loadPromotionOptions(command *cobra.Command, target *promotion.Standby, needsCluster bool) (options promotion.Options, _ error) {
	options.Report = func(message string) { fmt.Fprintln(command.ErrOrStderr(), message) }
	keyPath, err := f.getKeyPath()
	if err == nil {
		options.Key, err = provision.LoadSuccessionKey(keyPath)
	}
	if err != nil || !needsCluster {
		return options, err
	}
	clientOptions, _, err := f.loadClusterOptions(command)
	if err == nil {
		options.Cluster = promotion.NewCluster(clientOptions, target.GetFollowedLedgerID())
	}
	return options, err
}

// runOnStandby returns the RunE of a command whose argument is a standby's directory.
func runOnStandby(run func(*cobra.Command, *promotion.Standby, string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		target, err := promotion.Open(arguments[0])
		if err != nil {
			return cmdline.UsageError{Err: err}
		}
		defer target.Close()
		return run(command, target, arguments[0])
	}
}

func newStandbyInitCommand() *cobra.Command {
	var options promotion.CreateOptions
	var members []string
	command := &cobra.Command{
		Use:   "init --cluster-dir DIR --output-dir DIR --member ID,PEER_ADDR,CLIENT_ADDR [--member ...]",
		Short: "Write the directories of a standby, and register it with its cluster",
		Long: `Write the directories of a standby, and register it with its running cluster.

The members are those of the cluster that a promotion starts. Start each with
"ledgerkv serve"; it copies the state from the archive or the cluster. A cluster
without a succession key gets the one of --succession-key, which is generated if
the file does not exist. Only that key can promote the standby.`,
		Example: `  ledgerkv standby init --cluster-dir cluster --output-dir standby \
    --member 1,10.1.0.1:7500,10.1.0.1:7400 --member 2,10.1.0.2:7500,10.1.0.2:7400 --member 3,10.1.0.3:7500,10.1.0.3:7400`,
		Args: cobra.NoArgs,
	}
	flags := addStandbyFlags(command).addKeyFlag(command)
	command.Flags().StringVar(&options.OutputDirectory, "output-dir", "", "`DIR` that receives the files")
	command.Flags().StringArrayVar(&members, "member", nil, "a node as `ID,PEER_ADDR,CLIENT_ADDR[,SITE]`; repeat for each node")
	command.Flags().BoolVar(&options.OmitsArchive, "without-archive", false, "do not use the cluster's archive: the nodes replay the whole ledger, and keep every chunk")
	command.Flags().BoolVar(&options.AreOtherStandbysStopped, "other-standbys-stopped", false, "confirm that each standby that has registered one of these client addresses is stopped for good")
	addCertificateFlags(command, &options.Certificates)
	for _, name := range []string{"cluster-dir", "output-dir", "member"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		for _, text := range members {
			member, err := config.ParseMember(text)
			if err != nil {
				return cmdline.NewUsageError("--member: %w", err)
			}
			options.Members = append(options.Members, member)
		}
		if options.ClusterDirectory = flags.clusterDirectory; options.ClusterDirectory == "" || options.OutputDirectory == "" {
			return cmdline.NewUsageError("--cluster-dir or --output-dir is empty")
		}
		if options.KeyPath, err = flags.getKeyPath(); err == nil {
			options.Client, _, err = flags.loadClusterOptions(command)
		}
		if err != nil {
			return err
		}
		created, err := promotion.Create(command.Context(), options)
		if err == nil {
			printCreatedStandby(command.OutOrStdout(), options, created)
		}
		return markInvalidOptions(err)
	}
	return command
}

func printCreatedStandby(stdout io.Writer, options promotion.CreateOptions, created *promotion.Created) {
	fmt.Fprintf(stdout, "Created a standby, which a promotion makes ledger %s. ", created.SuccessorID)
	if created.BaseVersion == 0 {
		fmt.Fprintln(stdout, "Its nodes replay the ledger from version 1.")
	} else {
		fmt.Fprintf(stdout, "Its nodes start from the archived snapshot of version %d.\n", created.BaseVersion)
	}
	if !created.IsOldest {
		fmt.Fprintln(stdout, "The cluster has an older standby, which is the one to promote until it is stopped for good.")
	}
	if created.HasNewKey {
		fmt.Fprintf(stdout, "The cluster's succession key is %s. Keep it secret, and where it outlasts the cluster's site.\n", cmdline.QuoteShellWord(options.KeyPath))
	}
	fmt.Fprintln(stdout, "\nCopy each node directory to its host, then start the nodes:")
	for _, member := range options.Members {
		fmt.Fprintf(stdout, "  ledgerkv serve --config %s --data-dir %s\n", cmdline.QuoteShellWord(config.GetConfigPath(options.OutputDirectory, member.ID)),
			cmdline.QuoteShellWord(filepath.Join(config.GetNodeDirectory(options.OutputDirectory, member.ID), datadir.DefaultName)))
	}
	fmt.Fprintf(stdout, "\nA promotion needs %s and the succession key. See how far the nodes have come with:\n  ledgerkv standby status %[1]s\n", cmdline.QuoteShellWord(options.OutputDirectory))
}

func newStandbyStatusCommand() *cobra.Command {
	var outputJSON bool
	command := &cobra.Command{
		Use:   "status STANDBY_DIR",
		Short: "Show how far each node of a standby has come",
		Long: `Show how far each node of a standby has come. LAG bounds the age of the oldest write
that a node lacks. The exit status is 0 if every node is ready, is registered, has no alarm and reaches
the peer ports of the others, and all have one base.`,
		Example: "  ledgerkv standby status standby",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().BoolVar(&outputJSON, "json", false, "print each node's status as JSON")
	command.RunE = runOnStandby(func(command *cobra.Command, target *promotion.Standby, _ string) (failures error) {
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NODE\tADDRESS\tROLE\tCOMMITTED\tLAG\tBASE")
		statuses, baseVersions := []*cluster.Status{}, map[ledger.Version]bool{}
		for _, result := range target.ListStatuses(command.Context()) {
			status, lag, base := result.Value, "-", "-"
			if result.Err != nil {
				failures = errors.Join(failures, result.Err)
				fmt.Fprintf(table, "%d\t%s\tunreachable\t-\t-\t-\n", result.ID, result.ClientAddress)
				continue
			}
			if statuses = append(statuses, status); !status.Ready {
				failures = errors.Join(failures, fmt.Errorf("node %d: %.1000q", result.ID, status.Detail))
			}
			for _, alarm := range status.Alarms {
				failures = errors.Join(failures, fmt.Errorf("node %d: %.1000q", result.ID, alarm))
			}
			if state := status.Standby; state != nil && !status.Committed.IsZero() {
				lag, base, baseVersions[state.BaseVersion] = fmt.Sprintf("%.1fs", state.LagSeconds), fmt.Sprint(state.BaseVersion), true
			}
			if state := status.Standby; state != nil && state.Failure != "" && !status.Ready {
				failures = errors.Join(failures, fmt.Errorf("node %d: %.1000q", result.ID, state.Failure))
			}
			if state := status.Standby; state != nil && state.IsUnregistered {
				failures = errors.Join(failures, fmt.Errorf("node %d is not registered with the cluster, whose nodes and clients would not learn of its promotion; create a new standby", result.ID))
			}
			if state := status.Standby; state != nil && len(state.UnreachablePeerIDs) > 0 {
				failures = errors.Join(failures, fmt.Errorf("node %d does not reach the peer ports of nodes %v, which it needs after a promotion; a node of release 0.3.0 opens its port once it is upgraded", result.ID, state.UnreachablePeerIDs))
			}
			fmt.Fprintf(table, "%d\t%s\t%.20s\t%s\t%s\t%s\n", result.ID, result.ClientAddress, status.Role, status.Committed, lag, base)
		}
		if len(baseVersions) > 1 {
			failures = errors.Join(failures, errors.New("the nodes have different bases; a promotion needs a majority with one, and the others then copy the whole state"))
		}
		if outputJSON {
			return errors.Join(json.NewEncoder(command.OutOrStdout()).Encode(statuses), failures)
		}
		return errors.Join(table.Flush(), failures)
	})
	return command
}

func newStandbyPromoteCommand() *cobra.Command {
	var acceptsLoss, areOtherStandbysStopped, hasNeverServed, outputJSON bool
	var newerKeyPath string
	var droppedRuleNames []string
	command := &cobra.Command{
		Use:   "promote STANDBY_DIR",
		Short: "Turn the standby into the cluster",
		Long: `Turn the standby into the cluster, under a new ledger ID. The clients follow by themselves.

By default this is a planned switch: it fences the cluster as its admin, and loses
nothing. With --accept-loss the cluster is taken for lost, and the standby keeps the
signed records that it or the archive has. Repeat the command if it is interrupted,
or once a node that was down has returned. Of several standbys, only the oldest is
promoted, unless you confirm that the older ones are stopped for good.`,
		Example: `  ledgerkv standby promote standby --cluster-dir cluster
  ledgerkv standby promote standby --succession-key succession.key --accept-loss`,
		Args: cobra.ExactArgs(1),
	}
	flags := addStandbyFlags(command).addKeyFlag(command)
	command.Flags().BoolVar(&acceptsLoss, "accept-loss", false, "promote without the cluster, and lose the writes that the standby has not received")
	command.Flags().BoolVar(&areOtherStandbysStopped, "other-standbys-stopped", false, "confirm that each older standby, and the target of an earlier planned switch, is stopped for good")
	command.Flags().StringVar(&newerKeyPath, "newer-succession-key", "", "`FILE` with a key that replaced --succession-key too late for the standby, so that the clients which have learned it follow too")
	addDropRuleFlag(command, &droppedRuleNames)
	command.Flags().BoolVar(&hasNeverServed, "confirm-never-served", false, "confirm that no earlier promotion of this standby has served, if a node is down and others have restarted since the cluster's loss")
	command.Flags().BoolVar(&outputJSON, "json", false, "print the result as JSON")
	command.RunE = runOnStandby(func(command *cobra.Command, target *promotion.Standby, directory string) error {
		if newerKeyPath != "" && !acceptsLoss {
			return cmdline.NewUsageError("--newer-succession-key needs --accept-loss; a planned switch takes the cluster's present key as --succession-key")
		}
		options, err := flags.loadPromotionOptions(command, target, !acceptsLoss)
		if err == nil && newerKeyPath != "" {
			options.NewerKey, err = provision.LoadSuccessionKey(newerKeyPath)
		}
		if err != nil {
			return err
		}
		options.DroppedRuleNames = droppedRuleNames
		options.AreOtherStandbysStopped, options.HasNeverServed = areOtherStandbysStopped, hasNeverServed
		result, err := target.Promote(command.Context(), options)
		if err != nil {
			return err
		} else if outputJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		}
		printPromotion(command.OutOrStdout(), directory, result)
		return nil
	})
	return command
}

func printPromotion(stdout io.Writer, directory string, result *promotion.Result) {
	fmt.Fprintf(stdout, "Ledger %s serves. It keeps ledger %s through %s of %s: %d keys.\n",
		result.LedgerID, result.PredecessorID, result.LastKeptID, result.LastKeptTime.Format(time.RFC3339Nano), result.KeyCount)
	switch {
	case result.PauseSeconds > 0:
		fmt.Fprintf(stdout, "Nothing is lost. The cluster was fenced for %.1f s before its successor served.\n", result.PauseSeconds)
	case result.IsPlanned:
		fmt.Fprintln(stdout, "Nothing is lost.")
	default:
		fmt.Fprintf(stdout, "Every later transaction is lost, and its ID is now invalid. The standby had seen %d of them, without a signature, through %s.\n", result.UnsignedCount, result.LastSeenID)
		fmt.Fprintf(stdout, "If the old nodes return, they stop serving, and `ledgerkv audit export --from %d` on their ledger lists those transactions.\n", result.LastKeptID.Version+1)
		fmt.Fprintf(stdout, "A client that chooses its own client_id must now send first_ledger, or have %s in that ID.\n", ledger.GetClientTag(result.LedgerID))
	}
	printLaterChanges(stdout, result.LaterPrincipals, result.LaterSettings)
	for _, warning := range result.Warnings {
		fmt.Fprintf(stdout, "Warning: %s\n", warning)
	}
	if len(result.PendingIDs) > 0 {
		fmt.Fprintf(stdout, "Nodes %v have not received the promotion. Start them, and repeat this command.\n", result.PendingIDs)
	}
	fmt.Fprintf(stdout, "%s is now the cluster's directory. Auditors need its %s.\n", cmdline.QuoteShellWord(directory), config.TrustFileName)
}

func newStandbyCancelCommand() *cobra.Command {
	var skipsCluster bool
	command := &cobra.Command{
		Use:     "cancel STANDBY_DIR",
		Short:   "End an interrupted promotion, and lift its fence",
		Long:    "End a promotion that was interrupted before its decision. The cluster serves again, and the standby's nodes follow again. Repeat the command once a node that was down has returned.",
		Example: "  ledgerkv standby cancel standby --cluster-dir cluster",
		Args:    cobra.ExactArgs(1),
	}
	flags := addStandbyFlags(command).addKeyFlag(command)
	command.Flags().BoolVar(&skipsCluster, "without-cluster", false, "only let the standby's nodes follow again, as after an interrupted --accept-loss")
	command.RunE = runOnStandby(func(command *cobra.Command, target *promotion.Standby, _ string) error {
		options, err := flags.loadPromotionOptions(command, target, !skipsCluster)
		if err == nil {
			err = target.Cancel(command.Context(), options)
		}
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), "No promotion is in progress.")
		}
		return err
	})
	return command
}

func newStandbyRemoveCommand() *cobra.Command {
	var isStoppedForGood bool
	command := &cobra.Command{
		Use:     "remove STANDBY_DIR --stopped-for-good",
		Short:   "Make the cluster forget a standby that is gone for good",
		Long:    "Remove the standby's addresses from the cluster, revoke its principal, and lift its fence. Stop its nodes for good first: one that is only cut off can still be promoted, and would serve beside the cluster or its successor.",
		Example: "  ledgerkv standby remove standby --cluster-dir cluster --stopped-for-good",
		Args:    cobra.ExactArgs(1),
	}
	flags := addStandbyFlags(command)
	command.Flags().BoolVar(&isStoppedForGood, "stopped-for-good", false, "confirm that no node of this standby runs, or will run again")
	command.RunE = runOnStandby(func(command *cobra.Command, target *promotion.Standby, _ string) error {
		if !isStoppedForGood {
			return cmdline.NewUsageError("a standby that is only cut off could still be promoted after its removal; make sure that its nodes never run again, and give --stopped-for-good")
		}
		options, _, err := flags.loadClusterOptions(command)
		if err == nil {
			err = target.Remove(command.Context(), options)
		}
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), "The cluster no longer has this standby.")
		}
		return err
	})
	return command
}

func newStandbyKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-key --cluster-dir DIR",
		Short: "Name the key that may appoint the cluster's successor",
		Long: `Name the key that may appoint the cluster's successor, by a promotion or a restore. The file is
generated if it does not exist. The key replaces any earlier one, and each client learns it with its next request.`,
		Example: "  ledgerkv standby set-key --cluster-dir cluster --succession-key /media/token/succession.key",
		Args:    cobra.NoArgs,
	}
	flags := addStandbyFlags(command).addKeyFlag(command)
	cobra.CheckErr(command.MarkFlagRequired("cluster-dir"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		options, ledgerID, err := flags.loadClusterOptions(command)
		keyPath, pathErr := flags.getKeyPath()
		if err = cmp.Or(err, pathErr); err != nil {
			return err
		}
		key, err := provision.LoadOrCreateSuccessionKey(keyPath)
		if err != nil {
			return err
		}
		target := promotion.NewCluster(options, ledgerID)
		defer target.Close()
		state, err := target.ChangeSettings(command.Context(), succession.SettingsChange{PublicKey: succession.GetPublicKey(key)})
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "The succession key is %s, in %s. Keep it secret, and where it outlasts the cluster's site.\n", state.PublicKey, cmdline.QuoteShellWord(keyPath))
		}
		return err
	}
	return command
}
