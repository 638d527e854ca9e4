package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// backgroundKeyPrefix starts every key of a background workload. The checks of the main load skip those.
	backgroundKeyPrefix     = "neighbour/"
	backgroundRetryInterval = 250 * time.Millisecond
	// residualInterval is the wait after the last request, and then the length of the sample of ResidualCores.
	residualInterval = time.Second
	// The last 1/turnPauseDivisor of a turn has no background workload, so that its flushes end before the next turn.
	turnPauseDivisor = 5
)

// BackgroundOptions selects the heavy workloads beside the load.
type BackgroundOptions struct {
	// Specifications holds NAME or NAME=CLIENTS for each workload.
	Specifications []string
	// TakesTurns divides the window equally between the load alone and the load beside each workload.
	TakesTurns bool
	// IdleDuration, unless 0, is how long each workload runs alone after the load.
	IdleDuration time.Duration
}

// HasConnectionBursts reports whether a workload opens about as many connections at once as a node's failure does.
func (o BackgroundOptions) HasConnectionBursts() bool {
	const minBurstClientCount = 500
	workloads, _ := parseBackgroundWorkloads(o.Specifications) // The run reports an error.
	return slices.ContainsFunc(workloads, func(workload *backgroundJob) bool { return workload.clientCount >= minBurstClientCount })
}

// ListBackgroundWorkloads returns the names of the workloads of --neighbour.
func ListBackgroundWorkloads() []string {
	return slices.Sorted(maps.Keys(backgroundWorkloads))
}

// backgroundJob is one workload in a run.
type backgroundJob struct {
	backgroundWorkload
	name    string
	cluster client.Options
	genesis *ledger.Genesis
	// datasetIDs has the ID of each transaction of the dataset.
	datasetIDs []ledger.TransactionID
	// verified has what a client has checked in full, so that a repetition costs the generator little.
	verified sync.Map
	// checkMutex leaves the generator's other processors to its terminals.
	checkMutex sync.Mutex
}

// parseBackgroundWorkloads accepts NAME and NAME=CLIENTS.
func parseBackgroundWorkloads(specifications []string) (parsed []*backgroundJob, err error) {
	for _, specification := range specifications {
		name, countText, hasCount := strings.Cut(specification, "=")
		added := &backgroundJob{backgroundWorkload: backgroundWorkloads[name], name: name}
		if err := checkChoice("neighbour", name, ListBackgroundWorkloads()); err != nil {
			return nil, err
		}
		if hasCount {
			if added.clientCount, err = strconv.Atoi(countText); err != nil || added.clientCount < 1 || added.clientCount > maxTerminalCount {
				return nil, fmt.Errorf("neighbour %s has %.40q clients, expected 1 to %d", name, countText, maxTerminalCount)
			}
		}
		parsed = append(parsed, added)
	}
	return parsed, nil
}

// backgroundLoad has the clients of --neighbour, which send heavy requests in a closed loop, during the window of a run.
type backgroundLoad struct {
	BackgroundOptions
	workloads []*backgroundJob
	result    BackgroundResult
	// runPhase sets these.
	terminalWaits *Recorder
	turnDuration  time.Duration
}

// prepareBackgroundLoad writes the keys that the workloads read.
func prepareBackgroundLoad(ctx context.Context, cluster *localcluster.Cluster, options BackgroundOptions) (*backgroundLoad, error) {
	workloads, err := parseBackgroundWorkloads(options.Specifications)
	if err != nil {
		return nil, err
	}
	settings, err := config.Load(config.GetConfigPath(cluster.GetConfigDirectory(), cluster.Nodes[0].ID))
	if err != nil {
		return nil, err
	}
	written := map[*backgroundDataset][]ledger.TransactionID{nil: nil}
	for index, workload := range workloads {
		workload.cluster, workload.genesis = cluster.GetClientOptions(), settings.Genesis
		if _, isWritten := written[workload.dataset]; !isWritten {
			if written[workload.dataset], err = workload.dataset.writeTransactions(ctx, workload.cluster); err != nil {
				return nil, fmt.Errorf("prepare neighbour %s: %w", workload.name, err)
			}
		}
		workload.datasetIDs = written[workload.dataset]
		if workload.cluster.Token != "" {
			if err := workload.createPrincipal(ctx, fmt.Sprint("neighbour-", index)); err != nil {
				return nil, fmt.Errorf("create the principal of neighbour %s: %w", workload.name, err)
			}
		}
	}
	return &backgroundLoad{BackgroundOptions: options, workloads: workloads}, nil
}

// createPrincipal gives the workload its own share of each resource. A download needs the right admin.
func (n *backgroundJob) createPrincipal(ctx context.Context, name string) error {
	options := n.cluster
	options.Endpoints = options.Endpoints[:1]
	admin, err := client.New(options)
	if err != nil {
		return err
	}
	defer admin.Close()
	var credential client.Credential
	n.cluster.Token, credential = client.GenerateToken()
	grant := client.Grant{Rights: []client.Right{client.RightRead, client.RightWrite, client.RightAudit, client.RightAdmin}}
	_, err = admin.PutPrincipal(ctx, client.Principal{Name: name, Grants: []client.Grant{grant}, Credentials: []client.Credential{credential}})
	return err
}

