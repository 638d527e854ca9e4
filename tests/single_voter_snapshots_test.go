//go:build process

package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestOnlyNodeEndsTheRepairOfItsSnapshotFiles(t *testing.T) {
	t.Parallel()
	// A manifest is derived from its delta, and a lost delta expires.
	for pattern, laterWriteCount := range map[string]int{"snapshots/*.manifest": 0, "snapshots/*.delta": baseWriteCount} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			ctx := newContext(t)
			local := startCluster(ctx, t, localcluster.Options{NodeCount: 1, SnapshotInterval: storageSnapshotInterval})
			c := &storageCluster{Cluster: local, ctx: ctx, t: t, target: local.Nodes[0], writer: newClient(t, local.GetEndpoints()...)}
			c.writeKeys(200)
			c.stopTarget()
			removeFile(t, c.listFiles(pattern)[0])
			require.NoError(t, c.target.Start())
			require.NoError(t, c.WaitUntilReady(ctx))
			c.waitForMetric(`damage_found_total{kind="snapshot"}`)
			c.writeKeys(laterWriteCount)
			c.waitForMetric(formatRepairSeries("snapshot"))
		})
	}
}
