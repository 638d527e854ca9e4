package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/filehashes"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

// hashedStore is a closed store whose tables are links to its deltas.
type hashedStore struct {
	options Options
	states  history
	deltas  []cluster.LogIndex
}

// newHashedStore replays the history of seed through deltaCount flushes, without a compaction.
func newHashedStore(t *testing.T, deltaCount int) hashedStore {
	s := hashedStore{options: newTestOptions(vfs.NewMem()), states: generateHistory(41, 200)}
	s.options.Shape = engine.DefaultShape
	store := openTestStore(t, s.options)
	for len(s.deltas) < deltaCount {
		s.states.applyThrough(t, store, store.GetPosition().Log.Index+1)
		contents, err := store.snapshots.ListContents()
		require.NoError(t, err)
		s.deltas = contents.Deltas
	}
	require.NoError(t, store.Close())
	return s
}

func (s hashedStore) getDeltaPath(ordinal int) string {
	return snapshotsPath + "/" + snapshot.FormatDeltaName(s.deltas[ordinal])
}

// replaceDelta overwrites a delta, and the table that links to it, with a valid table that has another value for one key.
func (s hashedStore) replaceDelta(t *testing.T, ordinal int) {
	fs, path := s.options.FS, s.getDeltaPath(ordinal)
	writer, err := engine.CreateTable(fs, "/"+fs.PathBase(path)+snapshot.TemporarySuffix)
	require.NoError(t, err)
	var isAltered bool
	_, err = readDelta(s.options, path, func(view *engine.View) error {
		return view.VisitRows(engine.KeyRange{}, func(row *engine.Row) error {
			value := slices.Clone(row.Value)
			if keyspace(row.Key[0]) == keyspaceLive && value != nil && !isAltered {
				value[0], isAltered = value[0]^1, true
			}
			return writer.AddRow(row.Key, value)
		})
	})
	require.NoError(t, errors.Join(err, writer.Close()))
	require.True(t, isAltered)
	content := readFile(t, fs, "/"+fs.PathBase(path)+snapshot.TemporarySuffix)
	for _, target := range []string{path, "/data/store/" + engine.FormatTableName(uint64(ordinal+1))} {
		require.NoError(t, durable.ReplaceFile(fs, target, content))
	}
	require.NoError(t, engine.VerifyTable(fs, path, func(int) error { return nil }))
}

func invertLastByte(t *testing.T, fs vfs.FS, path string) {
	content := readFile(t, fs, path)
	content[len(content)-1] ^= 0xff
	require.NoError(t, durable.ReplaceFile(fs, path, content))
}

func TestRebuildUsesNoReplacedFileWhateverElseIsDamaged(t *testing.T) {
	otherPaths := []string{"", "/data/store/MANIFEST", "/data/store/000001.sst", snapshotsPath + "/HASHES-1", snapshotsPath + "/HASHES-2"}
	for _, otherPath := range otherPaths {
		for _, isDeleted := range []bool{false, true} {
			for replacedOrdinal := 1; replacedOrdinal < 4; replacedOrdinal++ {
				s := newHashedStore(t, 4)
				s.replaceDelta(t, replacedOrdinal)
				if otherPath != "" && isDeleted {
					require.NoError(t, s.options.FS.Remove(otherPath))
				} else if otherPath != "" {
					invertLastByte(t, s.options.FS, otherPath)
				}
				_, err := Open(s.options)
				require.ErrorIs(t, err, ErrDamaged)

				rebuilt, err := RebuildLocally(s.options, ReplayBounds{LogEndIndex: s.states.getLastIndex()}, nil)
				require.NoError(t, err, "the rebuilt store with other_path=%q is_deleted=%t", otherPath, isDeleted)
				require.Equal(t, s.deltas[replacedOrdinal-1], rebuilt.GetDurableIndex(), "the rebuilt store with other_path=%q is_deleted=%t", otherPath, isDeleted)
				s.states.applyThrough(t, rebuilt, s.states.getLastIndex())
				s.states.requireState(t, rebuilt)
				require.NoError(t, rebuilt.Close())
			}
		}
	}
}

