package archiver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
)

func TestWaitsForATakeoverContinueAfterARestart(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(4)
	node := c.nodes[1]
	sealed := node.Chunks.ListSealedChunks()
	// listTakeovers restarts the node, and reports whether it uploads a chunk, attests it and uploads a snapshot.
	listTakeovers := func(chunkIndex int) []bool {
		node.restartArchiver()
		node.sealedVersion.Store(uint64(sealed[len(sealed)-1].LastVersion))
		isUploader, err := newSnapshotter(t.Context(), node.session).isUploader(t.Context(), archive.Snapshot{})
		require.NoError(t, err)
		return []bool{node.uploader.isOverdue(sealed[chunkIndex]), node.attester.shouldReadBack(t.Context(), sealed[chunkIndex]), isUploader}
	}
	shiftWaits := func(shift time.Duration) {
		node.updateProgress(func(p *progress) {
			for _, wait := range []*takeoverWait{&p.UploadWait, &p.AttestationWait, &p.SnapshotWait} {
				wait.StartedAt += shift.Milliseconds()
			}
		})
	}
	require.Equal(t, []bool{false, false, false}, listTakeovers(0))
	shiftWaits(-10 * testMaxLag)
	require.Equal(t, []bool{true, true, true}, listTakeovers(0), "a restart begins the waits again")
	require.Equal(t, []bool{false, false, true}, listTakeovers(1), "the wait for one chunk counts for the next")

	// A start in the future, after a correction of the clock, delays the takeover by one wait at most.
	shiftWaits(100 * testMaxLag)
	require.Equal(t, []bool{false, false, false}, listTakeovers(1))
	shiftWaits(-10 * testMaxLag)
	require.Equal(t, []bool{true, true, true}, listTakeovers(1))
}
