//go:build process

package tests

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/chaos"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/internal/testkit/s3test"
	"hubbard.example/ledgerkv/ledger"
)

// startArchivingCluster returns three nodes that have pruned the first write, firstID.
func startArchivingCluster(t *testing.T, location string) (c *storageCluster, firstID ledger.TransactionID) {
	t.Helper()
	ctx := newContext(t)
	local := startCluster(ctx, t, localcluster.Options{
		NodeCount: 3, ChunkSizeBytes: 300 << 10, SnapshotInterval: storageSnapshotInterval,
		Archive: config.ArchiveOptions{Location: location, LocalRetention: "0"},
	})
	c = &storageCluster{Cluster: local, ctx: ctx, t: t, target: local.Nodes[2], writer: newClient(t, local.GetEndpoints()[:2]...)}
	require.NoError(t, c.Stop(ctx))
	for _, node := range c.Nodes {
		editFile(t, c.getConfigPath(node), func(content []byte) []byte { return append([]byte("wal_retention = \"64 KiB\"\n"), content...) })
		require.NoError(t, node.Start())
	}
	require.NoError(t, c.WaitUntilReady(ctx))
	first, err := c.writer.Put(ctx, "first", []byte("value"))
	require.NoError(t, err)
	c.writeKeys(baseWriteCount)
	for _, node := range c.Nodes {
		waitUntil(ctx, t, "the first chunk is pruned", func() bool {
			// Pruning follows the checkpoint of a flush point.
			c.writeKeys(1)
			return c.getArchiveStatus(node).PrunedVersion > 2*storageSnapshotInterval*10
		})
	}
	return c, first.TransactionID
}

func (c *storageCluster) getArchiveStatus(node *localcluster.Node) cluster.ArchiveStatus {
	return *getStatus(c.ctx, c.t, node).Archive
}

// waitUntilAttested does not cover the chunks that a rebuilt node has skipped, which it can never attest.
func (c *storageCluster) waitUntilAttested() {
	c.t.Helper()
	waitUntil(c.ctx, c.t, "every node has attested the sealed chunks", func() bool {
		paths, _ := filepath.Glob(filepath.Join(c.target.GetLedgerDirectory(), "*.open"))
		if len(paths) != 1 {
			return false
		}
		open, _ := ledger.ParseChunkName(filepath.Base(paths[0]))
		return !slices.ContainsFunc(c.Nodes, func(node *localcluster.Node) bool {
			return c.getArchiveStatus(node).ArchivedVersion+1 < open.FirstVersion
		})
	})
}

// rebuildTarget replaces the target's disk with an empty one, after the peers have trimmed their WALs.
func (c *storageCluster) rebuildTarget() {
	c.t.Helper()
	c.trimWALs(c.Nodes...)
	c.replaceTargetDisk()
}

// replaceTargetDisk follows trimWALs.
func (c *storageCluster) replaceTargetDisk() {
	c.t.Helper()
	require.NoError(c.t, c.target.Terminate(c.ctx))
	require.NoError(c.t, c.target.WipeDisk())
	require.NoError(c.t, c.target.Start())
	_, err := c.WaitUntilConverged(c.ctx)
	require.NoError(c.t, err)
	require.NotZero(c.t, c.getArchiveStatus(c.target).PrunedVersion, "the archived prefix is not copied")
}

// requirePrunedRecord reads the first write from the target in every way that uses the ledger.
func (c *storageCluster) requirePrunedRecord(firstID ledger.TransactionID) {
	c.t.Helper()
	reader := newClient(c.t, c.target.Endpoint)
	status, err := reader.GetTransactionStatus(c.ctx, firstID)
	require.NoError(c.t, err)
	require.EqualValues(c.t, "committed", status)
	page, err := reader.GetHistory(c.ctx, "first", client.HistoryOptions{})
	require.NoError(c.t, err)
	require.Len(c.t, page.Entries, 1)
	for event, err := range reader.Watch(c.ctx, client.WatchOptions{After: ledger.GenesisID}) {
		require.NoError(c.t, err)
		require.Equal(c.t, firstID, event.TransactionID)
		break
	}
	receipt, err := reader.GetReceipt(c.ctx, firstID)
	require.NoError(c.t, err)
	genesis, err := config.LoadGenesis(filepath.Dir(c.TrustPath))
	require.NoError(c.t, err)
	record, _, err := receipt.Verify(genesis)
	require.NoError(c.t, err)
	require.Equal(c.t, "value", string(record.Writes[0].Value))
}

