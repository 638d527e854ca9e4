//go:build process

package tests

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// unreadableRecordTimeout ends a watch that waits for a record which its node cannot read. The caller tries again.
const unreadableRecordTimeout = 10 * time.Second

// copyCluster is a storageCluster with old chunks, whose nodes can each get and lose an [archive] section.
type copyCluster struct {
	*storageCluster
	location string
}

// archiveSetting is the local_retention of a node.
type archiveSetting string

const (
	withoutArchive    archiveSetting = ""
	retainEverything  archiveSetting = "100 GiB"
	pruneEverything   archiveSetting = "0"
	archiveHeaderLine                = "\n[archive]\n"
)

func startCopyCluster(t *testing.T, setting archiveSetting) *copyCluster {
	c := &copyCluster{storageCluster: startStorageClusterWithOptions(t, localcluster.Options{UseProxies: true}), location: t.TempDir()}
	for _, node := range c.Nodes {
		if setting != withoutArchive {
			c.restartWithSetting(node, setting)
		}
	}
	c.writeKeys(baseWriteCount)
	c.trimWALs(c.Nodes...)
	for _, node := range c.Nodes {
		waitUntil(c.ctx, t, "the old chunks are archived", func() bool {
			return setting == withoutArchive || c.getArchiveStatus(node).ArchivedVersion >= baseWriteCount-100
		})
	}
	// A source lets a receiver defer the archived chunks a moment after it has found them.
	waitUntil(c.ctx, t, "a rebuild defers the old chunks", func() bool {
		c.wipeNode(c.Nodes[0])
		_, err := c.WaitUntilConverged(c.ctx)
		require.NoError(t, err)
		return strings.Contains(readNodeLog(t, c.Nodes[0]), "copying old chunks while serving") && c.getMetric("archive_scrub_end_version") == 0
	})
	return c
}

func (c *copyCluster) restartWithSetting(node *localcluster.Node, setting archiveSetting) {
	require.NoError(c.t, node.Terminate(c.ctx))
	editFile(c.t, c.getConfigPath(node), func(content []byte) []byte {
		if content, _, _ = bytes.Cut(content, []byte(archiveHeaderLine)); setting == withoutArchive {
			return content
		}
		return fmt.Appendf(content, "%slocation = %q\nlocal_retention = %q\n", archiveHeaderLine, c.location, setting)
	})
	require.NoError(c.t, node.Start())
	require.NoError(c.t, c.WaitUntilReady(c.ctx))
}

// wipeNode returns when an operator may wipe the next node.
func (c *copyCluster) wipeNode(node *localcluster.Node) {
	forEachNode(c.t, []*localcluster.Node{node}, (*localcluster.Node).Kill, (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
	require.NoError(c.t, c.WaitUntilReady(c.ctx))
}

func (c *copyCluster) replaceNode(replaced *localcluster.Node) *localcluster.Node {
	added, err := c.AddMember(c.ctx, replaced.ID)
	require.NoError(c.t, err)
	require.NoError(c.t, added.Start())
	waitUntil(c.ctx, c.t, "the replaced node is removed", func() bool {
		status, err := replaced.GetStatus(c.ctx)
		return err == nil && status.Role == cluster.RoleRemoved
	})
	require.NoError(c.t, c.DiscardNode(replaced))
	require.NoError(c.t, c.WaitUntilReady(c.ctx))
	c.writer = newClient(c.t, c.GetEndpoints()...)
	// The next step may wipe a node, which then needs the settled members.
	runCommand(c.ctx, c.t, "member", "list", "--wait", "2m", "--timeout", "1m", "--endpoints", strings.Join(c.GetEndpoints(), ","))
	return added
}

func (c *copyCluster) listArchivedChunks() []string {
	paths, err := filepath.Glob(filepath.Join(c.location, "*", "ledger", "*.chunk"))
	require.NoError(c.t, err)
	return paths
}

func hasChunkFile(node *localcluster.Node, path string) bool {
	_, err := os.Stat(filepath.Join(node.GetLedgerDirectory(), filepath.Base(path)))
	return err == nil
}

// requireEveryRecord waits until one node returns every write from its ledger.
func (c *copyCluster) requireEveryRecord() {
	c.t.Helper()
	waitUntil(c.ctx, c.t, "a node returns every record", func() bool {
		require.NoError(c.t, c.CheckExits())
		return slices.ContainsFunc(c.Nodes, c.returnsEveryRecord)
	})
}

func (c *copyCluster) returnsEveryRecord(node *localcluster.Node) bool {
	ctx, cancel := context.WithTimeout(c.ctx, unreadableRecordTimeout)
	defer cancel()
	seenKeys := map[string]bool{}
	for event, err := range newClient(c.t, node.Endpoint).Watch(ctx, client.WatchOptions{After: ledger.GenesisID, Prefix: "key/"}) {
		if err != nil {
			return false
		}
		for _, write := range event.Writes {
			require.Equal(c.t, bytes.Repeat([]byte(write.Key), storageValueBytes/len(write.Key)), write.Value)
			seenKeys[write.Key] = true
		}
		if len(seenKeys) == c.writeCount {
			return true
		}
	}
	return false
}
