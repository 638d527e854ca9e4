package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

func TestArchiveLagOutlastsRestartsAndIgnoresAnIdleTail(t *testing.T) {
	var meter archiveLagMeter
	meter.addStatus(time.Unix(0, 0), 10, 5, true)
	meter.addStatus(time.Unix(2, 0), 20, 5, true)
	meter.addStatus(time.Unix(5, 0), 20, 0, false) // The node has restarted.
	meter.addStatus(time.Unix(7, 0), 21, 20, false)
	require.Equal(t, 7*time.Second, meter.peakLag)
	meter.addStatus(time.Unix(9, 0), 21, 20, false)
	meter.addStatus(time.Unix(60, 0), 21, 20, false)
	require.Equal(t, 7*time.Second, meter.peakLag)
}

// The soak's Archive has not enabled layout 2, in which the nodes write.
func TestArchiveEndIsFoundAndChunksOfBothLayoutsAreDiscarded(t *testing.T) {
	directory := t.TempDir()
	bucket, err := objectstore.Open(objectstore.Location{Directory: directory}, objectstore.Options{})
	require.NoError(t, err)
	finder := archiveEndFinder{archive: archive.New(bucket, "id")}
	createObject := func(name string) string {
		path := filepath.Join(directory, "id", name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
		return path
	}
	require.Zero(t, finder.findLastVersion(t.Context()))
	for index, name := range []ledger.ChunkName{{FirstVersion: 1, LastVersion: 119_999}, {FirstVersion: 120_000, LastVersion: 130_000}} {
		path := createObject([]string{"ledger/", "ledger/ranges/0000000000/000/012/"}[index] + name.String())
		require.Equal(t, name.LastVersion, finder.findLastVersion(t.Context()))
		require.NoError(t, finder.archive.DiscardChunk(t.Context(), name, nil))
		require.NoFileExists(t, path)
	}
	createObject(fmt.Sprintf("increments/%020d-%020d.increment", 130_010, 130_001))
	require.EqualValues(t, 130_010, finder.findLastVersion(t.Context()))
}
