package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

type target string

const (
	targetLeader     target = "the leader"
	targetFollower   target = "a follower"
	targetLeaderSite target = "the leader's site"
	targetAll        target = "all nodes"
	// targetSavedNode is the node whose disk saveDisk has copied.
	targetSavedNode target = "the saved node"
)

// step is one fault of the schedule. Every node is ready before each step, so at most two disks are lost at a time.
type step struct {
	kind            localcluster.FaultKind
	target          target
	duration        time.Duration
	reboots         bool
	restartsStandby bool
}

var steps = []step{
	{kind: localcluster.FaultKill, target: targetLeader, duration: time.Second, restartsStandby: true},
	{kind: localcluster.FaultTerminate, target: targetLeader},
	{kind: localcluster.FaultPause, target: targetLeader, duration: 2 * time.Second},
	{kind: localcluster.FaultPause, target: targetLeaderSite, duration: 2 * time.Second},
	{kind: localcluster.FaultFullCut, target: targetLeader, duration: 2 * time.Second},
	{kind: localcluster.FaultFullCut, target: targetLeaderSite, duration: 3 * time.Second},
	{kind: localcluster.FaultInboundCut, target: targetLeaderSite, duration: 2 * time.Second},
	{kind: localcluster.FaultOutboundCut, target: targetLeader, duration: time.Second},
	{kind: localcluster.FaultPartialCut, target: targetLeader, duration: 2 * time.Second},
	{kind: localcluster.FaultSlowLink, target: targetLeaderSite, duration: 2 * time.Second},
	{kind: localcluster.FaultReboot, target: targetLeaderSite, duration: 3 * time.Second},
	{kind: localcluster.FaultReboot, target: targetAll},
	{kind: localcluster.FaultKill, target: targetFollower, duration: 8 * time.Second},
	{kind: localcluster.FaultWipedDisk, target: targetLeaderSite, duration: time.Second, reboots: true},
	{kind: localcluster.FaultOldDisk, target: targetSavedNode, reboots: true},
}

const (
	savedNodeID ledger.NodeID = 3
	// faultGap lets the cluster serve between two faults.
	faultGap = time.Second
	// localStepCount steps run before the links between the sites become slow.
	localStepCount = 6
	// No fault starts during the last finalQuietDuration of the load, so that bench can check its final state.
	finalQuietDuration = 15 * time.Second
)

// injectFaults runs the steps in a new random order until the load ends, and fails unless each has run.
func (r *faultRun) injectFaults(ctx context.Context) error {
	timing.SleepContext(ctx, loadDuration)
	endTime := time.Now().Add(r.duration - finalQuietDuration)
	if err := r.saveDisk(); err != nil {
		return err
	}
	upgradeOrder, stepCount := r.random.Perm(len(r.cluster.Nodes)), 0
	for order := []int(nil); time.Now().Before(endTime); order, stepCount = order[1:], stepCount+1 {
		if len(order) == 0 {
			order = r.random.Perm(len(steps))
		}
		if stepCount == localStepCount {
			log.Printf("links between sites: %s", r.link)
			r.cluster.Network.Sites.ApplyConditions()
		}
		if r.oldBinary != "" && stepCount%2 == 0 && stepCount/2 <= len(upgradeOrder) {
			if err := r.advanceUpgrade(ctx, upgradeOrder[stepCount/2:]); err != nil {
				return err
			}
		}
		// The nodes keep few manifests, and only now can they be those of different releases.
		if err := errors.Join(r.runStep(ctx, steps[order[0]]), r.compareManifests()); err != nil {
			return fmt.Errorf("%s of %s: %w", steps[order[0]].kind, steps[order[0]].target, err)
		}
	}
	if stepCount < len(steps) {
		return fmt.Errorf("-duration %s ended after %d of %d faults", r.duration, stepCount, len(steps))
	}
	return nil
}

