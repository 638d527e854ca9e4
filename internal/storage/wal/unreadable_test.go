package wal

import (
	"errors"
	"math"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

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
