package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/durable"
)

const fixtureGroupCount = 4

// newFixture returns a closed log of two segments with two one-block groups
// each. Group N has term N, entry index N+1, and metadata if N is 1.
func newFixture(t testing.TB) (*vfs.MemFS, logContents) {
	fs := vfs.NewCrashableMem()
	log, _ := openLog(t, newTestOptions(fs))
	for term := uint64(1); term <= fixtureGroupCount; term++ {
		update := Update{HardState: newHardState(term, term, term), Entries: []*raftpb.Entry{newEntry(term, term+1, 200)}}
		if term == 1 {
			update.Metadata = []byte("metadata")
		}
		_, err := log.Append([]Update{update})
		require.NoError(t, err)
		if term == 1 {
			require.NoError(t, log.PrepareSpare())
		}
	}
	require.NoError(t, log.Close())
	contents, _ := recoverContents(t, cloneSyncedState(fs))
	require.Len(t, contents.entries, fixtureGroupCount)
	return fs, contents
}

// selectFlipOffsets returns the offset of every data byte of block, and a sample of its padding.
func selectFlipOffsets(block []byte) (offsets []int64) {
	// The margin covers data that ends in zero bytes.
	dataBytes := len(bytes.TrimRight(block[:blockBytes-1], "\x00")) + 8
	for offset := range blockBytes {
		if offset < dataBytes || offset%64 == 63 {
			offsets = append(offsets, int64(offset))
		}
	}
	return offsets
}

func TestEveryFlippedSegmentByteIsDetected(t *testing.T) {
	fixture, intact := newFixture(t)
	for group := range fixtureGroupCount {
		t.Run(fmt.Sprint("group=", group), func(t *testing.T) {
			t.Parallel()
			name, groupOffset := formatSegmentName(uint64(1+group/2)), int64(group%2*blockBytes)
			block := readFile(t, fixture, name)[groupOffset:]
			header, ok := decodeGroupHeader(block)
			require.True(t, ok)
			for _, offset := range selectFlipOffsets(block) {
				fs := cloneSyncedState(fixture)
				flipByte(t, fs, name, groupOffset+offset)
				actual, recovery := recoverContents(t, fs)
				if isPadding := offset >= groupHeaderBytes+int64(header.payloadBytes); isPadding {
					require.NoError(t, recovery.Damage)
					require.Equal(t, intact, actual)
					continue
				}
				require.Equal(t, intact.entries[:group], actual.entries, "offset=%d", offset)
				require.Equal(t, Sequence(group), actual.sequence)
				if group == fixtureGroupCount-1 {
					require.NoError(t, recovery.Damage, "only Sequence distinguishes this from a torn write")
					continue
				}
				require.ErrorIs(t, recovery.Damage, ErrCorrupt, "offset=%d", offset)
				require.Equal(t, hardState{term: fixtureGroupCount, vote: fixtureGroupCount, commit: uint64(max(group, 1))}, actual.hardState)
				require.Equal(t, intact.metadata, actual.metadata)
			}
		})
	}
}

func TestEveryFlippedManifestByteIsTolerated(t *testing.T) {
	t.Parallel()
	fixture, intact := newFixture(t)
	for _, offset := range selectFlipOffsets(readFile(t, fixture, manifestName)) {
		for _, copyOffset := range []int64{0, blockBytes} {
			fs := cloneSyncedState(fixture)
			flipByte(t, fs, manifestName, copyOffset+offset)
			actual, recovery := recoverContents(t, fs)
			require.NoError(t, recovery.Damage)
			require.Equal(t, intact, actual, "offset=%d", copyOffset+offset)
		}
	}
}

