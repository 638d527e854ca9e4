package operatorcmd

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

const memberPollInterval = 200 * time.Millisecond

func NewMemberCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "member COMMAND",
		Short: "List, add, remove and replace nodes, and move leadership",
		Long: `Change the nodes of a running cluster. The other nodes need no restart and no
new configuration, and trust.json stays valid. A change that would lose the
majority, counting the members that are down, is refused.`,
		Args: cobra.NoArgs,
		RunE: cmdline.RefuseMissingSubcommand,
	}
	command.AddCommand(newMemberListCommand(), newMemberAddCommand(), newMemberReplaceCommand(), newMemberRemoveCommand(), newTransferLeaderCommand())
	return command
}

// memberFlags are the flags of every member and upgrade command.
type memberFlags struct {
	*cmdline.ClientFlags
	clusterDirectory string
}

func addMemberFlags(command *cobra.Command) *memberFlags {
	flags := &memberFlags{ClientFlags: cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)}
	command.Flags().StringVar(&flags.clusterDirectory, "cluster-dir", "", "`DIR` that init wrote; it also gives the default endpoints and credentials")
	return flags
}

// runMemberCommand prints the list that run returns.
func (f *memberFlags) runMemberCommand(command *cobra.Command, run func(*client.Client) (client.MemberList, error)) error {
	return f.runOnCluster(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
		list, err := run(connection)
		if err != nil {
			return err
		}
		printMembers(printer, list)
		if f.clusterDirectory == "" {
			return nil
		}
		return provision.RecordMembers(command.Context(), f.clusterDirectory, list)
	})
}

// runOnCluster first checks that the endpoints serve the ledger of --cluster-dir, if that is set.
func (f *memberFlags) runOnCluster(command *cobra.Command, run func(*client.Client, *cmdline.ResultPrinter) error) error {
	ledgerID, err := f.applyClusterDirectory(command)
	if err != nil {
		return err
	}
	return f.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
		if ledgerID != "" {
			if list, err := connection.ListMembers(command.Context()); err != nil {
				return err
			} else if err := f.checkLedgerID(ledgerID, list.LedgerID); err != nil {
				return err
			}
		}
		return run(connection, printer)
	})
}

// checkLedgerID accepts any actualID if expectedID is empty.
func (f *memberFlags) checkLedgerID(expectedID, actualID string) error {
	if expectedID == "" || actualID == expectedID {
		return nil
	}
	return fmt.Errorf("the endpoints serve ledger %.64q, but %s belongs to ledger %q; check --endpoints, --credentials and their LEDGERKV_ variables",
		actualID, f.clusterDirectory, expectedID)
}

// applyClusterDirectory returns the ID of the ledger that --cluster-dir selects, or "".
func (f *memberFlags) applyClusterDirectory(command *cobra.Command) (ledgerID string, err error) {
	if f.clusterDirectory == "" {
		return "", nil
	}
	genesis, err := config.LoadGenesis(f.clusterDirectory)
	if err != nil {
		return "", cmdline.NewUsageError("--cluster-dir: %w", err)
	}
	return genesis.LedgerID, f.applyConnectionDefaults(command)
}

func (f *memberFlags) applyConnectionDefaults(command *cobra.Command) error {
	if _, err := os.Stat(provision.GetAdminDirectory(f.clusterDirectory)); err == nil {
		if f.Directory == "" {
			f.Directory = provision.GetAdminDirectory(f.clusterDirectory)
		}
		return nil
	}
	if command.Flags().Changed("endpoints") || os.Getenv(cmdline.EndpointsVariable) != "" {
		return nil
	}
	nodes, err := provision.LoadNodes(f.clusterDirectory)
	*f.Endpoints = nil
	for _, node := range nodes {
		if own, _ := node.GetMember(node.NodeID); node.Insecure && !node.IsRemoved {
			*f.Endpoints = append(*f.Endpoints, "http://"+own.ClientAddress)
		}
	}
	if err == nil && len(*f.Endpoints) == 0 && f.Directory == "" {
		return cmdline.NewUsageError("--cluster-dir names no endpoint; give --endpoints or --credentials")
	}
	return err
}