func (r *faultRun) saveDisk() error {
	node := r.cluster.GetNode(savedNodeID)
	return errors.Join(node.Kill(), node.SaveDisk(), node.Start())
}

// advanceUpgrade restarts the first node of remainingIndexes with the new binary, or finalizes if there is none.
func (r *faultRun) advanceUpgrade(ctx context.Context, remainingIndexes []int) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := r.cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	if len(remainingIndexes) == 0 {
		log.Print("finalize the upgrade")
		return r.finalizeUpgrade(ctx)
	}
	node := r.cluster.Nodes[remainingIndexes[0]]
	log.Printf("upgrade node %d", node.ID)
	node.SetBinary(r.binary)
	return errors.Join(node.Terminate(ctx), node.Start())
}

// finalizeUpgrade repeats the command while it is refused for a member that is ready, but still behind after the last fault.
func (r *faultRun) finalizeUpgrade(ctx context.Context) error {
	for {
		err := r.runCommand(ctx, "finalize.txt", r.binary, "upgrade", "finalize", "--cluster-dir", r.cluster.GetConfigDirectory())
		output, readErr := os.ReadFile(r.getPath("finalize.txt"))
		if err == nil || ctx.Err() != nil || !bytes.Contains(output, []byte("has not caught up")) {
			return errors.Join(err, readErr)
		}
		log.Print("the finalize step was refused, because a member has not caught up")
		timing.SleepContext(ctx, faultGap)
	}
}

func (r *faultRun) runStep(ctx context.Context, s step) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := r.cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	timing.SleepContext(ctx, faultGap)
	leader, err := r.cluster.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	fault := localcluster.Fault{Kind: s.kind, Reboots: s.reboots, DiscardsBytes: r.random.IntN(2) == 0}
	fault.TargetIDs, fault.OtherIDs = r.selectTargets(s.target, leader.ID)
	repair, err := r.cluster.InjectFault(ctx, fault)
	// The standby restarts while it cannot reach the leader either.
	if r.standby != nil && s.restartsStandby {
		err = errors.Join(err, r.standby.Nodes[0].Kill(), r.standby.Nodes[0].Start())
	}
	startTime := time.Now()
	timing.SleepContext(ctx, s.duration)
	if s.kind == localcluster.FaultFullCut {
		for _, id := range fault.TargetIDs {
			r.isolationFlags = append(r.isolationFlags, "-isolated", fmt.Sprintf("%d:%f:%f", id-1, float64(startTime.UnixMicro())/1e6, float64(time.Now().UnixMicro())/1e6))
		}
	}
	repairTime := time.Now()
	err = errors.Join(err, repair(), r.cluster.WaitUntilReady(ctx))
	log.Printf("%s of %s %v for %s: all ready after %.1f s", s.kind, s.target, fault.TargetIDs, s.duration, time.Since(repairTime).Seconds())
	return err
}

func (r *faultRun) selectTargets(selected target, leaderID ledger.NodeID) (targetIDs, otherIDs []ledger.NodeID) {
	topology, nodeCount := r.cluster.Network.Sites.Topology, len(r.cluster.Nodes)
	for _, node := range r.cluster.Nodes {
		otherIDs = append(otherIDs, node.ID)
	}
	switch selected {
	case targetLeader:
		targetIDs = []ledger.NodeID{leaderID}
	case targetFollower:
		targetIDs = []ledger.NodeID{otherIDs[(int(leaderID)+r.random.IntN(nodeCount-1))%nodeCount]}
	case targetLeaderSite:
		targetIDs = topology.ListNodes(topology.GetSite(leaderID))
	case targetAll:
		targetIDs = slices.Clone(otherIDs)
	case targetSavedNode:
		targetIDs = []ledger.NodeID{savedNodeID}
	}
	return targetIDs, slices.DeleteFunc(otherIDs, func(id ledger.NodeID) bool { return slices.Contains(targetIDs, id) })
}
