package testcmd

import (
	"encoding/json"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/fleetbench"
)

func NewFleetBenchCommand() *cobra.Command {
	options := fleetbench.GetDefaultOptions()
	var asJSON bool
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run many local clusters under uneven load and faults, and check each",
		Long: `Start five-node clusters on this host, spread a total rate unevenly over them, and
pause nodes and cut links in some. Then check every cluster's answers and files,
time "fleet status", and measure the CPU, memory and disk of the idle nodes.

A run that cannot fit the host's memory, disk, threads or descriptors is refused,
and one that is about to exhaust them stops. If a check fails, the command prints
no figures and exits with status 1. It needs Linux.`,
		Example: `  ledgerkv fleet bench
  ledgerkv fleet bench --clusters 300 --rate 30000 --terminals 9000 --batch-interval 250ms`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntVar(&options.ClusterCount, "clusters", options.ClusterCount, "number of clusters")
	flags.IntVar(&options.Rate, "rate", options.Rate, "handoffs offered per second, to all clusters together")
	flags.IntVar(&options.TerminalCount, "terminals", options.TerminalCount, "connections to all clusters together; each gets at least 2")
	flags.Float64Var(&options.Skew, "skew", options.Skew, "cluster k gets a share in proportion to 1/k^skew; 0 is even")
	flags.Float64Var(&options.FaultShare, "fault-share", options.FaultShare, "fraction of the clusters with leader pauses, leader cuts or follower pauses")
	flags.DurationVar(&options.FaultInterval, "fault-interval", options.FaultInterval, "time between a cluster's faults; each lasts a third of it, at most 1s")
	flags.DurationVar(&options.BatchInterval, "batch-interval", 0, "the nodes' minimum time between small batches")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "length of the measurement")
	flags.DurationVar(&options.Warmup, "warmup", options.Warmup, "unmeasured load before the measurement")
	flags.DurationVar(&options.Idle, "idle", options.Idle, "time without load; its last third is measured")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the arrivals, key choices and values (default random)")
	flags.StringVar(&options.Directory, "data-dir", "", "existing `DIR` in which to create the clusters (default: the temporary directory)")
	flags.StringVar(&options.Binary, "binary", "", "ledgerkv `FILE` to run the nodes with (default: this program)")
	flags.BoolVar(&asJSON, "json", false, "print the result as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Validate(); err != nil {
			return cmdline.UsageError{Err: err}
		}
		if !flags.Changed("seed") {
			options.Seed = uint64(rand.Uint32())
		}
		if err := resolveBinary(&options.Binary); err != nil {
			return err
		}
		// Spare processors spin on every arrival, and take CPU from the nodes.
		const ratePerProcessor = 4000
		host.LimitProcessors(3 + options.Rate/ratePerProcessor)
		host.GrowDescriptorTable()
		options.Progress = command.ErrOrStderr()
		result, err := fleetbench.Run(command.Context(), options)
		if err != nil {
			return err
		}
		if asJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		}
		return bench.WriteSummary(command.OutOrStdout(), result.GetSummary())
	}
	return command
}
