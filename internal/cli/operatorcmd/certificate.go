package operatorcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxValidityDays = 36500
	// memberQueryTimeout outlasts an election.
	memberQueryTimeout = 10 * time.Second
)

var (
	errNoAdminCredentials = errors.New("there is no credential")
	errOtherLedger        = errors.New("the credentials belong to another ledger")
	errStandbyDirectory   = errors.New("this is the directory of a standby, whose nodes cannot be removed before its promotion")
)

// validityFlag is a duration in whole days. Zero stands for pki.DefaultValidity.
type validityFlag time.Duration

func (f *validityFlag) Set(text string) error {
	dayCount, err := strconv.Atoi(text)
	if err != nil || dayCount < 1 || dayCount > maxValidityDays {
		return fmt.Errorf("expected an integer from 1 to %d", maxValidityDays)
	}
	*f = validityFlag(time.Duration(dayCount) * cmdline.Day)
	return nil
}

func (f *validityFlag) Type() string { return "DAYS" }

func (f *validityFlag) String() string {
	return strconv.Itoa(int(time.Duration(*f) / cmdline.Day))
}

func addValidityFlag(command *cobra.Command, validity *time.Duration) {
	*validity = pki.DefaultValidity
	command.Flags().Var((*validityFlag)(validity), "valid-days", "lifetime of a new certificate")
}

// certificateFlagNames have no effect without TLS. --ca-key requires --ca-cert.
var certificateFlagNames = []string{"ca-cert", "client-ca", "tls-host", "valid-days"}

// addCertificateFlags defines the flags of every command that issues node certificates.
func addCertificateFlags(command *cobra.Command, options *provision.CertificateOptions) {
	flags := command.Flags()
	flags.StringVar(&options.AuthorityPath, "ca-cert", "", "sign with your own CA, whose certificate is first in this `FILE`")
	flags.StringVar(&options.AuthorityKeyPath, "ca-key", "", "`FILE` with the key of --ca-cert; it is not copied")
	flags.StringSliceVar(&options.ExtraHosts, "tls-host", nil, "a further `HOST` by which clients reach the nodes, such as a load balancer; repeatable")
	flags.Func("client-ca", "`FILE` with the CAs that issue only clients' certificates; it becomes each node's client-ca.crt", func(path string) (err error) {
		options.ClientAuthorities, err = pki.ReadAuthorityFile(path)
		return err
	})
	addValidityFlag(command, &options.Validity)
	command.MarkFlagsRequiredTogether("ca-cert", "ca-key")
}

func NewRenewCertificateCommand() *cobra.Command {
	var clusterDirectory string
	var nodeIDs []uint
	var skipsMemberCheck bool
	var options provision.CertificateOptions
	command := &cobra.Command{
		Use:   "renew-certificate --cluster-dir DIR --node ID[,ID...]",
		Short: "Issue new TLS certificates for nodes",
		Long: `Replace node.crt and node.key in DIR/node-ID. Copy both files to the node's
host; the node uses them for new connections, without a restart. The host names
stay, unless --tls-host replaces them, and so does client-ca.crt without --client-ca.
A node that was removed gets no certificate. The command asks the cluster for its
members, so it needs --skip-member-check while the cluster is down.`,
		Example: "  ledgerkv renew-certificate --cluster-dir cluster --node 1,2,3",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := refuseRemovedNodes(command, clusterDirectory, nodeIDs, skipsMemberCheck); err != nil {
				return err
			}
			unlock, err := provision.LockClusterDirectory(command.Context(), clusterDirectory)
			if err != nil {
				return err
			}
			defer unlock()
			for _, id := range nodeIDs {
				nodeConfig, err := config.LoadWithoutSigner(config.GetConfigPath(clusterDirectory, ledger.NodeID(id)))
				if err != nil {
					return err
				}
				if nodeConfig.Insecure {
					return errors.New("the cluster was created with --insecure and has no certificates")
				}
				member, _ := nodeConfig.GetMember(nodeConfig.NodeID)
				if err := provision.WriteNodeCertificate(clusterDirectory, nodeConfig.Directory, nodeConfig.Genesis.LedgerID, member, options); err != nil {
					return err
				}
				fmt.Fprintf(command.OutOrStdout(), "Renewed %s and %s in %s.\n", pki.NodeCertificateFileName, pki.NodeKeyFileName, cmdline.QuoteShellWord(nodeConfig.Directory))
				if options.ClientAuthorities != nil {
					fmt.Fprintf(command.OutOrStdout(), "Also replaced %s there.\n", pki.ClientAuthorityFileName)
				}
			}
			return nil
		},
	}
	command.Flags().StringVar(&clusterDirectory, "cluster-dir", "", "`DIR` that init wrote")
	command.Flags().UintSliceVar(&nodeIDs, "node", nil, "`IDs` of the nodes")
	command.Flags().BoolVar(&skipsMemberCheck, "skip-member-check", false, "do not ask the cluster whether the nodes are still members")
	addCertificateFlags(command, &options)
	_ = command.MarkFlagRequired("cluster-dir")
	_ = command.MarkFlagRequired("node")
	return command
}

