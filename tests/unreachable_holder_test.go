//go:build process

package tests

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// Only the target has an intact copy of one chunk, and it is paused during its replacement, which keeps its ports bound.
func TestUnreachableHolderStaysUntilItReconnectsOrItsDiskIsLost(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"reconnects", "disk is lost"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCopyCluster(t, retainEverything)
			path, remaining := c.listArchivedChunks()[2], slices.Clone(c.Nodes[:2])
			for _, node := range remaining {
				c.restartWithSetting(node, pruneEverything)
				waitUntil(c.ctx, t, "the chunk is pruned", func() bool { return !hasChunkFile(node, path) })
			}
			require.True(t, hasChunkFile(c.target, path))
			require.NoError(t, c.target.Pause())
			flipMiddleByte(t, path)
			added, err := c.AddMember(c.ctx, c.target.ID)
			require.NoError(t, err)
			require.NoError(t, added.Start())

			operator, endpoint, targetID := newClient(t, remaining[0].Endpoint), remaining[0].Endpoint, fmt.Sprint(c.target.ID)
			hasAlarm := func(node *localcluster.Node, text string) bool {
				status, err := node.GetStatus(c.ctx)
				return err == nil && strings.Contains(strings.Join(status.Alarms, "\n"), text)
			}
			waitUntil(c.ctx, t, "the leader names the replaced node", func() bool {
				list, err := operator.ListMembers(c.ctx)
				isMember := slices.ContainsFunc(list.Members, func(node ledger.Node) bool { return node.ID == c.target.ID })
				require.True(t, err != nil || isMember, "the holder of the last copy is removed")
				return slices.ContainsFunc(c.Nodes, func(node *localcluster.Node) bool { return hasAlarm(node, "the replaced node "+targetID+" must stay") })
			})
			require.True(t, hasAlarm(added, cluster.IncompleteLedgerAlarm), "the replacement has ended its copy")
			require.Contains(t, runFailingCommand(c.ctx, t, 1, "member", "remove", targetID, "--timeout", "1m", "--endpoints", endpoint), "--disk-lost")

			if name == "reconnects" {
				require.NoError(t, c.target.Resume())
			} else {
				runCommand(c.ctx, t, "member", "remove", targetID, "--disk-lost", "--timeout", "1m", "--endpoints", endpoint)
			}
			runCommand(c.ctx, t, "member", "list", "--wait", "2m", "--timeout", "1m", "--endpoints", endpoint)
			waitUntil(c.ctx, t, "the replacement has ended its copy", func() bool {
				status, err := added.GetStatus(c.ctx)
				return err == nil && status.Ready && !strings.Contains(strings.Join(status.Alarms, "\n"), cluster.IncompleteLedgerAlarm)
			})
			require.Equal(t, name == "reconnects", hasChunkFile(added, path), "the replacement has the chunk")
		})
	}
}
