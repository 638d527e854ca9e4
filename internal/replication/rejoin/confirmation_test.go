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
