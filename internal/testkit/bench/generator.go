package bench

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

const (
	preloadTerminalCount = 10
	preloadPipelineDepth = 8
	// connectConcurrency keeps the first connections within a listener's backlog.
	connectConcurrency = 64
	firstAnswerTimeout = 10 * time.Second
	// recoveryTimeout bounds each other unmeasured wait for the store.
	recoveryTimeout = time.Minute
)

// generator owns the terminals and the history of one run.
type generator struct {
	options Options
	driver  Driver
	history *history
	// terminals are all that were created; loadTerminals are the measured ones.
	terminals, loadTerminals []*terminal
	datasetClients           []*datasetClient
	highestVersion           atomic.Int64
}

// NewRunID returns a random name for the keys or the clients of a run.
func NewRunID() string {
	return cryptorand.Text()[:8]
}

func newGenerator(options Options, driver Driver) *generator {
	recorded := &history{keys: newKeyspace(options), clientIDPrefix: NewRunID()}
	if options.UsesDataset {
		recorded.keys.initialWriter = datasetWriter
		recorded.keys.events.prefix += recorded.clientIDPrefix + "/"
	}
	return &generator{options: options, driver: driver, history: recorded}
}

func newPhase(warmup, duration time.Duration) *phase {
	return &phase{
		writes: NewRecorder(warmup, duration), reads: NewRecorder(warmup, duration),
		endTime: warmup + duration, startTime: time.Now(),
	}
}

// newUnmeasuredPhase returns a phase that never leaves its warm-up.
func newUnmeasuredPhase() *phase {
	return newPhase(math.MaxInt64/2, time.Nanosecond)
}

// addTerminals returns closed-loop terminals whose sessions start after all existing ones.
func (g *generator) addTerminals(count int, load workload, pipelineDepth int) ([]*terminal, error) {
	var sessionID ledger.TransactionID
	for _, existing := range g.terminals {
		if existing.sessionID.Version > sessionID.Version {
			sessionID = existing.sessionID
		}
	}
	added := make([]*terminal, count)
	for index := range added {
		source := g.history.addSession()
		connection, err := g.driver.NewConnection(source.index)
		if err != nil {
			return nil, fmt.Errorf("create the connection of terminal %d: %w", source.index, err)
		}
		newRandom := func(stream uint64) *rand.Rand {
			return rand.New(rand.NewPCG(mixBits(g.options.Seed+stream), mixBits(uint64(source.index)+1)))
		}
		added[index] = &terminal{
			keys: g.history.keys, session: source, connection: connection, workload: load,
			random: newRandom(0), arrivals: arrivalProcess{random: newRandom(1)},
			highestVersion: &g.highestVersion, sessionID: sessionID, requests: make([]request, pipelineDepth),
			timer: time.NewTimer(math.MaxInt64), reconnectRequests: make(chan struct{}, 1),
		}
		for slot := range pipelineDepth {
			added[index].requests[slot] = request{Transaction: Transaction{ClientID: source.clientID, Session: source.secret}, keys: g.history.keys}
		}
		g.terminals = append(g.terminals, added[index])
	}
	return added, nil
}

