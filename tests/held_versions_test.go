//go:build process

package tests

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// declarationLagVersions is how far a declaration may trail the files of a member that retains nothing.
const declarationLagVersions = 1024

// startPruningCluster returns nodes that prune whatever they can.
func startPruningCluster(t *testing.T, options localcluster.Options) *copyCluster {
	ctx, location := newContext(t), t.TempDir()
	options.ChunkSizeBytes, options.SnapshotInterval, options.Archive = 256<<10, storageSnapshotInterval, config.ArchiveOptions{Location: location, LocalRetention: "0"}
	local := startCluster(ctx, t, options)
	c := &copyCluster{storageCluster: &storageCluster{Cluster: local, ctx: ctx, t: t, writer: connectWithChosenID(t, client.Options{Endpoints: local.GetEndpoints(), DisableDiscovery: true})}, location: location}
	require.NoError(t, c.Stop(ctx))
	for _, node := range c.Nodes {
		c.startWithSetting(node, `wal_retention = "64 KiB"`)
	}
	require.NoError(t, c.WaitUntilReady(ctx))
	return c
}

func (c *copyCluster) startWithSetting(node *localcluster.Node, line string) {
	editFile(c.t, c.getConfigPath(node), func(content []byte) []byte {
		return append([]byte(line+"\n"), content...)
	})
	require.NoError(c.t, node.Start())
}

func (c *copyCluster) getFirstHeldVersions() map[ledger.NodeID]ledger.Version {
	list, err := c.writer.ListMembers(c.ctx)
	require.NoError(c.t, err)
	return list.FirstHeldVersions
}

// writeUntilDeclared overwrites a few keys until every member has pruned and declared beyond version.
func (c *copyCluster) writeUntilDeclared(version ledger.Version) {
	waitUntil(c.ctx, c.t, fmt.Sprintf("every declaration follows version %d", version), func() bool {
		isDeclared, held := true, c.getFirstHeldVersions()
		for _, node := range c.Nodes {
			isDeclared = isDeclared && held[node.ID] > version
		}
		// Pruning trails the writes, so they continue only at a low rate once there are enough.
		count := storageSnapshotInterval
		if getStatus(c.ctx, c.t, c.Nodes[0]).Committed.Version < version+baseWriteCount {
			count = 200
		} else if c.getArchiveStatus(c.Nodes[0]).PrunedVersion+2*baseWriteCount < getStatus(c.ctx, c.t, c.Nodes[0]).Committed.Version {
			count = 1
		}
		c.writeCount = 0
		c.writeKeys(count)
		return isDeclared
	})
}

// archiveReads is what one node has read from the archive since its start.
type archiveReads struct {
	requestCount, byteCount float64
	duration                time.Duration
}

// measureCopy returns the reads of node once it is ready and has ended its copy.
func (c *copyCluster) measureCopy(node *localcluster.Node) archiveReads {
	startedAt := time.Now()
	waitUntil(c.ctx, c.t, "the copy has ended", func() bool {
		status, err := node.GetStatus(c.ctx)
		return err == nil && status.Ready && !strings.Contains(strings.Join(status.Alarms, "\n"), cluster.IncompleteLedgerAlarm)
	})
	c.target = node
	return archiveReads{c.getMetric("archive_read_requests_total"), c.getMetric("archive_read_bytes_total"), time.Since(startedAt)}
}

