package detector

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestKeepAlivesGoOnlyWhereNothingElseDoes(t *testing.T) {
	var recipientIDs []ledger.NodeID
	builds := map[ledger.NodeID]cluster.Build{2: cluster.OwnBuild, 3: cluster.OwnBuild, 4: cluster.FirstBuild}
	d := New(Options{
		NodeID: 1, MaxContactInterval: minInterval, GetPeerBuild: func(id ledger.NodeID) cluster.Build { return builds[id] },
		Send: func(id ledger.NodeID, _ cluster.StreamType, _ []byte) bool {
			recipientIDs = append(recipientIDs, id)
			return true
		},
	}, startTime)
	d.SetMembership((&ledger.Genesis{Members: []ledger.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}}).GetMembership())
	d.SetLeader(1, 1)
	d.RecordSend(2)
	require.Equal(t, startTime.Add(minInterval), d.CheckFollowers())
	require.Equal(t, []ledger.NodeID{3}, recipientIDs)

	require.Equal(t, minInterval, d.CoverLoopStall(maxLoopStall))
	require.Zero(t, d.CoverLoopStall(maxLoopStall+1), "a loop that hangs must be found silent")
	d.SetLeader(2, 0)
	require.Zero(t, d.CoverLoopStall(0))
	require.Equal(t, []ledger.NodeID{3, 2, 3}, recipientIDs)
}
