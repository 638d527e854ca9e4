package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// window is the measured time, which all hosts take from their own clocks.
type window struct {
	startSeconds int64
	duration     time.Duration
}

func (w *window) addFlags(flags *pflag.FlagSet) {
	flags.Int64Var(&w.startSeconds, "window-start", 0, "Unix time at which the warm-up ends")
	flags.DurationVar(&w.duration, "duration", 10*time.Minute, "length of the measurement")
}

func (w *window) getStart() time.Time { return time.Unix(w.startSeconds, 0) }
func (w *window) getEnd() time.Time   { return w.getStart().Add(w.duration) }

func loadAdminCredentials(clusterDirectory string) (client.Options, error) {
	return client.LoadCredentials(filepath.Join(clusterDirectory, "admin"))
}

func newLoadCommand() *cobra.Command {
	command := &cobra.Command{Use: "load CLUSTER_DIRECTORY RESULT_FILE", Short: "Run handoffs on a newly built cluster, check every answer, and wait until all nodes are current", Args: cobra.ExactArgs(2)}
	flags, defaults, measured := command.Flags(), bench.GetDefaultOptions(), window{}
	measured.addFlags(flags)
	rate := flags.Int("rate", defaults.Rate, "handoffs per second")
	finalRate := flags.Int("final-rate", 0, "raise the rate linearly to this one during the window")
	hasBursts := flags.Bool("bursts", false, "send 30% of each second's handoffs in its first 100 ms")
	terminalCount := flags.Int("terminals", defaults.TerminalCount, "connections for --rate")
	readRate := flags.Int("read-rate", 2000, "linearizable gets per second, from a twentieth as many connections")
	attemptTimeout := flags.Duration("attempt-timeout", bench.DefaultAttemptTimeout, "wait for one node; raise it if the reconnects after a stall overload the generator")
	heapGiB := flags.Int64("heap-gib", 12, "fixed size of the heap, mapped in advance, since a virtual machine stalls on new pages; 0 lets it grow")
	var partition bench.Partition
	flags.IntVar(&partition.Count, "partitions", 1, "number of disjoint sets of keys; all loads on one cluster need the same number")
	flags.IntVar(&partition.Index, "partition", 0, "index of the set of keys, which no other load on this cluster may use")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := readStatePlan(arguments[0])
		if err != nil {
			return err
		}
		credentials, err := loadAdminCredentials(arguments[0])
		if err != nil {
			return err
		}
		driver, err := bench.NewPlainDriver(credentials, *attemptTimeout)
		if err != nil {
			return err
		}
		options := plan.getOptions()
		options.Rate, options.TerminalCount, options.ReadRate, options.ReadTerminalCount = *rate, *terminalCount, *readRate, *terminalCount/20+1
		options.FinalRate, options.HasBursts, options.Partition = *finalRate, *hasBursts, partition
		options.Duration, options.DrainTimeout, options.Seed = measured.duration, time.Minute, uint64(measured.startSeconds)+uint64(partition.Index)<<32
		host.GrowDescriptorTable()
		if *heapGiB > 0 {
			debug.SetGCPercent(-1)
			debug.SetMemoryLimit(*heapGiB << 30)
			host.MapHeap()
		}
		result, err := bench.RunPrebuilt(command.Context(), options, bench.Target{
			Driver: driver, Description: "plain driver, prebuilt state", Progress: command.ErrOrStderr(),
			GetUsage: bench.NewMetricsUsageSource(credentials), MetricsSource: credentials,
		}, measured.getStart())
		if err != nil {
			return err
		}
		if err := errors.Join(bench.WriteSummary(command.OutOrStdout(), result.GetSummary()), writeJSONFile(arguments[1], result)); err != nil {
			return err
		}
		return errors.Join(waitUntilConverged(command.Context(), credentials), result.CheckOfferedRate())
	}
	return command
}

// waitUntilConverged has no timeout, since a rebuild may outlast the load by any time.
func waitUntilConverged(ctx context.Context, cluster client.Options) error {
	for timing.SleepContext(ctx, time.Second) {
		committed, readyCount := map[client.TransactionID]bool{}, 0
		for _, endpoint := range cluster.Endpoints {
			if status, err := readNodeStatus(ctx, cluster, endpoint); err == nil && status.Ready {
				committed[status.Committed], readyCount = true, readyCount+1
			}
		}
		if readyCount == len(cluster.Endpoints) && len(committed) == 1 {
			return nil
		}
	}
	return fmt.Errorf("wait until every node is ready at one version: %w", context.Cause(ctx))
}

func readNodeStatus(ctx context.Context, cluster client.Options, endpoint string) (status client.NodeStatus, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+"/v1/status", nil)
	if err != nil {
		return status, err
	}
	response, err := localcluster.NewHTTPClient(cluster, false).Do(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&status)
	return status, err
}
