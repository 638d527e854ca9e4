package testcmd

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/cli/operatorcmd"
	"hubbard.example/ledgerkv/internal/testkit/bench"
)

const (
	// benchStreamTerminalCount replaces the default of --terminals for handoff-stream.
	benchStreamTerminalCount = 20
	// benchGCPercent makes collections in the generator rare, since they delay its sends.
	benchGCPercent = 400
	// A collection during a burst of handshakes delays about 1,000 requests. With faults or background workloads, a large machine
	// therefore gets an untouched allocation, which raises the heap's goal by five times its size. See journal/decisions/126.
	benchBallastBytes = 768 << 20
	// handshakeProcessorCount computes the TLS handshakes of the terminals that a fault disconnects.
	handshakeProcessorCount = 8
	// observerProcessorCount decodes the events of --watchers and the pages of --history-rate.
	observerProcessorCount = 3
	// backgroundProcessorCount builds and reads the large bodies of --neighbour.
	backgroundProcessorCount = 6
	// soakProcessorCount verifies the chunks that sealed since the last check, in parallel.
	soakProcessorCount = 4
)

type benchFlags struct {
	options bench.Options
	local   bench.LocalOptions
	// localOnly holds the flags that need --local.
	localOnly *pflag.FlagSet
	// profileOnly holds the flags that need --profile.
	profileOnly *pflag.FlagSet
	profile     string
	production  bench.ProductionOptions
	sites       siteFlags

	connection *cmdline.ConnectionFlags
	// remote holds the endpoints and the credentials, without --local.
	remote         client.Options
	isLocal        bool
	isSoak         bool
	dataset        string
	chunkSize      string
	driver         string
	sameNodeRetry  time.Duration
	terminalDelay  time.Duration
	attemptTimeout time.Duration
	json           bool
	reportPath     string
}

func NewBenchCommand() *cobra.Command {
	flags := &benchFlags{options: bench.GetDefaultOptions()}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster under load and check every answer",
		Long: `Measure a cluster under load and check every answer.

With --local, bench starts a fresh cluster, and also checks its ledger files.
Otherwise it writes to the cluster at --endpoints, under a new prefix
bench-ID/. Those keys and their ledger records remain.

With --local and without --rate, handoffs run for 20s, and a machine with fewer
than 20 cores gets a lower rate and fewer keys. The first line says which.

--profile production changes these defaults: --tls, --keys 16000000,
--distribution uniform, --duration 10m, --read-rate 2000, --read-terminals 200,
--history-rate 200, --watchers 100, and an archive with --local-retention 512MiB.
Each terminal has its own principal, and each handoff deletes the oldest event.
It limits the nodes' page cache with cgroups. If that fails, or if the generator
lags, the run is INVALID. --profile full-size is the same with the cache misses
of 1.2 billion keys, and --real-disk leader emulates a disk for each other node.

With --sites, the nodes and terminals are in several sites, and all traffic
between two sites shares one link with the conditions of --link. If the proxies
that apply them lag, or if the generator does, the run is INVALID.

With --dataset, the first run loads the containers and later runs reuse them.
The generator's memory then follows the writes of a run, and not --keys. Each
run ends by restoring the containers that it wrote, so runs must not overlap.

Each wait runs from the scheduled time of a request to its answer, retries
included. If a check fails, bench prints no figures and exits with status 1.
If scheduled requests were never sent, because the cluster could not keep up,
bench marks its figures INVALID and also exits with status 1.`,
		Example: `  ledgerkv bench --local
  ledgerkv bench --local --profile production
  ledgerkv bench --local --profile full-size --real-disk leader
  ledgerkv bench --local --fault leader-kill --report report.html
  ledgerkv bench --local --neighbour wide-transactions --neighbour maximal-transactions
  ledgerkv bench --local --sites 2+2+1 --link rtt=10ms,mbit=250 --outage a
  ledgerkv bench --local --rate 0 --duration 20s
  ledgerkv bench --local --dataset large --keys 10000000 --fault follower-wipe
  ledgerkv bench --workload mixed --terminals 100 --rate 2000 --keys 10000 --duration 10s`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.runBench(command) },
	}
	command.AddCommand(newEmulatorCommand())
	command.Flags().SortFlags = false
	flags.addLoadFlags(command.Flags())
	flags.connection = cmdline.AddConnectionFlags(command)
	flags.addClusterFlags(command.Flags())
	flags.addProfileFlags(command.Flags())
	command.Flags().BoolVar(&flags.json, "json", false, "print the result as JSON")
	command.Flags().StringVar(&flags.reportPath, "report", "", "also write an HTML report to `FILE`")
	for _, name := range []string{"endpoints", "credentials", "ca-file", "token-file", "cert-file", "key-file", "ledger-id"} {
		command.MarkFlagsMutuallyExclusive("local", name)
	}
	for _, name := range []string{"dataset", "event-keys", "neighbour"} {
		command.MarkFlagsMutuallyExclusive("profile", name)
	}
	return command
}

