package rejoin

import (
	"fmt"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// MarkWaitingNodes gives RejoinWaiting to the joined nodes that need a confirmation, because their minimum vote position is in no reachable log.
// It may be that of an uncommitted entry whose holder has failed, which the nodes cannot tell from a committed one that restored disks lack.
func MarkWaitingNodes(nodes []cluster.RejoinNode) {
	for index, node := range nodes {
		if node.State == cluster.RejoinJoined && node.IsMinVoteWaivable && !isInAnyLog(node.MinVote, nodes) {
			nodes[index].State = cluster.RejoinWaiting
		}
	}
}

func isInAnyLog(position cluster.RejoinPosition, nodes []cluster.RejoinNode) bool {
	return slices.ContainsFunc(nodes, func(node cluster.RejoinNode) bool { return !isBefore(node.LogEnd, position) })
}

// CheckConfirmation returns nil if the nodes' logs are consistent with an
// operator's statement that no disk was restored, and if that statement lets each
// voter set elect a leader. A voter that nodes lacks counts as unreachable.
// Each Committed must have been read before every MinVote.
func CheckConfirmation(voterSets [][]ledger.NodeID, nodes []cluster.RejoinNode) error {
	nodesByID := map[ledger.NodeID]cluster.RejoinNode{}
	var highestCommit, highestMinVote, longestLog cluster.RejoinNode
	for _, node := range nodes {
		nodesByID[node.ID] = node
		if isBefore(highestCommit.Committed, node.Committed) {
			highestCommit = node
		}
		if isBefore(highestMinVote.MinVote, node.MinVote) {
			highestMinVote = node
		}
		if isBefore(longestLog.LogEnd, node.LogEnd) {
			longestLog = node
		}
	}
	// During a membership change, either voter set may have committed the entry.
	var behindIDs []ledger.NodeID
	mayMajorityHoldCommit, mayMajorityVote := false, true
	for _, voterIDs := range voterSets {
		var intactIDs, closedIDs []ledger.NodeID
		var reasons strings.Builder
		behindIDs = nil
		// votingCount counts the nodes that can vote for a reachable log, even if another node keeps a higher minimum vote position.
		votingCount := 0
		for _, id := range voterIDs {
			switch node := nodesByID[id]; node.State {
			case cluster.RejoinWaiting, cluster.RejoinConfirmed, cluster.RejoinJoined:
				isReachable := isInAnyLog(node.MinVote, nodes)
				if node.IsMinVoteWaivable && !isReachable {
					node.MinVote = node.LogEnd
				}
				if node.IsMinVoteWaivable || isReachable && node.State == cluster.RejoinJoined {
					votingCount++
				}
				if intactIDs = append(intactIDs, id); isBefore(node.MinVote, highestCommit.Committed) {
					behindIDs = append(behindIDs, id)
				}
			case cluster.RejoinUnconfirmable:
				fmt.Fprintf(&reasons, "; node %d does not count, because %s", id, node.Error)
			case cluster.RejoinUnreachable:
				if node.IsReplicaClosed {
					closedIDs = append(closedIDs, id)
					fmt.Fprintf(&reasons, "; node %d does not count yet, because its %s", id, node.Error)
				}
			default:
			}
		}
		majority := cluster.GetMajority(len(voterIDs))
		if len(intactIDs) < majority && len(intactIDs)+len(closedIDs) >= majority {
			return fmt.Errorf("only nodes %v of the voters %v can be confirmed now, expected at least %d%s; repeat the command once nodes %v have reopened their replicas, or start more nodes",
				intactIDs, voterIDs, majority, &reasons, closedIDs)
		}
		if len(intactIDs) < majority {
			return fmt.Errorf("only nodes %v of the voters %v are reachable with an intact disk, expected at least %d%s; start more nodes, "+
				"ask another node with --endpoints if this one is cut off, or use `ledgerkv recover` if they are permanently lost", intactIDs, voterIDs, majority, &reasons)
		}
		mayMajorityHoldCommit = mayMajorityHoldCommit || len(voterIDs)-len(behindIDs) >= majority
		mayMajorityVote = mayMajorityVote && votingCount >= majority
	}
	if !mayMajorityHoldCommit {
		return fmt.Errorf("a disk was restored: node %d has committed log position %v, so a majority stored that entry, but nodes %v lack it; mount their current disks, start the missing nodes, or use `ledgerkv recover`",
			highestCommit.ID, cluster.LogPosition(highestCommit.Committed), behindIDs)
	}
	if isBefore(longestLog.LogEnd, highestMinVote.MinVote) && !mayMajorityVote {
		return fmt.Errorf("node %d knows of log position %v, which may be committed, but the longest reachable log ends at %v; start the missing nodes, or use `ledgerkv recover`",
			highestMinVote.ID, cluster.LogPosition(highestMinVote.MinVote), cluster.LogPosition(longestLog.LogEnd))
	}
	return nil
}

func isBefore(left, right cluster.RejoinPosition) bool {
	return cluster.LogPosition(left).Compare(cluster.LogPosition(right)) < 0
}