func TestRebuildUsesNoDeltaIfBothCopiesOfTheHashesAreDamaged(t *testing.T) {
	s := newHashedStore(t, 3)
	for _, name := range snapshot.FileHashesNames {
		invertLastByte(t, s.options.FS, snapshotsPath+"/"+name)
	}
	_, err := RebuildLocally(s.options, ReplayBounds{LogStartIndex: s.deltas[0], LogEndIndex: s.states.getLastIndex()}, nil)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestReplacedTableIsDamageAlsoWithAMatchingManifest(t *testing.T) {
	s := newHashedStore(t, 3)
	s.replaceDelta(t, 2)
	fs := s.options.FS
	require.NoError(t, fs.RemoveAll("/data/store"))
	rewritten, err := engine.Open(s.options.applyDefaults().getEngineOptions(), "/data/store")
	require.NoError(t, err)
	for ordinal := range s.deltas {
		require.NoError(t, rewritten.Ingest(s.getDeltaPath(ordinal)))
	}
	require.NoError(t, rewritten.Close())
	_, err = Open(s.options)
	require.ErrorIs(t, err, ErrDamaged)
	require.ErrorContains(t, err, "000003.sst has the hash")
}

func TestReplacedDeltaStaysDamagedUntilItIsRepaired(t *testing.T) {
	s := newHashedStore(t, 3)
	fs, path := s.options.FS, s.getDeltaPath(1)
	original := readFile(t, fs, path)
	s.replaceDelta(t, 1)
	require.NoError(t, durable.ReplaceFile(fs, "/data/store/000002.sst", original))

	store := openTestStore(t, s.options)
	s.states.applyThrough(t, store, store.GetPosition().Log.Index+20)
	require.ErrorIs(t, store.VerifySnapshotFiles(nil), ErrDamaged)

	// A peer of another release has the same rows in a file with another hash.
	writer, err := engine.CreateSSTable(fs, "/copy")
	require.NoError(t, err)
	_, err = readDelta(s.options, "/data/store/000002.sst", func(view *engine.View) error {
		return view.VisitRows(engine.KeyRange{}, func(row *engine.Row) error { return writer.AddRow(row.Key, row.Value) })
	})
	require.NoError(t, errors.Join(err, writer.Close(), store.ReplaceDelta(s.deltas[1], "/copy")))
	require.NoError(t, store.VerifySnapshotFiles(nil))
}

// An earlier release leaves no list of hashes.
func TestOpenRestoresMissingOrDamagedHashes(t *testing.T) {
	for _, names := range [][]string{{"HASHES-1"}, {"HASHES-2"}, {"HASHES-1", "HASHES-2"}} {
		for _, isDeleted := range []bool{false, true} {
			s := newHashedStore(t, 3)
			fs := s.options.FS
			expected := readFiles(t, fs, snapshotsPath, "")
			for _, name := range names {
				if invertLastByte(t, fs, snapshotsPath+"/"+name); isDeleted {
					require.NoError(t, fs.Remove(snapshotsPath+"/"+name))
				}
			}
			require.NoError(t, openTestStore(t, s.options).Close())
			require.Equal(t, expected, readFiles(t, fs, snapshotsPath, ""))
		}
	}
}

func TestHashesListOnlyTheRetainedFiles(t *testing.T) {
	states, options := generateHistory(42, 600), newTestOptions(vfs.NewMem())
	store := openTestStore(t, options)
	states.applyThrough(t, store, states.getLastIndex())
	contents, err := store.snapshots.ListContents()
	require.NoError(t, err)
	require.NotEmpty(t, contents.Bases)
	hashes, copyCount, err := filehashes.ReadList(options.FS, snapshotsPath)
	require.NoError(t, err)
	require.Equal(t, 2, copyCount)
	require.Len(t, hashes, len(contents.Deltas)+len(store.listTablePaths()))
}
