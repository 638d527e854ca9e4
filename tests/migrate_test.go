//go:build process

package tests

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func getDataDirectory(directory string, id ledger.NodeID) string {
	return filepath.Join(directory, fmt.Sprintf("node-%d", id))
}

// listNodeFlags returns the flags that name the files of node id in the directory of a local cluster.
func listNodeFlags(directory string, id ledger.NodeID) []string {
	return []string{"--config", config.GetConfigPath(filepath.Join(directory, "config"), id), "--data-dir", getDataDirectory(directory, id)}
}

func listMigrateArguments(directory string, id ledger.NodeID, flags ...string) []string {
	return slices.Concat([]string{"upgrade", "migrate"}, listNodeFlags(directory, id), flags)
}

// loadScenario returns a directory with the content of a file in testdata/scenarios.
func loadScenario(t *testing.T, name string) string {
	content, err := os.ReadFile(filepath.Join("testdata/scenarios", name+".zip"))
	require.NoError(t, err)
	return extractFiles(t, content)
}

// startStoredCluster serves the files in options.Directory until the test ends.
func startStoredCluster(ctx context.Context, t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	options.Binary, options.IsInitialized, options.UseProxies = cmp.Or(options.Binary, binaryPath), true, true
	c, err := localcluster.StartCluster(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

// startMigratedCluster is startStoredCluster for the files of any release. The cluster has at least version 2 when it returns.
func startMigratedCluster(ctx context.Context, t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	for index := range options.NodeCount {
		runCommand(ctx, t, listMigrateArguments(options.Directory, ledger.NodeID(index+1))...)
	}
	c := startStoredCluster(ctx, t, options)
	waitForClusterVersion2(ctx, t, c)
	return c
}

func waitForClusterVersion2(ctx context.Context, t *testing.T, c *localcluster.Cluster) {
	t.Helper()
	for _, node := range c.Nodes {
		waitUntil(ctx, t, "the node has left cluster version 1", func() bool { return getStatus(ctx, t, node).ClusterVersion >= ledger.ClusterVersion2 })
	}
}

func TestServeRefusesClusterVersion1UntilItIsMigrated(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.1.0", "0.2.0-dev-at-version-1", "0.2.0-at-version-1"} {
		ctx, directory := newContext(t), loadRelease(t, release)
		expected := readTree(t, directory)
		refusal := runFailingCommand(ctx, t, 1, append([]string{"serve", "--runtime-dir", t.TempDir()}, listNodeFlags(directory, 1)...)...)
		require.Contains(t, refusal, "ledgerkv upgrade migrate")
		require.True(t, maps.Equal(expected, readTree(t, directory)), "the refusal changes no file of release %s", release)
	}
}

func TestMigrationRefusesAnAuthorityOfClients(t *testing.T) {
	t.Parallel()
	ctx, directory := newContext(t), loadRelease(t, "0.1.0")
	authority, _, err := pki.NewAuthority("scanners")
	require.NoError(t, err)
	authorityPath := filepath.Join(config.GetNodeDirectory(filepath.Join(directory, "config"), 1), "ca.crt")
	editFile(t, authorityPath, func(content []byte) []byte { return append(content, authority.EncodeCertificates()...) })
	certificates, err := pki.ReadCertificates(authorityPath)
	require.NoError(t, err)
	subject, expected := certificates[1].Subject.String(), readTree(t, directory)

	refusal := runFailingCommand(ctx, t, 1, listMigrateArguments(directory, 1)...)
	require.Contains(t, refusal, subject)
	require.Contains(t, refusal, "client-ca.crt")
	require.True(t, maps.Equal(expected, readTree(t, directory)), "the refusal changes no file")
	require.Contains(t, runCommand(ctx, t, listMigrateArguments(directory, 1, "--member-ca", subject)...), "Migrated")
}

func TestMigrationRefusesARunningNodeAndAnotherNodesDirectory(t *testing.T) {
	t.Parallel()
	ctx, directory := newContext(t), loadRelease(t, "0.1.0")
	require.Contains(t, runFailingCommand(ctx, t, 1, listMigrateArguments(directory, 1, "--data-dir", getDataDirectory(directory, 2))...), "belongs to node 2")
	require.Contains(t, runFailingCommand(ctx, t, 1, listMigrateArguments(directory, 1, "--data-dir", getDataDirectory(directory, 9))...), "no such file")
	startStoredCluster(ctx, t, localcluster.Options{Binary: getPreviousBinary(t), Directory: directory, NodeCount: releaseNodeCount, UseTLS: true})
	require.Contains(t, runFailingCommand(ctx, t, 1, listMigrateArguments(directory, 1)...), "is another ledgerkv process using it?")
}

// Package migrate tests a power loss at each write. Here the command is killed later and later, until it completes.
func TestKilledMigrationLosesNothing(t *testing.T) {
	t.Parallel()
	ctx, directory := newContext(t), loadRelease(t, "0.1.0")
	for id := ledger.NodeID(1); id <= releaseNodeCount; id++ {
		for delay := time.Millisecond; ; delay += delay / 10 {
			attempt, cancel := context.WithTimeout(ctx, delay)
			output, err := exec.CommandContext(attempt, binaryPath, listMigrateArguments(directory, id)...).CombinedOutput()
			wasKilled := attempt.Err() != nil
			if cancel(); err == nil {
				break
			}
			require.True(t, wasKilled && ctx.Err() == nil, "%v: %s", err, output)
		}
	}
	checkRelease(t, directory)
}

// A node that was stopped between the two steps of the command, or that release 0.2.0 has left just after the finalize step, has such a directory.
func TestServeConvertsAPebbleStoreOnceTheMinimumVersionIsRaised(t *testing.T) {
	t.Parallel()
	ctx, directory := newContext(t), loadRelease(t, "0.1.0")
	genesis, err := config.LoadGenesis(filepath.Join(directory, "config"))
	require.NoError(t, err)
	for id := ledger.NodeID(1); id <= releaseNodeCount; id++ {
		require.NoError(t, datadir.NewIdentityFile(getDataDirectory(directory, id), genesis, id).RaiseMinClusterVersion(ledger.ClusterVersion2))
	}
	c := startStoredCluster(ctx, t, localcluster.Options{Directory: directory, NodeCount: releaseNodeCount, UseTLS: true})
	waitForClusterVersion2(ctx, t, c)
	requireReleaseState(ctx, t, connectAsPrincipal(t, c, filepath.Join(directory, "clerk")), readReleaseAnswers(t, directory).Requests)
}

func TestNodeWithADamagedPebbleManifestRebuildsAfterTheMigration(t *testing.T) {
	t.Parallel()
	ctx, directory := newContext(t), loadRelease(t, "0.1.0")
	editFile(t, filepath.Join(getDataDirectory(directory, 3), "store/MANIFEST-000001"), func(content []byte) []byte {
		content[len(content)/2] ^= 0xff
		return content
	})
	require.Contains(t, runFailingCommand(ctx, t, 1, listMigrateArguments(directory, 3)...), "this node will rebuild its store")
	runCommand(ctx, t, listMigrateArguments(directory, 1)...)
	runCommand(ctx, t, listMigrateArguments(directory, 2)...)
	c := startStoredCluster(ctx, t, localcluster.Options{Directory: directory, NodeCount: releaseNodeCount, UseTLS: true})
	waitForClusterVersion2(ctx, t, c)
	options := c.GetClientOptions()
	options.Endpoints, options.DisableDiscovery = []string{c.Nodes[2].Endpoint}, true
	requireReleaseState(ctx, t, connectToCluster(t, options), readReleaseAnswers(t, directory).Requests)
}

func TestClusterThatWasNeverStartedIsMigratedFromEmptyDirectories(t *testing.T) {
	t.Parallel()
	ctx, directory := newContext(t), loadScenario(t, "0.1.0-never-started")
	for id := ledger.NodeID(1); id <= 3; id++ {
		require.NoError(t, os.Mkdir(getDataDirectory(directory, id), 0o700))
	}
	c := startMigratedCluster(ctx, t, localcluster.Options{Directory: directory, NodeCount: 3})
	putValue(ctx, t, c.Nodes[0], "key")
	finalizeUpgrade(ctx, t, c)
	stopAndAudit(ctx, t, c)
}

// A lost member keeps the cluster at version 1 until it is removed.
func TestMigratedMajorityServesAndUpgradesWithoutALostMember(t *testing.T) {
	t.Parallel()
	ctx, directory := newContext(t), loadRelease(t, "0.1.0")
	c := startStoredCluster(ctx, t, localcluster.Options{Binary: getPreviousBinary(t), Directory: directory, NodeCount: releaseNodeCount, UseTLS: true})
	forEachNode(t, c.Nodes, (*localcluster.Node).Kill)
	require.NoError(t, c.DiscardNode(c.Nodes[2]))
	for _, node := range c.Nodes {
		runCommand(ctx, t, listMigrateArguments(directory, node.ID)...)
		node.SetBinary(binaryPath)
		require.NoError(t, node.Start())
	}
	admin := connectToCluster(t, c.GetClientOptions())
	waitUntil(ctx, t, "the majority commits a write", func() bool {
		_, err := admin.Put(ctx, "other", []byte("value"))
		return err == nil
	})
	requireReleaseState(ctx, t, admin, readReleaseAnswers(t, directory).Requests)
	runCommand(ctx, t, "member", "remove", "3", "--disk-lost", "--credentials", c.AdminDirectory, "--endpoints", strings.Join(c.GetEndpoints(), ","), "--timeout", "1m")
	waitForClusterVersion2(ctx, t, c)
}

func TestPreviousReleaseServesAMigratedCluster(t *testing.T) {
	t.Parallel()
	ctx, directory := newContext(t), loadRelease(t, "0.1.0")
	c := startMigratedCluster(ctx, t, localcluster.Options{Directory: directory, NodeCount: releaseNodeCount, UseTLS: true})
	for _, binary := range []string{getPreviousBinary(t), binaryPath} {
		replaceBinaries(ctx, t, c, binary, c.Nodes...)
		admin := connectWithChosenID(t, c.GetClientOptions())
		for index := range 100 {
			_, err := admin.Put(ctx, fmt.Sprint("other/", index), []byte(binary))
			require.NoError(t, err)
		}
		requireReleaseState(ctx, t, admin, readReleaseAnswers(t, directory).Requests)
	}
	for _, node := range c.Nodes {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		require.NotRegexp(t, `msg="[^"]*(damage|repair|rebuilt)`, string(log), "each release must open the other's files")
	}
}
