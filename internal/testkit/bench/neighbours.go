package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
)

const (
	// neighbourKeyPrefix starts every key of a neighbour. The checks of the main load skip those.
	neighbourKeyPrefix     = "neighbour/"
	neighbourRetryInterval = 250 * time.Millisecond
	// residualInterval is the wait after the last request, and then the length of the sample of ResidualCores.
	residualInterval = time.Second
)

// NeighbourResult holds the figures of the clients that ran beside the main load.
type NeighbourResult struct {
	Workloads []NeighbourFigures `json:"workloads"`
	// ResidualCores is the CPU use of all nodes, from one second after every client has left.
	ResidualCores float64 `json:"residual_cores"`
}

// NeighbourFigures counts the attempts of one neighbour. Latency covers the answered ones.
type NeighbourFigures struct {
	Name              string      `json:"name"`
	ClientCount       int         `json:"clients"`
	AnsweredPerSecond float64     `json:"answered_per_second"`
	Latency           Percentiles `json:"latency"`
	OverloadedCount   uint64      `json:"overloaded"`
	// FailedCount covers timeouts, unavailable nodes and closed connections.
	FailedCount uint64 `json:"failed"`
}

func (r *NeighbourResult) getSummary() (rows []SummaryRow) {
	for _, figures := range r.Workloads {
		rows = append(rows, SummaryRow{"neighbour", fmt.Sprintf("%s, %d clients: %.1f answered/s; %d answered, %d with 429, %d failed; p50 %.0f  max %.0f ms",
			figures.Name, figures.ClientCount, figures.AnsweredPerSecond, figures.Latency.Count, figures.OverloadedCount, figures.FailedCount, figures.Latency.P50, figures.Latency.Max)})
	}
	return append(rows, SummaryRow{"afterwards", fmt.Sprintf("%.2f cores busy on all nodes, %s after the clients left", r.ResidualCores, residualInterval)})
}

// ListNeighbours returns the names of the neighbour workloads.
func ListNeighbours() []string {
	return slices.Sorted(maps.Keys(neighbourWorkloads))
}

// neighbour is one workload in a run.
type neighbour struct {
	neighbourWorkload
	name                         string
	answered                     *Recorder
	overloadedCount, failedCount atomic.Uint64
}

// parseNeighbours accepts NAME and NAME=CLIENTS.
func parseNeighbours(specifications []string) (parsed []*neighbour, err error) {
	for _, specification := range specifications {
		name, countText, hasCount := strings.Cut(specification, "=")
		added := &neighbour{neighbourWorkload: neighbourWorkloads[name], name: name}
		if err := checkChoice("neighbour", name, ListNeighbours()); err != nil {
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

// neighbours are the clients that send heavy requests in a closed loop, during the window of a run.
type neighbours struct {
	cluster   client.Options
	workloads []*neighbour
	result    NeighbourResult
}

// prepareNeighbours writes the keys that the workloads read.
func prepareNeighbours(ctx context.Context, cluster client.Options, specifications []string) (*neighbours, error) {
	workloads, err := parseNeighbours(specifications)
	if err != nil {
		return nil, err
	}
	connection, err := client.New(cluster)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	for _, workload := range workloads {
		for index := range workload.dataset.transactionCount {
			if _, err := connection.Commit(ctx, client.Transaction{Writes: workload.dataset.buildWrites(index)}); err != nil {
				return nil, fmt.Errorf("prepare neighbour %s: %w", workload.name, err)
			}
		}
	}
	return &neighbours{cluster: cluster, workloads: workloads}, nil
}

// runPhase closes the connections at the end of the window, whatever they have in flight.
func (n *neighbours) runPhase(ctx context.Context, options Options, measured *phase) error {
	sleepUntil(ctx, measured.startTime.Add(options.Warmup))
	windowContext, cancel := context.WithDeadline(ctx, measured.startTime.Add(measured.endTime))
	defer cancel()
	group, groupContext := errgroup.WithContext(windowContext)
	for _, workload := range n.workloads {
		workload.answered = NewRecorder(options.Warmup, options.Duration)
		for index := range workload.clientCount {
			group.Go(func() error { return workload.runClient(groupContext, newNeighbourClient(n.cluster, index), measured) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, workload := range n.workloads {
		figures := NeighbourFigures{Name: workload.name, ClientCount: workload.clientCount, OverloadedCount: workload.overloadedCount.Load(), FailedCount: workload.failedCount.Load()}
		if statistics := workload.answered.GetStatistics(); statistics != nil {
			figures.AnsweredPerSecond, figures.Latency = statistics.SuccessPerSecond, statistics.Latency
		}
		n.result.Workloads = append(n.result.Workloads, figures)
	}
	return nil
}

// finishResult follows runPhase and the last answer to a terminal.
func (n *neighbours) finishResult(ctx context.Context, getUsage func(context.Context) (Usage, error)) (*NeighbourResult, error) {
	startTime := time.Now().Add(residualInterval)
	residual, err := measureUsage(ctx, residualInterval, getUsage, startTime, startTime.Add(residualInterval))
	n.result.ResidualCores = residual.nodes.CPUTime.Seconds() / residualInterval.Seconds()
	return &n.result, err
}

func (n *neighbour) runClient(ctx context.Context, sender *neighbourClient, measured *phase) error {
	defer sender.connection.CloseIdleConnections()
	for ctx.Err() == nil {
		startTime := measured.getElapsed()
		switch err := n.sendRequest(ctx, sender); {
		case err == nil:
			n.answered.RecordOperation(startTime, measured.getElapsed(), AnswerSuccess, 0)
			if n.sendsOnce {
				return nil
			}
			continue
		case errors.Is(err, ErrCheckFailed):
			return fmt.Errorf("neighbour %s: %w", n.name, err)
		case errors.Is(err, errNeighbourOverloaded):
			n.overloadedCount.Add(1)
		case ctx.Err() == nil:
			n.failedCount.Add(1)
		}
		sleepUntil(ctx, time.Now().Add(neighbourRetryInterval))
	}
	return nil
}
