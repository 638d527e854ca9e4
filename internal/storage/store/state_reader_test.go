package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

func computeRetainedStatement(t *testing.T, store *Store, index cluster.LogIndex) ledger.StateStatement {
	t.Helper()
	reader, err := store.OpenRetainedState(index)
	require.NoError(t, err)
	statement, err := reader.ComputeStatement(nil)
	require.NoError(t, errors.Join(err, reader.Close()))
	return statement
}

func scrubState(t *testing.T, store *Store) ledger.StateStatement {
	t.Helper()
	require.NoError(t, store.VerifyDigest(nil))
	return store.GetScrubbedState().Statement
}

// applyThroughSnapshot applies entries until the first snapshot point from firstIndex on.
func (h history) applyThroughSnapshot(t *testing.T, store *Store, firstIndex cluster.LogIndex) cluster.LogIndex {
	t.Helper()
	for index := firstIndex; ; index++ {
		if h.applyThrough(t, store, index); store.GetDurableIndex() == index && store.getDurableMetadata().isSnapshot {
			return index
		}
	}
}

func TestStateHashIsIndependentOfFlushesAndFiles(t *testing.T) {
	for seed := range uint64(3) {
		states, options := generateHistory(seed, 300), newTestOptions(vfs.NewMem())
		store := openTestStore(t, options)
		rareOptions := newTestOptions(vfs.NewMem())
		rareOptions.FlushBytes = 1 << 20
		rarelyFlushed := openTestStore(t, rareOptions)
		hashes := map[ledger.Hash]bool{}
		for firstIndex := cluster.LogIndex(10); firstIndex < 270; firstIndex += 50 {
			index := states.applyThroughSnapshot(t, store, firstIndex)
			states.applyThrough(t, rarelyFlushed, index)
			expected := scrubState(t, store)
			require.False(t, hashes[expected.StateHash])
			hashes[expected.StateHash] = true
			require.Equal(t, expected, computeRetainedStatement(t, store, index))
			require.Equal(t, expected, computeRetainedStatement(t, rarelyFlushed, index))

			// Tables of one row each.
			options.DataDirectory, options.Shape.StepBytes = fmt.Sprint("/restored-", index), 4
			restored, err := RestoreSignedSnapshot(options, snapshotsPath, expected)
			require.NoError(t, err)
			require.Equal(t, expected, scrubState(t, restored))
			nextIndex := states.applyThroughSnapshot(t, restored, index+1)
			states.applyThrough(t, store, nextIndex)
			require.Equal(t, scrubState(t, store), computeRetainedStatement(t, restored, nextIndex))
			require.NoError(t, restored.Close())
		}
	}
}

func TestRetainedStateStaysReadableAfterItExpires(t *testing.T) {
	states, options := generateHistory(4, 500), newTestOptions(vfs.NewMem())
	store := openTestStore(t, options)
	index := states.applyThroughSnapshot(t, store, 200)
	expected := scrubState(t, store)
	reader, err := store.OpenRetainedState(index)
	require.NoError(t, err)
	linked, err := snapshot.NewDirectory(options.FS, reader.linkDirectory).ListContents()
	require.NoError(t, err)
	require.Len(t, linked.Bases, 1)
	states.applyThrough(t, store, 500)
	for _, missingIndex := range []cluster.LogIndex{0, index, 501} {
		_, err = store.OpenRetainedState(missingIndex)
		require.ErrorIs(t, err, ErrNotRetained)
	}
	actual, err := reader.ComputeStatement(nil)
	require.NoError(t, errors.Join(err, reader.Close()))
	require.Equal(t, expected, actual)
	links, err := options.FS.List(options.getPath(readersDirectoryName))
	require.NoError(t, err)
	require.Empty(t, links)
}

// forgeableSnapshot is a whole state as the rows of one delta.
type forgeableSnapshot struct {
	point  metadata
	rows   map[string][]byte
	signed ledger.StateStatement
}

func newForgeableSnapshot(t *testing.T, states history) forgeableSnapshot {
	t.Helper()
	store := openTestStore(t, newTestOptions(vfs.NewMem()))
	states.applyThroughSnapshot(t, store, 60)
	s := forgeableSnapshot{point: store.getDurableMetadata(), rows: map[string][]byte{}, signed: scrubState(t, store)}
	view := store.database.AcquireView()
	defer view.Release()
	for space := keyspacePages; space <= keyspaceTombstones; space++ {
		require.NoError(t, scanRows(view, space, engine.KeyRange{}, func(key, value []byte) error {
			s.rows[string(space.encodeKey(key))] = bytes.Clone(value)
			return nil
		}))
	}
	s.point.previousIndex = cluster.GenesisPosition.Index
	return s
}

