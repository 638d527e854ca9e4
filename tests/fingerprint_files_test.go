//go:build process

package tests

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestFingerprintsSurviveAKillAndARollback(t *testing.T) {
	t.Parallel()
	const batchCount, keysPerBatch = 4 * storageSnapshotInterval, 200
	previousBinary := getPreviousBinary(t)
	c := startStorageClusterWithOptions(t, localcluster.Options{Binary: previousBinary})
	replaceBinaries(c.ctx, t, c.Cluster, binaryPath, c.Nodes...)
	// advanceValues replaces the value of each key, on condition of that of the previous round. The target leads, so it reads the keys.
	advanceValues := func(round int) {
		waitUntil(c.ctx, t, "the target leads", func() bool {
			_, err := c.writer.TransferLeadership(c.ctx, c.target.ID)
			return err == nil
		})
		for batchIndex := range batchCount {
			var batch client.Transaction
			for keyIndex := range keysPerBatch {
				key := fmt.Sprintf("container/%03d/%03d", keyIndex, batchIndex)
				if batch.Writes = append(batch.Writes, client.Write{Key: key, Value: fmt.Append(nil, round)}); round > 0 {
					batch.Conditions = append(batch.Conditions, client.RequireValue(key, fmt.Append(nil, round-1)))
				}
			}
			_, err := c.writer.Commit(c.ctx, batch)
			require.NoError(t, err)
		}
		c.waitUntilFlushed(c.target)
	}
	restartTarget := func(binary string) {
		c.target.SetBinary(binary)
		require.NoError(t, errors.Join(c.target.Kill(), c.target.Start(), c.WaitUntilReady(c.ctx)))
	}
	advanceValues(0)
	advanceValues(1)
	// The files are written in turn, so the first of two is complete.
	waitUntil(c.ctx, t, "the target has two fingerprint files", func() bool {
		paths, err := filepath.Glob(filepath.Join(c.target.DataDirectory, datadir.FingerprintsDirectoryName, "*"))
		return err == nil && len(paths) >= 2
	})
	restartTarget(binaryPath)
	c.waitForMetric("store_cache_bytes")
	advanceValues(2)

	// The previous release changes the tables, and leaves the fingerprint files as they are.
	restartTarget(previousBinary)
	advanceValues(3)
	restartTarget(binaryPath)
	_, err := c.writer.Put(c.ctx, "other", nil, client.RequireValue("container/000/000", []byte("2")))
	require.ErrorIs(t, err, client.ErrConditionFailed)
	advanceValues(4)
	stopAndAudit(c.ctx, t, c.Cluster)
}
