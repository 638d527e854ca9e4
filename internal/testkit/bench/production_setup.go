package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/timing"
)

const (
	// A cluster commits one change of a principal at a time, so more requests would only wait.
	principalConcurrency = 4
	// The debt is stable once the means of two consecutive series of settleSampleCount samples differ by at most settleTolerance.
	settleSampleCount = 10
	settleTolerance   = 0.1
	// settleEndDelay exceeds nearly every wait for an arrival, so the load does not thin out before the warm-up.
	settleEndDelay = 2 * time.Second

	// A first tier is settled within settledSublevelFactor of its normal runs. Earlier releases report none, and plan minNormalSublevels.
	settledSublevelFactor, minNormalSublevels = 1.25, 32

	debtMetric            = "ledgerkv_store_unmerged_bytes"
	sublevelsMetric       = "ledgerkv_store_l0_sublevels"
	normalSublevelsMetric = "ledgerkv_store_l0_normal_sublevels"
	storeSizeMetric       = "ledgerkv_store_size_bytes"
)

// prepareCluster loads the state, connects the terminals and establishes the StartMode.
func (p *production) prepareCluster(ctx context.Context) error {
	load := p.load
	if err := p.assignLeader(ctx); err != nil {
		return err
	}
	tokens, err := p.createPrincipals(ctx, load.options.TerminalCount+load.options.ReadTerminalCount+documentWriterCount)
	if err != nil {
		return fmt.Errorf("create the principals: %w", err)
	}
	if load.history.generateIdentity, err = findIdentityGenerator(ctx, p.cluster.GetClientOptions()); err != nil {
		return err
	}
	if err := load.connectDatasetClients(); err != nil {
		return err
	}
	if err := load.loadDataset(ctx, p.local.Progress); err != nil {
		return err
	}
	if p.HasHoldRule {
		if err := p.addHoldRule(ctx); err != nil {
			return err
		}
	}
	// The loaded events are the policy's backlog.
	if err := p.setEventRetention(ctx, load.options.EventRetention); err != nil {
		return err
	}
	gauges := p.sampleNodes(ctx, newMetricsTracker(p.cluster.GetClientOptions()))
	if load.options.Values == ValuesJSON {
		// A store may compress these values, and then caches them compressed.
		p.setStateSize(min(load.history.keys.estimateInitialBytes(), int64(gauges[storeSizeMetric])))
	}
	if p.Start == StartCold {
		if err := p.restartCold(ctx); err != nil {
			return fmt.Errorf("restart the nodes with an empty page cache: %w", err)
		}
	}
	if tokens != nil {
		load.driver = principalDriver{cluster: p.cluster.GetClientOptions(), tokens: tokens, newTarget: p.local.NewTarget}
		load.history.hasPrincipals = true
	}
	if err := errors.Join(p.assignLeader(ctx), load.connectLoadTerminals(ctx), p.addDocumentWriters()); err != nil {
		return err
	}
	p.ballast = reserveGarbageHeap(load.options.Rate)
	if p.Start != StartSettled {
		return nil
	}
	if err := p.runUntilSettled(ctx); err != nil {
		return err
	}
	return p.assignLeader(ctx)
}

// assignLeader makes the first node lead, so that runs are comparable. That node also has the first turn to upload to the archive.
func (p *production) assignLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	admin, err := client.New(p.cluster.GetClientOptions())
	if err != nil {
		return err
	}
	defer admin.Close()
	for first := p.cluster.Nodes[0]; ; {
		leader, err := p.cluster.WaitForLeader(ctx)
		if err != nil || leader == first {
			return err
		}
		if _, err = admin.TransferLeadership(ctx, first.ID); !timing.SleepContext(ctx, recoveryPollInterval) {
			return fmt.Errorf("transfer the leadership to node %d: %w", first.ID, errors.Join(err, ctx.Err()))
		}
	}
}

func getPrincipalName(terminalIndex int) string {
	return fmt.Sprint("terminal-", terminalIndex)
}

