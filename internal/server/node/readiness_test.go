package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/replica"
)

func TestReadinessNeedsTheLinksOfTheRole(t *testing.T) {
	members := []cluster.MemberStatus{{ID: 1, Connected: true}, {ID: 2}, {ID: 3}, {ID: 4, IsLearner: true, Connected: true}}
	var leader, follower replica.Status
	leader.Role, follower.Role, follower.LeaderID = cluster.RoleLeader, cluster.RoleFollower, 2
	require.Contains(t, describeMissingLinks(leader, members), "1 of 3 voters")
	require.Contains(t, describeMissingLinks(follower, members), "no link to the leader, node 2")

	members[1].Connected = true
	require.Empty(t, describeMissingLinks(leader, members))
	require.Empty(t, describeMissingLinks(follower, members))
}

func TestReadinessWaitsOnlyForManyFilters(t *testing.T) {
	require.Empty(t, describePendingFilters(maxPendingFilterBytes))
	require.Contains(t, describePendingFilters(3<<30), "3072 MiB remain")
}
