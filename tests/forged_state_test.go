//go:build process

package tests

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/internal/testkit/oldmanifest"
	"hubbard.example/ledgerkv/ledger"
)

const forgedKey = "container"

// forgedKeyValue does not compress, and is too large for a fingerprint, which would expose an alteration.
var forgedKeyValue = func() string {
	value := make([]byte, 40<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return string(value)
}()

func putForgeableKey(ctx context.Context, t *testing.T, writer *client.Client) ledger.TransactionID {
	t.Helper()
	result, err := writer.Put(ctx, forgedKey, []byte(forgedKeyValue))
	require.NoError(t, err)
	return result.TransactionID
}

// forgeTerm raises the term of forgedKey in a table, and reports whether the table has
// that row. The size, the checksums and the state digest, which omits terms, stay valid.
func forgeTerm(t *testing.T, table []byte, id ledger.TransactionID) bool {
	t.Helper()
	row := append(transaction.AppendID(nil, id), forgedKeyValue...)
	offset := bytes.Index(table, row)
	if offset < 0 {
		return false
	}
	options := &pebble.Options{FS: vfs.NewMem()}
	options.EnsureDefaults()
	if reader, err := sstable.NewMemReader(table, options.MakeReaderOptions()); err == nil {
		incrementSSTableByte(t, reader, table, offset)
	} else {
		changePagedTableByte(t, table, offset, offset+len(row), 1)
	}
	return true
}

// incrementSSTableByte edits a table of cluster version 1.
func incrementSSTableByte(t *testing.T, reader *sstable.Reader, table []byte, offset int) {
	t.Helper()
	layout, err := reader.Layout()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	table[offset]++
	checksummer := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	for _, data := range layout.Data {
		end := data.Offset + data.Length
		binary.LittleEndian.PutUint32(table[end+1:], checksummer.Checksum(table[data.Offset:end], table[end]))
	}
}

func changePagedTableByte(t *testing.T, table []byte, offset, rowEnd int, addend byte) {
	t.Helper()
	// The row exceeds a page, so it ends its block, which an encoding byte and a CRC-32C follow.
	checksumOffset := rowEnd + 1
	computeChecksum := func(start int) uint32 {
		return crc32.Checksum(table[start:checksumOffset], crc32.MakeTable(crc32.Castagnoli))
	}
	start := offset
	for ; computeChecksum(start) != binary.LittleEndian.Uint32(table[checksumOffset:]); start-- {
		require.Positive(t, start, "no block ends with the row")
	}
	oldDigest := computeBlockDigest(table, start, checksumOffset+4)
	table[offset] += addend
	binary.LittleEndian.PutUint32(table[checksumOffset:], computeChecksum(start))

	// The tag follows the checksum, and hashes the table's ID, the block's offset and that checksum.
	const idDistanceBytes = 13 + 69 + len("LKVTABL2")
	tagInput := binary.LittleEndian.AppendUint64(bytes.Clone(table[len(table)-idDistanceBytes:][:8]), uint64(start))
	binary.LittleEndian.PutUint32(table[checksumOffset+4:], uint32(xxhash.Sum64(append(tagInput, table[checksumOffset:][:4]...))))
	replaceBlockDigest(table[:len(table)-idDistanceBytes], oldDigest, computeBlockDigest(table, start, checksumOffset+4))
}

// forgeNodeFiles writes in place, so that the store's links to the snapshot files change too.
func forgeNodeFiles(t *testing.T, node *localcluster.Node, id ledger.TransactionID) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.GetSnapshotDirectory(), "*.delta"))
	require.NoError(t, err)
	for _, path := range paths {
		table, err := os.ReadFile(path)
		require.NoError(t, err)
		if forgeTerm(t, table, id) {
			require.NoError(t, os.WriteFile(path, table, 0o600))
			forgeManifests(t, node)
			return
		}
	}
	require.Fail(t, "no delta has the row")
}