func TestDamageIsReportedUntilMetadataIsAppended(t *testing.T) {
	first, second := formatSegmentName(1), formatSegmentName(2)
	removeFile := func(name string) func(*testing.T, vfs.FS) {
		return func(t *testing.T, fs vfs.FS) {
			require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, name)))
			require.NoError(t, durable.SyncDirectory(fs, testDirectory))
		}
	}
	for _, test := range []struct {
		name               string
		corrupt            func(*testing.T, vfs.FS)
		expectedEntryCount int
		expectedTerm       uint64
	}{
		{"first segment missing", removeFile(first), 0, 4},
		{"last segment missing", removeFile(second), 2, 2},
		{"manifest missing", removeFile(manifestName), 0, 4},
		{"manifest zeroed", func(t *testing.T, fs vfs.FS) { writeFile(t, fs, manifestName, make([]byte, 2*blockBytes)) }, 0, 4},
		{"last segment truncated", func(t *testing.T, fs vfs.FS) { writeFile(t, fs, second, readFile(t, fs, second)[:blockBytes+9]) }, 3, 3},
		{"first group corrupt", func(t *testing.T, fs vfs.FS) { flipByte(t, fs, first, 0) }, 0, 4},
		{"second group corrupt", func(t *testing.T, fs vfs.FS) { flipByte(t, fs, first, blockBytes+100) }, 1, 4},
		{"last group corrupt after a restart", func(t *testing.T, fs vfs.FS) {
			recoverContents(t, fs)
			flipByte(t, fs, second, blockBytes)
		}, 3, 4},
	} {
		t.Run(test.name, func(t *testing.T) {
			fs, intact := newFixture(t)
			test.corrupt(t, fs)

			var images []*vfs.MemFS
			random := rand.New(rand.NewPCG(1, 1))
			log, _ := openLog(t, newTestOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
				images = append(images, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
				return nil
			}))))
			require.NoError(t, log.Close())
			for _, image := range images {
				actual, recovery := recoverContents(t, image)
				require.ErrorIs(t, recovery.Damage, ErrCorrupt)
				require.Equal(t, intact.entries[:test.expectedEntryCount], actual.entries)
				require.Equal(t, test.expectedTerm, actual.hardState.term)
				require.Equal(t, intact.metadata, actual.metadata)
			}

			log, _ = openLog(t, newTestOptions(fs))
			appendUpdate(t, log, Update{Entries: []*raftpb.Entry{newEntry(9, uint64(test.expectedEntryCount)+2, 10)}})
			_, recovery := recoverContents(t, cloneSyncedState(fs))
			require.ErrorIs(t, recovery.Damage, ErrCorrupt)

			appendUpdate(t, log, Update{Metadata: []byte("recovering")})
			actual, recovery := recoverContents(t, cloneSyncedState(fs))
			require.NoError(t, recovery.Damage)
			require.Len(t, actual.entries, test.expectedEntryCount+1)
			require.Equal(t, test.expectedTerm, actual.hardState.term)
		})
	}
}

// Two torn attempts at the same group must not combine into an intact one.
func TestDroppedGroupIsNotCompletedByALaterTornWrite(t *testing.T) {
	fs, name := vfs.NewCrashableMem(), formatSegmentName(1)
	options := newTestOptions(fs)
	options.MinSegmentBytes = 2 * blockBytes
	log, _ := openLog(t, options)
	_, err := log.Append(nil)
	require.NoError(t, err)
	_, err = log.Append([]Update{{Entries: []*raftpb.Entry{newEntry(1, 2, blockBytes)}}})
	require.NoError(t, err)
	require.NoError(t, log.Close())
	complete := readFile(t, fs, name)
	require.Len(t, complete, 4*blockBytes)

	// The first attempt persists only the header block, the second only the other block.
	writeFile(t, fs, name, complete[:2*blockBytes])
	recoverContents(t, fs)
	writeFile(t, fs, name, append(readFile(t, fs, name), complete[2*blockBytes:]...))
	_, recovery := recoverContents(t, fs)
	require.NoError(t, recovery.Damage)
	require.Equal(t, Sequence(1), recovery.Sequence)
}