func (f *benchFlags) addLoadFlags(flags *pflag.FlagSet) {
	options := &f.options
	flags.StringVar((*string)(&options.Workload), "workload", string(options.Workload), "one of "+cmdline.JoinChoices(bench.Workloads))
	flags.IntVar(&options.TerminalCount, "terminals", options.TerminalCount,
		fmt.Sprintf("connections, each with one outstanding request; %d streams for handoff-stream", benchStreamTerminalCount))
	flags.IntVar(&options.Rate, "rate", options.Rate, "operations offered per second; 0 is a closed loop")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "length of the measurement")
	flags.DurationVar(&options.Warmup, "warmup", options.Warmup, "unmeasured load before the measurement")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", options.DrainTimeout, "wait for outstanding requests after the measurement")
	flags.IntVar(&options.ReadRate, "read-rate", 0, "linearizable gets per second beside the workload")
	flags.IntVar(&options.ReadTerminalCount, "read-terminals", options.ReadTerminalCount, "connections for --read-rate")
	flags.IntVar(&options.PipelineDepth, "pipeline", options.PipelineDepth, "outstanding transactions per stream in handoff-stream")
	flags.IntVar(&options.KeyCount, "keys", options.KeyCount, "containers to preload; with --profile, live keys, of which half are events")
	flags.StringVar(&f.dataset, "dataset", "", "keep the containers under `NAME`/ and reuse them in later runs; for large --keys")
	flags.StringVar((*string)(&options.Distribution), "distribution", string(options.Distribution), "popularity of containers: zipf or uniform")
	flags.IntVar(&options.ValueBytes, "value-size", options.ValueBytes, "bytes per value")
	flags.StringVar((*string)(&options.Values), "values", string(options.Values),
		"random (bytes that do not compress), json (custody events of about 420 bytes) or padded (mostly zeros)")
	flags.IntVar(&options.EventKeyCount, "event-keys", 0, "overwrite this many event keys, which bounds the state; 0 adds one per handoff")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the arrivals, key choices and values (default random)")
	flags.StringVar(&f.driver, "driver", "plain", "plain (one connection, next node after a failure) or client (the Go client)")
	flags.DurationVar(&f.terminalDelay, "terminal-delay", 0, "one-way delay that the plain driver adds between a terminal and its node")
	flags.DurationVar(&f.sameNodeRetry, "same-node-retry", 0, "how long the plain driver repeats a refused request on its node, every 5 ms, before it moves on")
	flags.DurationVar(&f.attemptTimeout, "attempt-timeout", bench.DefaultAttemptTimeout, "the plain driver's wait for one node")
}