// forgeManifests makes the store and the bases of node accept any tables and deltas.
func forgeManifests(t *testing.T, node *localcluster.Node) {
	t.Helper()
	for _, name := range snapshot.FileHashesNames {
		require.NoError(t, os.RemoveAll(filepath.Join(node.GetSnapshotDirectory(), name)))
	}
	for _, pattern := range []string{"../store/MANIFEST", "base-*/MANIFEST"} {
		paths, err := filepath.Glob(filepath.Join(node.GetSnapshotDirectory(), pattern))
		require.NoError(t, err)
		for _, path := range paths {
			editFile(t, path, oldmanifest.RemoveTablesHash)
		}
	}
}

func (c *storageCluster) requireCommittedID(node *localcluster.Node, expected ledger.TransactionID) {
	c.t.Helper()
	item, err := newClient(c.t, node.Endpoint).Get(c.ctx, forgedKey)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, item.TransactionID)
}

func TestScrubRebuildsAStoreThatWasAlteredWithTheSameDigest(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	id := putForgeableKey(c.ctx, t, c.writer)
	c.writeKeys(2 * storageSnapshotInterval)
	c.stopTarget()
	forgeNodeFiles(t, c.target, id)
	require.NoError(t, c.target.Start())
	c.waitForMetric(formatRepairSeries("store"))
	c.requireCommittedID(c.target, id)
	c.requireRecovery()
}

func TestCatchUpDoesNotCopyTheAlteredStateOfOnePeer(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	id := putForgeableKey(c.ctx, t, c.writer)
	c.writeKeys(2 * storageSnapshotInterval)
	c.waitUntilFlushed(c.Nodes...)
	require.NoError(t, c.Stop(c.ctx))
	altered := c.Nodes[0]
	forgeNodeFiles(t, altered, id)
	editFile(t, c.listFiles("snapshots/*.delta")[0], func([]byte) []byte { return nil })
	forEachNode(t, c.Nodes, (*localcluster.Node).Start)

	// Two voters contradict each other, so neither is a source.
	c.waitForMetric(`repairs_total{kind="store",result="failed"}`)
	require.Zero(t, c.getMetric(formatRepairSeries("store")))
	require.NoError(t, altered.Terminate(c.ctx))
	c.waitForMetric(formatRepairSeries("store"))
	waitUntilRecovering(c.ctx, t, c.target, "confirm the state that it copied")

	// The operator has found the voter that is wrong.
	rebuilt := c.target
	c.target = altered
	forEachNode(t, c.Nodes[:1], (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
	require.NoError(t, c.WaitUntilReady(c.ctx))
	c.requireCommittedID(rebuilt, id)
	c.requireCommittedID(altered, id)
	c.requireRecovery()
}

func TestUnconfirmedCopyVotesAndDoesNotServe(t *testing.T) {
	t.Parallel()
	for name, isAltered := range map[string]bool{"intact source": false, "altered source": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStorageCluster(t)
			witness, source := c.Nodes[0], c.Nodes[1]
			c.writeKeys(storageSnapshotInterval)
			c.waitForFirstScrubs()
			c.stopTarget()
			id := putForgeableKey(c.ctx, t, c.writer)
			c.writeKeys(baseWriteCount - 10*storageSnapshotInterval)
			c.trimWALs(witness, source)
			require.NoError(t, witness.Terminate(c.ctx))
			if isAltered {
				forgeNodeFiles(t, source, id)
			}
			for range 2 {
				forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).Start)
				waitUntilRecovering(c.ctx, t, c.target, "confirm the state that it copied")
				c.writeKeys(1)
				require.Equal(t, http.StatusServiceUnavailable, sendRequest(c.ctx, t, c.target, http.MethodGet, "/v1/kv/"+forgedKey, "").statusCode)
			}

			require.NoError(t, source.Terminate(c.ctx))
			require.NoError(t, witness.Start())
			if isAltered {
				c.waitForMetric(`damage_found_total{kind="store"}`)
				c.requireCommittedID(witness, id)
				return
			}
			require.NoError(t, c.WaitUntilReady(c.ctx))
			c.requireCommittedID(c.target, id)
		})
	}
}
