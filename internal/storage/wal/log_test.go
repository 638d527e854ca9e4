package wal

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// appendEntries appends entryCount groups of one entry each and returns the last index.
func appendEntries(t testing.TB, log *Log, entryCount, sizeBytes int) cluster.LogIndex {
	_, lastIndex := getBounds(t, log)
	for range entryCount {
		lastIndex++
		appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(1, lastIndex, sizeBytes)}})
	}
	return cluster.LogIndex(lastIndex)
}

func TestLargeEntrySurvivesReopenOnDisk(t *testing.T) {
	options := Options{FS: vfs.Default, Directory: t.TempDir() + "/node/wal/"}
	log, _ := openLog(t, options)
	entries := []*raftpb.Entry{newEntry(1, 2, 10<<20), newEntry(1, 3, 0)}
	appendUpdate(t, log, Update{Entries: entries})
	require.NoError(t, log.Close())
	_, err := log.Append(nil)
	require.ErrorIs(t, err, ErrClosed)

	log, recovery := openLog(t, options)
	require.NoError(t, recovery.Damage)
	require.Equal(t, summarizeEntries(entries), readContents(t, log, recovery).entries)
	require.NoError(t, log.Close())
}

func TestInvalidInputIsRefusedWithoutEffect(t *testing.T) {
	_, _, err := Open(Options{FS: vfs.NewMem(), Directory: testDirectory, MinSegmentBytes: 2, MaxSegmentBytes: 1})
	require.ErrorContains(t, err, "MinSegmentBytes=2")

	log, _ := openLog(t, newTestOptions(vfs.NewMem()))
	for expected, update := range map[string]Update{
		"index=3, expected 2 to 2": {Entries: []*raftpb.Entry{newEntry(1, 3, 0)}},
		"index=1, expected 2 to 2": {Entries: []*raftpb.Entry{newEntry(1, 1, 0)}},
		"index=2, expected 3 to 3": {Entries: []*raftpb.Entry{newEntry(1, 2, 0), newEntry(1, 2, 0)}},
		"metadata has 1048577":     {Metadata: make([]byte, MaxMetadataBytes+1)},
	} {
		_, err := log.Append([]Update{update})
		require.ErrorContains(t, err, expected)
	}
	sequence, err := log.Append(nil)
	require.NoError(t, err)
	require.Equal(t, Sequence(1), sequence)
}

func TestWritesAreRefusedAfterAnIOError(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		var injected error
		log, _ := openLog(t, newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == kind {
				return injected
			}
			return nil
		}))))
		injected = syscall.ENOSPC
		require.ErrorIs(t, log.PrepareSpare(), syscall.ENOSPC)
		injected = nil
		appendEntries(t, log, 1, 10)

		injected = syscall.ENOSPC
		_, err := log.Append([]Update{{Entries: []*raftpb.Entry{newEntry(1, 3, 10)}}})
		require.ErrorIs(t, err, syscall.ENOSPC)
		injected = nil
		_, err = log.Append(nil)
		require.ErrorIs(t, err, syscall.ENOSPC)
		_, err = log.Reset(cluster.GenesisPosition)
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.ErrorIs(t, log.Trim(2, 2, 0), syscall.ENOSPC)
		_, lastIndex := getBounds(t, log)
		require.Equal(t, uint64(2), lastIndex)
	}
}

func TestTrimHonorsDurableIndexAndRetention(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.MaxSegmentBytes = options.MinSegmentBytes
	log, _ := openLog(t, options)
	appendEntries(t, log, 20, 10) // Each segment holds an even index and the next one.
	for _, step := range []struct {
		durableIndex, replicatedIndex cluster.LogIndex
		retentionBytes                int64
		expectedFirstIndex            uint64
	}{
		{2, 21, 0, 2},
		{4, 21, math.MaxInt64, 4},
		{21, 7, math.MaxInt64, 8},
		{21, 7, 10 * blockBytes, 12},
		{13, 7, 0, 14},
		{21, 21, 0, 20},
	} {
		require.NoError(t, log.Trim(step.durableIndex, step.replicatedIndex, step.retentionBytes))
		firstIndex, _ := getBounds(t, log)
		require.Equal(t, step.expectedFirstIndex, firstIndex, "%+v", step)
	}
	require.Equal(t, (1+maxSpareCount)*options.MaxSegmentBytes, log.GetSizeBytes())
}

func TestLightlyUsedLogStaysSmall(t *testing.T) {
	options := Options{FS: vfs.NewMem(), Directory: testDirectory}
	for range 5 {
		log, _ := openLog(t, options)
		appendEntries(t, log, 40, 100)
		require.LessOrEqual(t, log.GetSizeBytes()+int64(len(readFile(t, options.FS, manifestName))), int64(2<<20))
		require.NoError(t, log.Close())
	}
}