func (n *backgroundLoad) runPhase(ctx context.Context, options Options, measured *phase) error {
	n.terminalWaits, n.turnDuration = measured.writes, options.Duration/time.Duration(len(n.workloads)+1)
	if options.Workload == WorkloadGet {
		n.terminalWaits = measured.reads
	}
	n.result.Workloads = make([]BackgroundFigures, len(n.workloads))
	group, ctx := errgroup.WithContext(ctx)
	for index, workload := range n.workloads {
		active := timeSpan{end: options.Duration}
		if n.TakesTurns {
			active = n.getTurn(index + 1)
		}
		group.Go(func() (err error) {
			sleepUntil(ctx, measured.startTime.Add(options.Warmup+active.start))
			n.result.Workloads[index], err = workload.runClients(ctx, active.end-active.start)
			return err
		})
	}
	return group.Wait()
}

// getTurn returns the measured part of a turn, relative to the window. Turn 0 has no background workload.
func (n *backgroundLoad) getTurn(index int) timeSpan {
	start := n.turnDuration * time.Duration(index)
	return timeSpan{start, start + n.turnDuration - n.turnDuration/turnPauseDivisor}
}

// getTerminalWait returns nil unless the workloads take turns.
func (n *backgroundLoad) getTerminalWait(turnIndex int) *Percentiles {
	if !n.TakesTurns {
		return nil
	}
	turn := n.getTurn(turnIndex)
	return new(n.terminalWaits.getLatencyBetween(turn.start, turn.end))
}

// finishResult follows runPhase and the last answer to a terminal.
func (n *backgroundLoad) finishResult(ctx context.Context, getUsage func(context.Context) (Usage, error)) (*BackgroundResult, error) {
	startTime := time.Now().Add(residualInterval)
	residual, err := measureUsage(ctx, residualInterval, getUsage, startTime, startTime.Add(residualInterval))
	n.result.ResidualCores, n.result.TerminalWaitAlone = residual.nodes.CPUTime.Seconds()/residualInterval.Seconds(), n.getTerminalWait(0)
	for index, workload := range n.workloads {
		figures := &n.result.Workloads[index]
		figures.TerminalWait = n.getTerminalWait(index + 1)
		if err == nil && n.IdleDuration > 0 && !workload.stalls {
			var idle BackgroundFigures
			idle, err = workload.runClients(ctx, n.IdleDuration)
			figures.IdleUnitsPerSecond = idle.UnitsPerSecond
			sleepUntil(ctx, time.Now().Add(n.IdleDuration/turnPauseDivisor))
		}
	}
	return &n.result, err
}

// runClients closes the connections after duration, whatever they have in flight.
func (n *backgroundJob) runClients(ctx context.Context, duration time.Duration) (BackgroundFigures, error) {
	run := &backgroundRun{backgroundJob: n, phase: newPhase(0, duration)}
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for index := range n.clientCount {
		group.Go(func() error { return run.runClient(ctx, index) })
	}
	err := group.Wait()
	seconds := min(run.phase.getElapsed(), duration).Seconds()
	figures := BackgroundFigures{
		Name: n.name, ClientCount: n.clientCount, OverloadedCount: run.overloadedCount.Load(), FailedCount: run.failedCount.Load(),
		Unit: cmp.Or(n.unit, "requests"), UnitsPerSecond: float64(run.unitCount.Load()) / seconds,
	}
	if statistics := run.phase.writes.GetStatistics(); statistics != nil {
		figures.AnsweredPerSecond, figures.Latency = statistics.SuccessPerSecond, statistics.Latency
	}
	return figures, err
}

// backgroundRun is one call of runClients.
type backgroundRun struct {
	*backgroundJob
	phase                        *phase
	overloadedCount, failedCount atomic.Uint64
	unitCount                    atomic.Int64
}

// clientStartInterval keeps the generator from delaying its terminals while it starts thousands of clients.
const clientStartInterval = 50 * time.Microsecond

func (r *backgroundRun) runClient(ctx context.Context, index int) error {
	sender := newBackgroundClient(r, index)
	defer sender.connection.CloseIdleConnections()
	sendAt := r.phase.startTime.Add(time.Duration(index) * max(clientStartInterval, r.requestInterval/time.Duration(r.clientCount)))
	for ; sleepUntil(ctx, sendAt) && ctx.Err() == nil; sendAt = sendAt.Add(r.requestInterval) {
		startTime := r.phase.getElapsed()
		switch err := r.sendRequest(ctx, sender); {
		case err == nil:
			r.phase.writes.RecordOperation(startTime, r.phase.getElapsed(), AnswerSuccess, 0)
			if r.unit == "" {
				r.unitCount.Add(1)
			}
			if r.sendsOnce {
				return nil
			}
			continue
		case errors.Is(err, ErrCheckFailed):
			return fmt.Errorf("neighbour %s: %w", r.name, err)
		case errors.Is(err, errBackgroundOverloaded):
			r.overloadedCount.Add(1)
		case r.phase.getElapsed() < r.phase.endTime:
			r.failedCount.Add(1)
		}
		sleepUntil(ctx, time.Now().Add(backgroundRetryInterval))
	}
	return nil
}
