package cluster

import "hubbard.example/ledgerkv/ledger"

// Build describes the binary that a node runs. The zero value means that it is unknown.
type Build struct {
	Release string `json:"build_version,omitempty"`
	// MaxClusterVersion is the highest cluster version that the binary supports.
	// It understands that version's peer messages and routes even before an upgrade is finalized.
	MaxClusterVersion ledger.ClusterVersion `json:"max_cluster_version,omitempty"`
}

// FirstBuild is release 0.1.0, the only one that reports no Build to peers or in its status.
var FirstBuild = Build{Release: "0.1.0", MaxClusterVersion: ledger.ClusterVersion1}
