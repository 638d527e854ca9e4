package tests

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const forgedKey = "container"

// forgedKeyValue is larger than a page, and does not compress.
var forgedKeyValue = func() string {
	value := make([]byte, 20<<10)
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
		incrementPagedTableByte(t, table, offset, offset+len(row))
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

func incrementPagedTableByte(t *testing.T, table []byte, offset, rowEnd int) {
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
	table[offset]++
	binary.LittleEndian.PutUint32(table[checksumOffset:], computeChecksum(start))
}

// forgeNodeFiles writes in place, so that the store's links to the snapshot files change too.
func forgeNodeFiles(t *testing.T, node *localcluster.Node, pattern string, id ledger.TransactionID) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
	require.NoError(t, err)
	for _, path := range paths {
		table, err := os.ReadFile(path)
		require.NoError(t, err)
		if forgeTerm(t, table, id) {
			require.NoError(t, os.WriteFile(path, table, 0o600))
			return
		}
	}
	require.Fail(t, "no table has the row", pattern)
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
	forgeNodeFiles(t, c.target, "snapshots/*.delta", id)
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
	forgeNodeFiles(t, altered, "snapshots/*.delta", id)
	editFile(t, c.listFiles("snapshots/*.delta")[0], func([]byte) []byte { return nil })
	forEachNode(t, c.Nodes, (*localcluster.Node).Start)

	// Two voters contradict each other, so neither is a source.
	c.waitForMetric(`repairs_total{kind="store",result="failed"}`)
	require.Zero(t, c.getMetric(formatRepairSeries("store")))
	require.NoError(t, altered.Terminate(c.ctx))
	c.waitForMetric(formatRepairSeries("store"))
	c.requireCommittedID(c.target, id)

	c.target = altered
	require.NoError(t, altered.Start())
	c.waitForMetric(formatRepairSeries("store"))
	c.requireCommittedID(altered, id)
	c.requireRecovery()
}
