// Faultrun runs the whole promise check on one binary: five nodes with TLS and an archive in three sites, a standby node, the load of
// `ledgerkv bench`, a recording by promisecheck, a schedule of faults, and then the checks of the history and the files.
// It uses the product's test kit only to run processes and proxies.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
)

const (
	recoveryTimeout = time.Minute
	// loadDuration is left to bench for creating its containers, before the first fault.
	loadDuration = 8 * time.Second
)

type options struct {
	binary, oldBinary, link string
	rate                    int
	duration                time.Duration
	seed                    uint64
}

type faultRun struct {
	options
	directory string
	cluster   *localcluster.Cluster
	// standby is nil with -old-binary, since a standby needs cluster version 3.
	standby *localcluster.Cluster
	random  *rand.Rand
	// isolationFlags holds the -isolated arguments of promisecheck.
	isolationFlags []string
	// manifestPairCount counts the comparisons of compareManifests.
	manifestPairCount int
	// achievedRate is far below the offered rate on a busy machine, and the run then shows less.
	achievedRate float64
}

func main() {
	var o options
	flag.StringVar(&o.binary, "binary", "", "ledgerkv `file` to check (required)")
	flag.StringVar(&o.oldBinary, "old-binary", "", "ledgerkv `file` of the previous release; the nodes start with it, and are upgraded between the faults")
	flag.StringVar(&o.link, "link", "rtt=10ms,jitter=1ms", "`conditions` between the sites after the first six faults, as in ledgerkv bench")
	flag.IntVar(&o.rate, "rate", 30000, "handoffs per second")
	flag.DurationVar(&o.duration, "duration", 150*time.Second, "duration of the load; the run fails unless every kind of fault fits")
	flag.Uint64Var(&o.seed, "seed", rand.Uint64N(1e6), "seed of the faults' order and targets")
	flag.Parse()
	if o.binary == "" || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	if err := checkBinary(o); err != nil {
		log.Fatalf("FAILED with -seed %d: %v", o.seed, err)
	}
}

// checkBinary keeps its directory after a failure.
func checkBinary(o options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	directory, err := os.MkdirTemp("", "faultrun-")
	if err != nil {
		return err
	}
	r := &faultRun{options: o, directory: directory, random: rand.New(rand.NewPCG(o.seed, 0))}
	if err = r.startCluster(ctx); err == nil {
		err = r.recordAndCheck(ctx)
	}
	for _, cluster := range []*localcluster.Cluster{r.standby, r.cluster} {
		if cluster != nil {
			err = errors.Join(err, cluster.Close())
		}
	}
	if err != nil {
		return fmt.Errorf("%w\nthe logs and data are in %s", err, directory)
	}
	log.Printf("PASSED with -seed %d, at %.0f of %d handoffs per second", o.seed, r.achievedRate, o.rate)
	return os.RemoveAll(directory)
}

func (r *faultRun) getPath(name string) string {
	return filepath.Join(r.directory, name)
}

func (r *faultRun) startCluster(ctx context.Context) error {
	if err := r.runCommand(ctx, "build.txt", "go", "build", "-o", r.getPath("promisecheck"), "hubbard.example/ledgerkv/experiments/promisecheck"); err != nil {
		return err
	}
	topology, err := sitenet.ParseTopology("2+2+1", []string{r.link})
	if err != nil {
		return fmt.Errorf("-link: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	// The small retentions bound the disk space, and make the nodes prune chunks and catch up from files.
	r.cluster, err = localcluster.StartCluster(ctx, localcluster.Options{
		Binary: cmp.Or(r.oldBinary, r.binary), Directory: r.getPath("cluster"), NodeCount: 5, UseTLS: true, UseProxies: true,
		Sites: sitenet.NewNetwork(topology, r.seed), LabelsSites: r.oldBinary == "", WALRetention: "128MiB",
		Archive: config.ArchiveOptions{Location: r.getPath("archive"), LocalRetention: "192MiB"},
	})
	if err == nil && r.oldBinary == "" {
		r.standby, err = localcluster.StartCluster(ctx, localcluster.Options{Binary: r.binary, Directory: r.getPath("standby"), NodeCount: 1, UseTLS: true, StandbyOf: r.cluster})
	}
	return err
}

// runCommand writes the standard output of program to the file outputName. Its error holds the standard error.
func (r *faultRun) runCommand(ctx context.Context, outputName, program string, arguments ...string) error {
	output, err := os.Create(r.getPath(outputName))
	if err != nil {
		return err
	}
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stdout, command.Stderr = output, &diagnostics
	if err = command.Run(); err != nil {
		err = fmt.Errorf("%s %s: %w: %s", filepath.Base(program), arguments[0], err, diagnostics.String())
	}
	return errors.Join(err, output.Close())
}

func (r *faultRun) recordAndCheck(ctx context.Context) error {
	results, admin := make(chan error), r.cluster.AdminDirectory
	standbyEndpoints := ""
	if r.standby != nil {
		standbyEndpoints = strings.Join(r.standby.GetEndpoints(), ",")
	}
	go func() { results <- r.runBench(ctx) }()
	go func() {
		results <- r.runCommand(ctx, "record.txt", r.getPath("promisecheck"), "record", "-endpoints", strings.Join(r.cluster.GetEndpoints(), ","),
			"-standby-endpoints", standbyEndpoints, "-ca-file", filepath.Join(admin, "ca.crt"), "-token-file", filepath.Join(admin, "token"),
			"-duration", (loadDuration + r.duration).String(), "-history", r.getPath("history.jsonl"))
	}()
	err := errors.Join(r.injectFaults(ctx), <-results, <-results)
	return errors.Join(err, r.stopConvergedCluster(ctx), r.checkFiles(ctx))
}
