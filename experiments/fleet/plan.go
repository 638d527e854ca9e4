package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/fleetbench"
)

const (
	nodesPerCluster = 5
	planFileName    = "plan.jsonl"
	// A node under any load takes as much CPU time as baseCostRate more transactions a second.
	baseCostRate = 1500
	// A busy node also needs idle cores. At headroomRate it gets as many as it uses.
	headroomRate = 25_000
)

// plannedCluster is one line of the plan. Node n runs on Hosts[n-1].
type plannedCluster struct {
	Name  string        `json:"name"`
	Hosts []string      `json:"hosts"`
	Load  bench.Options `json:"load"`

	// directory is the output of "ledgerkv init".
	directory string
}

// planClusters puts each cluster, busiest first, on the least loaded hosts. Unless mixesHosts is set,
// a multiple of five hosts thus forms fixed groups, and each host has only four peers.
func planClusters(options fleetbench.Options, hosts []string, mixesHosts bool) ([]plannedCluster, error) {
	hosts = slices.Compact(slices.Sorted(slices.Values(hosts)))
	if len(hosts) < nodesPerCluster {
		return nil, fmt.Errorf("--hosts has %d distinct hosts, expected at least %d", len(hosts), nodesPerCluster)
	}
	random := rand.New(rand.NewPCG(options.Seed, 0))
	costs := map[string]float64{}
	var clusters []plannedCluster
	for _, member := range options.PlanMembers() {
		slices.SortStableFunc(hosts, func(a, b string) int { return cmp.Compare(costs[a], costs[b]) })
		chosen := slices.Clone(hosts[:nodesPerCluster])
		random.Shuffle(len(chosen), func(i, j int) { chosen[i], chosen[j] = chosen[j], chosen[i] })
		for _, host := range chosen {
			rate := float64(member.Options.Rate)
			cost := baseCostRate + rate*(1+rate/headroomRate)
			if mixesHosts {
				cost *= 1 + random.Float64()/10
			}
			costs[host] += cost
		}
		clusters = append(clusters, plannedCluster{Name: member.Name, Hosts: chosen, Load: member.Options})
	}
	return clusters, nil
}

func readPlan(directory string) ([]plannedCluster, error) {
	clusters, err := readJSONLines[plannedCluster](filepath.Join(directory, planFileName))
	for index := range clusters {
		clusters[index].directory = filepath.Join(directory, clusters[index].Name)
	}
	return clusters, err
}

func (c plannedCluster) loadClientOptions() (client.Options, error) {
	files, err := client.FindCredentialFiles(filepath.Join(c.directory, "admin"))
	if err != nil {
		return client.Options{}, err
	}
	files.Members = ""
	return files.LoadOptions()
}

type plannedNode struct {
	cluster plannedCluster
	id      int
}

func (n plannedNode) getName() string {
	return fmt.Sprintf("%s-node-%d", n.cluster.Name, n.id)
}

func readHostNodes(planDirectory, host string) ([]plannedNode, error) {
	clusters, err := readPlan(planDirectory)
	if err != nil {
		return nil, err
	}
	var nodes []plannedNode
	for _, cluster := range clusters {
		if index := slices.Index(cluster.Hosts, host); index >= 0 {
			nodes = append(nodes, plannedNode{cluster: cluster, id: index + 1})
		}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("the plan in %s has no node on host %q", planDirectory, host)
	}
	return nodes, nil
}
