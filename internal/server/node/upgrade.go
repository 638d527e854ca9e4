package node

import "hubbard.example/ledgerkv/ledger"

// GetClusterVersion returns a cluster version that is known to be active. Any goroutine may call it.
func (n *Node) GetClusterVersion() ledger.ClusterVersion {
	return max(n.config.Genesis.GetClusterVersion(), n.getReplicaStatus().ClusterVersion)
}
