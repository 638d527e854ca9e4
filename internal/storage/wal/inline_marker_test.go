package wal

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// lastWrite is the state of a log after an Append.
type lastWrite struct {
	fs  *vfs.MemFS
	log *Log
	// previous is the active segment's file before the write, whose group starts at offset.
	previous, current []byte
	offset            int64
}

// visitWrites appends to recycled segments. Some entries look like erased blocks.
func visitWrites(t *testing.T, seed uint64, visit func(lastWrite)) {
	t.Helper()
	random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
	options := newTestOptions(fs)
	options.MinSegmentBytes, options.MaxSegmentBytes = 16*blockBytes, 16*blockBytes
	log, _ := openLog(t, options)
	log.EnableInlineMarkers()
	for index := uint64(2); index < 50; index++ {
		require.NoError(t, log.Trim(cluster.LogIndex(index-1), cluster.LogIndex(index-1), math.MaxInt64))
		require.NoError(t, log.PrepareSpare())
		files := map[uint64][]byte{}
		for _, listed := range log.segments {
			files[listed.number] = readFile(t, fs, formatSegmentName(listed.number))
		}
		// Some groups leave too little padding for a marker.
		entry := newEntry(2, index, (1+random.IntN(4))*blockBytes-[]int{2000, 80 + random.IntN(80)}[random.IntN(2)])
		if random.IntN(3) == 0 {
			entry.Data = bytes.Repeat([]byte{byte(-random.IntN(2))}, len(entry.Data))
		}
		appendInterruptedUpdate(t, log, Update{Entries: []*raftpb.Entry{entry}})
		active := log.segments[log.activeIndex]
		record := log.index.getRecords(cluster.LogIndex(index), cluster.LogIndex(index+1))[0]
		visit(lastWrite{fs, log, files[active.number], readFile(t, fs, formatSegmentName(active.number)), record.offset / blockBytes * blockBytes})
	}
}

// isLossReported replaces bytes of the active segment in a copy of the log, and requires that Open and OpenSalvage agree.
func (w lastWrite) isLossReported(t *testing.T, offset int64, replacement []byte) bool {
	t.Helper()
	damaged := cloneSyncedState(w.fs)
	overwriteBlock(t, damaged, w.log, w.log.segments[w.log.activeIndex], offset, bytes.Clone(replacement))
	salvage, err := OpenSalvage(damaged, testDirectory)
	require.NoError(t, err)
	require.NoError(t, salvage.Close())
	_, recovery := recoverContents(t, damaged)
	isReported := recovery.HasDroppedTail || recovery.Damage != nil
	require.Equal(t, isReported, salvage.Damage != nil, "salvage reports %v", salvage.Damage)
	return isReported
}

func TestInlineMarkersHideNoLostWrite(t *testing.T) {
	for seed := range uint64(3) {
		inlineCount := 0
		visitWrites(t, seed, func(w lastWrite) {
			end := w.log.segments[w.log.activeIndex].usedBytes
			if bytes.Equal(w.previous[end:], w.current[end:]) {
				inlineCount++
			}
			require.False(t, w.isLossReported(t, 0, nil), "an intact log")
			if w.offset == 0 && w.log.activeIndex == 0 {
				return // The manifest of an interrupted update lacks the first group.
			}
			for _, fillByte := range []byte{0, 0xff} {
				for _, erasedEnd := range []int64{w.offset + blockBytes, end, int64(len(w.current))} {
					require.True(t, w.isLossReported(t, w.offset, bytes.Repeat([]byte{fillByte}, int(erasedEnd-w.offset))), "an erased write is hidden")
				}
			}
		})
		require.Greater(t, inlineCount, 5)
	}
}

func TestRestartsKeepAnInlineMarker(t *testing.T) {
	visitWrites(t, 0, func(w lastWrite) {
		fs := cloneSyncedState(w.fs)
		for range 2 {
			_, recovery := openLog(t, newTestOptions(fs))
			require.False(t, recovery.HasDroppedTail)
			// A start that changed the next block could be interrupted, and leave neither marker.
			require.True(t, bytes.Equal(w.current, readFile(t, fs, formatSegmentName(w.log.segments[w.log.activeIndex].number))), "the start has changed the segment")
		}
	})
}

func TestStaleValueAfterAnInlineMarkerIsNoTornHeader(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log, _ := openLog(t, newTestOptions(fs))
	log.EnableInlineMarkers()
	appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 2, 200)}})
	active, stale := log.segments[0], make([]byte, blockBytes)
	binary.LittleEndian.PutUint64(stale[8:], uint64(log.state.sequence)+2)
	overwriteBlock(t, fs, log, active, 2*blockBytes, stale)
	active.checksums.recordWrite(stale, 2*blockBytes)
	appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, 3, 200)}})
	require.Equal(t, stale, readFile(t, fs, formatSegmentName(active.number))[2*blockBytes:][:blockBytes])
	require.False(t, lastWrite{fs: fs, log: log}.isLossReported(t, 0, nil))
}

func TestLogWritesNoInlineMarkerUnlessEnabled(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log, _ := openLog(t, newTestOptions(fs))
	for index := uint64(2); index < 30; index++ {
		require.NoError(t, log.Trim(cluster.LogIndex(index-1), cluster.LogIndex(index-1), math.MaxInt64))
		appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(2, index, blockBytes)}})
		active := log.segments[log.activeIndex]
		require.Equal(t, newMarkerBlock(active.salt, log.state.sequence), readFile(t, fs, formatSegmentName(active.number))[active.usedBytes:][:blockBytes])
	}
}
