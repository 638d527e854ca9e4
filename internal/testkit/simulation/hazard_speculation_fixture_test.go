package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// answerWindow is many times the commit latency, and less than the election timeout.
	answerWindow = 20 * time.Millisecond
	// droppedProposalEvent counts the rollbacks that follow an error from Propose.
	droppedProposalEvent = "log: rolling back after a dropped proposal"
)

// leaderScript is a Cluster with the steps that the scripts of H1 to H16, F1 and F2 share.
type leaderScript struct {
	*Cluster
	t *testing.T
	// leader and successor are the first leader and one of its first followers.
	leader, successor *Node
}

// startLeaderScript returns an idle cluster in which "counter" is "0". That
// write is checkpointed, so the next version goes to the script's next write.
func startLeaderScript(t *testing.T, config Config) *leaderScript {
	t.Helper()
	s := &leaderScript{Cluster: NewCluster(t, config), t: t}
	s.leader = s.WaitUntilReady()
	s.successor = s.GetOtherNodes(s.leader)[0]
	id := s.leader.CommitRequests(NewRequest("setup", 1, Put("counter", "0")))
	s.RunUntil("the first write is checkpointed", func() bool { return s.leader.GetStatus().Checkpoint.Version >= id.Version })
	s.WaitUntilReady()
	return s
}

// moveLeadership elects node, and waits until nodes, by default all, are ready.
func (s *leaderScript) moveLeadership(node *Node, nodes ...*Node) {
	s.t.Helper()
	s.ElectLeader(node)
	require.Same(s.t, node, s.WaitUntilReady(nodes...))
}

// replaceIsolatedLeader elects the successor among the nodes other than the leader.
func (s *leaderScript) replaceIsolatedLeader() {
	s.t.Helper()
	s.moveLeadership(s.successor, s.GetOtherNodes(s.leader)...)
}

// suspendAfterPrefetch submits request to the leader, lets it read the store,
// and suspends it before version allocation until ReleaseCompletions.
func (s *leaderScript) suspendAfterPrefetch(options SubmitOptions, request transaction.Request) *Submission {
	s.t.Helper()
	return s.suspendRequestOfNode(s.leader, options, request)
}

func (s *leaderScript) suspendRequestOfNode(entry *Node, options SubmitOptions, request transaction.Request) *Submission {
	s.t.Helper()
	s.leader.HoldCompletions(stage.Prefetch)
	submission := entry.SubmitWithOptions(options, request)
	s.RunUntil("the prefetch has read the store", func() bool { return s.leader.CountPendingCompletions(stage.Prefetch) == 1 })
	return submission
}

// acceptRequest returns the ID that node discloses for request before its commit.
func (s *leaderScript) acceptRequest(node *Node, request transaction.Request) ledger.TransactionID {
	s.t.Helper()
	return s.requireResult(transaction.Accepted, node.SubmitWithOptions(SubmitOptions{WaitAccepted: true}, request)).ID
}

// requireResult waits for the last result of submission, lets the nodes apply
// what has committed, and requires the result's code.
func (s *leaderScript) requireResult(expected transaction.ResultCode, submission *Submission) transaction.Result {
	s.t.Helper()
	result := submission.WaitForResult()
	s.RunFor(answerWindow)
	require.Equal(s.t, expected, result.Code, "result is %s, expected %s", resultNames[result.Code], resultNames[expected])
	return result
}

// requireUnanswered requires that no submission is answered within answerWindow.
func (s *leaderScript) requireUnanswered(reason string, submissions ...*Submission) {
	s.t.Helper()
	s.RunFor(answerWindow)
	for _, submission := range submissions {
		require.False(s.t, submission.IsDone(), "result is %s %s", resultNames[submission.Results[0].Code], reason)
	}
}

// requireValue requires the value of a linearizable read on every node. "" means absent.
func (s *leaderScript) requireValue(key, expected string) {
	s.t.Helper()
	for _, node := range s.Nodes {
		page, err := node.ReadKeys(key).WaitForPage()
		require.NoError(s.t, err)
		actual := ""
		if len(page.Items) > 0 {
			actual = string(page.Items[0].Value)
		}
		require.Equal(s.t, expected, actual, "%v reads %s=%q, expected %q", node, key, actual, expected)
	}
}

// requireStatus requires the status of id on every node, once all are ready.
func (s *leaderScript) requireStatus(id ledger.TransactionID, expected transaction.Status) {
	s.t.Helper()
	s.WaitUntilReady()
	for _, node := range s.Nodes {
		require.Equal(s.t, expected, node.GetTransactionStatus(id), "status of %v on %v", id, node)
	}
}

// proposedDecision is a decision and the index of the log entry that carries it.
type proposedDecision struct {
	transaction.Outcome
	logIndex uint64
}

// watchProposals records the log entries that node sends to peer, also the lost ones.
func (s *leaderScript) watchProposals(node, peer *Node) *Rule {
	return s.WatchMessages(From(node), To(peer), WithEntries())
}

// waitForDecisions waits until the entries that proposals has matched hold
// decisionCount decisions, and returns them in log order.
func (s *leaderScript) waitForDecisions(proposals *Rule, decisionCount int) (decisions []proposedDecision) {
	s.t.Helper()
	var lastIndex uint64
	messageCount := 0
	s.RunUntil("the leader has proposed the expected decisions", func() bool {
		for ; messageCount < len(proposals.Matched); messageCount++ {
			for _, entry := range proposals.Matched[messageCount].Raft.GetEntries() {
				if entry.GetIndex() <= lastIndex || len(entry.Data) == 0 {
					continue
				}
				lastIndex = entry.GetIndex()
				var batch transaction.Batch
				require.NoError(s.t, batch.Decode(entry.Data))
				for _, decision := range batch.Decisions {
					decisions = append(decisions, proposedDecision{Outcome: decision.Outcome, logIndex: lastIndex})
				}
			}
		}
		return len(decisions) >= decisionCount
	})
	require.Len(s.t, decisions, decisionCount)
	return decisions
}