// refuseRemovedNodes first lets clusterDirectory learn of the removals that no command with --cluster-dir has seen.
func refuseRemovedNodes(command *cobra.Command, clusterDirectory string, nodeIDs []uint, skipsMemberCheck bool) error {
	var queryErr error
	if !skipsMemberCheck && !provision.IsInsecureCluster(clusterDirectory) {
		var list client.MemberList
		if list, queryErr = queryMembers(command.Context(), clusterDirectory); queryErr == nil {
			if err := provision.RecordMembers(command.Context(), clusterDirectory, list); err != nil {
				return err
			}
		}
	}
	for _, id := range nodeIDs {
		if provision.IsNodeRemoved(clusterDirectory, ledger.NodeID(id)) {
			return fmt.Errorf("node %d was removed from the cluster, so it gets no certificate; nothing was renewed", id)
		}
	}
	// The manual advises deleting admin/, and a scheduled renewal that stopped for that reason would let every certificate expire.
	if errors.Is(queryErr, errNoAdminCredentials) || errors.Is(queryErr, errStandbyDirectory) {
		fmt.Fprintf(command.ErrOrStderr(), "The cluster was not asked whether the nodes are still members: %v.\n", queryErr)
	} else if queryErr != nil {
		return fmt.Errorf("cannot ask the cluster whether the nodes are still members, so nothing was renewed; if they are, add --skip-member-check: %w", queryErr)
	}
	return nil
}

// queryMembers tries the credentials of the environment, and then admin/. The former can be those of a predecessor or of another cluster.
func queryMembers(ctx context.Context, clusterDirectory string) (client.MemberList, error) {
	genesis, err := config.LoadGenesis(clusterDirectory)
	if errors.Is(err, os.ErrNotExist) {
		if _, standbyErr := config.LoadStandby(clusterDirectory); standbyErr == nil {
			return client.MemberList{}, errStandbyDirectory
		}
	}
	variable, adminDirectory := cmdline.GetFlagVariable("credentials"), provision.GetAdminDirectory(clusterDirectory)
	directory, hasAdmin := os.Getenv(variable), hasCredential(adminDirectory)
	switch {
	case directory == "" && !hasAdmin:
		return client.MemberList{}, fmt.Errorf("%w in %s, and %s is not set", errNoAdminCredentials, adminDirectory, variable)
	case err != nil:
		return client.MemberList{}, err
	}
	list, err := listMembersWith(ctx, cmp.Or(directory, adminDirectory), genesis)
	switch {
	case err == nil || directory == "" || filepath.Clean(directory) == filepath.Clean(adminDirectory):
		return list, err
	case hasAdmin:
		list, adminErr := listMembersWith(ctx, adminDirectory, genesis)
		if adminErr != nil {
			adminErr = fmt.Errorf("with %s: %w; with %s: %w", variable, err, adminDirectory, adminErr)
		}
		return list, adminErr
	case errors.Is(err, errOtherLedger):
		err = fmt.Errorf("%w in %s, and for %s, %w", errNoAdminCredentials, adminDirectory, variable, err)
	}
	return list, err
}

// hasCredential is true for a token that cannot be read, so that its error is reported.
func hasCredential(directory string) bool {
	if _, err := os.Stat(filepath.Join(directory, "token")); !errors.Is(err, os.ErrNotExist) {
		return true
	}
	options, err := client.LoadCredentials(directory)
	return err == nil && options.TLSConfig != nil && options.TLSConfig.GetClientCertificate != nil
}

func listMembersWith(ctx context.Context, credentialsDirectory string, genesis *ledger.Genesis) (client.MemberList, error) {
	options, err := client.LoadCredentials(credentialsDirectory)
	if err != nil {
		return client.MemberList{}, err
	}
	if ledgerID := options.ResolveLedgerID(); ledgerID != "" && ledgerID != genesis.LedgerID {
		return client.MemberList{}, fmt.Errorf("%w: %.64q, expected %q", errOtherLedger, ledgerID, genesis.LedgerID)
	}
	options.LedgerID, options.Timeout = cmp.Or(options.LedgerID, genesis.LedgerID), memberQueryTimeout
	connection, err := client.New(options)
	if err != nil {
		return client.MemberList{}, err
	}
	defer connection.Close()
	list, err := connection.ListMembers(ctx)
	if err == nil && list.LedgerID != genesis.LedgerID {
		err = fmt.Errorf("the endpoints serve ledger %.64q, expected %q", list.LedgerID, genesis.LedgerID)
	}
	return list, err
}