// restoreFiles writes the delta, with valid checksums, and a manifest that matches it.
func (s forgeableSnapshot) restoreFiles(t *testing.T, extend func(*sstable.Writer) error) (*Store, error) {
	t.Helper()
	options := newTestOptions(vfs.NewMem())
	require.NoError(t, options.FS.MkdirAll("/forged", directoryMode))
	directory := snapshot.NewDirectory(options.FS, "/forged")
	file, err := options.FS.Create(directory.GetPath(snapshot.FormatDeltaName(s.point.Log.Index)), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev4})
	s.rows[string(keyspaceMetadata.encodeKey(nil))] = s.point.encodeRow(options.Genesis.LedgerID)
	for _, key := range slices.Sorted(maps.Keys(s.rows)) {
		require.NoError(t, table.Set([]byte(key), s.rows[key]))
	}
	require.NoError(t, errors.Join(extend(table), table.Close(), writeManifest(directory, options.Genesis, s.point)))
	return RestoreSignedSnapshot(options, "/forged", s.signed)
}

// findRow returns the last row of a keyspace whose key has no live row, unless the keyspace is that of live rows.
func (s forgeableSnapshot) findRow(t *testing.T, space keyspace) string {
	t.Helper()
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(s.rows))) {
		if keyspace(key[0]) == space && (space == keyspaceLive || s.rows[string(appendRowKey(nil, keyspaceLive, key[1:]))] == nil) {
			return key
		}
	}
	require.Fail(t, "no row", "keyspace %d", space)
	return ""
}

// No forgery here changes the state digest, or else it also adjusts the recorded one.
func TestRestoreRefusesEveryAlteredRow(t *testing.T) {
	original := newForgeableSnapshot(t, generateHistory(5, 100))
	forgeries := map[string]func(*forgeableSnapshot){
		"time":            func(s *forgeableSnapshot) { s.point.Time++ },
		"term start":      func(s *forgeableSnapshot) { s.point.termFirstVersion-- },
		"checkpoint note": func(s *forgeableSnapshot) { s.point.CheckpointNote = []byte("other") },
		"chain":           func(s *forgeableSnapshot) { s.point.Chain = []ledger.Handover{{Record: []byte("other")}} },
		"value": func(s *forgeableSnapshot) {
			key := s.findRow(t, keyspaceLive)
			var replaced Position
			require.NoError(t, replaced.addLiveRow([]byte(key[1:]), s.rows[key], nil))
			s.point.Digest.SubtractHash(ledger.Hash(replaced.Digest))
			s.point.KeyCount--
			s.rows[key] = append(slices.Clip(s.rows[key]), 'Z')
			require.NoError(t, s.point.addLiveRow([]byte(key[1:]), s.rows[key], nil))
		},
	}
	for _, space := range []keyspace{keyspacePages, keyspaceInactive, keyspaceTerms, keyspaceLive, keyspaceTombstones} {
		// The first byte is an expired request number, a first version, or the term of a key.
		forgeries[fmt.Sprint("altered row of keyspace ", space)] = func(s *forgeableSnapshot) {
			key := s.findRow(t, space)
			s.rows[key] = append([]byte{s.rows[key][0] + 1}, s.rows[key][1:]...)
		}
		if space != keyspaceLive {
			forgeries[fmt.Sprint("removed row of keyspace ", space)] = func(s *forgeableSnapshot) { delete(s.rows, s.findRow(t, space)) }
		}
	}
	for name, forge := range forgeries {
		forged := original
		forged.rows = maps.Clone(original.rows)
		forge(&forged)
		_, err := forged.restoreFiles(t, func(*sstable.Writer) error { return nil })
		require.ErrorIs(t, err, ErrDamaged, name)
		require.ErrorContains(t, err, "the voters signed", name)
	}
}

// Pebble would apply a range deletion that the hash does not cover.
func TestRestoreKeepsOnlyTheHashedRows(t *testing.T) {
	states := generateHistory(5, 100)
	restored, err := newForgeableSnapshot(t, states).restoreFiles(t, func(table *sstable.Writer) error { return table.DeleteRange([]byte{0}, []byte{0xff}) })
	require.NoError(t, err)
	states.requireState(t, restored)
	require.NoError(t, restored.VerifyTables(nil), "a range deletion fails this check")
	require.NoError(t, restored.Close())
}

// Archived statements hold such hashes. A change of any row's encoding needs a new statement format.
func TestStateHashIsStableAcrossReleases(t *testing.T) {
	useClusterVersion1(t)
	require.Equal(t, "b41c134073b4cf7aa94540a3751eff9efaa205460c6c97eea3dcdf00552bda00", newForgeableSnapshot(t, generateHistory(5, 100)).signed.StateHash.String())
}
