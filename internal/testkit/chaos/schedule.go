package chaos

import (
	"math/rand/v2"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// scope selects the targets of a fault.
type scope string

const (
	scopeLeader   scope = "leader"
	scopeMinority scope = "minority"
	scopeMajority scope = "majority"
	scopeAll      scope = "all"
)

var (
	faultWeights = []weighted[localcluster.FaultKind]{
		{8, localcluster.FaultKill}, {6, localcluster.FaultTerminate}, {14, localcluster.FaultPause}, {3, localcluster.FaultReboot},
		{2, localcluster.FaultWipedDisk}, {4, localcluster.FaultOldDisk},
		{14, localcluster.FaultFullCut}, {4, localcluster.FaultInboundCut}, {8, localcluster.FaultOutboundCut},
		{5, localcluster.FaultPartialCut}, {4, localcluster.FaultFlap}, {4, localcluster.FaultReset},
		{3, localcluster.FaultSlowDisk}, {3, localcluster.FaultThrottle}, {3, localcluster.FaultPacketLoss},
	}
	scopeWeights = []weighted[scope]{{30, scopeLeader}, {8, scopeMinority}, {3, scopeMajority}, {1, scopeAll}}
)

const (
	minHoldTime = 80 * time.Millisecond
	maxHoldTime = 350 * time.Millisecond
	// One round in longHoldPeriod lasts until an isolated leader has stepped down and requests have timed out.
	longHoldPeriod  = 25
	maxLongHoldTime = 2 * time.Second
	maxRestTime     = 150 * time.Millisecond
	// One round in overlapPeriod adds a second fault, within maxOverlapDelay of the first: during the election.
	overlapPeriod   = 5
	maxOverlapDelay = 100 * time.Millisecond
)

// plannedFault is independent of the cluster's state, so a seed determines it.
type plannedFault struct {
	kind  localcluster.FaultKind
	scope scope
	delay time.Duration
	// nodeOrder is a permutation of the node IDs. The targets are a prefix of it.
	nodeOrder []ledger.NodeID
	// includesLeader moves the leader to the front of nodeOrder.
	includesLeader bool
	// reboots adds the loss of the runtime directory to a disk fault, which hides that fault from the node.
	reboots bool
	// isSingleLink confines a link fault to the links between the targets and one other node.
	isSingleLink bool
}

// round is one or two faults, and the repair of all of them.
type round struct {
	faults   []plannedFault
	holdTime time.Duration
	// discardsBytes resets the cut links when they heal, instead of delivering the stalled bytes.
	discardsBytes bool
}

func drawRound(random *rand.Rand, nodeCount int) round {
	drawn := round{
		faults:   []plannedFault{drawFault(random, nodeCount, maxRestTime)},
		holdTime: drawDuration(random, minHoldTime, maxHoldTime), discardsBytes: random.IntN(4) == 0,
	}
	if random.IntN(longHoldPeriod) == 0 {
		drawn.holdTime = drawDuration(random, maxHoldTime, maxLongHoldTime)
	}
	// The budget for disk faults is computed on a repaired cluster, so they come first.
	if second := drawFault(random, nodeCount, maxOverlapDelay); random.IntN(overlapPeriod) == 0 && !second.kind.LosesData() {
		drawn.faults = append(drawn.faults, second)
	}
	return drawn
}

func drawFault(random *rand.Rand, nodeCount int, maxDelay time.Duration) plannedFault {
	drawn := plannedFault{
		kind: drawWeighted(random, faultWeights), scope: drawWeighted(random, scopeWeights), delay: drawDuration(random, 0, maxDelay),
		includesLeader: random.IntN(3) > 0, reboots: random.IntN(2) == 0, isSingleLink: random.IntN(5) == 0,
	}
	for _, index := range random.Perm(nodeCount) {
		drawn.nodeOrder = append(drawn.nodeOrder, ledger.NodeID(index+1))
	}
	return drawn
}

func getMinority(nodeCount int) int {
	return nodeCount - cluster.GetMajority(nodeCount)
}

// splitNodes returns the targets and the other nodes.
func (f plannedFault) splitNodes(leaderID ledger.NodeID) (targets, others []ledger.NodeID) {
	order := slices.Clone(f.nodeOrder)
	if f.includesLeader || f.scope == scopeLeader {
		index := slices.Index(order, leaderID)
		order[0], order[index] = order[index], order[0]
	}
	targetCount := map[scope]int{
		scopeLeader: 1, scopeMinority: getMinority(len(order)), scopeMajority: cluster.GetMajority(len(order)), scopeAll: len(order),
	}[f.scope]
	return order[:targetCount], order[targetCount:]
}

// limitDiskTargets returns those of targets that may lose their data: with the
// nodes in lagging, which may lack theirs already, they are at most a minority.
// A lagging node keeps its disk, which may be evidence of why it lags.
func limitDiskTargets(targets, lagging []ledger.NodeID, nodeCount int) []ledger.NodeID {
	allowed := slices.DeleteFunc(slices.Clone(targets), func(id ledger.NodeID) bool { return slices.Contains(lagging, id) })
	return allowed[:min(len(allowed), max(getMinority(nodeCount)-len(lagging), 0))]
}
