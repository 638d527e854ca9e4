//go:build process

package tests

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// A diverged replica is closed and connected, like one with a full disk.
func TestUnconfirmedMajorityServesBesideAClosedReplica(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.trimWALs(c.Nodes...)
	forEachNode(t, c.Nodes, (*localcluster.Node).Kill)
	for _, node := range c.Nodes[:2] {
		require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory, datadir.UnconfirmedFileName), []byte("0"), 0o600))
	}
	require.NoError(t, os.WriteFile(filepath.Join(c.target.DataDirectory, datadir.DivergedFileName), []byte("the ledger differs"), 0o600))
	require.NoError(t, c.target.Start())
	waitUntilRecovering(c.ctx, t, c.target, "the ledger differs")
	forEachNode(t, c.Nodes[:2], (*localcluster.Node).Start)
	waitUntil(c.ctx, t, "a node accepts its copy", func() bool {
		for _, node := range c.Nodes[:2] {
			if status, err := node.GetStatus(c.ctx); err == nil && status.Ready {
				return true
			}
		}
		return false
	})
	c.writeKeys(1)
}
