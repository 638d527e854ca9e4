package archiver

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

// laggingReadBucket calls afterRead after each read of an increment, as if the nodes had worked meanwhile.
type laggingReadBucket struct {
	objectstore.Bucket
	afterRead func()
}

func (b laggingReadBucket) ReadObject(ctx context.Context, name string, offset, lengthBytes int64, output io.Writer) error {
	err := b.Bucket.ReadObject(ctx, name, offset, lengthBytes, output)
	if err == nil && strings.HasSuffix(name, archive.IncrementSuffix) {
		b.afterRead()
	}
	return err
}

func TestAuditIsSlowerThanTheMergesOfIncrements(t *testing.T) {
	c := newTestCluster(t, 8<<20, 100)
	node := c.nodes[0]
	archiveRecords := func(transactionCount int) {
		c.commitSigned(transactionCount)
		require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
		require.NoError(t, node.runUntilIdle(newIncrementWriter(t.Context(), node.session).deleteSupersededIncrements))
	}
	archiveRecords(2000)
	archiveRecords(1)
	expected := node.GetCheckpointVersion()
	readCount := 0
	bucket := laggingReadBucket{c.bucket.Bucket, func() {
		// The newest increment of the auditor's listing is gone before it is read.
		if readCount++; readCount < 20 {
			increments := c.listIncrements()
			for slices.Contains(c.listIncrements(), increments[len(increments)-1]) && len(c.frames) < 4000 {
				archiveRecords(1)
			}
		}
		archiveRecords(1)
	}}
	chunks := archiveaudit.NewSource(t.Context(), archive.New(bucket, c.genesis.LedgerID), c.directory)
	chunks.RejectsForeignFiles = true
	result, err := audit.Source{Archive: chunks}.Verify(t.Context(), audit.VerifyOptions{Genesis: c.genesis})
	require.NoError(t, err)
	require.GreaterOrEqual(t, result.SignedVersion, expected)
}

func TestListedOpenChunkStaysReadableAfterItIsSealed(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		c := newTestCluster(t, 4096, 300)
		node := c.nodes[0]
		c.commitSigned(2)
		require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
		chunks := archiveaudit.NewSource(t.Context(), node.archive, c.directory)
		names, err := chunks.ListChunks(1)
		require.NoError(t, err)
		readChunk := func() string {
			chunk, err := chunks.OpenChunk(names[len(names)-1])
			require.NoError(t, err)
			content, err := io.ReadAll(chunk)
			require.NoError(t, err)
			return string(content)
		}
		expected := readChunk()

		for range 30 {
			c.commitSigned(1)
			require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
		}
		if isArchived {
			require.NoError(t, node.Chunks.Sync())
			node.archiveAndPrune()
		}
		later, err := chunks.ListChunks(1)
		require.NoError(t, err)
		require.True(t, later[0].IsSealed())
		require.True(t, strings.HasPrefix(readChunk(), expected))
	}
}
