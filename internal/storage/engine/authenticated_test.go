package engine

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
)

func TestOneTableOfAnEarlierReleaseEndsHasHashTrees(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	e := openTestEngine(t, options)
	writeUniformTable(t, options.FS, "/current", 2)
	require.NoError(t, e.Ingest("/current"))
	require.True(t, e.HasHashTrees())

	content, err := os.ReadFile("testdata/untagged.sst")
	require.NoError(t, err)
	require.NoError(t, durable.ReplaceFile(options.FS, "/earlier", content))
	require.NoError(t, e.Ingest("/earlier"))
	require.False(t, e.HasHashTrees())
}