// createPrincipals returns the token of each terminal, or nil for a cluster without authentication.
func (p *production) createPrincipals(ctx context.Context, count int) ([]string, error) {
	if !p.local.Cluster.UseTLS {
		p.addNote("without TLS, the terminals have no principals")
		return nil, nil
	}
	startTime := time.Now()
	leader, err := p.cluster.WaitForLeader(ctx)
	if err != nil {
		return nil, err
	}
	// Changes through two nodes would conflict, as a hedged request does.
	admin, err := client.New(leader.GetClientOptions())
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	var grants []client.Grant
	for _, class := range p.load.history.keys.classes {
		grants = append(grants, client.Grant{Prefix: class.prefix, Rights: []client.Right{client.RightRead, client.RightWrite}})
	}
	tokens := make([]string, count)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(principalConcurrency)
	for index := range tokens {
		group.Go(func() error {
			var credential client.Credential
			tokens[index], credential = client.GenerateToken()
			_, err := admin.PutPrincipal(ctx, client.Principal{Name: getPrincipalName(index), Grants: grants, Credentials: []client.Credential{credential}})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	printProgress(p.local.Progress, "created %d principals in %s", count, time.Since(startTime).Round(time.Millisecond))
	return tokens, nil
}

// principalDriver gives each terminal its own token.
type principalDriver struct {
	cluster   client.Options
	tokens    []string
	newTarget func(client.Options) (Target, error)
}

// NewConnection implements Driver.
func (d principalDriver) NewConnection(terminalIndex int) (Connection, error) {
	d.cluster.Token = d.tokens[terminalIndex]
	target, err := d.newTarget(d.cluster)
	if err != nil {
		return nil, err
	}
	return target.Driver.NewConnection(terminalIndex)
}

func (p *production) restartCold(ctx context.Context) error {
	if _, err := stopConvergedCluster(ctx, p.cluster); err != nil {
		return err
	}
	if err := p.cluster.EvictFiles(); err != nil {
		return err
	}
	startTime := time.Now()
	for _, node := range p.cluster.Nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	err := p.cluster.WaitUntilReady(ctx)
	p.result.StartDuration = toMilliseconds(time.Since(startTime))
	return err
}

// runUntilSettled runs the terminals until the compaction debt is stable, or for SettleTimeout.
func (p *production) runUntilSettled(ctx context.Context) error {
	printProgress(p.local.Progress, "running handoffs until the compaction debt is stable, for at most %s", p.SettleTimeout)
	settling, metrics := newUnmeasuredPhase(), newMetricsTracker(p.cluster.GetClientOptions())
	timeout := p.SettleTimeout + recoveryTimeout
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("requests before the warm-up are unanswered after %s", timeout))
	defer cancel()
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return runTerminals(groupContext, p.load.loadTerminals, settling, (*terminal).runPhase) })
	var debts []float64
	for isSettled := false; !isSettled && timing.SleepContext(groupContext, metricsInterval); {
		gauges := p.sampleNodes(groupContext, metrics)
		debt, found := gauges[debtMetric]
		if !found {
			debt = gauges[sublevelsMetric] // Release 0.1.0 has no other measure.
		}
		debts = append(debts, debt)
		// The debt of the load is stable too, until the first sweep has passed it.
		isSettled = isDebtStable(debts) && gauges[sublevelsMetric] <= settledSublevelFactor*max(gauges[normalSublevelsMetric], minNormalSublevels) &&
			gauges["ledgerkv_archive_lag_seconds"] <= gauges["ledgerkv_archive_max_lag_seconds"]
		isSettled = isSettled && p.hasRetentionSettled(settling.getElapsed(), gauges)
		if settling.getElapsed() > p.SettleTimeout && !isSettled {
			p.markInvalid("the compaction debt, the archive's lag or the retention had not settled after --settle-timeout %s", p.SettleTimeout)
			break
		}
	}
	settling.earlyEndTime.Store(int64(settling.getElapsed() + settleEndDelay))
	timing.SleepContext(groupContext, settleEndDelay)
	settling.earlyEndTime.Store(1) // A terminal that is behind drops its backlog.
	err := errors.Join(group.Wait(), context.Cause(ctx))
	for _, t := range p.load.loadTerminals {
		t.arrivals.uniformTime = 0
	}
	p.result.StartDuration = toMilliseconds(settling.getElapsed())
	return err
}

// isDebtStable compares means, since each compaction makes the debt fall at once. A count may always differ by 1.
func isDebtStable(debts []float64) bool {
	if len(debts) < 2*settleSampleCount {
		return false
	}
	debts = debts[len(debts)-2*settleSampleCount:]
	var earlier, later float64
	for index := range settleSampleCount {
		earlier, later = earlier+debts[index]/settleSampleCount, later+debts[settleSampleCount+index]/settleSampleCount
	}
	return math.Abs(later-earlier) <= max(settleTolerance*earlier, 1)
}
