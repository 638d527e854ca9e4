package operatorcmd

import (
	"fmt"
	"io"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

type initFlags struct {
	outputDirectory  string
	name             string
	members          []string
	chunkSize        string
	snapshotInterval uint64
	insecure         bool
	certificates     provision.CertificateOptions
	archive          config.ArchiveOptions
}

func NewInitCommand() *cobra.Command {
	var flags initFlags
	command := &cobra.Command{
		Use:   "init --output-dir DIR --name NAME --member ID,PEER_ADDR,CLIENT_ADDR [--member ...]",
		Short: "Write the configuration and keys of a new cluster",
		Long: `Write the configuration and keys of a new cluster.

DIR/node-ID holds everything that one node needs; copy it to that node's host.
DIR/trust.json is public, and is all that an auditor needs to authenticate the
ledger. DIR/admin is the first credential, and DIR/ca.key signs the nodes'
certificates: keep both secret, and off the nodes. An existing cluster is never overwritten.`,
		Example: `  ledgerkv init --output-dir cluster --name rotterdam \
    --member 1,10.0.0.1:7500,10.0.0.1:7400 \
    --member 2,10.0.0.2:7500,10.0.0.2:7400 \
    --member 3,10.0.0.3:7500,10.0.0.3:7400`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runInit(flags, command.OutOrStdout()) },
	}
	flags.addFlags(command)
	for _, name := range []string{"output-dir", "name", "member"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func (f *initFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.outputDirectory, "output-dir", "", "`DIR` that receives the files")
	command.Flags().StringVar(&f.name, "name", "", "`NAME` of the cluster, recorded in the ledger")
	command.Flags().StringArrayVar(&f.members, "member", nil, "a node as `ID,PEER_ADDR,CLIENT_ADDR`, optionally followed by ,SITE; repeat for each node")
	command.Flags().StringVar(&f.chunkSize, "chunk-size", strconv.Itoa(ledger.DefaultChunkSizeBytes),
		"maximum `BYTES` in a chunk file, with an optional unit such as MiB")
	command.Flags().Uint64Var(&f.snapshotInterval, "snapshot-interval", ledger.DefaultSnapshotInterval, "`VERSIONS` between snapshots")
	command.Flags().BoolVar(&f.insecure, "insecure", false, "use plain HTTP without authentication; the ledger is still signed")
	AddArchiveSettingFlags(command.Flags(), &f.archive)
	addCertificateFlags(command, &f.certificates)
	for _, name := range certificateFlagNames {
		command.MarkFlagsMutuallyExclusive("insecure", name)
	}
}

func (f *initFlags) parseClusterOptions() (provision.ClusterOptions, error) {
	options := provision.ClusterOptions{Name: f.name, SnapshotInterval: ledger.Version(f.snapshotInterval), Insecure: f.insecure, Certificates: f.certificates}
	options.Archive = f.archive
	err := ResolveArchiveLocation(&options.Archive.Location)
	if err != nil {
		return options, err
	}
	if options.ChunkSizeBytes, err = config.ParseSize(f.chunkSize); err != nil {
		return options, cmdline.NewUsageError("--chunk-size: %w", err)
	}
	switch {
	case f.outputDirectory == "":
		return options, cmdline.NewUsageError("--output-dir is empty")
	case options.ChunkSizeBytes == 0:
		return options, cmdline.NewUsageError("--chunk-size is 0; omit it for the default")
	case options.SnapshotInterval == 0:
		return options, cmdline.NewUsageError("--snapshot-interval is 0; omit it for the default")
	}
	for _, text := range f.members {
		member, err := config.ParseMember(text)
		if err != nil {
			return options, cmdline.NewUsageError("--member: %w", err)
		}
		options.Members = append(options.Members, member)
	}
	return options, nil
}

func runInit(flags initFlags, stdout io.Writer) error {
	options, err := flags.parseClusterOptions()
	if err != nil {
		return err
	}
	directory := flags.outputDirectory
	if err := provision.WriteCluster(directory, options); err != nil {
		return markInvalidOptions(err)
	}

	fmt.Fprintf(stdout, "Created cluster %s. Auditors need only %s.\n\n", options.Name, cmdline.QuoteShellWord(config.GetTrustPath(directory)))
	printStartCommands(stdout, directory, options)
	return nil
}

func printStartCommands(stdout io.Writer, directory string, options provision.ClusterOptions) {
	fmt.Fprintln(stdout, "Copy each node directory to its host, then start the nodes. The first start waits for all of them.")
	for _, member := range options.Members {
		dataDirectory := filepath.Join(config.GetNodeDirectory(directory, member.ID), datadir.DefaultName)
		fmt.Fprintf(stdout, "  ledgerkv serve --config %s --data-dir %s\n",
			cmdline.QuoteShellWord(config.GetConfigPath(directory, member.ID)), cmdline.QuoteShellWord(dataDirectory))
	}
	fmt.Fprintln(stdout, "In production, keep --data-dir on another volume than the node directory.")
	fmt.Fprintln(stdout, "Once a node runs on its own host, delete every other copy of its .key files: a majority of them can sign another history.")
	if !options.Insecure {
		fmt.Fprintf(stdout, "\nThen, as the first admin:\n  ledgerkv status --credentials %s\n", cmdline.QuoteShellWord(provision.GetAdminDirectory(directory)))
	}
}