// runTerminals calls run for all terminals in parallel and returns the first error.
func runTerminals(ctx context.Context, terminals []*terminal, current *phase, run func(*terminal, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, t := range terminals {
		t.phase = current
		group.Go(func() error { return run(t, ctx) })
	}
	return group.Wait()
}

// checkPrefixUnused keeps a run from overwriting data, and reports an unreachable store early.
func checkPrefixUnused(ctx context.Context, connection Connection, prefix string) error {
	ctx, cancel := context.WithTimeout(ctx, firstAnswerTimeout)
	defer cancel()
	page, err := connection.Scan(ctx, []byte(prefix), nil, 1)
	if err != nil {
		return fmt.Errorf("reach the cluster: %w", err)
	}
	if len(page.Items) > 0 {
		return fmt.Errorf("key prefix %q is in use: the store holds key %.100q", prefix, page.Items[0].Key)
	}
	return nil
}

// preloadKeys fails if nothing commits for recoveryTimeout.
func (g *generator) preloadKeys(ctx context.Context, progress io.Writer) error {
	if g.options.UsesDataset {
		return g.openDataset(ctx, progress)
	}
	printProgress(progress, "preloading %d keys with seed %d", g.history.keys.initialCount, g.options.Seed)
	loaders, err := g.addTerminals(preloadTerminalCount, newPreloadWorkload(g.history.keys), preloadPipelineDepth)
	if err != nil {
		return err
	}
	if err := checkPrefixUnused(ctx, loaders[0].connection, g.options.KeyPrefix); err != nil {
		return err
	}
	for _, loader := range loaders {
		loader.streamer, _ = g.driver.(Streamer)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for version := int64(0); sleepUntil(ctx, time.Now().Add(recoveryTimeout)); version = g.highestVersion.Load() {
			if g.highestVersion.Load() == version {
				cancel(fmt.Errorf("no transaction committed for %s", recoveryTimeout))
			}
		}
	}()
	if err := errors.Join(runTerminals(ctx, loaders, newUnmeasuredPhase(), (*terminal).runPhase), context.Cause(ctx)); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	return nil
}

// connectLoadTerminals creates and connects the terminals of the measured phase.
func (g *generator) connectLoadTerminals(ctx context.Context) error {
	options := g.options
	chooseContainer := newKeyChooser(g.history.keys.containers, options.Distribution)
	if options.Partition.Count > 1 {
		chooseContainer = options.Partition.newKeyChooser(g.history.keys.containers)
	}
	terminals, err := g.addTerminals(options.TerminalCount, newWorkload(options, g.history, chooseContainer), options.getPipelineDepth())
	if err != nil {
		return err
	}
	for _, t := range terminals {
		t.arrivals.meanInterval = getMeanInterval(options.TerminalCount, options.Rate)
		t.arrivals.hasBursts = options.HasBursts || options.Workload == WorkloadMixed
		if options.FinalRate > 0 {
			// The warm-up of RunPrebuilt is known only after the terminals have connected.
			t.arrivals.getRateFactor = func(elapsed time.Duration) float64 { return g.options.getRateFactor(elapsed) }
		}
		t.isReader = options.Workload == WorkloadGet
		t.session.addsEvents = options.isHandoff() && g.history.keys.events.count == 0
		if options.Workload == WorkloadHandoffStream {
			t.streamer, _ = g.driver.(Streamer)
		}
	}
	g.loadTerminals = terminals
	if options.ReadRate > 0 {
		readers, err := g.addTerminals(options.ReadTerminalCount, newGetWorkload(chooseContainer), 1)
		if err != nil {
			return err
		}
		for _, t := range readers {
			t.arrivals.meanInterval, t.isReader = getMeanInterval(options.ReadTerminalCount, options.ReadRate), true
		}
		g.loadTerminals = append(g.loadTerminals, readers...)
	}
	var group errgroup.Group
	group.SetLimit(connectConcurrency)
	for _, t := range g.loadTerminals {
		group.Go(func() error {
			t.connection.Reconnect(ctx)
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}

func getMeanInterval(terminalCount, rate int) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(terminalCount) * time.Second / time.Duration(rate)
}

// reconnectHalf makes every second terminal reconnect as soon as it has no outstanding request.
func (g *generator) reconnectHalf() {
	for _, t := range g.loadTerminals {
		if t.staysConnected() {
			continue
		}
		select {
		case t.reconnectRequests <- struct{}{}:
		default:
		}
	}
}

// resolveUnknownOutcomes repeats each request of the load that has no answer yet.
func (g *generator) resolveUnknownOutcomes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return runTerminals(ctx, g.loadTerminals, newUnmeasuredPhase(), (*terminal).resolveUnknownOutcomes)
}

// collectFinalAnswers resolves the unknown outcomes and reads the final state.
func (g *generator) collectFinalAnswers(ctx context.Context) error {
	if err := g.resolveUnknownOutcomes(ctx); err != nil {
		return err
	}
	return g.readFinalState(ctx)
}

// checkAnswers completes the history and checks it.
func (g *generator) checkAnswers(ctx context.Context) error {
	if err := g.collectFinalAnswers(ctx); err != nil {
		return err
	}
	if g.options.Workload == WorkloadCounter {
		if err := g.checkCounter(ctx); err != nil {
			return err
		}
	}
	if err := checkHistory(g.history); err != nil || !g.options.UsesDataset {
		return err
	}
	return g.restoreDataset(ctx, buildModel(g.history))
}

func (g *generator) getCommittedVersion() ledger.Version {
	return ledger.Version(g.highestVersion.Load())
}

// countTerms returns the number of terms in which the load committed a write,
// and the difference between the highest and the lowest.
func (g *generator) countTerms() (termCount int, termIncrease uint64) {
	terms := map[ledger.Term]bool{}
	lowest, highest := ledger.Term(math.MaxUint64), ledger.Term(0)
	for _, t := range g.loadTerminals {
		for _, record := range t.session.transactions {
			if record.version != 0 && !terms[record.term] {
				terms[record.term], lowest, highest = true, min(lowest, record.term), max(highest, record.term)
			}
		}
	}
	return len(terms), uint64(highest - min(lowest, highest))
}

func (g *generator) closeConnections() {
	for _, t := range g.terminals {
		t.connection.Close()
	}
	for _, client := range g.datasetClients {
		client.connection.Close()
	}
}

// sleepUntil returns false if ctx ends before deadline.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	return timing.SleepContext(ctx, time.Until(deadline))
}
