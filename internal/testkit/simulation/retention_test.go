package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// Random schedules rarely reach the first removal of a snapshot file, so this
// script passes it twice. Every flush point is a snapshot point here.
func TestRetentionKeepsEverySnapshotFromOldestBase(t *testing.T) {
	const (
		interval        = 5
		baseVersions    = snapshot.BaseIntervalFlushes * interval
		overlapVersions = snapshot.BaseOverlapFlushes * interval
	)
	config := trimmingConfig
	config.NodeCount, config.SnapshotInterval = 3, interval
	c := startLedCluster(t, config)
	leader, follower := c.Nodes[0], c.Nodes[2]

	for _, phase := range []struct {
		lastVersion, expectedOldestVersion ledger.Version
		disruptFollower                    func()
	}{
		{baseVersions + interval, interval, func() {}},
		{baseVersions + overlapVersions, baseVersions, follower.CutPower},
		{2*baseVersions + interval, baseVersions, func() {}},
		{2*baseVersions + overlapVersions, 2 * baseVersions, func() { follower.CutPower(); follower.WipeDisk() }},
	} {
		phase.disruptFollower()
		for c.Checker.GetLastID().Version < phase.lastVersion {
			commitWrites(leader, 1)
		}
		c.CheckInvariants()

		var expected []ledger.Version
		for version := phase.expectedOldestVersion; version <= c.Checker.GetLastID().Version; version += interval {
			expected = append(expected, version)
		}
		for _, node := range c.Nodes {
			require.Equal(t, expected, node.listSnapshotFiles().Manifests, "retained snapshots of %v after version %d", node, phase.lastVersion)
			require.NoError(t, node.checkRestoredSnapshot(phase.expectedOldestVersion), "oldest snapshot of %v", node)
		}
	}
}