// The same bounds hold at both ages. At the second one, the archive has over 100 chunks.
func TestArchiveReadsBesideADeadVoterDoNotGrowWithTheLedger(t *testing.T) {
	t.Parallel()
	const maxHeldChunkCount, pollsPerSecond = 45, 20
	// proofAndScrubChunkCount covers the chunks on the path of a proof, and the first burst of the scrub.
	const proofAndScrubChunkCount = 8
	for _, age := range []ledger.Version{2000, 9000} {
		t.Run(fmt.Sprint(age), func(t *testing.T) {
			t.Parallel()
			c := startPruningCluster(t, localcluster.Options{NodeCount: 5})
			c.writeUntilDeclared(age)
			dead, rebuilt := c.Nodes[0], c.Nodes[1]
			require.NoError(t, dead.Kill())
			var heldCount, heldBytes float64
			for _, path := range c.listArchivedChunks() {
				name, _ := ledger.ParseChunkName(filepath.Base(path))
				if info, err := os.Stat(path); err == nil && name.LastVersion >= slices.Min(slices.Collect(maps.Values(c.getFirstHeldVersions()))) {
					heldCount, heldBytes = heldCount+1, heldBytes+float64(info.Size())
				}
			}
			forEachNode(t, []*localcluster.Node{rebuilt}, (*localcluster.Node).Kill, (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
			rebuild := c.measureCopy(rebuilt)
			added, err := c.AddMember(c.ctx, dead.ID)
			require.NoError(t, err)
			// The member with the highest ID scrubs the archive.
			c.startWithSetting(added, `scrub_per_second = "1 KiB"`)
			replacement := c.measureCopy(added)
			runCommand(c.ctx, t, "member", "list", "--wait", "2m", "--timeout", "1m", "--endpoints", rebuilt.Endpoint)
			t.Logf("archived_chunks=%d held_chunks=%v held_bytes=%v rebuild=%+v replacement=%+v", len(c.listArchivedChunks()), heldCount, heldBytes, rebuild, replacement)
			require.Less(t, heldCount, float64(maxHeldChunkCount), "the declarations trail the pruning")
			// A pass fetches each held chunk. To authenticate a chunk this small, it also fetches most of it in parts, for its two neighbours.
			// The copy and the readiness check share a pass, unless a survey is repeated. The other requests poll the archive for new objects.
			const passCount, readsPerByte, requestsPerChunk = 2, 2.3, 7
			chunkCount := passCount*heldCount + proofAndScrubChunkCount
			for _, reads := range []archiveReads{rebuild, replacement} {
				require.Less(t, reads.byteCount, readsPerByte*chunkCount*heldBytes/heldCount, "bytes read from the archive")
				require.Less(t, reads.requestCount, requestsPerChunk*chunkCount+pollsPerSecond*reads.duration.Seconds()+50, "requests to the archive")
			}
		})
	}
}

func TestLearnerThatNeverStartedIsRemovedWithoutTheArchive(t *testing.T) {
	t.Parallel()
	c := startPruningCluster(t, localcluster.Options{NodeCount: 3})
	c.writeUntilDeclared(1)
	added, err := c.AddMember(c.ctx, 0)
	require.NoError(t, err)
	require.NotContains(t, c.getFirstHeldVersions(), added.ID)
	for _, path := range c.listArchivedChunks() {
		flipMiddleByte(t, path)
	}
	_, err = c.writer.RemoveMember(c.ctx, added.ID)
	require.NoError(t, err, "a learner that never started counts as a holder")
}

func TestIdleMembersDeclareNothing(t *testing.T) {
	t.Parallel()
	c := startPruningCluster(t, localcluster.Options{NodeCount: 3})
	c.writeUntilDeclared(2 * declarationLagVersions)
	waitUntil(c.ctx, t, "the ledger stops growing", func() bool {
		before := getStatus(c.ctx, t, c.Nodes[0]).Committed
		time.Sleep(5 * time.Second)
		return getStatus(c.ctx, t, c.Nodes[0]).Committed == before
	})
	for _, node := range c.Nodes {
		declared, first := c.getFirstHeldVersions()[node.ID], c.getArchiveStatus(node).PrunedVersion+1
		require.LessOrEqual(t, declared, first, "node %d has files before its declaration", node.ID)
		require.Less(t, first-declared, ledger.Version(declarationLagVersions))
	}
	require.Contains(t, runCommand(c.ctx, t, "member", "list", "--endpoints", c.Nodes[0].Endpoint), fmt.Sprintf(" %d", c.getFirstHeldVersions()[1]))
}

func TestNewMemberDeclaresTheOldChunksThatItCopies(t *testing.T) {
	t.Parallel()
	c := startCopyCluster(t, retainEverything)
	// A source lets a receiver defer the archived chunks a moment after it has found them.
	waitUntil(c.ctx, t, "a new member defers the old chunks", func() bool {
		time.Sleep(archivePollDuration)
		added := c.replaceNode(c.Nodes[len(c.Nodes)-1])
		c.measureCopy(added)
		require.True(t, hasChunkFile(added, c.listArchivedChunks()[0]))
		require.Equal(t, ledger.GenesisID.Version, c.getFirstHeldVersions()[added.ID], "the declaration omits its files")
		return strings.Contains(readNodeLog(t, added), "copying old chunks while serving")
	})
}

// A chunk that is damaged on every voter ends the learner's copy before its promotion.
func TestRemovalOfAStoppedLearnerKeepsItsLastCopy(t *testing.T) {
	t.Parallel()
	c := startCopyCluster(t, withoutArchive)
	paths, voters := c.listFiles("ledger/*.chunk"), slices.Clone(c.Nodes)
	damageOnVoters := func(path string) {
		require.NoError(t, c.Stop(c.ctx))
		for _, node := range voters {
			flipMiddleByte(t, filepath.Join(node.GetLedgerDirectory(), filepath.Base(path)))
		}
		forEachNode(t, voters, (*localcluster.Node).Start)
	}
	damageOnVoters(paths[10])
	require.NoError(t, c.WaitUntilReady(c.ctx))
	learner, err := c.AddMember(c.ctx, 0)
	require.NoError(t, err)
	require.NoError(t, learner.Start())
	waitUntil(c.ctx, t, "the learner has the first chunk", func() bool { return len(c.getFirstHeldVersions()) == 4 && hasChunkFile(learner, paths[0]) })
	damageOnVoters(paths[0])

	arguments := []string{"member", "remove", fmt.Sprint(learner.ID), "--timeout", "1m", "--endpoints", voters[0].Endpoint}
	waitUntil(c.ctx, t, "the removal is refused", func() bool {
		_, err := c.writer.RemoveMember(c.ctx, learner.ID)
		require.Error(t, err, "the holder of the last copy is removed")
		return strings.Contains(err.Error(), "versions 1 to ")
	})
	runCommand(c.ctx, t, append(arguments, "--disk-lost")...)
}

func TestLostDiskOfAConnectedMemberIsNotBelieved(t *testing.T) {
	t.Parallel()
	c := startCopyCluster(t, retainEverything)
	path, entry := c.listArchivedChunks()[2], c.Nodes[0]
	for _, node := range c.Nodes[:2] {
		c.restartWithSetting(node, pruneEverything)
		waitUntil(c.ctx, t, "the chunk is pruned", func() bool { return !hasChunkFile(node, path) })
	}
	flipMiddleByte(t, path)
	waitUntil(c.ctx, t, "node 2 leads", func() bool {
		_, err := c.writer.TransferLeadership(c.ctx, c.Nodes[1].ID)
		return err == nil
	})
	c.Network.SelectLinks(func(from, to ledger.NodeID) bool { return min(from, to) == entry.ID && max(from, to) == c.target.ID }).Cut()
	waitUntil(c.ctx, t, "node 1 has no connection to the target", func() bool { return !getStatus(c.ctx, t, entry).Members[2].Connected })
	_, err := newClient(t, entry.Endpoint).RemoveMemberWithLostDisk(c.ctx, c.target.ID)
	require.ErrorContains(t, err, "too few copies", "the holder of the last copy is removed")
}

func TestMixedClusterRemovesADeadMemberAndDeclaresAfterFinalizing(t *testing.T) {
	t.Parallel()
	c := startPruningCluster(t, localcluster.Options{NodeCount: 4, Binary: getPreviousBinary(t)})
	upgraded, dead := c.Nodes[:2], c.Nodes[3]
	replaceBinaries(c.ctx, t, c.Cluster, binaryPath, upgraded...)
	c.writeKeys(baseWriteCount + declarationLagVersions)
	waitUntil(c.ctx, t, "the nodes have pruned enough to declare", func() bool {
		c.writeKeys(storageSnapshotInterval)
		return !slices.ContainsFunc(c.Nodes, func(node *localcluster.Node) bool {
			return c.getArchiveStatus(node).PrunedVersion < declarationLagVersions
		})
	})
	require.NoError(t, c.DiscardNode(dead))
	runCommand(c.ctx, t, "member", "remove", fmt.Sprint(dead.ID), "--timeout", "1m", "--endpoints", upgraded[0].Endpoint)
	require.NotContains(t, runCommand(c.ctx, t, "audit", "export", c.Nodes[0].GetLedgerDirectory(), "--archive", c.location, "--trust", c.TrustPath, "--include-unsigned"), membership.HeldVersionsPrincipal, "a member declares beside release 0.2.0")

	replaceBinaries(c.ctx, t, c.Cluster, binaryPath, c.Nodes[2])
	finalizeUpgrade(c.ctx, t, c.Cluster)
	waitUntil(c.ctx, t, "every member has declared", func() bool {
		held := c.getFirstHeldVersions()
		return len(held) == 3 && slices.Min(slices.Collect(maps.Values(held))) > declarationLagVersions
	})
}