func printMembers(printer *cmdline.ResultPrinter, list client.MemberList) {
	if printer.JSON {
		printer.PrintJSON(list)
		return
	}
	rows := [][]string{{"NODE", "ROLE", "PEER", "CLIENT", "HOLDS FROM", "NOTE"}}
	for _, member := range list.Members {
		role, note := "voter", ""
		switch {
		case member.IsLearner && member.ReplacedID != 0:
			role, note = "learner", fmt.Sprintf("replaces node %d once it has caught up", member.ReplacedID)
		case member.IsLearner:
			role, note = "learner", "becomes a voter once it has caught up"
		case member.ReplacedID != 0:
			note = fmt.Sprintf("replaces node %d, which leaves once its chunks have other copies and a majority is up without it", member.ReplacedID)
		}
		if member.ID == list.LeaderID {
			role = "leader"
		}
		heldFrom := "-"
		if first, isDeclared := list.FirstHeldVersions[member.ID]; isDeclared {
			heldFrom = fmt.Sprint(first)
		}
		rows = append(rows, []string{cmdline.FormatNodeID(member.ID), role, member.PeerAddress, member.ClientAddress, heldFrom, note})
	}
	printer.PrintAlignedRows(rows)
}

func parseNodeIDArgument(text string) (ledger.NodeID, error) {
	id, err := ledger.ParseNodeID(text)
	if err != nil {
		return 0, cmdline.UsageError{Err: err}
	}
	return id, nil
}

func newMemberListCommand() *cobra.Command {
	var waitTimeout time.Duration
	command := &cobra.Command{
		Use:     "list",
		Short:   "Print the voters and learners",
		Example: "  ledgerkv member list --cluster-dir cluster --wait 1h",
		Args:    cobra.NoArgs,
	}
	flags := addMemberFlags(command)
	command.Flags().DurationVar(&waitTimeout, "wait", 0, "first wait this long at most for every promotion and replacement")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runMemberCommand(command, func(connection *client.Client) (client.MemberList, error) {
			if waitTimeout <= 0 {
				return connection.ListMembers(command.Context())
			}
			return waitForMembers(command.Context(), connection, waitTimeout)
		})
	}
	return command
}

func waitForMembers(ctx context.Context, connection *client.Client, timeout time.Duration) (client.MemberList, error) {
	for deadline := time.Now().Add(timeout); ; {
		list, err := connection.ListMembers(ctx)
		if err != nil || !list.IsChanging {
			return list, err
		}
		if time.Now().After(deadline) || !timing.SleepContext(ctx, memberPollInterval) {
			return list, fmt.Errorf("the members are still changing after --wait %v; `ledgerkv status` shows whether each learner is up and how far it lags, and an alarm says why a replaced node must stay", timeout)
		}
	}
}

func newMemberRemoveCommand() *cobra.Command {
	var isDiskLost bool
	command := &cobra.Command{
		Use:   "remove ID",
		Short: "Remove a node permanently",
		Long: `Remove a voter or a learner, running or not. If it leads, it first hands over.
A running node learns of its removal and stops serving. Its ID is never reused.

An unreachable node may have started from an old disk, so its removal without
--disk-lost reads every pruned chunk from the archive.`,
		Example: "  ledgerkv member remove 3 --cluster-dir cluster",
		Args:    cobra.ExactArgs(1),
	}
	flags := addMemberFlags(command)
	command.Flags().BoolVar(&isDiskLost, "disk-lost", false, "state that the unreachable node's disk is lost, and give up each chunk that only it may have")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := parseNodeIDArgument(arguments[0])
		if err != nil {
			return err
		}
		return flags.runMemberCommand(command, func(connection *client.Client) (client.MemberList, error) {
			removeMember := connection.RemoveMember
			if isDiskLost {
				removeMember = connection.RemoveMemberWithLostDisk
			}
			list, err := removeMember(command.Context(), id)
			if err == nil {
				fmt.Fprintf(command.ErrOrStderr(), "Node %d is no longer a member. Stop it, and delete its keys and its data directory.\n", id)
			}
			return list, err
		})
	}
	return command
}

func newTransferLeaderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "transfer-leader [ID]",
		Short:   "Make a voter the leader; without ID, the one that is furthest ahead",
		Example: "  ledgerkv member transfer-leader 2",
		Args:    cobra.MaximumNArgs(1),
	}
	flags := addMemberFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var id ledger.NodeID
		if len(arguments) == 1 {
			if id, err = parseNodeIDArgument(arguments[0]); err != nil {
				return err
			}
		}
		return flags.runMemberCommand(command, func(connection *client.Client) (client.MemberList, error) {
			return connection.TransferLeadership(command.Context(), id)
		})
	}
	return command
}