// auditWithArchive stops the cluster and runs every audit command.
func (c *storageCluster) auditWithArchive(location string) {
	c.t.Helper()
	t, directory := c.t, c.target.GetLedgerDirectory()
	committed, err := c.WaitUntilConverged(c.ctx)
	require.NoError(t, err)
	waitUntil(c.ctx, t, "the last transaction and its checkpoint are archived", func() bool {
		status := getStatus(c.ctx, t, c.Nodes[0])
		last := getLastArchivableVersion(t, c.Cluster, status.Committed.Version)
		return status.Archive.RestorableVersion >= last && status.Archive.LagSeconds == 0
	})
	c.waitUntilAttested()
	require.NoError(t, c.Stop(c.ctx))
	runAudit := func(arguments ...string) string {
		return runCommand(c.ctx, t, append([]string{"audit", "--archive", location}, arguments...)...)
	}
	verified := runJSONCommand[audit.VerifyResult](c.ctx, t, "audit", "verify", directory, "--archive", location, "--trust", c.TrustPath)
	require.EqualValues(t, 1, verified.FirstVersion)
	require.GreaterOrEqual(t, verified.LastVersion, committed.Version, "a stopping cluster adds only its last checkpoint")
	runAudit("verify", "--trust", c.TrustPath)
	// A member may commit a declaration at any time, also just before it stops.
	countDeclarations := func(output string) int { return strings.Count(output, `"system_key":"held-versions"`) }
	countClientLines := func(output string) int { return strings.Count(output, "\n") - countDeclarations(output) }
	unsignedDeclarationCount := countDeclarations(runAudit("export", directory, "--include-unsigned")) - countDeclarations(runAudit("export", directory))
	require.EqualValues(t, unsignedDeclarationCount, verified.UnsignedTransactionCount, "only a late declaration may be unsigned")
	require.Equal(t, c.writeCount+1, countClientLines(runAudit("export", "--trust", c.TrustPath, "--include-unsigned")), "the archive alone has every transaction")
	require.Equal(t, c.writeCount+1, countClientLines(runAudit("export", directory)))
	require.Contains(t, runAudit("export", "--prefix", "first"), `"value":"value"`)
	require.Equal(t, c.writeCount+1, countClientLines(runAudit("replay", directory)))
	require.Equal(t, int(verified.SignedVersion/storageSnapshotInterval), strings.Count(runAudit("snapshots", directory), "\n"))
	compared := runAudit("compare", "--trust", c.TrustPath, c.Nodes[0].GetLedgerDirectory(), directory)
	require.Contains(t, compared, "3 replicas agree")
	require.Contains(t, compared, "attestations of 3 nodes match")
}

func TestDirectoryArchive(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	c, firstID := startArchivingCluster(t, location)
	c.trimWALs(c.Nodes...)
	// No chunk is sealed after the rebuild, so the audit needs the old disk's attestation of the newest one.
	c.waitUntilAttested()
	c.replaceTargetDisk()
	c.requirePrunedRecord(firstID)
	c.auditWithArchive(location)

	directory := c.target.GetLedgerDirectory()
	for _, arguments := range [][]string{{"verify", "--trust", c.TrustPath}, {"export"}, {"compare", directory}} {
		output := runWithInput(c.ctx, t, 2, nil, append(append([]string{"audit"}, arguments...), directory)...)
		require.Empty(t, output)
	}
	// Without the node's marker, pruning cannot be told from deletion.
	require.NoError(t, os.Rename(directory+ledger.PrunedMarkerSuffix, directory+".moved"))
	require.Contains(t, runWithInput(c.ctx, t, 1, nil, "audit", "verify", directory, "--trust", c.TrustPath, "--json"), "add its archive")
	require.NoError(t, os.Rename(directory+".moved", directory+ledger.PrunedMarkerSuffix))

	chunkPaths, err := filepath.Glob(filepath.Join(location, "*", "ledger", "*.chunk"))
	require.NoError(t, err)
	editFile(t, chunkPaths[0], func(content []byte) []byte {
		content[5000] ^= 1
		return content
	})
	for _, command := range []string{"verify", "compare"} {
		output := runWithInput(c.ctx, t, 1, nil, "audit", command, "--archive", location, "--trust", c.TrustPath, "--json")
		require.Contains(t, output, chunkPaths[0])
	}
	require.NoError(t, os.RemoveAll(filepath.Join(c.target.DataDirectory, "archive.json")))
	require.NoError(t, c.target.Start())
	c.waitForMetric("archive_alarms")
	require.Contains(t, c.getArchiveStatus(c.target).Alarms[0], filepath.Base(chunkPaths[0]))
	require.Contains(t, c.target.ReadLogTail(), "archive alarm")
}

