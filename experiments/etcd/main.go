// Command etcd runs the handoff workload of ledgerkv bench, with the same
// generator and answer checks, against five local etcd processes.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/bench"
)

// gcPercent is that of ledgerkv bench. The etcd processes also use it.
const gcPercent = 400

var faultKinds = []bench.FaultKind{bench.FaultNone, bench.FaultLeaderKill, bench.FaultLeaderTerm, bench.FaultLeaderPause}

type settings struct {
	load            bench.Options
	cluster         clusterOptions
	fault           bench.FaultKind
	faultInterval   time.Duration
	attemptTimeout  time.Duration
	connectionCount int
}

func main() {
	parsed, err := parseFlags()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	debug.SetGCPercent(gcPercent)
	if err := runBenchmark(parsed); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func parseFlags() (settings, error) {
	s := settings{load: bench.GetDefaultOptions()}
	flag.IntVar(&s.load.Rate, "rate", s.load.Rate, "handoffs offered per second; 0 is a closed loop")
	flag.IntVar(&s.load.TerminalCount, "terminals", s.load.TerminalCount, "clients, each with one outstanding request")
	flag.IntVar(&s.load.KeyCount, "keys", s.load.KeyCount, "containers to preload")
	flag.DurationVar(&s.load.Duration, "duration", s.load.Duration, "length of the measurement")
	flag.DurationVar(&s.load.Warmup, "warmup", s.load.Warmup, "unmeasured load before the measurement")
	flag.Uint64Var(&s.load.Seed, "seed", uint64(rand.Uint32()), "seed of the arrivals, key choices and values")
	flag.StringVar((*string)(&s.fault), "fault", string(bench.FaultNone), fmt.Sprint("one of ", faultKinds))
	flag.DurationVar(&s.faultInterval, "fault-interval", 3*time.Second, "time between faults; each lasts a third of it, at most 1s")
	flag.DurationVar(&s.attemptTimeout, "attempt-timeout", 0, "wait for one member (default: 300ms with a fault, otherwise 5s)")
	flag.DurationVar(&s.cluster.electionTimeout, "election-timeout", 0, "ten heartbeat intervals (default: 150ms with a fault, otherwise 1s)")
	flag.IntVar(&s.connectionCount, "connections", 4, "gRPC connections per member, shared by the terminals")
	flag.StringVar(&s.cluster.binary, "binary", "", "etcd `FILE` (default: build the version in go.mod)")
	flag.StringVar(&s.cluster.parentDirectory, "data-dir", "", "existing `DIR` in which to create the cluster (default: the temporary directory)")
	flag.Parse()

	// Without faults, short timeouts only add retries and elections at saturation.
	attemptTimeout, electionTimeout := 5*time.Second, time.Second
	if s.fault != bench.FaultNone {
		attemptTimeout, electionTimeout = bench.DefaultAttemptTimeout, 150*time.Millisecond
	}
	if s.attemptTimeout == 0 {
		s.attemptTimeout = attemptTimeout
	}
	if s.cluster.electionTimeout == 0 {
		s.cluster.electionTimeout = electionTimeout
	}
	switch {
	case flag.NArg() > 0:
		return s, fmt.Errorf("unexpected argument %q", flag.Arg(0))
	case !slices.Contains(faultKinds, s.fault):
		return s, fmt.Errorf("fault is %q, expected one of %q", s.fault, faultKinds)
	case s.connectionCount < 1 || s.connectionCount > s.load.TerminalCount:
		return s, fmt.Errorf("connections is %d, expected 1 to terminals=%d", s.connectionCount, s.load.TerminalCount)
	case s.attemptTimeout < time.Millisecond || s.cluster.electionTimeout < heartbeatsPerElection*time.Millisecond:
		return s, fmt.Errorf("attempt-timeout is %s and election-timeout is %s, expected at least 1ms and 10ms", s.attemptTimeout, s.cluster.electionTimeout)
	}
	return s, s.load.Validate()
}

// buildServer returns the path of the etcd executable in the go command's cache.
func buildServer(ctx context.Context) (string, error) {
	command := exec.CommandContext(ctx, "go", "tool", "-n", "go.etcd.io/etcd/server/v3")
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("build etcd (run in experiments/etcd, or pass --binary): %w", err)
	}
	return strings.TrimSpace(string(output)), nil
}

func runBenchmark(s settings) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if s.cluster.binary == "" {
		if s.cluster.binary, err = buildServer(ctx); err != nil {
			return err
		}
	}
	members, err := startCluster(s.cluster)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, members.Close()) }()
	kvDriver, err := newDriver(members.getClientAddresses(), s.connectionCount, s.attemptTimeout)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, kvDriver.Close()) }()
	leader, err := members.waitForLeader(ctx)
	if err != nil {
		return err
	}
	result, err := bench.Run(ctx, s.load, bench.Target{
		Driver: kvDriver,
		Description: fmt.Sprintf("etcd %s, %d local members, %d gRPC connections each, election timeout %s, attempt timeout %s, fault %s",
			leader.status.Version, memberCount, s.connectionCount, s.cluster.electionTimeout, s.attemptTimeout, s.fault),
		GetUsage: members.newUsageSource(), Fault: members.newLeaderFault(s.fault), FaultInterval: s.faultInterval, Progress: os.Stderr,
	})
	if err != nil {
		return err
	}
	if err := members.compareReplicas(ctx); err != nil {
		return err
	}
	result.Checks = append(result.Checks, "equal replicas")
	result.TermCount, result.TermIncrease = kvDriver.countTerms()
	return bench.WriteSummary(os.Stdout, result.GetSummary())
}
