package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// recoveryTimeout bounds each wait for a cluster that has no active fault.
	recoveryTimeout     = 2 * time.Minute
	catchUpProbeTimeout = 200 * time.Millisecond
	flapCount           = 4
	flapCutTime         = 60 * time.Millisecond
	flapHealTime        = 15 * time.Millisecond
)

// injector applies the seeded schedule to a cluster. Between rounds it waits for
// a leader only, so faults also hit nodes that are starting or catching up.
type injector struct {
	cluster *localcluster.Cluster
	history *history
	random  *rand.Rand

	leaderID ledger.NodeID
	// leaderChangeCount counts the rounds after which another node led.
	leaderChangeCount int
	faultCounts       map[FaultKind]int
	records           []bench.FaultRecord

	// lostData holds the nodes that lost data and are not known to have caught up.
	lostData     map[ledger.NodeID]bool
	hasSavedDisk map[ledger.NodeID]bool
	cutLinks     localcluster.Links
	openOutages  []outage
	// hasUnproxiedMember is set if a node that no cut affects may lead both sides.
	hasUnproxiedMember bool
}

func newInjector(cluster *localcluster.Cluster, recorded *history, seed uint64) *injector {
	return &injector{
		cluster: cluster, history: recorded, random: rand.New(rand.NewPCG(seed, 0)), faultCounts: map[FaultKind]int{},
		lostData: map[ledger.NodeID]bool{}, hasSavedDisk: map[ledger.NodeID]bool{},
	}
}

// observeLeader waits for a leader and counts a change.
func (i *injector) observeLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	leader, err := i.cluster.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	if i.leaderID != 0 && i.leaderID != leader.ID {
		i.leaderChangeCount++
	}
	i.leaderID = leader.ID
	return nil
}

// runRound leaves no fault active, even if it fails.
func (i *injector) runRound(ctx context.Context) (err error) {
	planned, firstRecord := drawRound(i.random, len(i.cluster.Nodes)), len(i.records)
	for index := 0; index < len(planned.faults) && err == nil && timing.SleepContext(ctx, planned.faults[index].delay); index++ {
		err = i.injectFault(ctx, planned.faults[index])
	}
	timing.SleepContext(ctx, planned.holdTime)
	err = errors.Join(err, i.repairFaults(planned.discardsBytes))
	for index := firstRecord; index < len(i.records); index++ {
		i.records[index].EndSeconds = i.history.getElapsed().Seconds()
	}
	if err != nil {
		return err
	}
	return i.observeLeader(ctx)
}

func (i *injector) injectFault(ctx context.Context, planned plannedFault) error {
	targets, others := planned.splitNodes(i.leaderID)
	if planned.kind.losesData() {
		// Outside the fault model, a disk fault degrades to SIGKILL.
		if allowed := i.chooseDiskTargets(ctx, planned.kind, targets); len(allowed) > 0 {
			targets = allowed
		} else {
			planned.kind = faultKill
		}
	}
	description := fmt.Sprintf("%s of nodes %v, leader %d", planned.kind, targets, i.leaderID)
	i.faultCounts[planned.kind]++
	i.records = append(i.records, bench.FaultRecord{Description: description, StartSeconds: i.history.getElapsed().Seconds()})

	var err error
	switch planned.kind {
	case faultKill, faultTerminate, faultReboot, faultWipedDisk, faultOldDisk:
		err = i.stopNodes(ctx, planned, targets)
	case faultPause:
		err = i.runOnNodes(targets, (*localcluster.Node).Pause)
	default:
		i.injectLinkFault(ctx, planned, targets, others)
	}
	if err != nil {
		return fmt.Errorf("inject %s: %w", description, err)
	}
	return nil
}

func (i *injector) runOnNodes(ids []ledger.NodeID, run func(*localcluster.Node) error) error {
	var group errgroup.Group
	for _, id := range ids {
		group.Go(func() error { return run(i.cluster.GetNode(id)) })
	}
	return group.Wait()
}

