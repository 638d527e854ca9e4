//go:build process

package tests

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// refusalsByKind holds the files that stop a node, and its reason. It repairs or discards all others.
var refusalsByKind = map[string]string{
	"trust.json": "trust.json has changed", "members.json": "checksum does not match", "identity.json": "checksum does not match", "signing.key": "signing.key",
}

// valuePatternsByKind selects a digit whose change leaves the file valid.
var valuePatternsByKind = map[string]string{
	"trust.json": `"snapshot_interval": \d+`, "members.json": `"version": \d+`, "identity.json": `"node_id":\d+`,
	"archive.json": `"archived_version":\d+`, "backup.json": `"completed_at":"\d{3}`, "scrub.json": `"chunk_version":\d+`,
}

func (c *storageCluster) getMembersPath(node *localcluster.Node) string {
	return filepath.Join(filepath.Dir(c.getConfigPath(node)), "members.json")
}

// replaceSecondNode gives every node a members.json, and returns its version.
func (c *storageCluster) replaceSecondNode() (version ledger.Version) {
	c.t.Helper()
	replaced := c.Nodes[1]
	added, err := c.AddMember(c.ctx, replaced.ID)
	require.NoError(c.t, err)
	require.NoError(c.t, added.Start())
	for _, node := range c.Nodes {
		waitUntil(c.ctx, c.t, "the replacement is settled", func() bool {
			current, isSettled := c.readKnownMembership(node)
			version = current.Version
			return node == replaced || isSettled && current.IsRetired(replaced.ID)
		})
	}
	require.NoError(c.t, c.DiscardNode(replaced))
	c.writer = newClient(c.t, c.GetEndpoints()...)
	return version
}

func (c *storageCluster) readKnownMembership(node *localcluster.Node) (current ledger.Membership, isSettled bool) {
	var file struct {
		Current  ledger.Membership  `json:"current"`
		Previous *ledger.Membership `json:"previous"`
	}
	content, err := os.ReadFile(c.getMembersPath(node))
	isValid := errors.Join(err, json.Unmarshal(content, &file)) == nil
	return file.Current, isValid && file.Previous == nil
}

// listFileKinds returns the target's last file of each name, with its numbers omitted, that has a byte other than zero.
func (c *storageCluster) listFileKinds() map[string]string {
	c.t.Helper()
	paths := map[string]string{}
	for _, root := range []string{filepath.Dir(c.getConfigPath(c.target)), c.target.DataDirectory} {
		require.NoError(c.t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			if entry.Name() == datadir.ReserveFileName {
				return nil
			}
			content, err := os.ReadFile(path)
			if len(bytes.Trim(content, "\x00")) > 0 {
				paths[regexp.MustCompile(`\d+`).ReplaceAllString(path[len(root)+1:], "")] = path
			}
			return err
		}))
	}
	return paths
}

func invertBit(t *testing.T, kind string, content []byte) []byte {
	t.Helper()
	offset := len(bytes.TrimRight(content, "\x00")) / 2
	if pattern, found := valuePatternsByKind[kind]; found {
		match := regexp.MustCompile(pattern).FindIndex(content)
		require.NotNil(t, match, "%s", content)
		offset = match[1] - 1
	} else if kind == config.FileName {
		offset = bytes.Index(content, []byte("64 KiB"))
	}
	content[offset] ^= 1
	return content
}

func TestInvertedBitInAnyFileStaysOnItsNode(t *testing.T) {
	t.Parallel()
	for role, leaderIndex := range map[string]int{"leader": 1, "follower": 0} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := startStorageClusterWithOptions(t, localcluster.Options{Archive: config.ArchiveOptions{Location: t.TempDir()}})
			c.replaceSecondNode()
			c.writeKeys(baseWriteCount)
			runCommand(c.ctx, t, "backup", t.TempDir(), "--endpoints", c.target.Endpoint)
			for _, name := range []string{datadir.ArchiveProgressFileName, datadir.ScrubFileName} {
				waitUntil(c.ctx, t, name+" exists", func() bool {
					_, err := os.Stat(filepath.Join(c.target.DataDirectory, name))
					return err == nil
				})
			}
			c.stopTarget()
			kinds := slices.Sorted(maps.Keys(c.listFileKinds()))
			require.Subset(t, kinds, slices.Collect(maps.Keys(valuePatternsByKind)))
			t.Log(kinds)

			for _, kind := range kinds {
				path, found := c.listFileKinds()[kind]
				if !found {
					continue // The file was temporary.
				}
				editFile(t, path, func(content []byte) []byte { return invertBit(t, kind, content) })
				if reason, isRefused := refusalsByKind[kind]; isRefused {
					output, err := c.target.RunUntilExit(c.ctx, binaryPath)
					require.Error(t, err, kind)
					require.Contains(t, string(output), reason, kind)
					editFile(t, path, func(content []byte) []byte { return invertBit(t, kind, content) })
				}
				require.NoError(t, c.target.Start(), kind)
				c.moveLeadership(c.Nodes[leaderIndex])
				c.writeKeys(storageSnapshotInterval)
				c.stopTarget()
			}

			require.NoError(t, c.target.Start())
			c.waitForMetric(`scrub_passes_total{kind="store"}`)
			for _, node := range c.Nodes {
				status := getStatus(c.ctx, t, node)
				require.Empty(t, status.Archive.Alarms)
				require.True(t, node == c.target || !bytes.Contains([]byte(node.ReadLogTail()), []byte("is damaged")), node.ReadLogTail())
			}
			c.requireRecovery()
		})
	}
}

// moveLeadership repeats the transfer while the node repairs itself.
func (c *storageCluster) moveLeadership(node *localcluster.Node) {
	c.t.Helper()
	waitUntil(c.ctx, c.t, fmt.Sprintf("node %d leads", node.ID), func() bool {
		require.NoError(c.t, c.WaitUntilReady(c.ctx))
		return exec.CommandContext(c.ctx, binaryPath, "member", "transfer-leader", fmt.Sprint(node.ID), "--endpoints", c.Nodes[0].Endpoint).Run() == nil
	})
}

func TestFalseKnownMembershipIsCorrectedFromTheLedger(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	version := c.replaceSecondNode()
	require.NoError(t, c.Stop(c.ctx))
	// Earlier releases wrote no checksum, and spread such a version to all nodes.
	for _, node := range c.Nodes {
		editFile(t, c.getMembersPath(node), func(content []byte) []byte {
			content = regexp.MustCompile(`,\s*"checksum": "\w+"`).ReplaceAll(content, nil)
			return bytes.Replace(content, fmt.Appendf(nil, `"version": %d`, version), []byte(`"version": 9109`), 1)
		})
		require.NoError(t, node.Start())
	}
	for _, node := range c.Nodes {
		waitUntil(c.ctx, t, "members.json has the committed version", func() bool {
			current, _ := c.readKnownMembership(node)
			return current.Version == version
		})
	}
	require.Greater(t, c.replaceSecondNode(), version)
	require.NoError(t, c.WaitUntilReady(c.ctx))
}

func TestDivergenceAtAnIrregularSnapshotPointEndsWithTheUpgrade(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.writeKeys(storageSnapshotInterval)
	c.stopTarget()
	reason := "replica differs from the cluster: apply entry term=3 index=263: record after 3.4299: kind 2 is not valid at version 4300 with snapshot interval 100"
	require.NoError(t, os.WriteFile(filepath.Join(c.target.DataDirectory, datadir.DivergedFileName), []byte(reason), 0o600))
	require.NoError(t, c.target.Start())
	c.requireRecovery()
}
