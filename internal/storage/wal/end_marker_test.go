package wal

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

func TestErasedLastGroupIsReported(t *testing.T) {
	fs := vfs.NewCrashableMem()
	options := newTestOptions(fs)
	log, _ := openLog(t, options)
	for index := range uint64(8) {
		require.NoError(t, log.PrepareSpare())
		appendInterruptedUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 2+index, 200)}})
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
	requireZerosAreReported(t, fs, log, log.segments[log.activeIndex].usedBytes-blockBytes, blockBytes)
}

// requireZerosAreReported zeroes a range of a copy of the active segment.
func requireZerosAreReported(t *testing.T, fs *vfs.MemFS, log *Log, offset, sizeBytes int64) {
	t.Helper()
	damaged := cloneSyncedState(fs)
	overwriteBlock(t, damaged, log, log.segments[log.activeIndex], offset, make([]byte, sizeBytes))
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

func TestZerosFromThePaddingOfAnyGroupAreReported(t *testing.T) {
	fs := vfs.NewCrashableMem()
	options := newTestOptions(fs)
	options.MinSegmentBytes = options.MaxSegmentBytes
	log, _ := openLog(t, options)
	for index := range uint64(2) {
		appendUpdate(t, log, Update{Metadata: []byte("started")})
		appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 2+index, 200)}})
	}
	active := log.segments[0]
	for offset := int64(blockBytes / 2); offset < active.usedBytes; offset += blockBytes {
		requireZerosAreReported(t, fs, log, offset, active.sizeBytes-offset)
	}
}

func TestErasureOfAllGroupsIsReported(t *testing.T) {
	for name, emptyLog := range map[string]func(*Log) error{
		"shrink": func(log *Log) error { return log.Shrink(2) },
		"reset": func(log *Log) error {
			_, err := log.Reset(cluster.LogPosition{Term: 2, Index: 2})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isReopened := range []bool{false, true} {
				fs := vfs.NewCrashableMem()
				log, _ := openLog(t, newTestOptions(fs))
				appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 2, 200)}, Metadata: []byte("started")})
				require.NoError(t, emptyLog(log))
				if isReopened {
					var recovery Recovery
					fs = cloneSyncedState(fs)
					log, recovery = openLog(t, newTestOptions(fs))
					require.NoError(t, recovery.Damage)
					require.False(t, recovery.HasDroppedTail, "an empty log")
				}
				appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 3, 200)}})
				requireZerosAreReported(t, fs, log, 0, log.segments[0].sizeBytes)
			}
		})
	}
}

func TestOpenMarksTheEndOfALogOfAnEarlierRelease(t *testing.T) {
	// The larger group ends at the end of its file.
	for _, entryBytes := range []int{200, 10 * blockBytes} {
		fs := vfs.NewCrashableMem()
		log, _ := openLog(t, newTestOptions(fs))
		appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 2, entryBytes)}})
		fs = cloneSyncedState(fs)
		removeEndMarker(t, fs, log)

		for startCount := range 2 {
			var recovery Recovery
			log, recovery = openLog(t, newTestOptions(fs))
			require.NoError(t, recovery.Damage)
			require.False(t, recovery.HasDroppedTail, "an intact log after %d starts", startCount)
		}
		appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 3, 200)}})
		requireZerosAreReported(t, fs, log, log.segments[log.activeIndex].usedBytes-blockBytes, 2*blockBytes)
	}
}

// removeEndMarker gives a log of one segment the bytes that an earlier release writes.
func removeEndMarker(t *testing.T, fs *vfs.MemFS, log *Log) {
	t.Helper()
	only := log.segments[0]
	name := formatSegmentName(only.number)
	content := readFile(t, fs, name)[:max(log.options.MinSegmentBytes, only.usedBytes)]
	clear(content[only.usedBytes:])
	writeFile(t, fs, name, content)
	stored, err := decodeManifestFile(readFile(t, fs, manifestName))
	require.NoError(t, err)
	stored.segments[0].sizeBytes = int64(len(content))
	tagged := encodeManifestFile(formatVersion, stored.encodeBody())
	writeFile(t, fs, manifestName, bytes.ReplaceAll(tagged, []byte(endMarkerTag), make([]byte, len(endMarkerTag))))
}