func (i *injector) getNodeIDs() (ids []ledger.NodeID) {
	for _, node := range i.cluster.Nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

func (i *injector) chooseDiskTargets(ctx context.Context, kind FaultKind, targets []ledger.NodeID) []ledger.NodeID {
	if kind == faultOldDisk {
		targets = slices.DeleteFunc(slices.Clone(targets), func(id ledger.NodeID) bool { return !i.hasSavedDisk[id] })
	}
	return limitDiskTargets(targets, i.findLaggingNodes(ctx), len(i.cluster.Nodes))
}

// findLaggingNodes returns the nodes that are not ready, or that have not caught up since they lost data.
func (i *injector) findLaggingNodes(ctx context.Context) (lagging []ledger.NodeID) {
	for _, node := range i.cluster.Nodes {
		status, err := node.GetStatus(ctx)
		isReady := err == nil && status.Ready
		if isReady && i.lostData[node.ID] {
			i.lostData[node.ID] = !hasCaughtUp(ctx, node)
		}
		if !isReady || i.lostData[node.ID] {
			lagging = append(lagging, node.ID)
		}
	}
	return lagging
}

// hasCaughtUp uses a linearizable read, which a node answers only once it has applied every earlier commit.
func hasCaughtUp(ctx context.Context, node *localcluster.Node) bool {
	options := node.GetClientOptions()
	options.Timeout = catchUpProbeTimeout
	reader, err := client.New(options)
	if err != nil {
		return false
	}
	defer reader.Close()
	_, err = reader.GetMany(ctx, []string{keyPrefix})
	return err == nil
}

func (i *injector) stopNodes(ctx context.Context, planned plannedFault, targets []ledger.NodeID) error {
	// A shutdown may finish even if the run ends meanwhile.
	stopContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), recoveryTimeout)
	defer cancel()
	stopNode := (*localcluster.Node).Kill
	if planned.kind == faultTerminate {
		stopNode = func(node *localcluster.Node) error { return node.Terminate(stopContext) }
	}
	if err := i.runOnNodes(targets, stopNode); err != nil {
		return err
	}
	if len(targets) > getMinority(len(i.cluster.Nodes)) {
		i.openOutage(i.getNodeIDs())
	}
	for _, id := range targets {
		if err := i.alterDisk(i.cluster.GetNode(id), planned); err != nil {
			return err
		}
	}
	return nil
}

// alterDisk applies the part of a fault that needs a stopped node.
func (i *injector) alterDisk(node *localcluster.Node, planned plannedFault) error {
	if planned.kind == faultReboot || planned.kind.losesData() && planned.reboots {
		if err := node.ClearRuntimeDirectory(); err != nil {
			return err
		}
	}
	if planned.kind.losesData() {
		i.lostData[node.ID] = true
	}
	switch {
	case planned.kind == faultWipedDisk:
		return node.WipeDisk()
	case planned.kind == faultOldDisk:
		i.hasSavedDisk[node.ID] = false
		return node.RestoreDisk()
	case !i.hasSavedDisk[node.ID]:
		i.hasSavedDisk[node.ID] = true
		return node.SaveDisk()
	}
	return nil
}

func (i *injector) injectLinkFault(ctx context.Context, planned plannedFault, targets, others []ledger.NodeID) {
	links := i.cluster.Network.SelectLinks(func(from, to ledger.NodeID) bool { return planned.selectsLink(targets, others, from, to) })
	switch planned.kind {
	case faultReset:
		links.Reset()
		return
	case faultFlap:
		i.closeOutages() // These links may be part of an earlier cut.
		for range flapCount {
			links.Cut()
			timing.SleepContext(ctx, flapCutTime)
			links.Heal()
			timing.SleepContext(ctx, flapHealTime)
		}
		return
	}
	links.Cut()
	i.cutLinks = append(i.cutLinks, links...)
	if planned.kind == faultFullCut && !i.hasUnproxiedMember {
		for _, side := range [][]ledger.NodeID{targets, others} {
			if len(side) <= getMinority(len(i.cluster.Nodes)) || len(others) == 0 {
				i.openOutage(side)
			}
		}
	}
}

func (i *injector) openOutage(ids []ledger.NodeID) {
	if len(ids) > 0 {
		i.openOutages = append(i.openOutages, outage{NodeIDs: ids, StartTime: i.history.getElapsed()})
	}
}

func (i *injector) closeOutages() {
	for _, open := range i.openOutages {
		open.EndTime = i.history.getElapsed()
		i.history.recordOutage(open)
	}
	i.openOutages = nil
}

func (i *injector) repairFaults(discardsBytes bool) error {
	i.closeOutages()
	if discardsBytes {
		i.cutLinks.Reset()
	}
	i.cutLinks.Heal()
	i.cutLinks = nil
	return i.runOnNodes(i.getNodeIDs(), func(node *localcluster.Node) error {
		if node.GetState() == localcluster.StateStopped {
			return node.Start()
		}
		return node.Resume()
	})
}
