package wal

import (
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

func TestLastRunFollowsACommittedPosition(t *testing.T) {
	fs := vfs.NewMem()
	log, _ := openLog(t, newTestOptions(fs))
	for index := uint64(2); index <= 10; index++ {
		appendUpdate(t, log, Update{HardState: newHardState(2, 1, min(index, 6)), Entries: []*raftpb.Entry{newEntry(2, index, 100)}})
	}
	require.NoError(t, log.Close())
	for name, testCase := range map[string]struct {
		lostIndexes          []cluster.LogIndex
		startIndex, endIndex uint64
	}{
		"no gap":               {nil, 1, 10},
		"committed gap":        {[]cluster.LogIndex{4}, 5, 10},
		"uncommitted gap":      {[]cluster.LogIndex{8}, 1, 7},
		"both gaps":            {[]cluster.LogIndex{4, 8}, 5, 7},
		"no committed entries": {[]cluster.LogIndex{2, 3, 4, 5, 6}, 1, 1},
	} {
		salvage, err := OpenSalvage(fs, testDirectory)
		require.NoError(t, err)
		salvage.Entries = slices.DeleteFunc(salvage.Entries, func(entry SalvagedEntry) bool {
			return slices.Contains(testCase.lostIndexes, entry.GetPosition().Index)
		})
		run := salvage.SelectLastRun()
		require.EqualValues(t, testCase.endIndex, run.GetEnd().Index, name)
		_, err = run.Term(testCase.startIndex - 1)
		require.ErrorIs(t, err, raft.ErrCompacted, name)
		entries, err := run.Entries(testCase.startIndex+1, testCase.endIndex+1, math.MaxUint64)
		require.NoError(t, err, name)
		require.Len(t, entries, int(testCase.endIndex-testCase.startIndex), name)
		for offset, entry := range entries {
			require.Equal(t, testCase.startIndex+1+uint64(offset), entry.GetIndex(), name)
		}
		limited, err := run.Entries(testCase.startIndex+1, testCase.endIndex+1, 1)
		require.NoError(t, err, name)
		require.Len(t, limited, min(len(entries), 1), name)
		require.NoError(t, salvage.Close())
	}
}
