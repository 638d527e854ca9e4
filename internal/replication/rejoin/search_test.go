package rejoin

import (
	"flag"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/tier"
)

var runLargeSearch = flag.Bool("large-search", false, "also search the large bounds, which takes minutes and gigabytes")

// bounds limits the executions of one search. Node sets are bit masks of indexes.
type bounds struct {
	nodeCount int
	// initialReplicas, if any, start with a committed entry of term 2.
	// initialLeader, if any, is the one that still leads.
	initialReplicas, initialLeader nodeSet
	// candidates[term] may campaign in term.
	candidates []nodeSet
	// Fault i affects one node of faultTargets[i].
	faultTargets []nodeSet
	faultKinds   []faultKind
	// One response at a time, from a node of delayedSenders, may stay in flight.
	delayedSenders nodeSet
	// The recovery queries of stalledQueries make no progress.
	stalledQueries nodeSet
	// An operator may confirm the disks of confirmedNodes.
	confirmedNodes nodeSet
	// An operator may drop the minimum vote positions of waivingNodes.
	waivingNodes nodeSet
	// Only reviewers review their minimum vote position.
	reviewers nodeSet
	// copiers copy the logs of closed replicas, and readOnlyNodes have a full disk after a fault.
	copiers, readOnlyNodes nodeSet
	// reviewOrder, unless nil, is the only order in which peers answer each round of a review.
	reviewOrder []int
}

var (
	allFaults          = []faultKind{faultReboot, faultOldDisk, faultEmptyDisk}
	rebootsAndOldDisks = []faultKind{faultReboot, faultOldDisk}
	oldDisks           = []faultKind{faultOldDisk}

	threeNodes = bounds{nodeCount: 3, candidates: []nodeSet{2: 0b111, 3: 0b111}, faultTargets: []nodeSet{0b100}, faultKinds: allFaults, delayedSenders: 0b111}
	// A second fault can interrupt the first recovery query, on the same node or another.
	threeNodesTwoFaults = bounds{nodeCount: 3, candidates: []nodeSet{2: 0b001, 3: 0b010}, faultTargets: []nodeSet{0b100, 0b111}, faultKinds: allFaults}
	fiveNodesOneTerm    = bounds{nodeCount: 5, candidates: []nodeSet{2: 0b00011}, faultTargets: []nodeSet{0b00100}, faultKinds: oldDisks, delayedSenders: 0b00100}
	fiveNodesTwoTerms   = bounds{nodeCount: 5, candidates: []nodeSet{2: 0b00001, 3: 0b00010}, faultTargets: []nodeSet{0b00100}, faultKinds: oldDisks}
	// A confirmed node may report to a node that has lost its disk, or lose its own afterwards.
	threeNodesConfirmed = bounds{nodeCount: 3, candidates: []nodeSet{2: 0b001, 3: 0b010}, faultTargets: []nodeSet{0b100, 0b110}, faultKinds: rebootsAndOldDisks, confirmedNodes: 0b100}
	fiveNodesConfirmed  = bounds{
		nodeCount: 5, candidates: []nodeSet{2: 0b00011}, faultTargets: []nodeSet{0b00100, 0b00100},
		faultKinds: rebootsAndOldDisks, confirmedNodes: 0b00100,
	}
	// Each of the three replicas of a committed entry loses it in turn.
	fiveNodesThreeLosses = bounds{
		nodeCount: 5, initialReplicas: 0b00111, candidates: []nodeSet{3: 0b01000},
		faultTargets: []nodeSet{0b001, 0b010, 0b100}, faultKinds: oldDisks, stalledQueries: 0b100,
	}
	// A reboot adopts an uncommitted entry as the minimum vote position, and its holder may then lose it.
	threeNodesReview = bounds{nodeCount: 3, candidates: []nodeSet{2: 0b001, 3: 0b110}, faultTargets: []nodeSet{0b100, 0b011}, faultKinds: allFaults, reviewers: 0b100}
	// A node that has dropped its minimum vote position may report to one that has lost its disk, or lose its own afterwards.
	threeNodesWaiver = bounds{nodeCount: 3, candidates: []nodeSet{2: 0b001, 3: 0b110}, faultTargets: []nodeSet{0b100, 0b111}, faultKinds: allFaults, waivingNodes: 0b111}
	// A committed entry can move to a peer that has reported, and leave those that have not.
	fiveNodesReview = bounds{
		nodeCount: 5, initialReplicas: 0b00111, initialLeader: 0b00100, candidates: []nodeSet{3: 0b01000},
		faultTargets: []nodeSet{0b001, 0b010, 0b100}, faultKinds: oldDisks, stalledQueries: 0b100, reviewers: 0b001, reviewOrder: []int{3, 4, 1, 2},
	}
)

