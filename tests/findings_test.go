//go:build process

package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
)

// One voter stays down, so no comparison can repair the follower. Its log is the shorter one, so it cannot lead.
func TestAlteredFollowerDecidesNoCondition(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	id := putForgeableKey(c.ctx, t, c.writer)
	c.writeKeys(2 * storageSnapshotInterval)
	c.stopTarget()
	c.writeKeys(1)
	waitUntil(c.ctx, t, "node 1 has the last write", func() bool {
		_, err := newClient(t, c.Nodes[0].Endpoint).Get(c.ctx, forgedKey)
		return err == nil
	})
	require.NoError(t, c.Nodes[1].Kill())
	forgeNodeFiles(t, c.target, id)
	require.NoError(t, c.target.Start())

	entry := connectWithChosenID(t, client.Options{Endpoints: []string{c.target.Endpoint}, DisableDiscovery: true})
	_, err := entry.Put(c.ctx, "receipt", []byte("1"), client.RequireTransactionID(forgedKey, id))
	require.NoError(t, err, "the condition on the committed ID")
	require.Zero(t, c.getMetric(`entry_lookups_total{outcome="prepared"}`))

	// The follower reads for its requests again once it has the voters' state.
	require.NoError(t, c.Nodes[1].Start())
	c.waitForMetric(formatRepairSeries("store"))
	require.NoError(t, c.WaitUntilReady(c.ctx))
	waitUntil(c.ctx, t, "the follower attaches findings", func() bool {
		_, _ = c.writer.TransferLeadership(c.ctx, c.Nodes[0].ID)
		_, err := entry.Put(c.ctx, "receipt", []byte("2"), client.RequireTransactionID(forgedKey, id))
		require.NoError(t, err)
		return c.getMetric(`entry_lookups_total{outcome="prepared"}`) > 0
	})
}
