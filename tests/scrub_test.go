//go:build process

package tests

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScrubContinuesAfterARestart(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.writeKeys(1600)
	c.stopTarget()
	// At this rate the remaining 3 MB take many seconds, so the pass is interrupted.
	editFile(t, c.getConfigPath(c.target), func(content []byte) []byte {
		return bytes.Replace(content, []byte(`"100 MiB"`), []byte(`"128 KiB"`), 1)
	})
	positionPath := filepath.Join(c.target.DataDirectory, "scrub.json")
	require.NoError(t, os.WriteFile(positionPath, []byte(`{"format_version": 1, "chunk_version": 400}`), 0o600))
	require.NoError(t, c.target.Start())
	c.waitForMetric("scrub_chunk_version")
	reached := c.getMetric("scrub_chunk_version")
	require.Greater(t, reached, 400.0)
	require.NoError(t, c.target.Terminate(c.ctx))

	var saved struct {
		ChunkVersion float64 `json:"chunk_version"`
	}
	content, err := os.ReadFile(positionPath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &saved))
	require.GreaterOrEqual(t, saved.ChunkVersion, reached)
}

func TestResumedScrubKeepsItsEndAndItsAge(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.writeKeys(1600)
	c.stopTarget()
	editFile(t, c.getConfigPath(c.target), func(content []byte) []byte {
		return bytes.Replace(content, []byte(`"100 MiB"`), []byte(`"128 KiB"`), 1)
	})
	require.NoError(t, os.WriteFile(filepath.Join(c.target.DataDirectory, "scrub.json"), []byte(`{"format_version": 1,
		"chunk_version": 400, "chunk_end_version": 400, "snapshot_files": {"end_index": 1000000, "name": "z", "table_name": "z"},
		"completed_at": {"store": "2001-01-01T00:00:00Z", "chunk": "2001-01-01T00:00:00Z"}}`), 0o600))
	require.NoError(t, c.target.Start())
	c.waitForMetric(`scrub_passes_total{kind="chunk"}`)
	c.waitForMetric(`scrub_passes_total{kind="snapshot"}`)
	require.Less(t, c.getMetric("scrub_chunk_version"), 1000.0, "the pass ended before the later chunks")
	require.Zero(t, c.getMetric(`scrub_bytes_total{kind="snapshot"}`), "no snapshot file was read again")
	require.Greater(t, c.getMetric(`scrub_age_seconds{kind="store"}`), 1e8)
	require.Less(t, c.getMetric(`scrub_age_seconds{kind="chunk"}`), 1e8)
}
