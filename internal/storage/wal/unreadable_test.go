package wal

import (
	"errors"
	"math"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// summarizedSegmentReaders read every segment of newRetainedLog, and return nil if they have dropped one.
var summarizedSegmentReaders = map[string]func(*Log) error{
	"backlog": func(log *Log) error {
		if _, err := log.ReadBacklog(2, 42, math.MaxUint64); !errors.Is(err, raft.ErrCompacted) {
			return err
		}
		return nil
	},
	"scrub": func(log *Log) error { return log.ScrubSummarizedSegments(41, func(int) error { return nil }) },
}

// openLogWithUnreadableSegment makes each read of segment 2, which ends at index 5 in newRetainedLog, fail with EIO.
func openLogWithUnreadableSegment(t *testing.T, fs vfs.FS, durableIndex cluster.LogIndex) *Log {
	options := newTestOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && fs.PathBase(operation.Path) == formatSegmentName(2) {
			return &os.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	})))
	// Trim reuses only a segment of at least half the next segment's size.
	options.MaxSegmentBytes = options.MinSegmentBytes
	options.IsDurableInStore = func(index cluster.LogIndex) bool { return index <= durableIndex }
	log, recovery := openLog(t, options)
	require.NoError(t, recovery.Damage)
	return log
}

func TestUnreadableSummarizedSegmentIsDropped(t *testing.T) {
	for name, readSegments := range summarizedSegmentReaders {
		t.Run(name, func(t *testing.T) {
			fs, intact := newRetainedLog(t)
			log := openLogWithUnreadableSegment(t, fs, 5)
			require.NoError(t, readSegments(log))
			_, err := fs.Stat(log.getSegmentPath(2))
			require.ErrorIs(t, err, os.ErrNotExist, "the unreadable file is reused")
			require.NoError(t, log.Close())
			actual, recovery := recoverContents(t, cloneSyncedState(fs))
			require.NoError(t, recovery.Damage)
			require.Equal(t, intact.entries[4:], actual.entries)
			require.Equal(t, intact.sequence, actual.sequence)
		})
	}
}

func TestReadErrorKeepsASegmentThatTheStoreLacks(t *testing.T) {
	for name, readSegments := range summarizedSegmentReaders {
		t.Run(name, func(t *testing.T) {
			fs, intact := newRetainedLog(t)
			log := openLogWithUnreadableSegment(t, fs, 4)
			require.ErrorIs(t, readSegments(log), syscall.EIO, "the read error is not returned")
			require.NoError(t, log.Close())
			// Open succeeds only if the summary remains.
			require.NoError(t, openLogWithUnreadableSegment(t, fs, 4).Close())
			actual, recovery := recoverContents(t, fs)
			require.NoError(t, recovery.Damage)
			require.Equal(t, intact.entries, actual.entries)
		})
	}
}

// openLogWithFaults is openLogWithUnreadableSegment with a durable store, and with reads that fail while isFailing reports true.
func openLogWithFaults(t *testing.T, fs vfs.FS, isFailing func() bool, timeout time.Duration, verifyStore func() error) *Log {
	options := newTestOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && fs.PathBase(operation.Path) == formatSegmentName(2) && isFailing() {
			return &os.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	})))
	options.IsDurableInStore = func(cluster.LogIndex) bool { return true }
	options.UnreadableTimeout, options.VerifyStore = timeout, verifyStore
	log, recovery := openLog(t, options)
	require.NoError(t, recovery.Damage)
	return log
}

func TestTransientReadErrorKeepsTheSegment(t *testing.T) {
	for name, readSegments := range summarizedSegmentReaders {
		t.Run(name, func(t *testing.T) {
			fs, intact := newRetainedLog(t)
			readCount := 0
			log := openLogWithFaults(t, fs, func() bool { readCount++; return readCount <= 3 }, time.Hour, nil)
			require.NoError(t, readSegments(log))
			require.NoError(t, log.Close())
			actual, _ := recoverContents(t, fs)
			require.Equal(t, intact.entries, actual.entries, "the segment is dropped")
			require.Equal(t, 4, readCount)
		})
	}
}

