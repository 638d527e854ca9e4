//go:build process

package tests

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestFollowerBehindTheWALCatchesUp(t *testing.T) {
	t.Parallel()
	for name, missedCount := range map[string]int{"from deltas": baseWriteCount - 10*storageSnapshotInterval, "from a base": baseWriteCount} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStorageCluster(t)
			c.writeKeys(2 * storageSnapshotInterval)
			c.stopTarget()
			c.writeKeys(missedCount)
			c.trimWALs(c.Nodes[:2]...)
			require.NoError(t, c.target.Start())
			c.waitForMetric(formatRepairSeries("catch_up"))
			c.requireRecovery()
		})
	}
}

func TestWipedNodeCatchesUpDuringWritesAndKills(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.writeKeys(baseWriteCount)
	c.trimWALs(c.Nodes...)
	forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
	c.waitForMetric("catch_up_received_bytes_total")
	forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).Start)
	c.writeKeys(10 * storageSnapshotInterval)
	c.requireRecovery()
}

func TestDamagedFileIsRepaired(t *testing.T) {
	t.Parallel()
	for target, scenario := range map[string]struct {
		pattern, repairKind string
		writeCount          int
	}{
		"sealed chunk": {"ledger/*.chunk", "chunk", 200},
		"store table":  {"store/*.sst", "store", 60},
	} {
		for action, damageFile := range map[string]func(*testing.T, string){"flipped byte in ": flipMiddleByte, "deleted ": removeFile} {
			t.Run(action+target, func(t *testing.T) {
				t.Parallel()
				c := startStorageCluster(t)
				c.writeKeys(scenario.writeCount)
				c.stopTarget()
				damageFile(t, c.listFiles(scenario.pattern)[0])
				require.NoError(t, c.target.Start())
				c.waitForMetric(formatRepairSeries(scenario.repairKind))
				c.requireRecovery()
			})
		}
	}
}

func TestLostDirectoryOrOpenChunkIsRestored(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"ledger", "ledger/*.open", "store", "snapshots", "wal"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			c := startStorageCluster(t)
			c.writeKeys(200)
			c.stopTarget()
			removeFile(t, c.listFiles(pattern)[0])
			require.NoError(t, c.target.Start())
			c.requireRecovery()
		})
	}
}

func TestDamagedWALRejoins(t *testing.T) {
	t.Parallel()
	flipValue := func(keyIndex int) func(*testing.T, string) {
		return func(t *testing.T, path string) {
			editFile(t, path, func(content []byte) []byte {
				_, value := formatStorageItem(keyIndex)
				offset := bytes.Index(content, value)
				require.Positive(t, offset)
				content[offset] ^= 1
				return content
			})
		}
	}
	flipLastGroup := func(t *testing.T, path string) {
		editFile(t, path, func(content []byte) []byte {
			// The last block is the end marker.
			groups := content[:len(bytes.TrimRight(content, "\x00"))/4096*4096]
			content[len(bytes.TrimRight(groups, "\x00"))-1] ^= 1
			return content
		})
	}
	for name, damageFile := range map[string]func(*testing.T, string){"middle": flipValue(30), "last group": flipLastGroup, "deleted segment": removeFile} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStorageCluster(t)
			c.writeKeys(40)
			c.writeKeys(20)
			c.stopTarget()
			damageFile(t, c.listFiles("wal/*.segment")[0])
			require.NoError(t, c.target.Start())
			require.NoError(t, c.WaitUntilReady(c.ctx))
			require.Contains(t, c.target.ReadLogTail(), "rejoining through peers")
			c.requireRecovery()
		})
	}
}

func TestSourceRepairsDamageThatItFindsWhileServing(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.writeKeys(baseWriteCount)
	c.trimWALs(c.Nodes...)
	// After this pass, the next is an hour away.
	forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).Start)
	c.waitForMetric(`scrub_passes_total{kind="chunk"}`)
	paths := c.listFiles("ledger/*.chunk")
	flipMiddleByte(t, paths[3])
	// If node 2 starts with node 1 as its source, damage there sends it to the target, in either order of copying.
	for _, path := range []string{paths[1], paths[4]} {
		flipMiddleByte(t, filepath.Join(c.Nodes[0].GetLedgerDirectory(), filepath.Base(path)))
	}
	forEachNode(t, c.Nodes[1:2], (*localcluster.Node).Kill, (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
	c.waitForMetric(formatRepairSeries("chunk"))
	// A restart starts a scrub.
	forEachNode(t, c.Nodes[:1], (*localcluster.Node).Kill, (*localcluster.Node).Start)
	c.requireRecovery()
}

func TestDamagedStoreWaitsForAPeer(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.writeKeys(60)
	c.stopTarget()
	forEachNode(t, c.Nodes[:2], (*localcluster.Node).Kill)
	flipMiddleByte(t, c.listFiles("store/*.sst")[0])
	for range 2 {
		forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).Start)
		waitUntilRecovering(c.ctx, t, c.target, "waiting for a peer to repair from")
		require.Equal(t, http.StatusServiceUnavailable, sendRequest(c.ctx, t, c.target, http.MethodGet, "/v1/kv/key/000059?consistency=session&min_transaction_id=1.1", "").statusCode)
	}
	forEachNode(t, c.Nodes[:2], (*localcluster.Node).Start)
	c.requireRecovery()
}

