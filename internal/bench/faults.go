package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/fault"
	"hubbard.example/ledgerkv/ledger"
)

// Fault chooses the next fault, such as by finding the leader, without
// injecting it. ctx ends with the measured window.
type Fault func(ctx context.Context, controls Controls) (Injection, error)

// Controls give a Fault access to the generator.
type Controls struct {
	// ReconnectHalf makes every second terminal replace its connection.
	ReconnectHalf func()
	// GetCommittedVersion returns the highest version that a terminal has seen.
	GetCommittedVersion func() ledger.Version
}

// Injection is one fault and its repair.
type Injection struct {
	Description string
	Inject      func() error
	// Undo may be nil.
	Undo func() error
	// WaitForRecovery, unless nil, follows Undo. It returns nil if the window ends first.
	WaitForRecovery func() *Recovery
}

// FaultRecord is one injected fault. Times are relative to the start of the measured window.
type FaultRecord struct {
	Description  string  `json:"description"`
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	// CommitGap is the longest gap between this fault and the next.
	CommitGap Milliseconds `json:"commit_gap_ms"`
	// Recovery is nil unless the fault restarted a node, and the node was current within the window.
	Recovery *Recovery `json:"recovery,omitempty"`
}

const (
	maxFaultDuration   = time.Second
	minFaultInterval   = 100 * time.Millisecond
	slowFollowerDelay  = 100 * time.Millisecond
	slowFollowerJitter = 20 * time.Millisecond
)

// injectFaults injects a fault a third into each interval, and undoes it a
// third of an interval, or maxFaultDuration, later.
func injectFaults(ctx context.Context, target Target, load *generator, windowStart, windowEnd time.Time) ([]FaultRecord, error) {
	if err := CheckRange("fault-interval", target.FaultInterval, minFaultInterval, maxDuration); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithDeadline(ctx, windowEnd)
	defer cancel()
	var records []FaultRecord
	faultDuration := min(target.FaultInterval/3, maxFaultDuration)
	for due := windowStart.Add(target.FaultInterval / 3); sleepUntil(ctx, due); due = due.Add(target.FaultInterval) {
		injection, err := target.Fault(ctx, Controls{ReconnectHalf: load.reconnectHalf, GetCommittedVersion: load.getCommittedVersion})
		if ctx.Err() != nil {
			break
		} else if err != nil {
			return nil, fmt.Errorf("choose a fault: %w", err)
		}
		startTime := time.Now()
		if err = injection.Inject(); err == nil && injection.Undo != nil {
			sleepUntil(ctx, startTime.Add(faultDuration))
			err = injection.Undo()
		}
		if err != nil {
			return nil, fmt.Errorf("fault %q: %w", injection.Description, err)
		}
		records = append(records, FaultRecord{
			Description:  injection.Description,
			StartSeconds: startTime.Sub(windowStart).Seconds(), EndSeconds: time.Since(windowStart).Seconds(),
		})
		if injection.WaitForRecovery != nil {
			records[len(records)-1].Recovery = injection.WaitForRecovery()
		}
		// A fault that overran skips the intervals that it covered.
		due = due.Add(time.Since(due).Truncate(target.FaultInterval))
	}
	return records, nil
}

// FaultKind names a fault of a local cluster.
type FaultKind string

// The fault kinds.
const (
	FaultNone           FaultKind = "none"
	FaultLeaderKill     FaultKind = "leader-kill"
	FaultLeaderTerm     FaultKind = "leader-term"
	FaultLeaderPause    FaultKind = "leader-pause"
	FaultLeaderCut      FaultKind = "leader-cut"
	FaultLeaderCycle    FaultKind = "leader-cycle"
	FaultFollowerKill   FaultKind = "follower-kill"
	FaultFollowerWipe   FaultKind = "follower-wipe"
	FaultFollowerPause  FaultKind = "follower-pause"
	FaultFollowerSlow   FaultKind = "follower-slow"
	FaultRollingRestart FaultKind = "rolling-restart"
	FaultReconnectHalf  FaultKind = "reconnect-half"
)

// FaultKinds lists every fault kind.
var FaultKinds = []FaultKind{
	FaultNone, FaultLeaderKill, FaultLeaderTerm, FaultLeaderPause, FaultLeaderCut, FaultLeaderCycle,
	FaultFollowerKill, FaultFollowerWipe, FaultFollowerPause, FaultFollowerSlow, FaultRollingRestart, FaultReconnectHalf,
}

func (k FaultKind) needsProxies() bool {
	return k == FaultLeaderCut || k == FaultLeaderCycle || k == FaultFollowerSlow
}

