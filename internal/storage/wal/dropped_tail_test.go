package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestDroppedTailIsReportedUntilMetadataIsAppended(t *testing.T) {
	// The third group is the first of the second segment.
	for groupIndex := range int64(3) {
		for _, offset := range []int64{0, 8, 16, groupHeaderBytes - 1, groupHeaderBytes, 200} {
			fs := vfs.NewCrashableMem()
			log, _ := openLog(t, newTestOptions(fs))
			for index := range uint64(groupIndex + 1) {
				appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 2+index, 200)}})
			}
			damaged := cloneSyncedState(fs)
			_, recovery := recoverContents(t, cloneSyncedState(fs))
			require.False(t, recovery.HasDroppedTail, "an intact log")

			active := log.segments[log.activeIndex]
			flipByte(t, damaged, formatSegmentName(active.number), active.usedBytes-blockBytes+offset)
			if readManifestSequence(t, log) == log.state.sequence {
				continue // The manifest proves the damage.
			}
			for range 2 {
				_, recovery = recoverContents(t, damaged)
				require.NoError(t, recovery.Damage)
				require.True(t, recovery.HasDroppedTail, "group_index=%d offset=%d", groupIndex, offset)
			}
			log, _ = openLog(t, newTestOptions(damaged))
			appendUpdate(t, log, Update{Metadata: []byte("recorded")})
			_, recovery = recoverContents(t, cloneSyncedState(damaged))
			require.False(t, recovery.HasDroppedTail, "after the metadata")
		}
	}
}

func readManifestSequence(t *testing.T, log *Log) Sequence {
	stored, err := log.readManifest()
	require.NoError(t, err)
	return stored.state.sequence
}

func TestDamagedHeaderIsReportedWithoutAnEndMarker(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log, _ := openLog(t, newTestOptions(fs))
	appendInterruptedUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 2, 200)}})
	active, earlier := log.segments[log.activeIndex], cloneSyncedState(fs)
	name := formatSegmentName(active.number)
	removeEndMarker(t, earlier, log)
	_, recovery := recoverContents(t, cloneSyncedState(earlier))
	require.False(t, recovery.HasDroppedTail, "an intact log")

	flipByte(t, earlier, name, active.usedBytes-blockBytes+16)
	_, recovery = recoverContents(t, earlier)
	require.True(t, recovery.HasDroppedTail, "a damaged header")
}
