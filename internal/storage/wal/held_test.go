package wal

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestReleaseFreesOnlyTheHeldSegmentsThatTheStoreHas(t *testing.T) {
	const durableIndex, lastIndex = 60, 81
	for name, isClosed := range map[string]bool{"open": false, "closed": true} {
		options := newTestOptions(vfs.NewMem())
		log, _ := openLog(t, options)
		for index := uint64(2); index <= lastIndex; index++ {
			appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, index, 200)}})
		}
		log.SetHeldIndex(1)
		require.NoError(t, log.Trim(durableIndex, 0, blockBytes))
		heldSizeBytes := log.GetSizeBytes()
		require.Greater(t, log.GetHeldBytes(blockBytes), heldSizeBytes/2, name)
		require.Zero(t, log.GetHeldBytes(math.MaxInt64), name)

		if isClosed {
			require.NoError(t, log.Close())
			require.NoError(t, ReleaseClosedLog(options, blockBytes))
			log, _ = openLog(t, options)
		} else {
			require.NoError(t, log.ReleaseHeldSegments(blockBytes))
		}
		actualFirst, actualLast := getBounds(t, log)
		require.LessOrEqual(t, actualFirst, uint64(durableIndex+1), "the first index of the %s log", name)
		require.EqualValues(t, lastIndex, actualLast, name)
		require.Less(t, log.GetSizeBytes(), heldSizeBytes/2, "the size of the %s log", name)
		require.NoError(t, log.Close())
	}
}
