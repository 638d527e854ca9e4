package operatorcmd

import (
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/admin/devcluster"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

func NewDevCommand() *cobra.Command {
	var options devcluster.Options
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster for development",
		Long: `Run a local cluster for development: one process per node, on loopback, over plain HTTP.

Node N serves clients on base-port + N and peers on base-port + 100 + N. A cluster
that the data directory already holds is resumed. A node that exits is restarted
after two seconds. Ctrl-C stops every node and keeps the data. The nodes of a
standby have ports that are 50 higher.`,
		Example: `  ledgerkv dev
  ledgerkv dev --standby
  ledgerkv dev --nodes 3 --data-dir /tmp/ledgerkv --base-port 8400`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runDev(command, options) },
	}
	command.Flags().IntVar(&options.NodeCount, "nodes", devcluster.DefaultNodeCount, "`COUNT` of nodes")
	command.Flags().StringVar(&options.Directory, "data-dir", "./ledgerkv-dev", "`DIR` for configuration, data and logs")
	command.Flags().IntVar(&options.BasePort, "base-port", devcluster.DefaultBasePort, "node N serves clients on `PORT` + N")
	command.Flags().StringSliceVar(&options.Sites, "sites", nil, "site `LABELS` of the nodes of a new cluster, such as a,a,b,b,c")
	command.Flags().BoolVar(&options.HasStandby, "standby", false, "also run a standby, in the subdirectory standby of --data-dir")
	return command
}

func runDev(command *cobra.Command, options devcluster.Options) (err error) {
	switch {
	case options.NodeCount < 1 || options.NodeCount > devcluster.MaxNodeCount:
		return cmdline.NewUsageError("--nodes is %d, expected 1 to %d", options.NodeCount, devcluster.MaxNodeCount)
	case options.BasePort < 1 || options.BasePort > devcluster.MaxBasePort:
		return cmdline.NewUsageError("--base-port is %d, expected 1 to %d", options.BasePort, devcluster.MaxBasePort)
	case options.Directory == "":
		return cmdline.NewUsageError("--data-dir is empty")
	case len(options.Sites) != 0 && len(options.Sites) != options.NodeCount:
		return cmdline.NewUsageError("--sites has %d labels, expected one for each of the %d nodes of --nodes", len(options.Sites), options.NodeCount)
	}
	for _, site := range options.Sites {
		if err := cluster.ValidateSite(site); err != nil {
			return cmdline.NewUsageError("--sites: %w", err)
		}
	}
	// A default must not contradict the cluster that is being resumed.
	if !command.Flags().Changed("nodes") {
		options.NodeCount = 0
	}
	if !command.Flags().Changed("base-port") {
		options.BasePort = 0
	}
	if options.Executable, err = os.Executable(); err != nil {
		return fmt.Errorf("locate the ledgerkv executable: %w", err)
	}
	options.Logger = log.New(command.ErrOrStderr(), "", log.Ltime)
	options.OnReady = func(nodes []devcluster.NodeStatus, resumed bool) {
		printDevCluster(command.OutOrStdout(), options.Directory, nodes, resumed)
	}
	err = devcluster.Run(command.Context(), options)
	if errors.Is(err, devcluster.ErrConflictingOptions) {
		return cmdline.UsageError{Err: err}
	}
	return err
}

func printDevCluster(stdout io.Writer, directory string, nodes []devcluster.NodeStatus, resumed bool) {
	verb := "Started"
	if resumed {
		verb = "Resumed"
	}
	var standbyNodes []devcluster.NodeStatus
	if index := slices.IndexFunc(nodes, func(node devcluster.NodeStatus) bool { return node.IsStandby }); index >= 0 {
		nodes, standbyNodes = nodes[:index], nodes[index:]
	}
	fmt.Fprintf(stdout, "%s a %d-node cluster in %s.\n\n", verb, len(nodes), directory)
	const rowFormat = "  %-4v  %-22v  %-7v  %v\n"
	fmt.Fprintf(stdout, rowFormat, "NODE", "ENDPOINT", "PID", "LOG")
	endpoints := make([]string, len(nodes))
	for index, node := range nodes {
		fmt.Fprintf(stdout, rowFormat, node.ID, node.Endpoint, node.ProcessID, node.LogPath)
		endpoints[index] = node.Endpoint
	}
	if len(standbyNodes) > 0 {
		fmt.Fprint(stdout, "\nIts standby:\n\n")
		for _, node := range standbyNodes {
			fmt.Fprintf(stdout, rowFormat, node.ID, node.Endpoint, node.ProcessID, node.LogPath)
		}
		fmt.Fprintf(stdout, "\n  ledgerkv standby status %s\n  ledgerkv standby promote %[1]s --cluster-dir %s\n", cmdline.QuoteShellWord(devcluster.GetStandbyDirectory(directory)), cmdline.QuoteShellWord(directory))
	}

	endpointsFlag := ""
	if list := strings.Join(endpoints, ","); list != cmdline.DevEndpoints {
		endpointsFlag = " --endpoints " + list
	}
	fmt.Fprintf(stdout, `
Write to any node and read from any node:

  curl -X PUT %s/v1/kv/container/MSCU1234566 -d 'held by A'
  curl %s/v1/kv/container/MSCU1234566
  ledgerkv status%s

A node that you kill is restarted. Ctrl-C stops the cluster and keeps its data.
`, endpoints[0], endpoints[len(endpoints)-1], endpointsFlag)
}
