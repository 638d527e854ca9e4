//go:build process

package main

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/fleetbench"
)

func TestPlanSeparatesReplicasAndAssignsEachClusterToOneGenerator(t *testing.T) {
	const hostCount = 40
	options := fleetbench.GetDefaultOptions()
	options.ClusterCount, options.Rate = 300, 188_775
	var hosts []string
	for index := range hostCount {
		hosts = append(hosts, fmt.Sprint("host-", index))
	}
	_, err := planClusters(options, slices.Repeat(hosts[:nodesPerCluster-1], 2), false)
	require.ErrorContains(t, err, "4 distinct hosts")

	for _, mixesHosts := range []bool{false, true} {
		clusters, err := planClusters(options, hosts, mixesHosts)
		require.NoError(t, err)
		groups := map[string]bool{}
		for _, cluster := range clusters {
			group := slices.Compact(slices.Sorted(slices.Values(cluster.Hosts)))
			require.Len(t, group, nodesPerCluster, cluster.Name)
			groups[fmt.Sprint(group)] = true
		}
		require.Equal(t, mixesHosts, len(groups) > hostCount/nodesPerCluster)
		for generatorCount := 1; generatorCount < 30; generatorCount++ {
			assigned := map[string]bool{}
			for _, share := range divideClusters(clusters, generatorCount) {
				require.NotEmpty(t, share)
				for _, cluster := range share {
					require.False(t, assigned[cluster.Name], cluster.Name)
					assigned[cluster.Name] = true
				}
			}
			require.Len(t, assigned, len(clusters))
		}
	}
}

func TestCheckReplicasFindsEachKindOfDifference(t *testing.T) {
	for expected, change := range map[string]func([]replicaFiles, *loadResult){
		"":                       func(replicas []replicaFiles, _ *loadResult) { clear(replicas[0].ManifestHashes) },
		"node 5 was not audited": func(replicas []replicaFiles, _ *loadResult) { replicas[4].NodeID = 4 },
		"nodes 1 and 3 differ":   func(replicas []replicaFiles, _ *loadResult) { replicas[2].ChunkHashes["1.open"] = "other" },
		"1.manifest of node 2":   func(replicas []replicaFiles, _ *loadResult) { replicas[1].ManifestHashes["1.manifest"] = "other" },
		"has the transactions":   func(_ []replicaFiles, result *loadResult) { result.Acknowledged.Checksum++ },
	} {
		result := loadResult{MemberResult: bench.MemberResult{Name: "port", RunID: "run", Acknowledged: bench.TransactionSum{Count: 1, Checksum: 2}}}
		var replicas []replicaFiles
		for index := range nodesPerCluster {
			replicas = append(replicas, replicaFiles{
				Cluster: "port", NodeID: index + 1, ChunkHashes: map[string]string{"1.open": "hash"}, ManifestHashes: map[string]string{"1.manifest": "hash"},
				Transactions: map[string]bench.TransactionSum{"run": result.Acknowledged},
			})
		}
		change(replicas, &result)
		if err := checkReplicas([]plannedCluster{{Name: "port"}}, replicas, []loadResult{result}); expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
}
