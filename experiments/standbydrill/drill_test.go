//go:build process

// Package standbydrill loses a site and switches back to it under load, on real processes with TLS and a real S3 server.
// Its defaults suit CI. It checks every answer, and reports times without asserting any. experiments/README.md has the command for the full load.
package standbydrill

import (
	"context"
	"encoding/json"
	"flag"
	"log/slog"
	"math"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/promotion"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/internal/testkit/s3test"
	"hubbard.example/ledgerkv/ledger"
)

var (
	binaryPath    = flag.String("binary", "", "path of the ledgerkv program (default: build it)")
	nodeCount     = flag.Int("nodes", 3, "nodes of the cluster, and of each standby")
	handoffRate   = flag.Float64("rate", 200, "handoffs a second")
	terminalCount = flag.Int("terminals", 40, "terminals, each with its own client")
	keyCount      = flag.Int("keys", 4000, "preloaded containers")
	phaseDuration = flag.Duration("phase", 2*time.Second, "duration of each steady phase")
)

const (
	drillTimeout = 9 * time.Minute
	pollInterval = 100 * time.Millisecond
)

type drill struct {
	*testing.T
	ctx                      context.Context
	archiveLocation, keyPath string
	terminals                *terminals
}

var s3Environment = []string{"AWS_ACCESS_KEY_ID=" + s3test.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s3test.SecretAccessKey, "AWS_SESSION_TOKEN="}

func TestLossOfASiteAndSwitchBack(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), drillTimeout)
	defer cancel()
	slog.SetLogLoggerLevel(slog.LevelError) // Each client logs each succession.
	d := &drill{T: t, ctx: ctx, archiveLocation: s3test.StartServer(t).GetLocation("port")}
	if *binaryPath == "" {
		*binaryPath = filepath.Join(t.TempDir(), "ledgerkv")
		output, err := exec.CommandContext(ctx, "go", "build", "-o", *binaryPath, "hubbard.example/ledgerkv/cmd/ledgerkv").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	first := d.startSite(localcluster.Options{Archive: config.ArchiveOptions{Location: d.archiveLocation}})
	d.keyPath = filepath.Join(first.GetConfigDirectory(), provision.SuccessionKeyFileName)
	d.terminals = newTerminals(ctx, t, first.GetClientOptions())
	second := d.startSite(localcluster.Options{StandbyOf: first})
	d.terminals.startHandoffs(ctx, t)
	d.measureSteadyPhase(second)

	lostAt := time.Now()
	for _, node := range first.Nodes {
		require.NoError(t, node.Kill())
	}
	failover := d.promoteStandby(second, "--accept-loss")
	t.Logf("failover: the command returned %.2f s after the first kill, with %d keys", time.Since(lostAt).Seconds(), failover.KeyCount)
	d.reportInterruption(lostAt)
	successor, err := config.LoadGenesis(second.GetConfigDirectory())
	require.NoError(t, err)
	require.Equal(t, failover.LastKeptID, successor.Parent.TransactionID)
	oldEvents := d.returnOldCluster(first, successor.Parent)

	third := d.startSite(localcluster.Options{StandbyOf: second, CreateCommand: []string{
		"--ca-cert", filepath.Join(first.GetConfigDirectory(), "ca.crt"), "--ca-key", filepath.Join(first.GetConfigDirectory(), "ca.key"),
	}})
	d.measureSteadyPhase(third)
	switchedAt := time.Now()
	planned := d.promoteStandby(third, "--cluster-dir", second.GetConfigDirectory(), "--endpoints", strings.Join(second.GetEndpoints(), ","))
	t.Logf("switch: fenced for %.2f s, and the command took %.2f s, with %d keys", planned.PauseSeconds, time.Since(switchedAt).Seconds(), planned.KeyCount)
	d.reportInterruption(switchedAt)

	d.terminals.stopHandoffs()
	d.waitUntilSigned(third, math.MaxUint64)
	require.NoError(t, second.Stop(ctx))
	require.NoError(t, third.Stop(ctx))
	summary, err := checkHistory(d.terminals.listHistories(), d.exportEvents(third), oldEvents, successor.Parent)
	require.NoError(t, err)
	t.Logf("history: %+v", summary)
}

func (d *drill) startSite(options localcluster.Options) *localcluster.Cluster {
	options.Binary, options.Directory, options.NodeCount, options.UseTLS, options.Environment = *binaryPath, d.TempDir(), *nodeCount, true, s3Environment
	startedAt := time.Now()
	site, err := localcluster.StartCluster(d.ctx, options)
	require.NoError(d, err)
	d.Logf("start: ready after %.1f s", time.Since(startedAt).Seconds())
	d.Cleanup(func() {
		if d.Failed() {
			d.Log(site.Nodes[0].ReadLogTail())
		}
		require.NoError(d, site.Close())
	})
	return site
}

