//go:build process

package tests

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// No member can tell whether the silent one has an old disk with the damaged chunk.
func TestReplacedSilentVoterStaysUntilTheChunksBeforeItsDeclarationAreRead(t *testing.T) {
	t.Parallel()
	c := startPruningCluster(t, localcluster.Options{NodeCount: 3})
	c.writeUntilDeclared(2000)
	declared := c.getFirstHeldVersions()
	// The member with the highest ID scrubs the archive, and would find the damage by itself.
	silent, running := c.Nodes[2], slices.Clone(c.Nodes[:2])
	require.NoError(t, silent.Kill())
	// The new node's scrub starts with a burst of a few chunks.
	const damagedIndex = 14
	damagedPath := c.listArchivedChunks()[damagedIndex]
	name, _ := ledger.ParseChunkName(filepath.Base(damagedPath))
	require.Less(t, name.LastVersion, declared[silent.ID])
	flipMiddleByte(t, damagedPath)
	added, err := c.AddMember(c.ctx, silent.ID)
	require.NoError(t, err)
	c.startWithSetting(added, `scrub_per_second = "1 KiB"`)
	waitUntil(c.ctx, t, "the replaced node must stay", func() bool {
		list, err := c.writer.ListMembers(c.ctx)
		require.True(t, err != nil || len(list.Members) == 4, "the possible holder of the last copy is removed")
		return slices.ContainsFunc(append(running, added), func(node *localcluster.Node) bool {
			status, err := node.GetStatus(c.ctx)
			return err == nil && strings.Contains(strings.Join(status.Alarms, "\n"), fmt.Sprintf("the replaced node %d must stay", silent.ID))
		})
	})
	runCommand(c.ctx, t, "member", "remove", fmt.Sprint(silent.ID), "--disk-lost", "--endpoints", running[0].Endpoint)
}
