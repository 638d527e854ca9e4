package operatorcmd

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

const additionFlagsUsage = "--cluster-dir DIR --peer-address HOST:PORT --client-address HOST:PORT"

func newMemberAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add " + additionFlagsUsage,
		Short: "Add a node, and write its directory",
		Long: `Write DIR/node-ID with the next ID, a signing key and a certificate, and add that
node as a learner. Start it with "ledgerkv serve". It copies the ledger and the
state from its peers, and becomes a voter once it has caught up.`,
		Example: "  ledgerkv member add --cluster-dir cluster --peer-address 10.0.0.6:7500 --client-address 10.0.0.6:7400",
		Args:    cobra.NoArgs,
	}
	flags := addAdditionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error { return flags.runAddition(command, 0) }
	return command
}

func newMemberReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace ID " + additionFlagsUsage,
		Short: "Add a node, and remove another once the new one is a voter",
		Long: `Do what "member add" does. Once the new node is a voter, the cluster removes node
ID, running or not. The new node may use the addresses of that node, if that has stopped.`,
		Example: "  ledgerkv member replace 3 --cluster-dir cluster --peer-address 10.0.0.6:7500 --client-address 10.0.0.6:7400",
		Args:    cobra.ExactArgs(1),
	}
	flags := addAdditionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := parseNodeIDArgument(arguments[0])
		if err != nil {
			return err
		}
		return flags.runAddition(command, id)
	}
	return command
}

type additionFlags struct {
	*memberFlags
	member       config.Member
	certificates provision.CertificateOptions
}

func addAdditionFlags(command *cobra.Command) *additionFlags {
	flags := &additionFlags{memberFlags: addMemberFlags(command)}
	command.Flags().StringVar(&flags.member.PeerAddress, "peer-address", "", "`HOST:PORT` at which the other nodes reach the new one")
	command.Flags().StringVar(&flags.member.ClientAddress, "client-address", "", "`HOST:PORT` at which clients reach it")
	command.Flags().StringVar(&flags.member.Site, "site", "", "`LABEL` of its site (default: the round trips decide)")
	addCertificateFlags(command, &flags.certificates)
	for _, name := range []string{"cluster-dir", "peer-address", "client-address"} {
		_ = command.MarkFlagRequired(name)
	}
	return flags
}

func (f *additionFlags) runAddition(command *cobra.Command, replacedID ledger.NodeID) error {
	for _, name := range certificateFlagNames {
		if command.Flags().Changed(name) && provision.IsInsecureCluster(f.clusterDirectory) {
			return cmdline.NewUsageError("--%s applies only with TLS, and the cluster was created with --insecure", name)
		}
	}
	return f.runMemberCommand(command, func(connection *client.Client) (client.MemberList, error) {
		unlock, err := provision.LockClusterDirectory(command.Context(), f.clusterDirectory)
		if err != nil {
			return client.MemberList{}, err
		}
		defer unlock()
		list, err := connection.ListMembers(command.Context())
		if err != nil {
			return list, err
		}
		added, isNew, err := f.writeNode(list, replacedID)
		if err != nil {
			return list, err
		}
		if added.NodeID > list.HighestID {
			if err := provision.CheckPeersAccept(command.Context(), added); err != nil && isNew {
				return list, errors.Join(err, os.RemoveAll(added.Directory))
			} else if err != nil {
				return list, fmt.Errorf("%w; %s is from an earlier run, and may be deleted", err, added.Directory)
			}
		}
		list, err = connection.AddMember(command.Context(), added.ResolveAddresses(ledger.Node{
			Member: ledger.Member{ID: added.NodeID, PublicKey: added.Signer.GetPublicKey()}, ReplacedID: replacedID,
		}))
		switch {
		case err == nil:
			fmt.Fprintf(command.ErrOrStderr(), "Added node %d as a learner. Copy %s to its host and start it:\n\n  ledgerkv serve --config %s --data-dir DATA\n\n",
				added.NodeID, cmdline.QuoteShellWord(config.GetNodeDirectory(f.clusterDirectory, added.NodeID)), cmdline.QuoteShellWord(config.GetConfigPath(f.clusterDirectory, added.NodeID)))
			return list, nil
		case isNew && !mayHaveCommitted(err):
			return list, errors.Join(err, os.RemoveAll(added.Directory))
		}
		return list, fmt.Errorf("%w; %s is kept, since node %d may have been added: see `ledgerkv member list`, or repeat this command", err, added.Directory, added.NodeID)
	})
}

// findEarlierAddition returns the configuration of member if an earlier run of this command added it, or nil.
func (f *additionFlags) findEarlierAddition(member ledger.Node, replacedID ledger.NodeID) *config.Config {
	if !member.IsLearner || member.ReplacedID != replacedID || member.PeerAddress != f.member.PeerAddress || member.ClientAddress != f.member.ClientAddress {
		return nil
	}
	existing, err := config.Load(config.GetConfigPath(f.clusterDirectory, member.ID))
	if err != nil || existing.Signer.GetPublicKey() != member.PublicKey {
		return nil
	}
	return existing
}

func (f *additionFlags) writeNode(list client.MemberList, replacedID ledger.NodeID) (_ *config.Config, isNew bool, err error) {
	var members []config.Member
	for _, member := range list.Members {
		if existing := f.findEarlierAddition(member, replacedID); existing != nil {
			return existing, false, nil
		}
		members = append(members, config.Member{ID: member.ID, PeerAddress: member.PeerAddress, ClientAddress: member.ClientAddress})
	}
	f.member.ID = list.HighestID + 1
	added, isNew, err := provision.WriteNode(f.clusterDirectory, f.member, members, replacedID, f.certificates)
	return added, isNew, markInvalidOptions(err)
}
