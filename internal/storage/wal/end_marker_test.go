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

// requireErasureIsReported zeroes the header of the last group, which is one block.
func requireErasureIsReported(t *testing.T, fs *vfs.MemFS, log *Log) {
	t.Helper()
	active, damaged := log.segments[log.activeIndex], cloneSyncedState(fs)
	overwriteBlock(t, damaged, log, active, active.usedBytes-blockBytes, make([]byte, blockBytes))
	salvage, err := OpenSalvage(damaged, testDirectory)
	require.NoError(t, err)
	require.NoError(t, salvage.Close())
	_, recovery := recoverContents(t, damaged)
	require.True(t, recovery.HasDroppedTail || recovery.Damage != nil)
	require.ErrorIs(t, salvage.Damage, ErrCorrupt)
}

func overwriteBlock(t *testing.T, fs vfs.FS, log *Log, target *segment, offset int64, block []byte) {
	t.Helper()
	file, err := fs.OpenReadWrite(log.getSegmentPath(target.number), writeCategory)
	require.NoError(t, err)
	require.NoError(t, writeAndSync(file, block, offset))
	require.NoError(t, file.Close())
}

func newMarkerBlock(salt uint64, sequence Sequence) []byte {
	block := make([]byte, blockBytes)
	encodeEndMarker(block, salt, sequence)
	return block
}

func TestMarkerOfAnExtendedSegmentHidesNoErasure(t *testing.T) {
	for _, isErasureInterrupted := range []bool{false, true} {
		fs := vfs.NewCrashableMem()
		log, _ := openLog(t, newTestOptions(fs))
		appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 2, 10*blockBytes)}})
		require.NoError(t, log.PrepareSpare())
		sequence := log.state.sequence
		appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 3, 200)}})
		require.Equal(t, 1, log.activeIndex)
		if extended := log.segments[0]; isErasureInterrupted {
			require.NoError(t, log.Close())
			overwriteBlock(t, fs, log, extended, extended.usedBytes, newMarkerBlock(extended.salt, sequence))
			log, _ = openLog(t, newTestOptions(fs))
		}
		requireErasureIsReported(t, fs, log)
	}
}

func TestMarkerOfATornWriteHidesNoLaterErasure(t *testing.T) {
	fs := vfs.NewCrashableMem()
	options := newTestOptions(fs)
	options.MinSegmentBytes = options.MaxSegmentBytes
	log, _ := openLog(t, options)
	appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 2, 200)}})
	// Of a long write, only the marker has reached the disk. Two short ones follow.
	active := log.segments[0]
	overwriteBlock(t, fs, log, active, 7*blockBytes, newMarkerBlock(active.salt, log.state.sequence+1))
	appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 3, 200)}})
	appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 4, 200)}})
	requireErasureIsReported(t, fs, log)
}
