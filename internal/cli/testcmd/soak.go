package testcmd

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func NewSoakCommand() *cobra.Command {
	f := &benchFlags{
		options: bench.GetDefaultOptions(), local: bench.LocalOptions{Cluster: localcluster.Options{NodeCount: 5, UseTLS: true}},
		driver: "plain", attemptTimeout: bench.DefaultAttemptTimeout, isSoak: true,
	}
	command := &cobra.Command{
		Use:   "soak",
		Short: "Run a local cluster under load and faults for hours, and check for growth",
		Long: `Run a local cluster under load and faults for hours, and check for growth.

soak starts five nodes with TLS, archiving and pruning, and kills, stops, pauses
and cuts off the leader in turn. Node 1 is only paused or cut off, so that no
restart hides a leak. Each sealed chunk is verified, compared across the nodes,
matched with the terminals' answers, and then deleted from the archive.

soak exits with status 1 on a wrong answer, a lost write or a mismatch, or if
memory, descriptors, disk space or latency grow from the second quarter of the
run to the last. It needs Linux, and ends if it uses more than 50 GiB of disk.`,
		Example: `  ledgerkv soak --report soak.html
  ledgerkv soak --duration 10m --fault none
  ledgerkv soak --duration 1m --rate 1000 --terminals 100 --keys 10000 --chunk-size 256KiB --snapshot-interval 500`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runSoak(command) },
	}
	flags, options, local := command.Flags(), &f.options, &f.local
	flags.SortFlags = false
	flags.DurationVar(&options.Duration, "duration", 2*time.Hour, "length of the measurement")
	flags.DurationVar(&options.Warmup, "warmup", options.Warmup, "unmeasured load before the measurement")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", options.DrainTimeout, "wait for outstanding requests after the measurement")
	flags.IntVar(&options.Rate, "rate", options.Rate, "handoffs offered per second")
	flags.IntVar(&options.TerminalCount, "terminals", options.TerminalCount, "connections, each with one outstanding request")
	flags.IntVar(&options.KeyCount, "keys", options.KeyCount, "containers to preload")
	flags.IntVar(&options.EventKeyCount, "event-keys", options.KeyCount, "event keys that the handoffs overwrite")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the arrivals, key choices and values (default random)")
	flags.StringVar((*string)(&local.Fault), "fault", string(bench.FaultLeaderCycle), "leader-cycle or none")
	flags.DurationVar(&local.FaultInterval, "fault-interval", 3*time.Second, "time between faults; each lasts a third of it, at most 1s")
	flags.StringVar(&f.chunkSize, "chunk-size", "", "chunk `size` (default: that of init)")
	flags.Uint64Var(&local.Cluster.SnapshotInterval, "snapshot-interval", 0, "versions between snapshots (default: that of init)")
	flags.StringVar(&local.Cluster.Directory, "data-dir", "", "existing `DIR` in which to create the cluster (default: the temporary directory)")
	flags.BoolVar(&local.KeepFiles, "keep", false, "keep the cluster's logs and data")
	flags.StringVar(&local.Cluster.Binary, "binary", "", "ledgerkv `FILE` to run the nodes with (default: this program)")
	flags.BoolVar(&f.json, "json", false, "print the result as JSON")
	flags.StringVar(&f.reportPath, "report", "", "also write an HTML report to `FILE`")
	return command
}

func (f *benchFlags) runSoak(command *cobra.Command) error {
	if !command.Flags().Changed("seed") {
		f.options.Seed = uint64(rand.Uint32())
	}
	if err := errors.Join(completeClusterOptions(&f.local.Cluster, f.chunkSize), checkReportPath(f.reportPath), bench.ValidateSoak(f.options, f.local)); err != nil {
		return cmdline.UsageError{Err: err}
	}
	f.local.NewTarget, f.local.Progress = f.newTarget, command.ErrOrStderr()
	return f.runAndReport(command, func(command *cobra.Command) (*bench.Result, error) {
		return bench.RunSoak(command.Context(), f.options, f.local)
	})
}
