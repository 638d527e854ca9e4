// Command pythonclient measures the Python client on five local nodes with TLS: the commit wait
// while nodes are paused, or the rate at which it sends a backlog. Run it in the repository's root.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const (
	nodeCount     = 5
	faultInterval = 3 * time.Second
	pauseDuration = time.Second
	// firstFaultDelay follows the warmup of terminal.py.
	firstFaultDelay = 4 * time.Second
	// preloadDelay lets the background load reach its rate.
	preloadDelay = 4 * time.Second
)

var (
	binary         = flag.String("binary", "./ledgerkv", "the ledgerkv executable")
	mode           = flag.String("mode", "commit", "commit, outbox (append and flush each handoff) or backlog")
	fault          = flag.String("fault", "none", "none, leader-pause or follower-pause, for 1 s in every 3")
	terminalCount  = flag.Int("terminals", 40, "Python processes")
	rate           = flag.Float64("rate", 7.5, "handoffs per second of each terminal; the default is that of the main job")
	duration       = flag.Duration("duration", 30*time.Second, "measured time")
	backlogCount   = flag.Int("backlog", 100_000, "entries of each terminal with -mode backlog")
	backgroundRate = flag.Int("background-rate", 0, "handoffs per second of a concurrent ledgerkv bench")
)

func main() {
	flag.Parse()
	if !slices.Contains([]string{"commit", "outbox", "backlog"}, *mode) || !slices.Contains([]string{"none", "leader-pause", "follower-pause"}, *fault) {
		log.Fatalf("unknown -mode %q or -fault %q", *mode, *fault)
	}
	if err := runMeasurement(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runMeasurement(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp("", "pythonclient-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	cluster, err := localcluster.StartCluster(ctx, localcluster.Options{Binary: *binary, Directory: filepath.Join(directory, "cluster"), NodeCount: nodeCount, UseTLS: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()

	group, ctx := errgroup.WithContext(ctx)
	if *backgroundRate > 0 {
		group.Go(func() error { return runBackgroundLoad(ctx, cluster) })
		timing.SleepContext(ctx, preloadDelay)
	}
	samples := make([][]float64, *terminalCount)
	for index := range samples {
		group.Go(func() error {
			command := exec.CommandContext(ctx, "python3", "experiments/pythonclient/terminal.py", cluster.AdminDirectory, filepath.Join(directory, fmt.Sprint(index)),
				fmt.Sprint(index), *mode, fmt.Sprint(*rate), fmt.Sprint(duration.Seconds()), fmt.Sprint(*backlogCount))
			command.Env, command.Stderr = append(os.Environ(), "PYTHONPATH=python"), os.Stderr
			output, err := command.Output()
			return errors.Join(err, json.Unmarshal(output, &samples[index]))
		})
	}
	group.Go(func() error { return injectPauses(ctx, cluster) })
	if err := group.Wait(); err != nil {
		return err
	}
	return printSamples(slices.Concat(samples...))
}

func runBackgroundLoad(ctx context.Context, cluster *localcluster.Cluster) error {
	output, err := exec.CommandContext(ctx, *binary, "bench", "--credentials", cluster.AdminDirectory, "--driver", "client", "--rate", fmt.Sprint(*backgroundRate),
		"--terminals", fmt.Sprint(max(*backgroundRate*4/30, 1)), "--keys", "100000", "--warmup", "2s", "--duration", (*duration + preloadDelay + firstFaultDelay).String()).CombinedOutput()
	fmt.Printf("background load:\n%s\n", output)
	return err
}

func injectPauses(ctx context.Context, cluster *localcluster.Cluster) error {
	startTime := time.Now().Add(firstFaultDelay)
	for index := 0; *fault != "none" && index < int(*duration/faultInterval); index++ {
		timing.SleepContext(ctx, time.Until(startTime.Add(time.Duration(index)*faultInterval)))
		node, err := cluster.WaitForLeader(ctx)
		if err != nil {
			return err
		}
		if *fault == "follower-pause" {
			node = cluster.Nodes[(int(node.ID)+index%(nodeCount-1))%nodeCount]
		}
		err = node.Pause()
		timing.SleepContext(ctx, pauseDuration)
		if err := errors.Join(err, node.Resume()); err != nil {
			return err
		}
	}
	return nil
}

func printSamples(samples []float64) error {
	count := len(samples)
	if count == 0 {
		return errors.New("no handoff was measured")
	}
	slices.Sort(samples)
	if *mode == "backlog" {
		fmt.Printf("python: handoffs per second of each terminal: %.0f\n", samples)
	} else {
		fmt.Printf("python: %d handoffs, wait in ms: p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f\n", count, samples[count/2], samples[count*99/100], samples[count*999/1000], samples[count-1])
	}
	return nil
}
