package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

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
	FaultRollingUpgrade FaultKind = "rolling-upgrade"
	FaultReconnectHalf  FaultKind = "reconnect-half"
)

// FaultKinds lists every fault kind.
var FaultKinds = []FaultKind{
	FaultNone, FaultLeaderKill, FaultLeaderTerm, FaultLeaderPause, FaultLeaderCut, FaultLeaderCycle,
	FaultFollowerKill, FaultFollowerWipe, FaultFollowerPause, FaultFollowerSlow, FaultRollingRestart, FaultRollingUpgrade, FaultReconnectHalf,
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

// newClusterFault returns nil for FaultNone.
func newClusterFault(cluster *localcluster.Cluster, local LocalOptions, seed uint64) Fault {
	switch local.Fault {
	case FaultNone:
		return nil
	case FaultReconnectHalf:
		return ChooseReconnectHalf
	case FaultLeaderCycle:
		return newLeaderCycle(cluster, local)
	case FaultRollingRestart:
		return newRollingRestart(cluster)
	case FaultRollingUpgrade:
		return newRollingUpgrade(cluster, local.Cluster.Binary)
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

func newNodeInjection(ctx context.Context, cluster *localcluster.Cluster, local LocalOptions, kind FaultKind, node *localcluster.Node) Injection {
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
func newLeaderCycle(cluster *localcluster.Cluster, local LocalOptions) Fault {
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
func terminateNode(ctx context.Context, node *localcluster.Node) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recoveryTimeout)
	defer cancel()
	return node.Terminate(ctx)
}

// newRollingRestart returns a Fault that restarts each node in turn with
// SIGTERM, once every node is ready, as an operator's upgrade does.
func newRollingRestart(cluster *localcluster.Cluster) Fault {
	restartCount := 0
	return func(ctx context.Context, controls Controls) (Injection, error) {
		if err := cluster.WaitUntilReady(ctx); err != nil {
			return Injection{}, err
		}
		node := cluster.Nodes[restartCount%len(cluster.Nodes)]
		restartCount++
		return Injection{
			Description:     fmt.Sprintf("%s node %d", FaultRollingRestart, node.ID),
			Inject:          func() error { return terminateNode(ctx, node) },
			Undo:            node.Start,
			WaitForRecovery: func() *Recovery { return waitForRecovery(ctx, node, controls.GetCommittedVersion) },
		}, nil
	}
}
