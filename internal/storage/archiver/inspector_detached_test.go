package archiver

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

func TestDetachedLastCopyIsArchivedOnlyIfAuthentic(t *testing.T) {
	for _, losesAttestations := range []bool{false, true} {
		for _, isAltered := range []bool{false, true} {
			c := newTestCluster(t, 4096, 600)
			c.commitSnapshots(4)
			stale := c.nodes[2]
			c.nodes = c.nodes[:2]
			c.commitSnapshots(4)
			lost := c.nodes[0].Chunks.ListSealedChunks()[:2]
			c.nodes[0].archiveAndPrune()
			start, err := c.nodes[0].Chunks.ReadChunkHeader(c.nodes[0].Chunks.GetFirstLocalVersion())
			require.NoError(t, errors.Join(err, stale.Chunks.DeferChunksBefore(&start, true), stale.Chunks.EndDeferral()))
			expected := map[ledger.ChunkName][]byte{}
			for _, name := range lost {
				expected[name] = c.readFile(c.getChunkPath(name))
				require.NoError(t, os.Remove(c.getChunkPath(name)))
				if losesAttestations {
					require.NoError(t, os.Remove(c.getObjectPath(stale.archive.GetAttestationName(archive.AttestationKey{LastVersion: name.LastVersion, NodeID: 1}))))
				}
			}
			if isAltered {
				file, err := stale.options.FS.OpenReadWrite(stale.Chunks.GetDetachedPath(lost[0]), vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.WriteAt([]byte("other"), 1000)
				require.NoError(t, errors.Join(err, file.Close()))
			}
			stale.inspectArchive()
			require.FileExists(t, c.getChunkPath(lost[1]), "the last copy is not archived")
			require.Equal(t, expected[lost[1]], c.readFile(c.getChunkPath(lost[1])))
			if isAltered {
				require.NoFileExists(t, c.getChunkPath(lost[0]), "an altered file is archived")
				stale.requireAlarm("no chunk holds")
			} else {
				require.Equal(t, expected[lost[0]], c.readFile(c.getChunkPath(lost[0])))
				require.NoError(t, stale.runUntilIdle(newScrubber(t.Context(), stale.session).scrubNextObject))
				require.Empty(t, stale.GetStatus().Alarms)
			}
		}
	}
}