func TestGroupInsideAValueIsNotReplayed(t *testing.T) {
	fixture, _ := newFixture(t)
	foreignGroup := readFile(t, fixture, formatSegmentName(2))[:blockBytes]
	entry := newEntry(1, 2, 2*blockBytes)
	updates := []Update{{Entries: []*raftpb.Entry{entry}}}
	group, _, err := encodeGroup(nil, updates)
	require.NoError(t, err)
	copy(entry.Data[blockBytes-bytes.Index(group, entry.Data):], foreignGroup)

	fs, name := vfs.NewCrashableMem(), formatSegmentName(1)
	log, _ := openLog(t, newTestOptions(fs))
	appendInterruptedUpdate(t, log, updates[0])
	require.NoError(t, log.Close())
	require.Equal(t, foreignGroup, readFile(t, fs, name)[blockBytes:2*blockBytes])

	// Without the header of the enclosing group, recovery examines every block of the value.
	flipByte(t, fs, name, 0)
	_, recovery := recoverContents(t, fs)
	require.NoError(t, recovery.Damage)
	require.Zero(t, recovery.Sequence)
}

func TestEntriesDetectsCorruptionAfterOpen(t *testing.T) {
	fs, _ := newFixture(t)
	log, _ := openLog(t, newTestOptions(fs))
	flipByte(t, fs, formatSegmentName(1), blockBytes+200)
	_, err := log.Entries(2, 6, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, "index=3")
}

func TestNewerFormatVersionIsRefused(t *testing.T) {
	fs, _ := newFixture(t)
	newer := encodeManifestFile(formatVersion+1, []byte("unknown layout"))
	writeFile(t, fs, manifestName, newer)
	_, _, err := Open(newTestOptions(fs))
	require.ErrorIs(t, err, ErrUnsupportedVersion)
	require.Equal(t, newer, readFile(t, fs, manifestName))
}

// FuzzOpen gives the mutated manifest and first group valid checksums, so that
// the parsers behind them run. Any recovered log must be stable and writable.
func FuzzOpen(f *testing.F) {
	fixture, _ := newFixture(f)
	name := formatSegmentName(1)
	stored, err := decodeManifestFile(readFile(f, fixture, manifestName))
	require.NoError(f, err)
	segment := readFile(f, fixture, name)
	header, _ := decodeGroupHeader(segment)
	f.Add(stored.encodeBody(), segment[:groupHeaderBytes+header.payloadBytes], true)
	f.Add(stored.encodeBody(), segment[:groupHeaderBytes], false)

	f.Fuzz(func(t *testing.T, manifestBody, group []byte, fixPayloadChecksum bool) {
		group = bytes.Clone(group[:min(len(group), blockBytes)])
		if len(group) >= groupHeaderBytes {
			if fixPayloadChecksum {
				binary.LittleEndian.PutUint64(group[groupHeaderBytes-16:], uint64(len(group)-groupHeaderBytes))
				binary.LittleEndian.PutUint32(group[groupHeaderBytes-8:], computeChecksum(group[groupHeaderBytes:]))
			}
			appendChecksum(group[:groupHeaderBytes-checksumBytes])
		}
		fs := cloneSyncedState(fixture)
		writeFile(t, fs, manifestName, encodeManifestFile(formatVersion, manifestBody))
		writeFile(t, fs, name, append(padToBlock(group), segment[blockBytes:]...))

		log, before := openLog(t, newTestOptions(fs))
		firstIndex, lastIndex := getBounds(t, log)
		if _, err := log.Entries(firstIndex, lastIndex+1, math.MaxUint64); err != nil && lastIndex >= firstIndex && firstIndex > 0 {
			require.ErrorIs(t, err, ErrCorrupt)
		}
		appendUpdate(t, log, Update{Metadata: []byte("fuzz")})
		require.NoError(t, log.Close())

		log, after := openLog(t, newTestOptions(fs))
		require.NoError(t, after.Damage)
		require.Equal(t, before.Sequence+1, after.Sequence)
		_, actualLastIndex := getBounds(t, log)
		require.Equal(t, lastIndex, actualLastIndex)
	})
}
