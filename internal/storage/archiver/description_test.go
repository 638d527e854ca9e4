package archiver

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
)

func (c *testCluster) replaceInDescription(oldText, newText string) (path string, original []byte) {
	path = c.getObjectPath(c.nodes[0].archive.GetObjectName(archive.DescriptionName))
	original = c.readFile(path)
	require.Contains(c.t, string(original), oldText)
	require.NoError(c.t, os.WriteFile(path, bytes.Replace(original, []byte(oldText), []byte(newText), 1), 0o600))
	return path, original
}

func TestDamagedDescriptionIsReplaced(t *testing.T) {
	for name, damagedText := range map[string]string{"malformed": ": x096,", "invalid": ": 0,", "altered": ": 4097,"} {
		t.Run(name, func(t *testing.T) {
			for _, hasChunks := range []bool{false, true} {
				c := newTestCluster(t, 4096, 600)
				node := c.nodes[0]
				if hasChunks {
					c.commitSnapshots(4)
					node.archiveAndPrune()
				} else {
					c.commitSigned(1)
					require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
				}
				path, expected := c.replaceInDescription(": 4096,", damagedText)
				c.commitSigned(1)
				require.NoError(t, node.archiveRecordsAtLag(testMaxLag), "the description stops the archiving")
				node.inspectArchive()
				require.Equal(t, expected, c.readFile(path))
				require.DirExists(t, c.getObjectPath(node.archive.GetObjectName(archive.DamagedDirectory)))
				require.Empty(t, node.GetStatus().Alarms)
				require.EqualValues(t, len(c.frames), node.GetStatus().RestorableVersion)
			}
		})
	}
}

func TestDescriptionOfAnotherLedgerOrFormatIsKept(t *testing.T) {
	for oldText, newText := range map[string]string{": 4096,": ": 4097,", `"format_version": 1`: `"format_version": 3`} {
		c := newTestCluster(t, 4096, 100)
		node := c.nodes[0]
		require.NoError(t, node.archive.Initialize(t.Context(), c.genesis))
		path, _ := c.replaceInDescription(oldText, newText)
		c.commitSigned(1)
		require.Error(t, node.archiveRecordsAtLag(testMaxLag), "the location is used")
		node.inspectArchive()
		node.requireAlarm(archive.DescriptionName)
		require.Contains(t, string(c.readFile(path)), newText)
	}
}
