package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// FaultKind names a fault of a local cluster.
type FaultKind string

// The fault kinds that other code names. nodeFaults has more.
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
	FaultUploaderKill   FaultKind = "uploader-kill"
	FaultRollingRestart FaultKind = "rolling-restart"
	FaultRollingUpgrade FaultKind = "rolling-upgrade"
	FaultReconnectHalf  FaultKind = "reconnect-half"
)

// flapInterval is the duration of each cut of a flapping link, and of the time between two.
const flapInterval = 100 * time.Millisecond

// nodeFaults holds the faults of one node. Their names start with the target: the leader,
// a random follower, the link between the two, or in turn the archive's first and second uploader.
var nodeFaults = map[FaultKind]localcluster.FaultKind{
	FaultLeaderKill:    localcluster.FaultKill,
	FaultLeaderTerm:    localcluster.FaultTerminate,
	FaultLeaderPause:   localcluster.FaultPause,
	FaultLeaderCut:     localcluster.FaultFullCut,
	"leader-cut-in":    localcluster.FaultInboundCut,
	"leader-cut-out":   localcluster.FaultOutboundCut,
	"leader-flap":      localcluster.FaultFlap,
	"leader-loss":      localcluster.FaultPacketLoss,
	"leader-slow-disk": localcluster.FaultSlowDisk,
	"leader-throttle":  localcluster.FaultThrottle,

	FaultFollowerKill:    localcluster.FaultKill,
	FaultFollowerWipe:    localcluster.FaultWipedDisk,
	FaultFollowerPause:   localcluster.FaultPause,
	"follower-cut":       localcluster.FaultFullCut,
	"follower-cut-in":    localcluster.FaultInboundCut,
	"follower-cut-out":   localcluster.FaultOutboundCut,
	"follower-flap":      localcluster.FaultFlap,
	"follower-loss":      localcluster.FaultPacketLoss,
	"follower-slow":      localcluster.FaultSlowLink,
	"follower-slow-disk": localcluster.FaultSlowDisk,
	"follower-throttle":  localcluster.FaultThrottle,

	FaultUploaderKill: localcluster.FaultKill,

	"link-cut":     localcluster.FaultFullCut,
	"link-cut-in":  localcluster.FaultInboundCut,
	"link-cut-out": localcluster.FaultOutboundCut,
	"link-flap":    localcluster.FaultFlap,
}

// FaultKinds lists every fault kind.
var FaultKinds = slices.Concat([]FaultKind{FaultNone}, slices.Sorted(maps.Keys(nodeFaults)),
	[]FaultKind{FaultLeaderCycle, FaultRollingRestart, FaultRollingUpgrade, FaultReconnectHalf})

func (k FaultKind) needsProxies() bool {
	return nodeFaults[k].AffectsLinks() || k == FaultLeaderCycle
}

func (k FaultKind) restartsNode() bool {
	return nodeFaults[k].StopsProcess()
}

func (k FaultKind) hasTarget(target string) bool {
	return strings.HasPrefix(string(k), target+"-")
}

// newClusterFault returns nil for FaultNone.
func newClusterFault(cluster *localcluster.Cluster, local LocalOptions, seed uint64) Fault {
	switch local.Fault {
	case FaultNone:
		return nil
	case FaultReconnectHalf:
		return ChooseReconnectHalf
	case FaultLeaderCycle:
		return newLeaderCycle(cluster)
	case FaultRollingRestart:
		return newRollingRestart(cluster)
	case FaultRollingUpgrade:
		return newRollingUpgrade(cluster, local.Cluster.Binary)
	}
	random, faultCount := rand.New(rand.NewPCG(seed, 0)), 0
	return func(ctx context.Context, controls Controls) (Injection, error) {
		leader, err := cluster.WaitForLeader(ctx)
		if err != nil {
			return Injection{}, err
		}
		node, others := leader, cluster.Nodes
		if nodeCount := len(cluster.Nodes); !local.Fault.hasTarget("leader") {
			node = cluster.Nodes[(int(leader.ID)+random.IntN(nodeCount-1))%nodeCount]
		}
		if local.Fault == FaultUploaderKill {
			node, faultCount = cluster.Nodes[faultCount%2], faultCount+1
		}
		if local.Fault.hasTarget("link") {
			others = []*localcluster.Node{leader}
		}
		injection := newInjection(ctx, cluster, local.Fault, newNodeFault(nodeFaults[local.Fault], node, others))
		if local.Fault.restartsNode() {
			injection.WaitForRecovery = func() *Recovery { return waitForRecovery(ctx, node, controls.GetCommittedVersion) }
		}
		return injection, nil
	}
}

// newNodeFault returns a fault of node. Of its links, the fault affects those with others.
func newNodeFault(kind localcluster.FaultKind, node *localcluster.Node, others []*localcluster.Node) localcluster.Fault {
	fault := localcluster.Fault{Kind: kind, TargetIDs: []ledger.NodeID{node.ID}, CutTime: flapInterval, HealTime: flapInterval}
	for _, other := range others {
		if other != node {
			fault.OtherIDs = append(fault.OtherIDs, other.ID)
		}
	}
	return fault
}

func newInjection(ctx context.Context, cluster *localcluster.Cluster, name FaultKind, fault localcluster.Fault) Injection {
	var repair func() error
	return Injection{
		Description: fmt.Sprintf("%s node %d", name, fault.TargetIDs[0]),
		Inject: func() (err error) {
			if repair, err = cluster.InjectFault(ctx, fault); err != nil {
				return errors.Join(err, repair())
			}
			return nil
		},
		Undo: func() error { return repair() },
	}
}

// newLeaderCycle returns a Fault that gives the leader the least used of four
// faults. The first node is only paused or cut, so its process spans the run.
// No fault waits for the recovery from the previous one.
func newLeaderCycle(cluster *localcluster.Cluster) Fault {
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
		return newInjection(ctx, cluster, kind, newNodeFault(nodeFaults[kind], leader, cluster.Nodes)), nil
	}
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
		injection := newInjection(ctx, cluster, FaultRollingRestart, newNodeFault(localcluster.FaultTerminate, node, nil))
		injection.WaitForRecovery = func() *Recovery { return waitForRecovery(ctx, node, controls.GetCommittedVersion) }
		return injection, nil
	}
}
