package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/testkit/bench"
)

// loadResult is one line of the output of load. The generators of one window share its label.
type loadResult struct {
	Label string `json:"label"`
	bench.MemberResult
}

func newLoadCommand() *cobra.Command {
	command := &cobra.Command{Use: "load PLAN_DIRECTORY", Short: "Run one generator's share of the load, check the answers, and print a line per cluster", Args: cobra.ExactArgs(1)}
	flags := command.Flags()
	generator := flags.Int("generator", 1, "number of this generator")
	generatorCount := flags.Int("generators", 1, "number of generators")
	names := flags.StringSlice("only", nil, "names of the only clusters to load")
	label := flags.String("label", "load", "name of the window in the report")
	startSeconds := flags.Int64("start-at", 0, "Unix time at which all generators begin the warm-up (default: after the preload)")
	warmup := flags.Duration("warmup", 10*time.Second, "unmeasured load before the measurement")
	duration := flags.Duration("duration", time.Minute, "length of the measurement")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		clusters, err := readPlan(arguments[0])
		if err = errors.Join(err, bench.CheckRange("generator", *generator, 1, *generatorCount)); err != nil {
			return err
		}
		if len(*names) > 0 {
			clusters = slices.DeleteFunc(clusters, func(cluster plannedCluster) bool { return !slices.Contains(*names, cluster.Name) })
			if len(clusters) != len(*names) {
				return fmt.Errorf("the plan has %d of the clusters %q", len(clusters), *names)
			}
		}
		if err := bench.CheckRange("generators", *generatorCount, 1, len(clusters)); err != nil {
			return err
		}
		host.GrowDescriptorTable()
		group, err := preloadClusters(command.Context(), divideClusters(clusters, *generatorCount)[*generator-1], *warmup, *duration)
		if err != nil {
			return err
		}
		startTime := time.Now()
		if flags.Changed("start-at") {
			startTime = time.Unix(*startSeconds, 0)
		}
		members, err := group.MeasureEach(command.Context(), startTime)
		if err != nil {
			return err
		}
		var results []loadResult
		for _, member := range members {
			results = append(results, loadResult{Label: *label, MemberResult: member})
		}
		return writeJSONLines(command.OutOrStdout(), results)
	}
	return command
}

// divideClusters takes the clusters busiest first, and returns shares of about equal rate. It keeps
// the clusters of a group of hosts together, so that a generator connects to few hosts.
func divideClusters(clusters []plannedCluster, generatorCount int) [][]plannedCluster {
	totalRate := 0
	for _, cluster := range clusters {
		totalRate += cluster.Load.Rate
	}
	if generatorCount > 1 && clusters[0].Load.Rate*generatorCount >= totalRate {
		return append([][]plannedCluster{clusters[:1]}, divideClusters(clusters[1:], generatorCount-1)...)
	}
	shares, assignedRate := make([][]plannedCluster, generatorCount), 0
	compareHosts := func(a, b plannedCluster) int { return cmp.Compare(slices.Min(a.Hosts), slices.Min(b.Hosts)) }
	for _, cluster := range slices.SortedStableFunc(slices.Values(clusters), compareHosts) {
		index := (assignedRate + cluster.Load.Rate/2) * generatorCount / totalRate
		shares[index], assignedRate = append(shares[index], cluster), assignedRate+cluster.Load.Rate
	}
	return shares
}

func preloadClusters(ctx context.Context, clusters []plannedCluster, warmup, duration time.Duration) (bench.Group, error) {
	var group bench.Group
	for _, cluster := range clusters {
		clientOptions, err := cluster.loadClientOptions()
		if err != nil {
			return nil, err
		}
		driver, err := bench.NewPlainDriver(clientOptions, bench.DefaultAttemptTimeout)
		if err != nil {
			return nil, err
		}
		options := cluster.Load
		options.Warmup, options.Duration, options.Seed, options.KeyPrefix = warmup, duration, rand.Uint64(), "bench-"+bench.NewRunID()+"/"
		group = append(group, &bench.GroupMember{Name: cluster.Name, Driver: driver, Options: options})
	}
	return group, group.RunEach(ctx, 2*runtime.NumCPU(), func(ctx context.Context, member *bench.GroupMember) error { return member.PreloadKeys(ctx) })
}