func (k FaultKind) restartsNode() bool {
	return k == FaultLeaderKill || k == FaultLeaderTerm || k == FaultFollowerKill || k == FaultFollowerWipe
}

func (k FaultKind) targetsFollower() bool {
	return k == FaultFollowerKill || k == FaultFollowerWipe || k == FaultFollowerPause || k == FaultFollowerSlow
}

// ChooseReconnectHalf is the Fault of FaultReconnectHalf. It works with any Target.
func ChooseReconnectHalf(_ context.Context, controls Controls) (Injection, error) {
	return Injection{Description: string(FaultReconnectHalf), Inject: wrapInfallible(controls.ReconnectHalf)}, nil
}

func wrapInfallible(action func()) func() error {
	return func() error {
		action()
		return nil
	}
}

// newClusterFault returns nil for FaultNone.
func newClusterFault(cluster *fault.Cluster, local LocalOptions, seed uint64) Fault {
	switch local.Fault {
	case FaultNone:
		return nil
	case FaultReconnectHalf:
		return ChooseReconnectHalf
	case FaultLeaderCycle:
		return newLeaderCycle(cluster, local)
	case FaultRollingRestart:
		return newRollingRestart(cluster)
	}
	random := rand.New(rand.NewPCG(seed, 0))
	return func(ctx context.Context, controls Controls) (Injection, error) {
		node, err := cluster.WaitForLeader(ctx)
		if err != nil {
			return Injection{}, err
		}
		if nodeCount := len(cluster.Nodes); local.Fault.targetsFollower() {
			node = cluster.Nodes[(int(node.ID)+random.IntN(nodeCount-1))%nodeCount]
		}
		injection := newNodeInjection(ctx, cluster, local, local.Fault, node)
		if local.Fault.restartsNode() {
			injection.WaitForRecovery = func() *Recovery { return waitForRecovery(ctx, node, controls.GetCommittedVersion) }
		}
		return injection, nil
	}
}

func newNodeInjection(ctx context.Context, cluster *fault.Cluster, local LocalOptions, kind FaultKind, node *fault.Node) Injection {
	injection := Injection{Description: fmt.Sprintf("%s node %d", kind, node.ID)}
	switch kind {
	case FaultLeaderKill, FaultFollowerKill:
		injection.Inject, injection.Undo = node.Kill, node.Start
	case FaultFollowerWipe:
		injection.Inject, injection.Undo = func() error { return errors.Join(node.Kill(), node.WipeDisk()) }, node.Start
	case FaultLeaderTerm:
		injection.Inject, injection.Undo = func() error { return terminateNode(ctx, node) }, node.Start
	case FaultLeaderPause, FaultFollowerPause:
		injection.Inject, injection.Undo = node.Pause, node.Resume
	case FaultLeaderCut:
		links := cluster.Network.GetBoundaryLinks(node.ID)
		injection.Inject, injection.Undo = wrapInfallible(links.Cut), wrapInfallible(links.Heal)
	case FaultFollowerSlow:
		links := cluster.Network.GetBoundaryLinks(node.ID)
		injection.Inject = wrapInfallible(func() { links.SetDelay(local.LinkDelay+slowFollowerDelay, local.LinkJitter+slowFollowerJitter) })
		injection.Undo = wrapInfallible(func() { links.SetDelay(local.LinkDelay, local.LinkJitter) })
	}
	return injection
}

// newLeaderCycle returns a Fault that gives the leader the least used of four
// faults. The first node is only paused or cut, so its process spans the run.
// No fault waits for the recovery from the previous one.
func newLeaderCycle(cluster *fault.Cluster, local LocalOptions) Fault {
	counts := map[FaultKind]int{}
	return func(ctx context.Context, _ Controls) (Injection, error) {
		leader, err := cluster.WaitForLeader(ctx)
		if err != nil {
			return Injection{}, err
		}
		kinds := []FaultKind{FaultLeaderKill, FaultLeaderTerm, FaultLeaderPause, FaultLeaderCut}
		if leader == cluster.Nodes[0] {
			kinds = slices.DeleteFunc(kinds, FaultKind.restartsNode)
		}
		kind := slices.MinFunc(kinds, func(a, b FaultKind) int { return counts[a] - counts[b] })
		counts[kind]++
		return newNodeInjection(ctx, cluster, local, kind, leader), nil
	}
}

// terminateNode lets the node finish its shutdown even if the window ends meanwhile.
func terminateNode(ctx context.Context, node *fault.Node) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recoveryTimeout)
	defer cancel()
	return node.Terminate(ctx)
}
