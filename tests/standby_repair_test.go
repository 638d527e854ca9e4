//go:build process

package tests

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// The standby has two nodes, so the switch succeeds only if the repaired one has the state of the other.
func TestSwitchFollowsTheRepairOfAnyDamagedStandbyFile(t *testing.T) {
	t.Parallel()
	const keyCount = 500
	for seed, scenario := range []struct {
		pattern    string
		kind       damageKind
		hasArchive bool
		// Without its snapshot files, the node needs its whole ledger or its base.
		losesSnapshots bool
	}{
		{"store/*.sst", damageInvert, false, false}, {"store/*.sst", damageDelete, true, false}, {"snapshots/*delta*", damageTruncate, false, false},
		{"ledger/*-*.chunk", damageInvert, false, false}, {"ledger/*-*.chunk", damageDelete, false, false}, {"ledger/*.open", damageTruncate, true, false},
		{"store/*.sst", damageTruncate, false, true}, {"store/*.sst", damageTruncate, true, true},
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			ctx, random, options := newContext(t), rand.New(rand.NewPCG(uint64(seed), 0)), localcluster.Options{NodeCount: 1}
			if scenario.hasArchive {
				options.Archive = config.ArchiveOptions{Location: t.TempDir(), LocalRetention: "0"}
			}
			cluster := startCluster(ctx, t, options)
			writer := connectToCluster(t, cluster.GetClientOptions())
			var standby *localcluster.Cluster
			for index := range keyCount {
				if index == keyCount/2 {
					waitUntil(ctx, t, "the archive has a snapshot", func() bool {
						return !scenario.hasArchive || getStatus(ctx, t, cluster.Nodes[0]).Archive.SnapshotVersion > 0
					})
					standby = startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 2})
				}
				_, err := writer.Put(ctx, fmt.Sprintf("key/%03d", index), fmt.Appendf(nil, "%0200d", random.Uint64()))
				require.NoError(t, err)
			}
			node := standby.Nodes[0]
			waitForStandby(ctx, t, getStatus(ctx, t, cluster.Nodes[0]).Committed, standby.Nodes...)
			require.NoError(t, node.Terminate(ctx))
			paths, err := filepath.Glob(filepath.Join(node.DataDirectory, scenario.pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths, "no file matches %s among %v", scenario.pattern, listFiles(t, node.DataDirectory))
			path := paths[random.IntN(len(paths))]
			original, err := os.ReadFile(path)
			require.NoError(t, err)
			damageFile(t, scenario.kind, path, "", 0.1+0.3*random.Float64())
			if scenario.losesSnapshots {
				require.NoError(t, os.RemoveAll(node.GetSnapshotDirectory()))
			}
			startNodes(t, node)

			require.Empty(t, switchToStandby(ctx, t, cluster, standby).Warnings)
			if filepath.Ext(path) == ".chunk" {
				repaired, _ := os.ReadFile(path)
				require.True(t, slices.Equal(original, repaired), "the switch has preceded the repair of %s", path)
			}
			require.NoError(t, standby.WaitUntilReady(ctx))
			page, err := newClient(t, node.Endpoint).Scan(ctx, client.ScanOptions{Prefix: "key/", Limit: keyCount})
			require.NoError(t, err)
			require.Len(t, page.Items, keyCount)
		})
	}
}

func TestSwitchFollowsTheRepairOfADamagedOpenChunk(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
	written, err := newClient(t, cluster.GetEndpoints()...).Put(ctx, "key", []byte("value to damage"))
	require.NoError(t, err)
	node := standby.Nodes[0]
	waitForStandby(ctx, t, written.TransactionID, node)
	paths := listFiles(t, node.GetLedgerDirectory())
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	// The node keeps appending to the file.
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("is broken"), int64(bytes.Index(content, []byte("to damage"))))
	require.NoError(t, errors.Join(err, file.Close()))

	require.Greater(t, switchToStandby(ctx, t, cluster, standby).LastKeptID.Version, written.TransactionID.Version)
	history, err := newClient(t, node.Endpoint).GetHistory(ctx, "key", client.HistoryOptions{})
	require.NoError(t, err)
	require.Len(t, history.Entries, 1)
	require.Equal(t, "value to damage", string(history.Entries[0].Value))
	for _, path := range listFiles(t, node.GetLedgerDirectory()) {
		content, _ := os.ReadFile(path)
		require.NotContains(t, string(content), "is broken")
	}
}
