//go:build process

package tests

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/promotion"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// The standby is down during the change of the key, so no command can know of it.
func TestStandbyThatMissedANewKeyStopsItsClusterAndTakesItsClients(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
	formerCredentials := issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "former", "--grant", "read,write")
	newerCredentials := issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "newer", "--grant", "read,write")
	runCommand(ctx, t, "put", "key", "kept", "--credentials", formerCredentials)
	waitForStandby(ctx, t, getStatus(ctx, t, cluster.Nodes[0]).Committed, standby.Nodes...)
	killNodes(t, standby.Nodes...)
	newerKeyPath := filepath.Join(t.TempDir(), "newer.key")
	runCommand(ctx, t, "standby", "set-key", "--cluster-dir", cluster.GetConfigDirectory(), "--succession-key", newerKeyPath)
	runCommand(ctx, t, "put", "key", "lost", "--credentials", newerCredentials)
	killNodes(t, cluster.Nodes...)
	startNodes(t, standby.Nodes...)
	waitUntil(ctx, t, "the standby is promoted", func() bool {
		return tryJSONCommand(ctx, t, new(promotion.Result), append(listFailoverArguments(cluster, standby), "--newer-succession-key", newerKeyPath)...)
	})
	startNodes(t, cluster.Nodes...)
	waitUntilSuperseded(ctx, t, cluster.Nodes...)
	for _, credentials := range []string{formerCredentials, newerCredentials} {
		require.Equal(t, "kept", runCommand(ctx, t, "get", "key", "--credentials", credentials))
	}
}