// The workload is 50 MB/s with a Trim every 0.4 to 1.7 s, scaled down 64 times.
func TestSteadyStateAppendIsOneWriteAndOneSync(t *testing.T) {
	var kinds []errorfs.OpKind
	createdSegmentCount := 0
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		kinds = append(kinds, operation.Kind)
		if operation.Kind == errorfs.OpCreate && operation.Path != testDirectory+"/"+temporaryManifestName {
			createdSegmentCount++
		}
		return nil
	}))
	log, _ := openLog(t, Options{
		FS: fs, Directory: testDirectory, MinSegmentBytes: defaultMinSegmentBytes / 64, MaxSegmentBytes: defaultMaxSegmentBytes / 64,
	})
	const longIntervalGroups, shortIntervalGroups = 85_000_000 / 64 / blockBytes, 20_000_000 / 64 / blockBytes
	intervals := []int{longIntervalGroups, shortIntervalGroups, shortIntervalGroups, longIntervalGroups}
	for _, groupCount := range slices.Repeat(intervals, 4) {
		lastIndex := appendEntries(t, log, groupCount, 10)
		require.NoError(t, log.Trim(lastIndex, lastIndex, 0))
	}
	createdSegmentCount = 0
	for _, groupCount := range slices.Repeat(intervals, 4) {
		var lastIndex cluster.LogIndex
		for range groupCount {
			kinds = nil
			activeIndex := log.activeIndex
			lastIndex = appendEntries(t, log, 1, 10)
			// The first group of a segment also erases the end marker of the previous one.
			require.Equal(t, slices.Repeat([]errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData}, 1+log.activeIndex-activeIndex), kinds)
		}
		require.NoError(t, log.Trim(lastIndex, lastIndex, 0))
	}
	require.Zero(t, createdSegmentCount)
}

func TestReadsDoNotWaitForWriteIO(t *testing.T) {
	var log *Log
	readCount := 0
	// A lock held across I/O would deadlock the reads in this callback.
	log, _ = openLog(t, newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if log != nil && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			readContents(t, log, Recovery{})
			readCount++
		}
		return nil
	}))))
	lastIndex := appendEntries(t, log, 20, blockBytes)
	require.NoError(t, log.Trim(lastIndex, lastIndex, 0))
	require.Positive(t, readCount)
}

func TestConcurrentAppendTrimAndRead(t *testing.T) {
	const finalIndex, entryBytes = 2000, 3000
	fs := vfs.NewCrashableMem()
	log, _ := openLog(t, newTestOptions(fs))
	var group errgroup.Group
	var isDone atomic.Bool
	repeatUntilDone := func(step func(firstIndex, lastIndex uint64) error) {
		group.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				firstIndex, _ := log.FirstIndex()
				lastIndex, _ := log.LastIndex()
				err = step(firstIndex, lastIndex)
			}
			return err
		})
	}
	repeatUntilDone(func(_, lastIndex uint64) error {
		return errors.Join(log.PrepareSpare(), log.Trim(cluster.LogIndex(lastIndex), 0, 16*blockBytes))
	})
	repeatUntilDone(func(firstIndex, lastIndex uint64) error {
		if lastIndex < firstIndex {
			return nil
		}
		entries, err := log.Entries(firstIndex, lastIndex+1, 8*entryBytes)
		if errors.Is(err, raft.ErrCompacted) {
			return nil
		}
		for i, entry := range entries {
			if index := firstIndex + uint64(i); !slices.Equal(entry.GetData(), newEntry(1, index, entryBytes).GetData()) {
				return fmt.Errorf("entry index=%d has wrong data", index)
			}
		}
		return err
	})
	group.Go(func() (err error) {
		defer isDone.Store(true)
		for index := uint64(2); index <= finalIndex && err == nil; index++ {
			_, err = log.Append([]Update{{Entries: []*raftpb.Entry{newEntry(1, index, entryBytes)}}})
		}
		return err
	})
	require.NoError(t, group.Wait())

	actual, recovery := recoverContents(t, cloneSyncedState(fs))
	require.NoError(t, recovery.Damage)
	require.Equal(t, readContents(t, log, Recovery{Sequence: finalIndex - 1}), actual)
}

// BenchmarkAppend measures Append on disk, in recycled segments.
func BenchmarkAppend(b *testing.B) {
	for _, sizeBytes := range []int{1 << 10, 8 << 10, 64 << 10, 200 << 10} {
		b.Run(fmt.Sprint("bytes=", sizeBytes), func(b *testing.B) {
			log, _ := openLog(b, Options{FS: vfs.Default, Directory: b.TempDir()})
			data, index := make([]byte, sizeBytes), uint64(1)
			var latencies []time.Duration
			b.SetBytes(int64(sizeBytes))
			b.ReportAllocs()
			for b.Loop() {
				index++
				start := time.Now()
				_, err := log.Append([]Update{{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(index), Data: data}}}})
				latencies = append(latencies, time.Since(start))
				require.NoError(b, err)
				if log.NeedsSpare() {
					b.StopTimer()
					require.NoError(b, log.Trim(cluster.LogIndex(index), 0, 4*defaultMaxSegmentBytes))
					require.NoError(b, log.PrepareSpare())
					b.StartTimer()
				}
			}
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
			require.NoError(b, log.Close())
		})
	}
}

// BenchmarkOpen measures recovery of 256 MiB from the page cache.
func BenchmarkOpen(b *testing.B) {
	options := Options{FS: vfs.Default, Directory: b.TempDir()}
	log, _ := openLog(b, options)
	appendEntries(b, log, 4096, 63<<10)
	b.SetBytes(log.GetSizeBytes())
	b.ReportAllocs()
	require.NoError(b, log.Close())
	for b.Loop() {
		log, _ = openLog(b, options)
		require.NoError(b, log.Close())
	}
}
