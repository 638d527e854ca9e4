package wal

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestErasedLastGroupIsReported(t *testing.T) {
	fs := vfs.NewCrashableMem()
	options := newTestOptions(fs)
	log, _ := openLog(t, options)
	for index := range uint64(8) {
		require.NoError(t, log.PrepareSpare())
		_, err := log.Append([]Update{{Entries: []*raftpb.Entry{newEntry(2, 2+index, 200)}}})
		require.NoError(t, err)
		_, recovery := recoverContents(t, cloneSyncedState(fs))
		require.False(t, recovery.HasDroppedTail, "an intact log")

		active := log.segments[log.activeIndex]
		offset := active.usedBytes - blockBytes
		erasedSizes := []int64{groupHeaderBytes, blockBytes}
		if index > 0 {
			erasedSizes = append(erasedSizes, active.sizeBytes-offset)
		}
		for _, erasedBytes := range erasedSizes {
			for _, fillByte := range []byte{0, 0xff} {
				damaged := cloneSyncedState(fs)
				file, err := damaged.OpenReadWrite(log.getSegmentPath(active.number), writeCategory)
				require.NoError(t, err)
				require.NoError(t, writeAndSync(file, bytes.Repeat([]byte{fillByte}, int(erasedBytes)), offset))
				require.NoError(t, file.Close())

				salvage, err := OpenSalvage(damaged, options.Directory)
				require.NoError(t, err)
				require.NoError(t, salvage.Close())
				reopened, recovery := openLog(t, newTestOptions(damaged))
				require.True(t, recovery.HasDroppedTail, "index=%d erased_bytes=%d fill_byte=%d", index, erasedBytes, fillByte)
				require.ErrorIs(t, salvage.Damage, ErrCorrupt, "index=%d erased_bytes=%d fill_byte=%d", index, erasedBytes, fillByte)
				appendUpdate(t, reopened, Update{Metadata: []byte("recorded")})
				_, recovery = recoverContents(t, cloneSyncedState(damaged))
				require.False(t, recovery.HasDroppedTail, "after the metadata")
			}
		}
	}
	require.Positive(t, log.activeIndex, "a group started another segment")
}
