package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestShrinkKeepsStateAcrossCrash(t *testing.T) {
	const lastIndex = 60
	fs := vfs.NewCrashableMem()
	options := newTestOptions(fs)
	log, recovery := openLog(t, options)
	firstIndex, _ := getBounds(t, log)
	for index := firstIndex; index <= lastIndex; index++ {
		appendUpdate(t, log, Update{HardState: newHardState(3, 2, index), Entries: []*raftpb.Entry{newEntry(3, index, 100)}, Metadata: []byte("state")})
	}
	expectedSequence := recovery.Sequence + Sequence(lastIndex-firstIndex+1)

	require.NoError(t, log.Shrink(lastIndex-1))
	require.True(t, log.IsOversized(), "an entry above droppableIndex prevents the shrink")
	require.NoError(t, log.Shrink(lastIndex))
	require.Equal(t, options.MinSegmentBytes, log.GetSizeBytes())

	reopened, recovery := openLog(t, newTestOptions(cloneSyncedState(fs)))
	require.NoError(t, recovery.Damage)
	require.Equal(t, expectedSequence, recovery.Sequence)
	require.Equal(t, "state", string(recovery.Metadata))
	require.Equal(t, []uint64{3, 2, lastIndex}, []uint64{recovery.HardState.GetTerm(), recovery.HardState.GetVote(), recovery.HardState.GetCommit()})
	term, err := reopened.Term(lastIndex)
	require.NoError(t, err)
	require.EqualValues(t, 3, term)

	appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(3, lastIndex+1, 100)}})
	reopened, recovery = openLog(t, newTestOptions(cloneSyncedState(fs)))
	require.NoError(t, recovery.Damage)
	actualFirst, actualLast := getBounds(t, reopened)
	require.Equal(t, []uint64{lastIndex + 1, lastIndex + 1}, []uint64{actualFirst, actualLast})
}