func (f *benchFlags) addClusterFlags(flags *pflag.FlagSet) {
	local := &f.local
	flags.BoolVar(&f.isLocal, "local", false, "start a fresh local cluster, and remove it after a successful run")
	flags.StringVar((*string)(&local.Fault), "fault", string(bench.FaultNone),
		"one of "+cmdline.JoinChoices(bench.FaultKinds)+"; all but the last need --local")
	flags.DurationVar(&local.FaultInterval, "fault-interval", 3*time.Second, "time between faults; each lasts a third of it, at most 1s")

	f.localOnly = pflag.NewFlagSet("local", pflag.ContinueOnError)
	f.localOnly.IntVar(&local.Cluster.NodeCount, "nodes", 5, "number of local nodes")
	f.localOnly.StringVar(&local.Cluster.Directory, "data-dir", "", "existing `DIR` in which to create the local cluster (default: the temporary directory)")
	f.localOnly.BoolVar(&local.Cluster.UseTLS, "tls", false, "give the local cluster TLS and authentication on both ports")
	f.localOnly.BoolVar(&local.KeepFiles, "keep", false, "keep the local cluster's logs and data")
	f.localOnly.StringVar(&local.OldBinary, "old-binary", "", "ledgerkv `FILE` of the earlier release that --fault rolling-upgrade starts from")
	f.localOnly.StringVar(&local.Cluster.Binary, "binary", "", "ledgerkv `FILE` to run the local nodes with (default: this program)")
	operatorcmd.AddArchiveSettingFlags(f.localOnly, &f.local.Cluster.Archive)
	f.localOnly.StringVar(&f.chunkSize, "chunk-size", "", "chunk `size` of the local cluster (default: that of init)")
	f.localOnly.Uint64Var(&local.Cluster.SnapshotInterval, "snapshot-interval", 0, "versions between snapshots of the local cluster (default: that of init)")
	f.localOnly.Func("batch-interval", "minimum `duration` between small batches of each local node", func(text string) error {
		_, err := time.ParseDuration(text)
		local.Cluster.ServeArguments = append(local.Cluster.ServeArguments, "--batch-interval", text)
		return err
	})
	f.localOnly.DurationVar(&local.Cluster.SyncDelay, "sync-delay", 0, "delay added to each sync of each local node")
	f.localOnly.IntVar(&local.WatcherCount, "watchers", 0, "watchers beside the load: one of every key, the others of a two-letter container or event prefix each")
	f.localOnly.IntVar(&local.HistoryRate, "history-rate", 0, "reads per second of the newest 100 entries of one of the 1,000 most popular containers")
	f.localOnly.StringArrayVar(&local.Background.Specifications, "neighbour", nil, "heavy requests beside the load, as `NAME`[=CLIENTS]; repeatable; one of "+cmdline.JoinChoices(bench.ListBackgroundWorkloads()))
	f.localOnly.BoolVar(&local.Background.TakesTurns, "neighbour-turns", false, "divide --duration between the load alone and each neighbour, and report the terminals' waits per turn")
	f.localOnly.DurationVar(&local.Background.IdleDuration, "neighbour-idle", 0, "after the load, run each neighbour alone for this long, and compare its rates")
	f.localOnly.IntVar(&local.NodeCoreCount, "node-cores", 0, "pin each local node to this many cores of its own, and the generator to the others; needs taskset")
	f.localOnly.IntVar(&local.Cluster.DescriptorLimit, "open-files", 0, "open-file limit of each local node (default: that of this process)")
	f.localOnly.StringVar(&local.Cluster.MemoryBudget, "memory-budget", "", "memory_budget of each local node, as a `size` (default: that of init)")
	f.localOnly.StringVar(&local.Cluster.WALRetention, "wal-retention", "", "wal_retention of each local node, as a `size` (default: that of init)")
	f.sites.addFlags(f.localOnly)
	flags.AddFlagSet(f.localOnly)
}

// completeOptions validates the flags and applies the defaults that depend on other flags.
func (f *benchFlags) completeOptions(flags *pflag.FlagSet) (err error) {
	if err := errors.Join(f.applyProfile(flags), f.sites.applyFlags(flags, &f.local)); err != nil {
		return err
	}
	if f.options.Values == bench.ValuesJSON && flags.Changed("value-size") {
		return errors.New("--value-size applies only to --values random or padded")
	}
	if !flags.Changed("seed") {
		f.options.Seed = uint64(rand.Uint32())
	}
	if f.options.Workload == bench.WorkloadHandoffStream && !flags.Changed("terminals") {
		f.options.TerminalCount = benchStreamTerminalCount
	}
	if f.dataset != "" {
		f.options.UsesDataset, f.options.KeyPrefix = true, f.dataset+"/"
	}
	if archive := &f.local.Cluster.Archive; f.local.Production != nil && archive.Location == "" {
		// The run creates its archive later. Until then, any directory lets the other settings be validated.
		archive.Location = os.TempDir()
		defer func() { archive.Location = "" }()
	}
	if err := errors.Join(completeClusterOptions(&f.local.Cluster, f.chunkSize), checkReportPath(f.reportPath)); err != nil {
		return err
	}
	if f.terminalDelay != 0 && (f.driver == "client" || f.options.Workload == bench.WorkloadHandoffStream) {
		return errors.New("--terminal-delay applies only to --driver plain, and not to streams")
	}
	if f.sameNodeRetry < 0 || f.sameNodeRetry > 0 && f.driver == "client" {
		return fmt.Errorf("--same-node-retry is %s, expected 0, or a positive duration with --driver plain", f.sameNodeRetry)
	}
	if f.driver == "client" && flags.Changed("attempt-timeout") {
		return errors.New("--attempt-timeout applies only to --driver plain")
	}
	if f.remote.Endpoints = *f.connection.Endpoints; !f.isLocal {
		if f.remote, err = f.connection.LoadClientOptions(); err != nil {
			return err
		}
	}
	_, targetErr := f.newTarget(f.remote)
	if err := errors.Join(f.options.Validate(), f.local.Validate(), f.local.ValidateSites(f.options), targetErr); err != nil || f.isLocal {
		return err
	}
	if f.local.Fault != bench.FaultNone && f.local.Fault != bench.FaultReconnectHalf {
		return fmt.Errorf("--fault %s requires --local", f.local.Fault)
	}
	return refuseChangedFlags(f.localOnly, "--local")
}

