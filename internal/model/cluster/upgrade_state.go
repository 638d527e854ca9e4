package cluster

import "hubbard.example/ledgerkv/ledger"

// UpgradeState says which step of an upgrade comes next.
type UpgradeState string

// The upgrade states.
const (
	// UpgradeNone means that no member is known to support a higher cluster version.
	UpgradeNone UpgradeState = "none"
	// UpgradeInProgress means that some members do, and the others do not or are down.
	UpgradeInProgress UpgradeState = "in_progress"
	// UpgradeFinalizePending means that all do, and an admin has yet to finalize the upgrade.
	UpgradeFinalizePending UpgradeState = "finalize_pending"
	// UpgradeFinalizing means that old binaries are refused, and the upgrade record is not yet applied.
	UpgradeFinalizing UpgradeState = "finalizing"
)

// GetUpgradeState takes the active and the minimum cluster version, and the build of each member.
func GetUpgradeState(active, minimum ledger.ClusterVersion, builds []Build) UpgradeState {
	newerCount := 0
	for _, build := range builds {
		if build.MaxClusterVersion > active {
			newerCount++
		}
	}
	switch {
	case minimum > active:
		return UpgradeFinalizing
	case newerCount == 0:
		return UpgradeNone
	case newerCount < len(builds):
		return UpgradeInProgress
	}
	return UpgradeFinalizePending
}
