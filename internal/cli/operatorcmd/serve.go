package operatorcmd

import (
	"net"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/logqueue"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/node"
	"hubbard.example/ledgerkv/ledger"
)

// maxBatchInterval keeps a checkpoint, which takes two batches, within about a second.
const maxBatchInterval = 250 * time.Millisecond

const logDrainTimeout = 2 * time.Second

func NewServeCommand() *cobra.Command {
	var options node.Options
	var configPath string
	var routes []string
	var logging *cmdline.LogFlags
	command := &cobra.Command{
		Use:   "serve --config FILE --data-dir DIR",
		Short: "Run one node",
		Long: `Run the node whose directory "ledgerkv init" or "ledgerkv member add" wrote.

The same command serves a first start, a restart, and a restart with an empty or
old data directory. A cluster's first start waits for every member. SIGTERM hands over
leadership, answers the requests in flight and exits with status 0.`,
		Example: "  ledgerkv serve --config cluster/node-1/config.toml --data-dir /var/lib/ledgerkv",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.BatchInterval < 0 || options.BatchInterval > maxBatchInterval {
				return cmdline.NewUsageError("--batch-interval %s is not between 0 and %s", options.BatchInterval, maxBatchInterval)
			}
			// Neither a closed terminal nor the exit of the log's reader ends a node.
			signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
			logWriter := logqueue.NewWriter(command.ErrOrStderr())
			logger, err := logging.NewLogger(logWriter)
			if err != nil {
				return err
			}
			logWriter.OnDropped = func(lineCount int) {
				logger.Warn("dropped log lines while standard error was blocked", "line_count", lineCount)
			}
			defer func() {
				if !logWriter.WaitUntilDrained(logDrainTimeout) && err != nil {
					// Printing err would block, and keep a failed node from being restarted.
					os.Exit(cmdline.ExitFailure)
				}
			}()
			if options.Config, err = config.Load(configPath); err != nil {
				return err
			}
			if options.PeerRoutes, err = parsePeerRoutes(routes, options.Config); err != nil {
				return err
			}
			host.TuneServer(options.Config.GetAllocatableBytes())
			options.Logger = logger.With("cluster", options.Config.Genesis.Name, "node_id", options.Config.NodeID)
			return node.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "the node's config.toml")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "directory of the node's data; created if absent")
	flags.StringVar(&options.RuntimeDirectory, "runtime-dir", "", "directory of the sync marker file; never copy or restore it (default: on tmpfs)")
	flags.StringVar(&options.PeerListenAddress, "peer-listen", "", "listen for peers on this address (default: the member's)")
	flags.StringVar(&options.ClientListenAddress, "client-listen", "", "listen for clients on this address (default: the member's)")
	flags.StringArrayVar(&routes, "peer-route", nil, "dial a peer at another address, as ID=HOST:PORT; repeatable")
	flags.DurationVar(&options.BatchInterval, "batch-interval", 0, "minimum time between small batches, at most "+maxBatchInterval.String()+"; for a host that many clusters share")
	logging = cmdline.AddLogFlags(command)
	_ = command.MarkFlagRequired("config")
	_ = command.MarkFlagRequired("data-dir")
	return command
}

func parsePeerRoutes(routes []string, nodeConfig *config.Config) (map[ledger.NodeID]string, error) {
	addresses := map[ledger.NodeID]string{}
	for _, route := range routes {
		idText, address, _ := strings.Cut(route, "=")
		id, idErr := strconv.ParseUint(idText, 10, 64)
		if _, _, addressErr := net.SplitHostPort(address); idErr != nil || addressErr != nil {
			return nil, cmdline.NewUsageError("--peer-route %q is not of the form ID=HOST:PORT", route)
		}
		_, isConfigured := nodeConfig.GetMember(ledger.NodeID(id))
		if current := nodeConfig.KnownMembership.Current; !isConfigured && (current == nil || id == 0 || ledger.NodeID(id) > current.HighestID) {
			return nil, cmdline.NewUsageError("--peer-route %q names node %d, which is not a member", route, id)
		}
		addresses[ledger.NodeID(id)] = address
	}
	return addresses, nil
}
