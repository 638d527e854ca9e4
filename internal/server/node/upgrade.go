package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/base/metric"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// GetClusterVersion returns a cluster version that is known to be active. Any goroutine may call it.
func (n *Node) GetClusterVersion() ledger.ClusterVersion {
	return n.replicas.GetClusterVersion()
}

func (n *Node) getUpgradeState(members []cluster.MemberStatus) cluster.UpgradeState {
	builds := make([]cluster.Build, len(members))
	for index, member := range members {
		builds[index] = member.Build
	}
	return cluster.GetUpgradeState(n.GetClusterVersion(), n.directory.Identity.GetMinClusterVersion(), builds)
}

func (n *Node) listVersionCollectors() []prometheus.Collector {
	newGauge := func(name, help string, labels prometheus.Labels, getValue func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "ledgerkv", Name: name, Help: help, ConstLabels: labels}, getValue)
	}
	return []prometheus.Collector{
		newGauge("build_info", "Always 1; the label is the release of the binary.", prometheus.Labels{"version": cluster.OwnBuild.Release}, func() float64 { return 1 }),
		newGauge("cluster_version", "Highest cluster version that the node knows to be active.", nil, func() float64 { return float64(n.GetClusterVersion()) }),
		newGauge("max_cluster_version", "Highest cluster version that the binary supports.", nil, func() float64 { return float64(ledger.MaxClusterVersion) }),
		newGauge("upgrade_finalize_pending", "1 if every member supports a higher cluster version than the active one.", nil, func() float64 {
			return metric.ConvertBool(n.getUpgradeState(n.peers.ListStatuses()) == cluster.UpgradeFinalizePending)
		}),
	}
}
