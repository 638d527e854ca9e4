package testcmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/chaos"
)

// chaosLeaderChangeTimeout replaces the default of --duration if --leader-changes is set.
const chaosLeaderChangeTimeout = 10 * time.Minute

type chaosFlags struct {
	options    chaos.Options
	chunkSize  string
	json       bool
	reportPath string
}

func NewChaosCommand() *cobra.Command {
	f, load := &chaosFlags{}, bench.GetDefaultOptions()
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Inject faults into a local cluster under load and check every promise",
		Long: `Inject faults into a local cluster under load and check every promise.

chaos starts a fresh cluster behind link proxies, and runs the handoff load and
a recorded workload on contended keys. It kills, stops, pauses and reboots
nodes, cuts links, and replaces disks with empty or old ones. It then repairs
everything and checks the clients' history and the replicas' files.

The seed determines the sequence of faults, but not the timing of the nodes.
If a check fails, chaos keeps the logs, the data and the history, and exits with
status 1. At the default rate, five nodes fill about 100 MB of disk per second.`,
		Example: `  ledgerkv chaos --rate 1000 --terminals 100 --keys 10000 --duration 30s
  ledgerkv chaos --leader-changes 100 --report report.html
  ledgerkv chaos --seed 7 --chunk-size 256KiB --snapshot-interval 5000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runChaos(command) },
	}
	flags, options := command.Flags(), &f.options
	flags.SortFlags = false
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the faults and the workloads (default random)")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "length of the faults")
	flags.IntVar(&options.LeaderChangeCount, "leader-changes", 0,
		fmt.Sprintf("end after this many leader changes; --duration is then a timeout (default %s)", chaosLeaderChangeTimeout))
	flags.IntVar(&options.Rate, "rate", load.Rate, "handoffs offered per second; 0 is a closed loop")
	flags.IntVar(&options.TerminalCount, "terminals", load.TerminalCount, "connections of the handoff load")
	flags.IntVar(&options.KeyCount, "keys", load.KeyCount, "containers to preload")
	flags.IntVar(&options.Cluster.NodeCount, "nodes", 5, "number of nodes")
	flags.BoolVar(&options.Cluster.UseTLS, "tls", false, "use TLS and authentication, and also issue and revoke principals during the faults")
	flags.BoolVar(&options.UseArchive, "archive", false, "also archive and prune, with outages of the archive")
	flags.BoolVar(&options.ChangesMembers, "members", false, "also add, promote and remove one more node, again and again")
	flags.StringVar(&f.chunkSize, "chunk-size", "", "chunk `size` (default: that of init)")
	flags.Uint64Var(&options.Cluster.SnapshotInterval, "snapshot-interval", 0, "versions between snapshots (default: that of init)")
	flags.IntVar(&options.Cluster.TombstoneLimit, "tombstone-limit", 20, "tombstone_limit of the nodes; 0 keeps their default")
	flags.StringVar(&options.Cluster.Directory, "data-dir", "", "existing `DIR` in which to create the cluster (default: the temporary directory)")
	flags.StringVar(&options.Cluster.Binary, "binary", "", "ledgerkv `FILE` to run the nodes with (default: this program)")
	flags.BoolVar(&f.json, "json", false, "print the result as JSON")
	flags.StringVar(&f.reportPath, "report", "", "also write an HTML report to `FILE`")
	return command
}

// completeOptions validates the flags and applies the defaults that depend on other flags.
func (f *chaosFlags) completeOptions(command *cobra.Command) error {
	if !command.Flags().Changed("seed") {
		f.options.Seed = uint64(rand.Uint32())
	}
	if f.options.LeaderChangeCount > 0 && !command.Flags().Changed("duration") {
		f.options.Duration = chaosLeaderChangeTimeout
	}
	f.options.Progress = command.ErrOrStderr()
	return errors.Join(completeClusterOptions(&f.options.Cluster, f.chunkSize), checkReportPath(f.reportPath), f.options.Validate())
}

func (f *chaosFlags) runChaos(command *cobra.Command) error {
	if err := f.completeOptions(command); err != nil {
		return cmdline.UsageError{Err: err}
	}
	result, err := chaos.Run(command.Context(), f.options)
	if result == nil {
		return err
	}
	if f.json {
		err = errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(result))
	} else {
		err = errors.Join(err, bench.WriteSummary(command.OutOrStdout(), result.GetSummary()))
	}
	err = errors.Join(err, writeReport(f.reportPath, result.GetReport()))
	if !result.Passed {
		err = errors.Join(fmt.Errorf("seed %d failed a check; the logs, the data and the history remain in %s", result.Seed, chaos.DescribeDirectory(result.Directory)), err)
	}
	return err
}