type searchStep struct {
	action      string
	node, other int
}

// search is a depth-first search. It identifies a state by a 64-bit hash.
type search struct {
	model
	seed      maphash.Seed
	visited   map[uint64]struct{}
	path      []searchStep
	violation string
	// hasRejoinedConfirmed is set once the query of a confirmed node completes.
	hasRejoinedConfirmed bool
	// hasRejoined is set once a recovery query completes after the last fault.
	hasRejoined bool
	// hasLoweredMinVotePosition is set once a review lowers a minimum vote position.
	hasLoweredMinVotePosition bool
	hasWaived                 bool
}

func runSearch(t *testing.T, limits bounds, removedRule rule) *search {
	if info, found := debug.ReadBuildInfo(); found && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("a search has one goroutine, so the race detector only slows it")
	}
	t.Parallel()
	s := &search{
		model:   model{bounds: limits, removedRule: removedRule, random: rand.New(rand.NewPCG(1, 1))},
		seed:    maphash.MakeSeed(),
		visited: map[uint64]struct{}{},
	}
	s.expandState(new(s.getInitialState()))
	t.Logf("state_count=%d step_count=%d violation=%q", len(s.visited), len(s.path), s.violation)
	return s
}

func (s *search) expandState(state *modelState) {
	next := new(modelState)
	tryStep := func(step searchStep, apply func() (enabled bool)) {
		if *next = *state; s.violation == "" && apply() {
			if int(state.faultCount) == len(s.faultTargets) && state.nodes[step.node].role == roleRecovering && next.nodes[step.node].role != roleRecovering {
				s.hasRejoined = true
				s.hasRejoinedConfirmed = s.hasRejoinedConfirmed || state.nodes[step.node].query.isDiskConfirmed
			}
			s.visitState(next, step)
		}
	}
	if response := state.inFlight; response.term != 0 {
		tryStep(searchStep{"deliver the delayed response to", int(response.sender), int(response.recipient)}, func() bool {
			s.deliverResponse(next, response)
			return true
		})
		tryStep(searchStep{"drop the delayed response to", int(response.sender), int(response.recipient)}, func() bool {
			next.inFlight = modelResponse{}
			return true
		})
	}
	for index := range s.nodeCount {
		for term, candidates := range s.candidates {
			if candidates.hasNode(index) {
				tryStep(searchStep{"campaign in term", index, term}, func() bool { return s.startCampaign(next, index, uint8(term)) })
			}
		}
		if s.confirmedNodes.hasNode(index) {
			tryStep(searchStep{"confirm the disk of", index, index}, func() bool { return s.confirmDisk(&next.nodes[index]) })
		}
		if s.waivingNodes.hasNode(index) {
			tryStep(searchStep{"drop the minimum vote position of", index, index}, func() bool {
				isEnabled := s.waiveMinVotePosition(&next.nodes[index])
				s.hasWaived = s.hasWaived || isEnabled
				return isEnabled
			})
		}
		if fault := int(state.faultCount); fault < len(s.faultTargets) && s.faultTargets[fault].hasNode(index) {
			for _, kind := range s.faultKinds {
				tryStep(searchStep{string(kind), index, index}, func() bool { return s.injectFault(next, index, kind) })
			}
		}
		for peer := range s.nodeCount {
			if peer != index && s.reviewers.hasNode(index) {
				tryStep(searchStep{"review the minimum vote position with", index, peer}, func() bool {
					enabled := s.exchangeReviewProbe(next, index, peer)
					s.hasLoweredMinVotePosition = s.hasLoweredMinVotePosition || next.nodes[index].minVoteTerm < state.nodes[index].minVoteTerm
					return enabled
				})
			}
			if s.copiers.hasNode(index) {
				tryStep(searchStep{"copy the log of", index, peer}, func() bool { return s.copyLog(next, index, peer) })
			}
			switch role := state.nodes[index].role; {
			case peer == index || role == roleFollower:
			case role == roleRecovering:
				tryStep(searchStep{"probe", index, peer}, func() bool { return !s.stalledQueries.hasNode(index) && s.exchangeProbe(next, index, peer) })
			default:
				tryStep(searchStep{"send a request to", index, peer}, func() bool {
					s.deliverResponse(next, s.deliverRequest(next, index, peer))
					return true
				})
				tryStep(searchStep{"send a request, with a delayed response, to", index, peer}, func() bool {
					if !s.delayedSenders.hasNode(peer) || next.inFlight.term != 0 {
						return false
					}
					next.inFlight = s.deliverRequest(next, index, peer)
					return true
				})
			}
		}
	}
}

