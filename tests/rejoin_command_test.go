//go:build process

package tests

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const confirmFlag = "--confirm-no-disk-restored"

// rebootSite ends every node as a power loss does, and starts survivors, which are too few to rejoin.
func rebootSite(ctx context.Context, t *testing.T, local *localcluster.Cluster, survivors []*localcluster.Node) {
	t.Helper()
	forEachNode(t, local.Nodes, (*localcluster.Node).Kill, (*localcluster.Node).ClearRuntimeDirectory)
	forEachNode(t, survivors, (*localcluster.Node).Start)
	for _, node := range survivors {
		waitUntilRecovering(ctx, t, node, "waiting for nodes")
		waitUntil(ctx, t, "the survivors are connected", func() bool {
			members := slices.DeleteFunc(getStatus(ctx, t, node).Members, func(member cluster.MemberStatus) bool { return !member.Connected })
			return len(members) == len(survivors)
		})
	}
}

func runRejoin(ctx context.Context, t *testing.T, local *localcluster.Cluster, expectedStatus int, arguments ...string) string {
	t.Helper()
	return runFailingCommand(ctx, t, expectedStatus, append([]string{"rejoin", "--cluster-dir", local.GetConfigDirectory()}, arguments...)...)
}

func TestRejoinResumesSiteWithDeadMachine(t *testing.T) {
	t.Parallel()
	ctx, prefixAdmin := newContext(t), filepath.Join(t.TempDir(), "manager")
	local := startCluster(ctx, t, localcluster.Options{UseTLS: true})
	connection := connectToCluster(t, local.GetClientOptions())
	runCommand(ctx, t, "principal", "add", "manager", "--grant", "admin:yard/", "--output-dir", prefixAdmin, "--credentials", local.AdminDirectory)
	// The second entry makes the commit index of the principal durable.
	for range 2 {
		_, err := connection.Put(ctx, "filler", nil)
		require.NoError(t, err)
	}
	earlier, err := connection.Put(ctx, "earlier", []byte("saved"))
	require.NoError(t, err)
	rebootSite(ctx, t, local, local.Nodes[1:])

	require.Contains(t, runRejoin(ctx, t, local, 1, confirmFlag, "--credentials", prefixAdmin, "--endpoints", local.Nodes[1].Endpoint), "lacks the right admin")
	require.Regexp(t, `(?s)1 +unreachable.*2 +waiting( +\d+){3}.*nodes \[2 3 4 5\] wait.*`+confirmFlag, runRejoin(ctx, t, local, 1))
	require.Contains(t, runRejoin(ctx, t, local, 0, confirmFlag), "The cluster has a leader")
	later, err := connection.Put(ctx, "later", []byte("saved"))
	require.NoError(t, err)
	require.Greater(t, later.TransactionID.Term, earlier.TransactionID.Term)

	require.NoError(t, local.Nodes[0].Start())
	require.NoError(t, local.WaitUntilReady(ctx))
	require.Equal(t, 5, strings.Count(runRejoin(ctx, t, local, 0), "joined"))
	for _, key := range []string{"earlier", "later"} {
		require.Contains(t, runCommand(ctx, t, "get", key, "--credentials", local.AdminDirectory, "--endpoints", local.Nodes[0].Endpoint), "saved")
	}
	stopAndAudit(ctx, t, local)
}

func TestRejoinFollowsThePrincipalsInTheLogs(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	added, revoked := c.addPrincipal("added", "--grant", "admin"), c.addPrincipal("revoked", "--grant", "admin")
	for range 2 {
		_, err := c.admin.Put(c.ctx, "filler", nil)
		require.NoError(t, err)
		_, err = c.WaitUntilConverged(c.ctx)
		require.NoError(t, err)
	}
	// Node 1 misses the revocation, which is the last entry of node 2.
	require.NoError(t, c.Nodes[0].Kill())
	_, err := c.admin.RevokePrincipal(c.ctx, "revoked")
	require.NoError(t, err)
	rebootSite(c.ctx, t, c.Cluster, c.Nodes[:2])

	// If a checkpoint followed the revocation, node 2 knows that it is committed, and node 1 may have copied it. The token is then unknown.
	require.Regexp(t, "removes the credential|cannot check the credential", runRejoin(c.ctx, t, c.Cluster, 1, confirmFlag, "--credentials", revoked, "--endpoints", c.Nodes[0].Endpoint))
	require.Contains(t, runRejoin(c.ctx, t, c.Cluster, 1, "--credentials", added, "--endpoints", c.Nodes[0].Endpoint), "nodes [1 2] wait")
	require.Contains(t, runRejoin(c.ctx, t, c.Cluster, 0, confirmFlag, "--credentials", added, "--endpoints", c.Nodes[0].Endpoint), "The cluster has a leader")
}

