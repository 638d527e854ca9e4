package wal

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

func salvageLog(t testing.TB, fs vfs.FS) (*Salvage, []entrySummary) {
	salvage, err := OpenSalvage(fs, testDirectory)
	require.NoError(t, err)
	var entries []*raftpb.Entry
	for _, salvaged := range salvage.Entries {
		entry, err := salvaged.ReadEntry()
		require.NoError(t, err)
		entries = append(entries, entry)
	}
	require.NoError(t, salvage.Close())
	return salvage, summarizeEntries(entries)
}

// writeRandomLog appends, overwrites, trims and resets. Its last group has an entry.
func writeRandomLog(t *testing.T, random *rand.Rand) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	log, _ := openLog(t, newTestOptions(fs))
	term, commit, last := uint64(2), uint64(1), uint64(1)
	for range 1 + random.IntN(60) {
		switch random.IntN(12) {
		case 0, 1:
			term, last = term+1, commit+random.Uint64N(last-commit+1)
		case 2, 3:
			commit += random.Uint64N(last - commit + 1)
			appendUpdate(t, log, Update{HardState: newHardState(term, 1, commit)})
		case 4:
			require.NoError(t, log.Trim(cluster.LogIndex(commit), cluster.LogIndex(commit), 0))
		case 5:
			term, commit, last = term+1, last+3, last+3
			_, err := log.Reset(cluster.LogPosition{Term: 2, Index: cluster.LogIndex(last)})
			require.NoError(t, err)
		}
		last++
		appendUpdate(t, log, Update{HardState: newHardState(term, 1, commit), Entries: []*raftpb.Entry{newEntry(term, last, random.IntN(6000))}})
	}
	require.NoError(t, log.Close())
	return fs
}

// After one fault, a salvage has no entry that the log had overwritten, unless it reports that its end is unknown.
func TestSalvageKeepsTheEntriesAfterDamage(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs := writeRandomLog(t, random)
		expected, _ := recoverContents(t, cloneSyncedState(fs))
		salvage, actual := salvageLog(t, fs)
		require.Equal(t, expected.entries, actual, seed)
		require.NoError(t, salvage.Damage, seed)
		require.Zero(t, salvage.MinLastIndex, seed)

		damaged := salvage.Entries[random.IntN(len(salvage.Entries))].record
		name, isLast := formatSegmentName(damaged.segment.number), damaged.position == salvage.End
		switch seed % 4 {
		case 0:
			writeFile(t, fs, manifestName, nil)
			isLast = false
		case 1:
			flipByte(t, fs, name, damaged.offset+random.Int64N(int64(damaged.sizeBytes)))
		case 2:
			flipByte(t, fs, name, damaged.offset/blockBytes*blockBytes+random.Int64N(groupHeaderBytes))
		case 3:
			writeFile(t, fs, name, readFile(t, fs, name)[:damaged.offset])
			isLast = damaged.segment == salvage.Entries[len(salvage.Entries)-1].record.segment
		}
		salvage, actual = salvageLog(t, fs)
		if isLast && seed%4 == 3 && salvage.Damage == nil {
			continue // The file had grown beyond its size in the manifest, so the group looks torn.
		}
		require.Error(t, salvage.Damage, seed)
		if require.Equal(t, isLast, salvage.MinLastIndex != 0, seed); isLast {
			continue
		}
		actual = slices.DeleteFunc(actual, func(entry entrySummary) bool { return entry.index < expected.firstIndex })
		require.Subset(t, expected.entries, actual, seed)
		require.Equal(t, expected.entries[len(expected.entries)-1], actual[len(actual)-1], seed)
		if seed%4 == 0 {
			require.Equal(t, expected.entries, actual, seed)
		}
	}
}

func FuzzSalvage(f *testing.F) {
	fs := vfs.NewCrashableMem()
	log, _ := openLog(f, newTestOptions(fs))
	appendUpdate(f, log, Update{HardState: newHardState(2, 1, 1), Entries: []*raftpb.Entry{newEntry(2, 2, 10)}})
	require.NoError(f, log.Close())
	f.Add(readFile(f, fs, formatSegmentName(1)), readFile(f, fs, manifestName))
	f.Fuzz(func(t *testing.T, segment, manifest []byte) {
		fs := vfs.NewMem()
		writeFile(t, fs, formatSegmentName(1), segment)
		writeFile(t, fs, manifestName, manifest)
		salvage, err := OpenSalvage(fs, testDirectory)
		if err == nil {
			require.NoError(t, salvage.Close())
		}
	})
}

func TestSalvageTreatsAnUnopenableSegmentAsMissing(t *testing.T) {
	for seed := range uint64(20) {
		fs := writeRandomLog(t, rand.New(rand.NewPCG(seed, 0)))
		names, err := fs.List(testDirectory)
		require.NoError(t, err)
		for _, number := range listSegmentNumbers(names) {
			path, deleted := fs.PathJoin(testDirectory, formatSegmentName(number)), cloneSyncedState(fs)
			require.NoError(t, deleted.Remove(path))
			expected, expectedEntries := salvageLog(t, deleted)
			for _, kind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileStat} {
				actual, actualEntries := salvageLog(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpList || operation.Kind == kind && operation.Path == path {
						return &os.PathError{Op: "open", Path: operation.Path, Err: syscall.EBADMSG}
					}
					return nil
				})))
				require.ErrorIs(t, actual.Damage, ErrCorrupt)
				require.Equal(t, expectedEntries, actualEntries)
				require.Equal(t, expected.MinLastIndex, actual.MinLastIndex)
			}
		}
	}
}

func TestSalvageReportsAccessErrorsSeparatelyFromDamage(t *testing.T) {
	fs := vfs.NewMem()
	log, _ := openLog(t, newTestOptions(fs))
	appendUpdate(t, log, Update{HardState: newHardState(2, 1, 1), Entries: []*raftpb.Entry{newEntry(2, 2, 10)}})
	require.NoError(t, log.Close())
	manifestPath, segmentPath := log.getPath(manifestName), log.getSegmentPath(1)
	for _, fault := range []struct {
		kind            errorfs.OpKind
		operation, path string
	}{
		{errorfs.OpList, "readdirent", testDirectory},
		{errorfs.OpOpen, "open", manifestPath},
		{errorfs.OpOpen, "open", segmentPath},
		{errorfs.OpFileStat, "stat", segmentPath},
		{errorfs.OpFileReadAt, "read", segmentPath},
	} {
		for _, errno := range []error{syscall.EIO, syscall.EBADMSG} {
			salvage, _ := salvageLog(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == fault.kind && operation.Path == fault.path {
					return &os.PathError{Op: fault.operation, Path: fault.path, Err: errno}
				}
				return nil
			})))
			isExpected := errors.Is(errno, syscall.EIO) && fault.operation != "read"
			require.Equal(t, isExpected, salvage.AccessError != nil, "AccessError after %v: %v", fault, errno)
		}
	}
}
