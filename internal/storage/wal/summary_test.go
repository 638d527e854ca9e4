package wal

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// newRetainedLog returns a closed log of 40 one-block groups, which a lagging peer needs.
func newRetainedLog(t *testing.T) (*vfs.MemFS, logContents) {
	fs := vfs.NewCrashableMem()
	log, _ := openLog(t, newTestOptions(fs))
	for index := uint64(2); index < 42; index++ {
		appendUpdate(t, log, Update{HardState: newHardState(index, 1, index), Entries: []*raftpb.Entry{newEntry(index, index, 200)}})
	}
	expected, _ := recoverContents(t, cloneSyncedState(fs))
	require.NoError(t, errors.Join(log.Trim(41, 0, math.MaxInt64), log.Close()))
	return fs, expected
}

func countSegmentReads(t *testing.T, fs vfs.FS) (*Log, map[string]int) {
	counts := map[string]int{}
	log, recovery := openLog(t, newTestOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			counts[fs.PathBase(operation.Path)]++
		}
		return nil
	}))))
	require.NoError(t, recovery.Damage)
	return log, maps.Clone(counts)
}

func TestOpenReadsNoSegmentThatOnlyAPeerNeeds(t *testing.T) {
	fs, expected := newRetainedLog(t)
	log, counts := countSegmentReads(t, fs)
	require.Greater(t, log.activeIndex, 4)
	for _, full := range log.segments[:log.activeIndex] {
		require.Zero(t, counts[formatSegmentName(full.number)])
	}
	require.NoError(t, log.Close())
	actual, _ := recoverContents(t, fs)
	require.Equal(t, expected, actual)

	log, _ = openLog(t, newTestOptions(fs))
	require.NoError(t, log.Trim(41, 41, 0))
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	require.NotContains(t, strings.Join(names, " "), summarySuffix)
}

func TestDamageInASummarizedSegmentIsReportedAfterItsFirstRead(t *testing.T) {
	fs, _ := newRetainedLog(t)
	flipByte(t, fs, formatSegmentName(2), 200)
	log, _ := openLog(t, newTestOptions(fs))
	_, err := log.Entries(2, 42, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)
	require.NoError(t, log.Close())
	actual, recovery := recoverContents(t, fs)
	require.ErrorIs(t, recovery.Damage, ErrCorrupt)
	require.EqualValues(t, 41, actual.hardState.term)
}

func TestSummaryOfASegmentThatWasExtendedIsIgnored(t *testing.T) {
	fs, _ := newRetainedLog(t)
	name := formatSegmentName(1) + summarySuffix
	stale := readFile(t, fs, name)
	require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, formatSegmentName(2))))
	log, _ := openLog(t, newTestOptions(fs))
	_, lastIndex := getBounds(t, log)
	appendUpdate(t, log, Update{Metadata: []byte("rejoined"), Entries: []*raftpb.Entry{newEntry(50, lastIndex, 10)}})
	require.NoError(t, log.Close())
	expected, _ := recoverContents(t, fs)
	writeFile(t, fs, name, stale)
	log, counts := countSegmentReads(t, fs)
	require.NotZero(t, counts[formatSegmentName(1)])
	require.NoError(t, log.Close())
	actual, _ := recoverContents(t, fs)
	require.Equal(t, expected, actual)
}

func FuzzDecodeSummary(f *testing.F) {
	valid := segmentSummary{usedBytes: blockBytes, records: []entryRecord{newEntryRecord(1, 2, 60, []byte("entry"))}}.encodeFile()
	f.Add(valid[:len(valid)-checksumBytes])
	f.Fuzz(func(t *testing.T, body []byte) {
		if summary, isValid := decodeSummary(appendChecksum(bytes.Clone(body))); isValid {
			actual, _ := decodeSummary(summary.encodeFile())
			require.Equal(t, summary, actual)
		}
	})
}

func TestBacklogReadDropsADamagedSummarizedSegmentAndKeepsLaterEntries(t *testing.T) {
	fs, intact := newRetainedLog(t)
	flipByte(t, fs, formatSegmentName(2), 200)
	log, _ := openLog(t, newTestOptions(fs))
	_, err := log.ReadBacklog(2, 42, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrCompacted)
	require.NoError(t, log.Close())
	actual, recovery := recoverContents(t, cloneSyncedState(fs))
	require.NoError(t, recovery.Damage)
	require.Equal(t, intact.entries[4:], actual.entries)
	require.Equal(t, intact.sequence, actual.sequence)
}

func TestReadOfAvailableEntriesKeepsTheSummaryOfADamagedSegment(t *testing.T) {
	fs, intact := newRetainedLog(t)
	flipByte(t, fs, formatSegmentName(2), 200)
	log, _ := openLog(t, newTestOptions(fs))
	entries, err := log.ReadAvailableEntries(2, 42, math.MaxUint64)
	require.NoError(t, err)
	require.Equal(t, intact.entries[4:], summarizeEntries(entries))
	_, err = log.ReadAvailableEntries(2, 6, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrCompacted)
	require.NoError(t, log.Close())
	_, recovery := openLog(t, newTestOptions(fs))
	require.NoError(t, recovery.Damage)
}