func (s *search) visitState(state *modelState, step searchStep) {
	hash := maphash.Comparable(s.seed, *state)
	if _, found := s.visited[hash]; found {
		return
	}
	s.visited[hash] = struct{}{}
	s.path = append(s.path, step)
	if s.violation = state.findViolation(); s.violation == "" {
		s.expandState(state)
	}
	if s.violation == "" {
		s.path = s.path[:len(s.path)-1]
	}
}

func (s *search) formatPath() string {
	var text strings.Builder
	for _, step := range s.path {
		fmt.Fprintf(&text, "node %d: %s %d\n", step.node, step.action, step.other)
	}
	return text.String()
}

func requireNoViolation(t *testing.T, cases map[string]bounds) {
	for name, limits := range cases {
		t.Run(name, func(t *testing.T) {
			result := runSearch(t, limits, "")
			require.Empty(t, result.violation, result.formatPath())
			require.True(t, result.hasRejoined, "no recovery query completes after the last fault")
			require.Equal(t, limits.confirmedNodes != 0, result.hasRejoinedConfirmed, "whether a confirmed node rejoins")
			require.Equal(t, limits.waivingNodes != 0, result.hasWaived, "whether a node drops its minimum vote position")
			// A minimum vote position can be lowered only if it is uncommitted, which initialReplicas excludes.
			require.Equal(t, limits.reviewers != 0 && limits.initialReplicas == 0, result.hasLoweredMinVotePosition, "whether a review lowers a minimum vote position")
		})
	}
}

func TestSearchFindsNoViolation(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Parallel()
	requireNoViolation(t, map[string]bounds{
		"3 nodes, 1 fault":   threeNodes,
		"3 nodes, 2 faults":  threeNodesTwoFaults,
		"5 nodes, 1 term":    fiveNodesOneTerm,
		"5 nodes, 2 terms":   fiveNodesTwoTerms,
		"5 nodes, 3 losses":  fiveNodesThreeLosses,
		"3 nodes, confirmed": threeNodesConfirmed,
		"3 nodes, review":    threeNodesReview,
		"3 nodes, waiver":    threeNodesWaiver,
	})
	if *runLargeSearch {
		t.Run("large", checkLargeBounds)
	}
}