func TestAddedMemberUsesTheArchive(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	c, firstID := startArchivingCluster(t, location)
	c.trimWALs(c.Nodes...)
	added, err := c.AddMember(c.ctx, 0)
	require.NoError(t, err)
	require.NoError(t, added.Start())
	c.target = added
	c.waitForMetric("ready")
	skippedVersion := c.getArchiveStatus(added).PrunedVersion
	require.NotZero(t, skippedVersion)
	c.requirePrunedRecord(firstID)
	waitUntil(c.ctx, t, "the new member attests a chunk", func() bool {
		c.writeKeys(1)
		return c.getArchiveStatus(added).ArchivedVersion > skippedVersion
	})
	// trust.json lacks the new member's key, which only the archived handovers supply.
	require.Contains(t, runCommand(c.ctx, t, "audit", "compare", "--archive", location, "--trust", c.TrustPath), "node 4 attests")
}

func TestS3ArchiveThatHangs(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", s3test.AccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", s3test.SecretAccessKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	server := s3test.StartServer(t)
	location := server.GetLocation("fleet/a")
	c, firstID := startArchivingCluster(t, location)

	// Commits, a shutdown with exit status 0, a start and a rebuild all complete without the archive.
	require.NoError(t, server.Process.Signal(syscall.SIGSTOP))
	// The restart empties the target's cache of archived records, and outlasts the delivery of the signal.
	require.NoError(t, c.target.Terminate(c.ctx))
	require.NoError(t, c.target.Start())
	committed, err := c.WaitUntilConverged(c.ctx)
	require.NoError(t, err)
	// This read waits until its node is stopped, or for the archive's 15 s. The default timeout would end it before that, with 504.
	readStatuses := make(chan int, 1)
	go func() {
		defer close(readStatuses)
		if response, err := http.Get(c.target.Endpoint + "/v1/history/first?timeout=60s"); err == nil {
			readStatuses <- response.StatusCode
			_ = response.Body.Close()
		}
	}()
	c.writeKeys(baseWriteCount)
	c.rebuildTarget()
	require.Equal(t, http.StatusServiceUnavailable, <-readStatuses)
	require.LessOrEqual(t, c.getArchiveStatus(c.Nodes[0]).PrunedVersion, committed.Version)

	require.NoError(t, server.Process.Signal(syscall.SIGCONT))
	waitUntil(c.ctx, t, "pruning resumes", func() bool {
		c.writeKeys(1)
		return c.getArchiveStatus(c.target).PrunedVersion > committed.Version
	})
	c.requirePrunedRecord(firstID)
	waitUntil(c.ctx, t, "a snapshot is archived", func() bool { return c.getArchiveStatus(c.Nodes[0]).SnapshotVersion > 0 })
	c.auditWithArchive(location)
}

func TestChaosWithArchive(t *testing.T) {
	output := runCommand(newContext(t), t, "chaos", "--archive", "--data-dir", t.TempDir(), "--rate", "300", "--terminals", "30", "--keys", "1000",
		"--chunk-size", "32768", "--snapshot-interval", "25", "--seed", "3", "--duration", "8s", "--json")
	var result chaos.Result
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.True(t, result.Passed)
	require.Contains(t, output, "every node pruned through")
	require.Contains(t, output, "with the ledger's digests")
}
