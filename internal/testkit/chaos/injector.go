package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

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
	faultCounts       map[localcluster.FaultKind]int
	records           []bench.FaultRecord

	// lostData holds the nodes that lost data and are not known to have caught up.
	lostData     map[ledger.NodeID]bool
	hasSavedDisk map[ledger.NodeID]bool
	// repairs holds the repair of each active fault.
	repairs     []func() error
	openOutages []outage
	// hasUnproxiedMember is set if a node that no cut affects may lead both sides.
	hasUnproxiedMember bool
}

func newInjector(cluster *localcluster.Cluster, recorded *history, seed uint64) *injector {
	return &injector{
		cluster: cluster, history: recorded, random: rand.New(rand.NewPCG(seed, 0)), faultCounts: map[localcluster.FaultKind]int{},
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
		err = i.injectFault(ctx, planned.faults[index], planned.discardsBytes)
	}
	timing.SleepContext(ctx, planned.holdTime)
	err = errors.Join(err, i.repairFaults())
	for index := firstRecord; index < len(i.records); index++ {
		i.records[index].EndSeconds = i.history.getElapsed().Seconds()
	}
	if err != nil {
		return err
	}
	return i.observeLeader(ctx)
}

func (i *injector) injectFault(ctx context.Context, planned plannedFault, discardsBytes bool) error {
	targets, others := planned.splitNodes(i.leaderID)
	if planned.kind.LosesData() {
		// Outside the fault model, a disk fault degrades to SIGKILL.
		if allowed := i.chooseDiskTargets(ctx, planned.kind, targets); len(allowed) > 0 {
			targets = allowed
		} else {
			planned.kind = localcluster.FaultKill
		}
	}
	fault := localcluster.Fault{
		Kind: planned.kind, TargetIDs: targets, OtherIDs: others,
		Reboots: planned.reboots && planned.kind.LosesData(), DiscardsBytes: discardsBytes, CutTime: flapCutTime, HealTime: flapHealTime,
	}
	record := bench.FaultRecord{Description: fmt.Sprintf("%s of nodes %v, leader %d", fault.Kind, targets, i.leaderID), StartSeconds: i.history.getElapsed().Seconds()}
	if planned.isSingleLink && fault.Kind.AffectsLinks() && fault.Kind != localcluster.FaultPartialCut && len(others) > 1 {
		fault.OtherIDs = others[:1]
		record.Description += fmt.Sprintf(", links of node %d only", others[0])
	}
	if fault.Kind == localcluster.FaultFlap {
		i.closeOutages() // These links may be part of an earlier cut.
	}
	repair, err := i.cluster.InjectFault(ctx, fault)
	if errors.Is(err, errors.ErrUnsupported) {
		// The result counts only the faults that this system can inject.
		return repair()
	}
	i.faultCounts[fault.Kind]++
	i.records, i.repairs = append(i.records, record), append(i.repairs, repair)
	if err == nil {
		err = i.followFault(ctx, fault)
	}
	if err != nil {
		return fmt.Errorf("inject %s: %w", record.Description, err)
	}
	return nil
}

// followFault records which nodes a new fault keeps from a majority, and copies the disks of stopped ones for a later fault.
func (i *injector) followFault(ctx context.Context, fault localcluster.Fault) (err error) {
	nodeCount := len(i.cluster.Nodes)
	switch {
	case fault.Kind.StopsProcess():
		if len(fault.TargetIDs) > getMinority(nodeCount) {
			i.openOutage(i.getNodeIDs())
		}
		for _, id := range fault.TargetIDs {
			err = errors.Join(err, i.trackDisk(i.cluster.GetNode(id), fault.Kind))
		}
	case fault.Kind == localcluster.FaultFlap:
		timing.SleepContext(ctx, flapCount*(flapCutTime+flapHealTime))
	case fault.Kind == localcluster.FaultFullCut && len(fault.TargetIDs)+len(fault.OtherIDs) == nodeCount && !i.hasUnproxiedMember:
		for _, side := range [][]ledger.NodeID{fault.TargetIDs, fault.OtherIDs} {
			if len(side) <= getMinority(nodeCount) || len(fault.OtherIDs) == 0 {
				i.openOutage(side)
			}
		}
	}
	return err
}

func (i *injector) getNodeIDs() (ids []ledger.NodeID) {
	for _, node := range i.cluster.Nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

func (i *injector) chooseDiskTargets(ctx context.Context, kind localcluster.FaultKind, targets []ledger.NodeID) []ledger.NodeID {
	if kind == localcluster.FaultOldDisk {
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

func (i *injector) trackDisk(stopped *localcluster.Node, kind localcluster.FaultKind) error {
	if kind.LosesData() {
		i.lostData[stopped.ID] = true
		i.hasSavedDisk[stopped.ID] = i.hasSavedDisk[stopped.ID] && kind != localcluster.FaultOldDisk
	} else if !i.hasSavedDisk[stopped.ID] {
		i.hasSavedDisk[stopped.ID] = true
		return stopped.SaveDisk()
	}
	return nil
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

func (i *injector) repairFaults() (err error) {
	i.closeOutages()
	for _, repair := range i.repairs {
		err = errors.Join(err, repair())
	}
	i.repairs = nil
	return err
}
