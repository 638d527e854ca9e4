package cluster

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/base/buildinfo"
	"hubbard.example/ledgerkv/ledger"
)

// Build describes the binary that a node runs. The zero value means that it is unknown.
type Build struct {
	Release string `json:"build_version,omitempty"`
	// MaxClusterVersion is the highest cluster version that the binary supports.
	// It understands that version's peer messages and routes even before an upgrade is finalized.
	MaxClusterVersion ledger.ClusterVersion `json:"max_cluster_version,omitempty"`
	// LacksTimeEvidence is set for a peer of release 0.3.0 or earlier, which as leader expires keys by record times alone.
	LacksTimeEvidence bool `json:"-"`
}

// OwnBuild is the running binary.
var OwnBuild = Build{Release: buildinfo.Version, MaxClusterVersion: ledger.MaxClusterVersion}

// CheckSupport returns an error unless b, the build of node id, is known to support target.
func (b Build) CheckSupport(id ledger.NodeID, target ledger.ClusterVersion) error {
	switch {
	case b.MaxClusterVersion == 0:
		return fmt.Errorf("node %d is down or has not caught up", id)
	case b.MaxClusterVersion < target:
		return fmt.Errorf("node %d runs ledgerkv %s, which supports cluster version %d and not %d", id, b.Release, b.MaxClusterVersion, target)
	}
	return nil
}

// MinClusterVersion is the durable lowest cluster version that a binary must
// support to run this node or to be its peer. It never decreases. Any goroutine may use it.
type MinClusterVersion interface {
	GetMinClusterVersion() ledger.ClusterVersion
	// RaiseMinClusterVersion blocks until the minimum is durably at least the argument.
	RaiseMinClusterVersion(ledger.ClusterVersion) error
}
