package chaos

import (
	"math/rand/v2"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// FaultKind names a fault.
type FaultKind string

const (
	faultKill      FaultKind = "sigkill"
	faultTerminate FaultKind = "sigterm"
	faultPause     FaultKind = "sigstop"
	// faultReboot is SIGKILL and the loss of the runtime directory.
	faultReboot      FaultKind = "reboot"
	faultWipedDisk   FaultKind = "wiped-disk"
	faultOldDisk     FaultKind = "old-disk"
	faultFullCut     FaultKind = "full-cut"
	faultInboundCut  FaultKind = "inbound-cut"
	faultOutboundCut FaultKind = "outbound-cut"
	// faultPartialCut leaves the targets connected to one other node.
	faultPartialCut FaultKind = "partial-cut"
	faultFlap       FaultKind = "flap"
	faultReset      FaultKind = "reset"
)

func (k FaultKind) losesData() bool {
	return k == faultWipedDisk || k == faultOldDisk
}

// scope selects the targets of a fault.
type scope string

const (
	scopeLeader   scope = "leader"
	scopeMinority scope = "minority"
	scopeMajority scope = "majority"
	scopeAll      scope = "all"
)

var (
	faultWeights = []weighted[FaultKind]{
		{8, faultKill}, {6, faultTerminate}, {14, faultPause}, {3, faultReboot}, {2, faultWipedDisk}, {4, faultOldDisk},
		{14, faultFullCut}, {4, faultInboundCut}, {8, faultOutboundCut}, {5, faultPartialCut}, {4, faultFlap}, {4, faultReset},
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
	kind  FaultKind
	scope scope
	delay time.Duration
	// nodeOrder is a permutation of the node IDs. The targets are a prefix of it.
	nodeOrder []ledger.NodeID
	// includesLeader moves the leader to the front of nodeOrder.
	includesLeader bool
	// reboots adds the loss of the runtime directory to a disk fault, which hides that fault from the node.
	reboots bool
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
	if second := drawFault(random, nodeCount, maxOverlapDelay); random.IntN(overlapPeriod) == 0 && !second.kind.losesData() {
		drawn.faults = append(drawn.faults, second)
	}
	return drawn
}

func drawFault(random *rand.Rand, nodeCount int, maxDelay time.Duration) plannedFault {
	drawn := plannedFault{
		kind: drawWeighted(random, faultWeights), scope: drawWeighted(random, scopeWeights), delay: drawDuration(random, 0, maxDelay),
		includesLeader: random.IntN(3) > 0, reboots: random.IntN(2) == 0,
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

// selectsLink reports whether a link fault on targets affects the link from one node to another.
func (f plannedFault) selectsLink(targets, others []ledger.NodeID, from, to ledger.NodeID) bool {
	fromTarget, toTarget := slices.Contains(targets, from), slices.Contains(targets, to)
	switch {
	case f.kind == faultPartialCut:
		bridgeID := slices.Concat(others, targets)[0]
		return (fromTarget != toTarget || len(others) == 0) && from != bridgeID && to != bridgeID
	case len(others) == 0:
		return true
	case f.kind == faultInboundCut:
		return !fromTarget && toTarget
	case f.kind == faultOutboundCut:
		return fromTarget && !toTarget
	default:
		return fromTarget != toTarget
	}
}

// limitDiskTargets returns those of targets that may lose their data: with the
// nodes in lagging, which may lack theirs already, they are at most a minority.
// A lagging node keeps its disk, which may be evidence of why it lags.
func limitDiskTargets(targets, lagging []ledger.NodeID, nodeCount int) []ledger.NodeID {
	allowed := slices.DeleteFunc(slices.Clone(targets), func(id ledger.NodeID) bool { return slices.Contains(lagging, id) })
	return allowed[:min(len(allowed), max(getMinority(nodeCount)-len(lagging), 0))]
}
