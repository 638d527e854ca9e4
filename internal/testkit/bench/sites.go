package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
	"hubbard.example/ledgerkv/ledger"
)

// siteRun is the part of a run that concerns sites. The links have their round trips from the start, as real ones do, and
// their other conditions only from the warm-up through the drain, so that the preload and the checks are fast.
type siteRun struct {
	SiteOptions
	cluster          *localcluster.Cluster
	newTarget        func(client.Options) (Target, error)
	homeIDs, lostIDs []ledger.NodeID

	// siteWaits and siteRequests are indexed by the terminals' site.
	siteWaits, siteRequests []*Recorder
	proxyLag                histogram
	samples                 []siteSample
	// outage is nil before the nodes fail. restoreNodes is nil unless they are down.
	outage       *FaultRecord
	restoreNodes func() error
}

// siteTerminal records the writes of one terminal in the recorders of its site.
type siteTerminal struct {
	waits, requests *Recorder
	// idleTime is when the terminal's previous write ended.
	idleTime time.Duration
}

func (t *siteTerminal) recordWrite(scheduledTime, endTime time.Duration, answer Answer) {
	t.waits.RecordOperation(scheduledTime, endTime, answer, 0)
	if answer != AnswerUnsent {
		t.requests.RecordOperation(max(scheduledTime, t.idleTime), endTime, answer, 0)
	}
	t.idleTime = endTime
}

// newSiteRun requires valid options.
func newSiteRun(cluster *localcluster.Cluster, local LocalOptions) *siteRun {
	run := &siteRun{SiteOptions: *local.Sites, cluster: cluster, newTarget: local.NewTarget}
	run.homeIDs, _ = run.listHomeNodes()
	run.lostIDs, _ = run.listLostNodes()
	return run
}

func (r *siteRun) getHomeNode(terminalIndex int) ledger.NodeID {
	return r.homeIDs[terminalIndex%len(r.homeIDs)]
}

// NewConnection implements Driver. It gives the run's driver the nodes in the terminal's order, as its site reaches them.
func (r *siteRun) NewConnection(terminalIndex int) (Connection, error) {
	homeID := r.getHomeNode(terminalIndex)
	endpoints := r.cluster.Network.GetSiteEndpoints(r.Topology.GetSite(homeID))
	options := r.cluster.GetClientOptions()
	// Discovery would replace the proxies with the nodes' own addresses.
	options.Endpoints, options.DisableDiscovery = nil, true
	for _, id := range orderNodes(r.Topology, homeID, terminalIndex/len(r.homeIDs)) {
		options.Endpoints = append(options.Endpoints, endpoints[id-1])
	}
	target, err := r.newTarget(options)
	if err != nil {
		return nil, err
	}
	return target.Driver.NewConnection(0)
}

// orderNodes returns homeID, the other nodes of its site, and then the rest. rotation spreads the terminals of a failed node or site.
func orderNodes(topology *sitenet.Topology, homeID ledger.NodeID, rotation int) []ledger.NodeID {
	var nearIDs, remoteIDs []ledger.NodeID
	for index, site := range topology.NodeSites {
		if id := ledger.NodeID(index + 1); site != topology.GetSite(homeID) {
			remoteIDs = append(remoteIDs, id)
		} else if id != homeID {
			nearIDs = append(nearIDs, id)
		}
	}
	ordered := []ledger.NodeID{homeID}
	for _, ids := range [][]ledger.NodeID{nearIDs, remoteIDs} {
		for index := range ids {
			ordered = append(ordered, ids[(index+rotation)%len(ids)])
		}
	}
	return ordered
}

// prepareLoad follows the preload. It makes node 1 the leader, so that runs are comparable, and assigns later terminals to sites.
func (r *siteRun) prepareLoad(ctx context.Context, load *generator) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	load.driver = r
	if _, err := r.cluster.WaitUntilConverged(ctx); err != nil {
		return err
	}
	return r.cluster.TransferLeadership(ctx, 1)
}