func (f *benchFlags) newTarget(cluster client.Options) (target bench.Target, err error) {
	target.Description = f.driver + " driver"
	switch f.driver {
	case "plain":
		var driver *bench.PlainDriver
		if driver, err = bench.NewPlainDriver(cluster, f.attemptTimeout); err == nil {
			driver.SameNodeRetryDuration = f.sameNodeRetry
			target.Driver, err = driver, driver.SetDelay(f.terminalDelay)
		}
		if f.terminalDelay > 0 {
			target.Description += fmt.Sprintf(" with delay %s", f.terminalDelay)
		}
	case "client":
		target.Driver, err = bench.NewClientDriver(cluster)
	default:
		err = fmt.Errorf("driver is %.64q, expected plain or client", f.driver)
	}
	return target, err
}

// getProcessorCount sizes the generator to its load. Spare processors spin on
// every arrival, and take CPU from servers on the same host.
func (f *benchFlags) getProcessorCount() int {
	const closedLoopRate, ratePerProcessor = 200_000, 20_000
	count := 3 + (cmp.Or(f.options.Rate, closedLoopRate)+f.options.ReadRate)/ratePerProcessor
	hasHandshakeBursts := f.local.Cluster.UseTLS && (f.local.Fault != bench.FaultNone || f.local.Sites != nil || f.local.Background.HasConnectionBursts())
	if f.driver == "client" || hasHandshakeBursts || f.local.Production != nil || f.local.NeedsProxies() {
		// Hedges, handshakes and scan pages arrive in bursts, and link proxies run in this process.
		count *= 3
	}
	if hasHandshakeBursts {
		count += handshakeProcessorCount
	}
	if f.local.WatcherCount > 0 || f.local.HistoryRate > 0 {
		count += observerProcessorCount
	}
	if len(f.local.Background.Specifications) > 0 {
		count += backgroundProcessorCount
	}
	if f.isSoak {
		count += soakProcessorCount
	}
	return count
}

func (f *benchFlags) runBench(command *cobra.Command) error {
	size := f.fitToMachine(command.Flags(), runtime.GOMAXPROCS(0))
	if err := f.completeOptions(command.Flags()); err != nil {
		return cmdline.UsageError{Err: err}
	}
	if size != "" {
		command.PrintErrln(size)
	}
	if f.isLocal {
		return f.runAndReport(command, f.runLocal)
	}
	return f.runAndReport(command, f.runRemote)
}

func (f *benchFlags) runAndReport(command *cobra.Command, run func(*cobra.Command) (*bench.Result, error)) error {
	if os.Getenv("GOGC") == "" && runtime.GOMAXPROCS(0) >= mainJobCoreCount && !f.isSoak && f.local.Production == nil && (f.local.Fault != bench.FaultNone || f.local.Sites != nil || len(f.local.Background.Specifications) > 0) {
		defer runtime.KeepAlive(make([]byte, benchBallastBytes))
	}
	host.LimitProcessors(f.getProcessorCount())
	host.GrowDescriptorTable()
	if os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(benchGCPercent))
	}
	result, err := run(command)
	if err != nil {
		return err
	}
	if f.json {
		err = json.NewEncoder(command.OutOrStdout()).Encode(result)
	} else {
		err = bench.WriteSummary(command.OutOrStdout(), result.GetSummary())
	}
	return errors.Join(err, writeReport(f.reportPath, result.GetReport()), result.CheckGrowth(), result.CheckOfferedRate(), result.CheckProfile(), result.CheckSites())
}

func (f *benchFlags) runLocal(command *cobra.Command) (*bench.Result, error) {
	f.local.NewTarget, f.local.Progress = f.newTarget, command.ErrOrStderr()
	return bench.RunLocal(command.Context(), f.options, f.local)
}

func (f *benchFlags) runRemote(command *cobra.Command) (*bench.Result, error) {
	target, err := f.newTarget(f.remote)
	if err != nil {
		return nil, err
	}
	target.Description += fmt.Sprintf(", %d endpoints", len(f.remote.Endpoints))
	target.GetUsage, target.MetricsSource, target.Progress = bench.NewMetricsUsageSource(f.remote), f.remote, command.ErrOrStderr()
	if f.local.Fault == bench.FaultReconnectHalf {
		target.Fault, target.FaultInterval = bench.ChooseReconnectHalf, f.local.FaultInterval
	}
	f.options.KeyPrefix = cmp.Or(f.options.KeyPrefix, "bench-"+bench.NewRunID()+"/")
	return bench.Run(command.Context(), f.options, target)
}
