package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestLeaderIsAtNeitherEndOfTheBulkOrder(t *testing.T) {
	type ids = []ledger.NodeID
	for leaderID, expected := range map[ledger.NodeID]ids{0: {2, 4, 6, 8}, 2: {4, 2, 6, 8}, 4: {2, 4, 6, 8}, 8: {2, 4, 8, 6}} {
		require.Equal(t, expected, OrderForBulkWork(ids{2, 4, 6, 8}, leaderID), "leader_id=%d", leaderID)
	}
	require.Equal(t, ids{2, 1}, OrderForBulkWork(ids{1, 2}, 1))
	require.Equal(t, ids{1, 2}, OrderForBulkWork(ids{1, 2}, 2))
	require.Equal(t, ids{1}, OrderForBulkWork(ids{1}, 1))
	require.Empty(t, OrderForBulkWork(nil, 1))
}