func (d *drill) waitUntil(description string, isDone func() bool) {
	for ; !isDone(); time.Sleep(pollInterval) {
		require.NoError(d, d.ctx.Err(), "waiting until "+description)
		require.False(d, d.Failed())
	}
}

func (d *drill) waitForStatus(node *localcluster.Node, description string, isDone func(cluster.Status) bool) (status cluster.Status) {
	d.waitUntil(description, func() bool {
		var err error
		status, err = node.GetStatus(d.ctx)
		return err == nil && isDone(status)
	})
	return status
}

// waitUntilSigned returns once the first node of site has a checkpoint for every transaction that was confirmed before term.
func (d *drill) waitUntilSigned(site *localcluster.Cluster, term ledger.Term) {
	version := d.terminals.getLastVersionBefore(term)
	d.waitForStatus(site.Nodes[0], "the records are signed", func(status cluster.Status) bool { return status.CheckpointVersion >= version })
}

func (d *drill) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(d.ctx, *binaryPath, arguments...)
	command.Env, command.Stderr = append(command.Environ(), s3Environment...), d.Output()
	return command
}

// measureSteadyPhase samples the lag of every node of standby, once the terminals have no backlog.
func (d *drill) measureSteadyPhase(standby *localcluster.Cluster) {
	d.waitUntil("the terminals have no backlog", d.terminals.areOnSchedule)
	var lags []float64
	startedAt, startCount := time.Now(), d.terminals.answerCount.Load()
	for ; time.Since(startedAt) < *phaseDuration; time.Sleep(2 * pollInterval) {
		for _, node := range standby.Nodes {
			lags = append(lags, d.waitForStatus(node, "the standby answers", func(cluster.Status) bool { return true }).Standby.LagSeconds)
		}
	}
	slices.Sort(lags)
	d.Logf("steady: %.0f handoffs/s; lag median %.2f s, maximum %.2f s",
		float64(d.terminals.answerCount.Load()-startCount)/time.Since(startedAt).Seconds(), lags[len(lags)/2], lags[len(lags)-1])
}

// promoteStandby repeats a command that fails, as an operator would. The failure is in the output, and its time in the result.
func (d *drill) promoteStandby(standby *localcluster.Cluster, flags ...string) (result promotion.Result) {
	d.terminals.resetSuccessions()
	d.waitUntil("the standby is promoted", func() bool {
		output, err := d.newCommand(append([]string{"standby", "promote", standby.GetConfigDirectory(), "--succession-key", d.keyPath, "--json"}, flags...)...).Output()
		return err == nil && json.Unmarshal(output, &result) == nil && len(result.PendingIDs) == 0
	})
	for _, warning := range result.Warnings {
		d.Log(warning)
	}
	return result
}

// reportInterruption waits until every terminal writes to the successor, and has sent its backlog.
func (d *drill) reportInterruption(startedAt time.Time) {
	var delays []time.Duration
	d.waitUntil("every terminal has an answer of the successor", func() bool {
		delays = d.terminals.listResumptionDelays(startedAt)
		return len(delays) == *terminalCount
	})
	d.waitUntil("the terminals have no backlog", d.terminals.areOnSchedule)
	d.Logf("terminals: answered again after %.2f s (median), %.2f s (p99), %.2f s (last); no backlog after %.1f s",
		delays[len(delays)/2].Seconds(), delays[len(delays)*99/100].Seconds(), delays[len(delays)-1].Seconds(), time.Since(startedAt).Seconds())
}

// returnOldCluster restarts the lost nodes beside their successor, and returns the events that only they have.
func (d *drill) returnOldCluster(old *localcluster.Cluster, failover *ledger.Parent) []event {
	for _, node := range old.Nodes {
		require.NoError(d, node.Start())
	}
	for _, node := range old.Nodes {
		d.waitForStatus(node, "the old node knows its successor", func(status cluster.Status) bool {
			require.False(d, status.Ready, "an old node served beside its successor")
			return status.Successor != nil
		})
	}
	d.waitUntilSigned(old, failover.FirstTerm)
	require.NoError(d, old.Stop(d.ctx))
	return d.exportEvents(old, "--from", strconv.FormatUint(uint64(failover.TransactionID.Version), 10))
}

// exportEvents verifies the signatures of the ledger of a stopped site.
func (d *drill) exportEvents(site *localcluster.Cluster, flags ...string) []event {
	arguments := []string{"audit", "export", site.Nodes[0].GetLedgerDirectory(), "--trust", site.TrustPath, "--archive", d.archiveLocation, "--prefix", eventPrefix}
	command := d.newCommand(append(arguments, flags...)...)
	output, err := command.StdoutPipe()
	require.NoError(d, err)
	require.NoError(d, command.Start())
	events, err := readEvents(output)
	require.NoError(d, err)
	require.NoError(d, command.Wait())
	return events
}