func TestIntermittentlyUnreadableSegmentSuppliesEveryEntry(t *testing.T) {
	for _, failingRemainder := range []int{0, 1} {
		fs, _ := newRetainedLog(t)
		isFaulty, readCount := false, 0
		log := openLogWithFaults(t, fs, func() bool { readCount++; return isFaulty && readCount%2 == failingRemainder }, time.Hour, nil)
		expected, err := log.ReadBacklog(2, 42, math.MaxUint64)
		require.NoError(t, err)
		isFaulty, readCount = true, 0
		var actual []*raftpb.Entry
		for len(actual) < len(expected) {
			entries, err := log.ReadBacklog(uint64(2+len(actual)), 42, math.MaxUint64)
			require.NoError(t, err, "the read of the backlog fails")
			require.NotEmpty(t, entries)
			actual = append(actual, entries...)
		}
		require.Equal(t, expected, actual)
		require.NoError(t, log.Close())
	}
}

func TestUnreadableSegmentIsKeptIfTheStoreFailsVerification(t *testing.T) {
	for name, readSegments := range summarizedSegmentReaders {
		t.Run(name, func(t *testing.T) {
			fs, intact := newRetainedLog(t)
			log := openLogWithFaults(t, fs, func() bool { return true }, 0, func() error { return errors.New("invalid checksum") })
			require.ErrorIs(t, readSegments(log), syscall.EIO, "the segment is dropped")
			require.NoError(t, log.Close())
			actual, _ := recoverContents(t, fs)
			require.Equal(t, intact.entries, actual.entries)
		})
	}
}

func TestUnreadableSegmentIsReportedUntilItsDrop(t *testing.T) {
	fs, _ := newRetainedLog(t)
	var log *Log
	wasReported := false
	log = openLogWithFaults(t, fs, func() bool { return true }, 0, func() error { wasReported = log.HasUnreadableSegment(); return nil })
	require.False(t, log.HasUnreadableSegment())
	require.NoError(t, summarizedSegmentReaders["backlog"](log))
	require.True(t, wasReported)
	require.False(t, log.HasUnreadableSegment())
	require.NoError(t, log.Close())
}

// Every operation fails from the one at failureIndex on, as after a kill. Open must never read the dropped segment.
func TestInterruptedDropKeepsTheLog(t *testing.T) {
	for failureIndex, isInterrupted := 0, true; isInterrupted; failureIndex++ {
		fs, intact := newRetainedLog(t)
		isDropping, operationCount := false, 0
		options := newTestOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			if isDropping {
				if operationCount++; operationCount > failureIndex {
					return syscall.ENOSPC
				}
			}
			return nil
		})))
		options.MaxSegmentBytes = options.MinSegmentBytes
		log, _ := openLog(t, options)
		log.segments[1].isUnreadable, isDropping = true, true
		_ = log.Trim(5, 5, 0)
		isInterrupted, isDropping = operationCount > failureIndex, false
		_ = log.Close()

		log = openLogWithFaults(t, fs, func() bool { return true }, 0, nil)
		for _, number := range []uint64{1, 2} {
			_, err := fs.Stat(log.getSummaryPath(number))
			require.Equal(t, log.index.start.Index < 5, err == nil, "existence of summary %d at failureIndex=%d", number, failureIndex)
		}
		require.NoError(t, log.Close())
		actual, recovery := recoverContents(t, fs)
		require.NoError(t, recovery.Damage)
		require.GreaterOrEqual(t, len(actual.entries), len(intact.entries)-4)
		require.Equal(t, intact.entries[len(intact.entries)-len(actual.entries):], actual.entries)
	}
}

func TestCorruptSegmentIsDroppedAfterOneReadError(t *testing.T) {
	for name, readSegments := range summarizedSegmentReaders {
		for _, verifyErr := range []error{nil, errors.New("invalid checksum")} {
			fs, _ := newRetainedLog(t)
			readCount := 0
			log := openLogWithFaults(t, fs, func() bool { readCount++; return readCount == 1 }, 0, func() error { return verifyErr })
			file, err := fs.OpenReadWrite(log.getSegmentPath(2), writeCategory)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("corrupt"), groupHeaderBytes+100)
			require.NoError(t, errors.Join(err, file.Close()))

			err = readSegments(log)
			require.Equal(t, verifyErr == nil, log.index.start.Index == 5, "drop of the segment by reader=%s with verifyErr=%v", name, verifyErr)
			require.Equal(t, verifyErr == nil, err == nil, "reader=%s returns %v", name, err)
			require.NoError(t, log.Close())
		}
	}
}
