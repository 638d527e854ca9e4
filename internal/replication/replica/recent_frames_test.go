package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestRecentFramesAreConsecutiveBoundedAndCollectedOnlyForAReader(t *testing.T) {
	var recent recentFrames
	nextVersion := ledger.Version(2)
	// Each batch has two frames of one byte, which is the version.
	addBatches := func(count int) {
		for ; count > 0; count, nextVersion = count-1, nextVersion+2 {
			recent.addBatch(recentBatch{nextVersion, []byte{byte(nextVersion), byte(nextVersion + 1)}, maxRecentFrameBytes / 4})
		}
	}
	addBatches(1)
	require.Empty(t, recent.readFrames(2, 100))
	addBatches(3)
	require.Equal(t, []byte{4, 5, 6, 7}, recent.readFrames(4, 5))
	require.Equal(t, []byte{4, 5}, recent.readFrames(4, 1), "a large value must not send the reader to the files")
	require.Empty(t, recent.readFrames(5, 100), "no batch starts there")
	addBatches(2)
	require.Empty(t, recent.readFrames(4, 100))
	require.Equal(t, []byte{6, 7, 8, 9, 10, 11, 12, 13}, recent.readFrames(6, 100))
	addBatches(4)
	require.Empty(t, recent.batches)
	require.Empty(t, recent.readFrames(14, 100))
	addBatches(1)
	require.Equal(t, []byte{22, 23}, recent.readFrames(22, 100))
}