func TestForgedLedgerStopsServing(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.writeKeys(60)
	c.stopTarget()
	forgeLedger(t, c.getConfigPath(c.target), c.target.GetLedgerDirectory())
	for range 2 {
		forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).Start)
		waitUntilRecovering(c.ctx, t, c.target, "replica differs from the cluster: the first difference is in versions 1 to 50")
		require.Equal(t, http.StatusServiceUnavailable, sendRequest(c.ctx, t, c.target, http.MethodGet, "/v1/kv/key/000000", "").statusCode)
	}
	forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
	c.requireRecovery()
}

// forgeLedger changes the first value, and recomputes every checksum and tree hash.
func forgeLedger(t *testing.T, configPath, directory string) {
	configuration, err := config.Load(configPath)
	require.NoError(t, err)
	original, err := chunkstore.Open(vfs.Default, directory, configuration.Genesis)
	require.NoError(t, err)
	frames, err := original.ReadFrames(2, 64<<20)
	require.NoError(t, errors.Join(err, original.Close(), os.RemoveAll(directory)))

	var record ledger.Record
	var prefix, frame []byte
	for len(record.Writes) == 0 {
		prefix = append(prefix, frame...)
		frame, frames, err = ledger.CutFrame(frames)
		require.NoError(t, err)
		require.NoError(t, record.DecodeBody(frame[ledger.FrameHeaderBytes:]))
	}
	record.Writes[0].Value[0] ^= 1
	forged, err := chunkstore.Open(vfs.Default, directory, configuration.Genesis)
	require.NoError(t, err)
	require.NoError(t, errors.Join(forged.AppendFrames(append(record.AppendFrame(prefix), frames...)), forged.Close()))
}

func TestForeignOrNewerDataIsRefused(t *testing.T) {
	t.Parallel()
	c, other := startStorageCluster(t), startStorageCluster(t)
	requireRefusal := func(dataDirectory, expected string) {
		t.Helper()
		output, err := exec.CommandContext(c.ctx, binaryPath, "serve", "--config", c.getConfigPath(c.target), "--data-dir", dataDirectory, "--runtime-dir", t.TempDir()).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}
	requireRefusal(c.target.DataDirectory, "is another ledgerkv process using it?")

	c.writeKeys(30)
	c.stopTarget()
	require.NoError(t, other.Stop(other.ctx))
	requireRefusal(other.target.DataDirectory, "belongs to node 3 of cluster")

	require.NoError(t, c.target.SaveDisk())
	require.NoError(t, errors.Join(os.RemoveAll(c.target.GetLedgerDirectory()), os.Rename(other.target.GetLedgerDirectory(), c.target.GetLedgerDirectory())))
	requireRefusal(c.target.DataDirectory, "chunk of another ledger")

	require.NoError(t, c.target.RestoreDisk())
	editFile(t, filepath.Join(c.target.DataDirectory, "identity.json"), func(content []byte) []byte {
		return bytes.Replace(content, fmt.Appendf(nil, `"format_version":%d`, ledger.MaxClusterVersion), []byte(`"format_version":99`), 1)
	})
	requireRefusal(c.target.DataDirectory, "has format version 99, and this release reads 1")
}

func TestPeerOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	c, other := startStorageCluster(t), startStorageCluster(t)
	c.writeKeys(30)
	c.stopTarget()
	addressPattern := regexp.MustCompile(`peer_address = .*`)
	otherConfig, err := os.ReadFile(other.getConfigPath(other.target))
	require.NoError(t, err)
	editFile(t, c.getConfigPath(c.target), func(content []byte) []byte {
		return bytes.Replace(content, addressPattern.Find(content), addressPattern.Find(otherConfig), 1)
	})
	require.NoError(t, c.target.Start())
	for _, node := range []*localcluster.Node{c.target, other.Nodes[0]} {
		waitUntil(c.ctx, t, "both ends log the refusal", func() bool { return strings.Contains(node.ReadLogTail(), "but node 1 belongs to ledger") })
	}
	other.writeKeys(30)
	other.requireRecovery()
}