func TestRejoinRefusesEmptyAndRestoredDisks(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	local := startCluster(ctx, t, localcluster.Options{})
	survivors, replaced := local.Nodes[:4], local.Nodes[:3]
	forEachNode(t, replaced, (*localcluster.Node).Kill, (*localcluster.Node).SaveDisk, (*localcluster.Node).Start)
	require.NoError(t, local.WaitUntilReady(ctx))
	// The second entry makes the commit index of the first durable.
	for range 2 {
		putValue(ctx, t, survivors[3], "key")
		requireValue(ctx, t, survivors, "key")
	}

	forEachNode(t, replaced, (*localcluster.Node).Kill, (*localcluster.Node).RestoreDisk)
	rebootSite(ctx, t, local, survivors)
	require.Contains(t, runRejoin(ctx, t, local, 1, confirmFlag), "a disk was restored")
	forEachNode(t, replaced[1:], (*localcluster.Node).Kill, (*localcluster.Node).WipeDisk)
	rebootSite(ctx, t, local, survivors)
	_, err := newClient(t, survivors[0].Endpoint).ConfirmNoDiskRestored(ctx)
	require.ErrorContains(t, err, "only nodes [1 4]")
	require.Equal(t, 1.0, (&storageCluster{ctx: ctx, t: t, target: survivors[0]}).getMetric("rejoin_waiting"))
}

func TestUpgradeInProgressSurvivesSiteReboot(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	local := startCluster(ctx, t, localcluster.Options{Binary: getPreviousBinary(t)})
	replaceBinaries(ctx, t, local, binaryPath, local.Nodes[:3]...)
	putValue(ctx, t, local.Nodes[0], "key")
	rebootSite(ctx, t, local, local.Nodes[:4])
	runRejoin(ctx, t, local, 0, confirmFlag, "--endpoints", local.Nodes[0].Endpoint)
	require.NoError(t, local.WaitUntilReady(ctx))

	// With a node down, these restarts need the previous release to accept the sync markers.
	forEachNode(t, local.Nodes[:3], (*localcluster.Node).Kill, func(node *localcluster.Node) error {
		node.SetBinary(getPreviousBinary(t))
		return node.Start()
	})
	require.NoError(t, local.WaitUntilReady(ctx))
	requireValue(ctx, t, local.Nodes[:4], "key")
}

func TestForceRejoinNeedsTheRestoredData(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	putValue(ctx, t, parent.Nodes[0], "key")
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	child, _ := startChildCluster(ctx, t, parent, 3, "restore", location)
	emptied := child.Nodes[:2]
	forEachNode(t, child.Nodes, (*localcluster.Node).Kill)
	forEachNode(t, emptied, (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
	for _, node := range emptied {
		waitUntilRecovering(ctx, t, node, "run `ledgerkv restore` again")
		require.Contains(t, runFailingCommand(ctx, t, 1, "force-rejoin", "--data-dir", node.DataDirectory, "--accept-data-loss"), "run `ledgerkv restore` again")
	}

	require.NoError(t, child.Nodes[2].Start())
	waitUntilRecovering(ctx, t, emptied[0], "2 of 3 nodes have an empty")
	runCommand(ctx, t, "force-rejoin", "--data-dir", emptied[0].DataDirectory, "--accept-data-loss")
	requireValue(ctx, t, child.Nodes, "key")
}