func checkLargeBounds(t *testing.T) {
	t.Run(string(ruleConfirmedQuorum), func(t *testing.T) {
		require.Contains(t, runSearch(t, fiveNodesConfirmed, ruleConfirmedQuorum).violation, "two leaders")
	})
	threeLossesWithLeader := fiveNodesThreeLosses
	threeLossesWithLeader.initialLeader = 0b00100
	requireNoViolation(t, map[string]bounds{
		"5 nodes, 3 losses":    threeLossesWithLeader,
		"5 nodes, confirmed":   fiveNodesConfirmed,
		"3 nodes, site reboot": {nodeCount: 3, initialReplicas: 0b011, candidates: []nodeSet{3: 0b110}, faultTargets: []nodeSet{0b001, 0b010, 0b100}, faultKinds: []faultKind{faultReboot}, confirmedNodes: 0b110},
		"5 nodes, review":      fiveNodesReview,
		"3 nodes, reviews":     {nodeCount: 3, candidates: []nodeSet{2: 0b001, 3: 0b111}, faultTargets: []nodeSet{0b110, 0b111}, faultKinds: allFaults, delayedSenders: 0b110, reviewers: 0b111},
		"3 nodes, 3 terms":     {nodeCount: 3, candidates: []nodeSet{2: 0b111, 3: 0b111, 4: 0b111}, faultTargets: []nodeSet{0b100}, faultKinds: allFaults, delayedSenders: 0b111},
		"3 nodes, 2 faults":    {nodeCount: 3, candidates: []nodeSet{2: 0b111, 3: 0b111}, faultTargets: []nodeSet{0b100, 0b110}, faultKinds: allFaults, delayedSenders: 0b111},
		"3 nodes, 3 faults":    {nodeCount: 3, candidates: []nodeSet{2: 0b001, 3: 0b010}, faultTargets: []nodeSet{0b100, 0b111, 0b111}, faultKinds: allFaults},
		"4 nodes, 1 fault":     {nodeCount: 4, candidates: []nodeSet{2: 0b0111, 3: 0b0111}, faultTargets: []nodeSet{0b0100}, faultKinds: allFaults, delayedSenders: 0b0100},
		"5 nodes, 1 fault":     {nodeCount: 5, candidates: []nodeSet{2: 0b00011, 3: 0b00010}, faultTargets: []nodeSet{0b00100}, faultKinds: oldDisks, delayedSenders: 0b00100},
		"5 nodes, 2 faults":    {nodeCount: 5, candidates: []nodeSet{2: 0b00011}, faultTargets: []nodeSet{0b00100, 0b01100}, faultKinds: oldDisks},
	})
}

func TestSearchFindsViolationWithoutRule(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Parallel()
	fiveNodesDelayed := fiveNodesTwoTerms
	fiveNodesDelayed.delayedSenders = 0b00100
	// A candidate that learns an incarnation from a response needs another term.
	fiveNodesThreeTerms := fiveNodesTwoTerms
	fiveNodesThreeTerms.candidates = []nodeSet{2: 0b00010, 3: 0b00001, 4: 0b00010}
	const twoLeaders, lostEntry = "two leaders", "lacks the committed entry"
	for _, testCase := range []struct {
		removedRule rule
		limits      bounds
		expected    string
	}{
		{ruleMinVotePosition, threeNodes, lostEntry},
		{ruleNoVote, threeNodes, twoLeaders},
		{ruleQuorumSize, threeNodesTwoFaults, twoLeaders},
		{ruleQuorumSize, fiveNodesOneTerm, twoLeaders},
		{ruleRelay, fiveNodesOneTerm, twoLeaders},
		{ruleRelay, fiveNodesTwoTerms, lostEntry},
		{ruleDiscount, fiveNodesOneTerm, twoLeaders},
		{ruleDiscount, fiveNodesTwoTerms, lostEntry},
		{ruleDropStale, fiveNodesDelayed, lostEntry},
		{ruleSimultaneous, fiveNodesThreeLosses, lostEntry},
		{ruleRegistration, fiveNodesThreeTerms, lostEntry},
		{ruleTrueConfirmation, threeNodesConfirmed, twoLeaders},
		{ruleTrueWaiver, threeNodesWaiver, lostEntry},
		{ruleReviewLogEnds, threeNodesReview, lostEntry},
		{ruleReviewSimultaneous, fiveNodesReview, lostEntry},
	} {
		t.Run(fmt.Sprintf("%s, %d nodes, %s", testCase.removedRule, testCase.limits.nodeCount, testCase.expected), func(t *testing.T) {
			require.Contains(t, runSearch(t, testCase.limits, testCase.removedRule).violation, testCase.expected)
		})
	}
}
