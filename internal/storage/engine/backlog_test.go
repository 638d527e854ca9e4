package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOpenResumesACompactionBacklog(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	e := openTestEngine(t, options)
	e.stopBackground()
	writeUniformTable(t, options.FS, "/table", 1)
	for range 4 * options.Shape.RunsPerTier {
		require.NoError(t, e.Ingest("/table"))
	}
	require.True(t, e.isBehind())
	require.NoError(t, e.Close())

	options.Deterministic = false
	e = openTestEngine(t, options)
	e.workers.Wait()
	require.False(t, e.isBehind())
}
