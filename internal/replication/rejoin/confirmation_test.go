package rejoin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestCheckConfirmation(t *testing.T) {
	newNode := func(state cluster.RejoinState, commitIndex, lastIndex, minVoteIndex cluster.LogIndex) cluster.RejoinNode {
		return cluster.RejoinNode{
			State: state, Committed: cluster.RejoinPosition{Term: 2, Index: commitIndex},
			LogEnd: cluster.RejoinPosition{Term: 2, Index: lastIndex}, MinVote: cluster.RejoinPosition{Term: 2, Index: minVoteIndex},
		}
	}
	current, behind := newNode(cluster.RejoinWaiting, 9, 10, 10), newNode(cluster.RejoinWaiting, 5, 5, 5)
	lost, down := newNode(cluster.RejoinDiskLost, 1, 1, 1), cluster.RejoinNode{State: cluster.RejoinUnreachable}
	rebuilding := cluster.RejoinNode{State: cluster.RejoinUnreachable, Error: "replica is closed: catching up from peers", IsReplicaClosed: true}
	five, changing := [][]ledger.NodeID{{1, 2, 3, 4, 5}}, [][]ledger.NodeID{{1, 2, 3, 4}, {1, 2, 3, 4, 5}}
	for name, testCase := range map[string]struct {
		voterSets       [][]ledger.NodeID
		nodes           []cluster.RejoinNode
		expectedRefusal string
	}{
		"one node down":                   {five, []cluster.RejoinNode{current, current, behind, behind, down}, ""},
		"two holders down":                {five, []cluster.RejoinNode{current, behind, behind, down, down}, ""},
		"one down and one lost":           {five, []cluster.RejoinNode{current, behind, behind, lost, down}, ""},
		"three down":                      {five, []cluster.RejoinNode{current, current, down, down, down}, "only nodes [1 2]"},
		"one down and two lost":           {five, []cluster.RejoinNode{current, current, lost, lost, down}, "only nodes [1 2]"},
		"a majority lacks a commit":       {five, []cluster.RejoinNode{current, behind, behind, behind, down}, "a disk was restored"},
		"a rebuild covers the commit":     {five, []cluster.RejoinNode{current, newNode(cluster.RejoinJoined, 5, 5, 10), behind, behind, down}, ""},
		"only a missing log has an entry": {five, []cluster.RejoinNode{current, current, newNode(cluster.RejoinWaiting, 9, 10, 11), current, down}, "node 3 knows of log position"},
		"majority of both voter sets":     {changing, []cluster.RejoinNode{current, behind, behind, current, down}, ""},
		"both voter sets lack a commit":   {changing, []cluster.RejoinNode{current, behind, behind, behind, down}, "a disk was restored"},
		"one node has dropped a tail":     {five, []cluster.RejoinNode{current, current, {State: cluster.RejoinUnconfirmable}, down, down}, "node 3 does not count"},
		"a needed node rebuilds":          {five, []cluster.RejoinNode{current, current, rebuilding, down, down}, "repeat the command once nodes [3]"},
		"no majority after a rebuild":     {five, []cluster.RejoinNode{current, rebuilding, down, down, down}, "ledgerkv recover"},
		"majority of one voter set":       {changing, []cluster.RejoinNode{current, current, down, down, current}, "of the voters [1 2 3 4]"},
	} {
		t.Run(name, func(t *testing.T) {
			for index := range testCase.nodes {
				testCase.nodes[index].ID = getNodeID(index)
			}
			if err := CheckConfirmation(testCase.voterSets, testCase.nodes); testCase.expectedRefusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, testCase.expectedRefusal)
			}
		})
	}
}

func TestConfirmationOfAPositionInNoReachableLog(t *testing.T) {
	newNode := func(isWaivable bool, commitIndex, lastIndex, minVoteIndex cluster.LogIndex) cluster.RejoinNode {
		return cluster.RejoinNode{
			State: cluster.RejoinJoined, IsMinVoteWaivable: isWaivable, Committed: cluster.RejoinPosition{Term: 2, Index: commitIndex},
			LogEnd: cluster.RejoinPosition{Term: 2, Index: lastIndex}, MinVote: cluster.RejoinPosition{Term: 2, Index: minVoteIndex},
		}
	}
	intact, torn, short := newNode(true, 9, 10, 11), newNode(false, 9, 10, 11), newNode(true, 5, 5, 11)
	for name, testCase := range map[string]struct {
		nodes              []cluster.RejoinNode
		expectedWaitingIDs []ledger.NodeID
		expectedRefusal    string
	}{
		"a majority may drop it":     {[]cluster.RejoinNode{intact, torn, intact, short}, []ledger.NodeID{1, 3, 4}, ""},
		"one node never adopted it":  {[]cluster.RejoinNode{intact, intact, newNode(false, 9, 10, 10)}, []ledger.NodeID{1, 2}, ""},
		"a needed node must keep it": {[]cluster.RejoinNode{intact, torn, intact}, []ledger.NodeID{1, 3}, "may be committed"},
		"a majority lacks a commit":  {[]cluster.RejoinNode{intact, short, short, short}, []ledger.NodeID{1, 2, 3, 4}, "a disk was restored"},
		"a reachable log holds it":   {[]cluster.RejoinNode{intact, short, newNode(true, 9, 11, 11)}, nil, ""},
	} {
		t.Run(name, func(t *testing.T) {
			for index := range testCase.nodes {
				testCase.nodes[index].ID = getNodeID(index)
			}
			MarkWaitingNodes(testCase.nodes)
			require.Equal(t, testCase.expectedWaitingIDs, cluster.RejoinPlan{Nodes: testCase.nodes}.ListNodeIDs(cluster.RejoinWaiting))
			if err := CheckConfirmation([][]ledger.NodeID{{1, 2, 3, 4, 5}}, testCase.nodes); testCase.expectedRefusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, testCase.expectedRefusal)
			}
		})
	}
}
