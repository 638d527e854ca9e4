package rejoin

import (
	"testing"

	"hubbard.example/ledgerkv/internal/testkit/tier"
)

// isReadOnly reports whether a node answers without storing anything, which it does until its own recovery query begins.
func (m *model) isReadOnly(s *modelState, index int) bool {
	node := &s.nodes[index]
	return m.readOnlyNodes.hasNode(index) && node.role == roleRecovering && node.query == modelRecoveryQuery{}
}

// copyLog mirrors HandleLogEntries of package consensus. Any peer may be a closed replica.
func (m *model) copyLog(s *modelState, index, peer int) bool {
	node, copied := &s.nodes[index], s.nodes[peer].log
	if node.role != roleFollower || !node.isBelowMinVotePosition() || copied.getLastTerm() <= node.log.getLastTerm() {
		return false
	}
	term := max(node.term, copied.getLastTerm(), s.nodes[peer].term)
	if node.log&^copied != 0 {
		term++
	}
	if term > node.term {
		node.term, node.votedFor = term, 0
	}
	node.log = copied
	return true
}

func TestSearchWithClosedReplicasFindsNoViolation(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Parallel()
	cases := map[string]bounds{
		"3 nodes, copy":      {nodeCount: 3, candidates: []nodeSet{2: 0b001, 3: 0b010, 4: 0b100}, faultTargets: []nodeSet{0b100}, faultKinds: allFaults, delayedSenders: 0b100, copiers: 0b111},
		"3 nodes, read-only": {nodeCount: 3, candidates: []nodeSet{2: 0b001, 3: 0b010}, faultTargets: []nodeSet{0b110, 0b111}, faultKinds: allFaults, readOnlyNodes: 0b110},
	}
	if *runLargeSearch {
		cases["3 nodes, 2 faults, copy"] = bounds{nodeCount: 3, candidates: []nodeSet{2: 0b001, 3: 0b010, 4: 0b100}, faultTargets: []nodeSet{0b100, 0b111}, faultKinds: allFaults, copiers: 0b111}
	}
	requireNoViolation(t, cases)
}