// startPhase must precede the terminals' first request in measured.
func (r *siteRun) startPhase(load *generator, measured *phase) {
	for range r.Topology.GetSiteCount() {
		r.siteWaits = append(r.siteWaits, NewRecorder(load.options.Warmup, load.options.Duration))
		r.siteRequests = append(r.siteRequests, NewRecorder(load.options.Warmup, load.options.Duration))
	}
	for _, t := range load.loadTerminals {
		site := r.Topology.GetSite(r.getHomeNode(t.session.index))
		t.site = &siteTerminal{waits: r.siteWaits[site], requests: r.siteRequests[site]}
	}
	r.cluster.Network.SetLagObserver(func(lag time.Duration) {
		if measured.writes.findInterval(measured.getElapsed()) != nil {
			r.proxyLag.recordDuration(lag)
		}
	})
	r.cluster.Network.Sites.ApplyConditions()
}

// runPhase injects the outage and the stalls, and samples the cluster, until the end of the window.
func (r *siteRun) runPhase(ctx context.Context, load *generator, measured *phase) error {
	windowStart, windowEnd := measured.startTime.Add(load.options.Warmup), measured.startTime.Add(measured.endTime)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		r.samples = sampleSites(ctx, r.cluster, load.getCommittedVersion, windowStart, measured.writes)
		return nil
	})
	if len(r.lostIDs) > 0 {
		group.Go(func() error { return r.runOutage(ctx, windowStart, windowEnd) })
	}
	if r.StallDuration > 0 {
		for due := windowStart.Add(r.StallInterval / 3); due.Before(windowEnd) && sleepUntil(ctx, due); due = due.Add(r.StallInterval) {
			r.cluster.Network.StallSites(r.StallDuration)
		}
	}
	return group.Wait()
}

func (r *siteRun) runOutage(ctx context.Context, windowStart, windowEnd time.Time) (err error) {
	if !sleepUntil(ctx, windowStart.Add(r.OutageStart)) {
		return nil
	}
	r.outage = &FaultRecord{
		Description:  fmt.Sprintf("%s outage of nodes %v", r.OutageKind, r.lostIDs),
		StartSeconds: time.Since(windowStart).Seconds(), EndSeconds: windowEnd.Sub(windowStart).Seconds(),
	}
	if r.restoreNodes, err = r.failNodes(ctx); err != nil {
		return fmt.Errorf("start the %s: %w", r.outage.Description, err)
	}
	if r.OutageDuration == 0 || !sleepUntil(ctx, windowStart.Add(r.OutageStart+r.OutageDuration)) {
		return nil
	}
	r.outage.EndSeconds = time.Since(windowStart).Seconds()
	return r.endOutage()
}

func (r *siteRun) failNodes(ctx context.Context) (restoreNodes func() error, err error) {
	injectFault := func(kind localcluster.FaultKind) (repair func() error, err error) {
		fault := localcluster.Fault{Kind: kind, TargetIDs: r.lostIDs, DiscardsBytes: true}
		for _, node := range r.cluster.Nodes {
			if !slices.Contains(r.lostIDs, node.ID) {
				fault.OtherIDs = append(fault.OtherIDs, node.ID)
			}
		}
		return r.cluster.InjectFault(ctx, fault)
	}
	if r.OutageKind == OutageKill {
		return injectFault(localcluster.FaultKill)
	}
	healLinks, err := injectFault(localcluster.FaultFullCut)
	if err != nil || r.OutageKind == OutageCut {
		return healLinks, err
	}
	// A killed process would close its connections. A paused one is silent, and is killed only when the power returns.
	_, err = injectFault(localcluster.FaultPause)
	return func() error {
		startNodes, err := injectFault(localcluster.FaultReboot)
		return errors.Join(err, healLinks(), startNodes())
	}, err
}

func (r *siteRun) endOutage() error {
	restoreNodes := r.restoreNodes
	if r.restoreNodes = nil; restoreNodes == nil {
		return nil
	}
	if err := restoreNodes(); err != nil {
		return fmt.Errorf("end the %s: %w", r.outage.Description, err)
	}
	return nil
}

// finishResult follows the drain. It heals the cluster for the checks.
func (r *siteRun) finishResult(result *Result, measured *phase) error {
	if r.outage != nil {
		result.Faults = []FaultRecord{*r.outage}
		result.MedianFaultGap, result.WorstFaultGap = measured.writes.SetFaultGaps(result.Faults)
	}
	result.Sites = r.computeResult(measured.writes, result.SchedulingLag)
	if err := r.cluster.Network.CheckResources(); err != nil {
		result.Sites.InvalidReasons = append(result.Sites.InvalidReasons, err.Error())
	}
	r.cluster.Network.Sites.RemoveConditions()
	return r.endOutage()
}
