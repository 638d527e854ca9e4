package store

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func compactKeyspace(t *testing.T, store *Store, space keyspace) {
	t.Helper()
	require.NoError(t, store.database.Compact(context.Background(), space.encodeKey(nil), (space+1).encodeKey(nil), false))
}

func listViewTables(store *Store) (tables []table) {
	view := store.database.tables.acquireView()
	defer view.releaseView()
	for _, run := range view.runs {
		tables = append(tables, run...)
	}
	return tables
}

func TestLookupsMatchTheModelAcrossCompactions(t *testing.T) {
	// The smallest cache leaves room for one filter only.
	for _, cacheBytes := range []int64{2, 1 << 20} {
		states, random, options := generateHistory(21, 150), rand.New(rand.NewPCG(21, 1)), newTestOptions(vfs.NewMem())
		options.CacheBytes = cacheBytes
		store := openTestStore(t, options)
		// A Pebble snapshot makes compactions retain deletes and old versions of a row.
		retained := store.database.NewSnapshot()
		for _, state := range states[2:] {
			states.applyThrough(t, store, state.position.Log.Index)
			if random.IntN(16) == 0 {
				compactKeyspace(t, store, keyspaceLive)
				require.NoError(t, retained.Close())
				retained = store.database.NewSnapshot()
			}
			states.requireState(t, store)
		}
		require.NoError(t, retained.Close())

		tables := listViewTables(store)
		require.Greater(t, len(tables), 1)
		for index, listed := range tables {
			require.Equal(t, index == 0 || cacheBytes > 2, listed.filter != nil, "filter of table %d with cache_bytes=%d", index, cacheBytes)
		}
	}
}

func TestViewReleasesCompactedTablesWithoutAFlush(t *testing.T) {
	states, options := generateHistory(22, 40), newTestOptions(vfs.NewMem())
	store := openTestStore(t, options)
	states.applyThrough(t, store, states.getLastIndex())
	require.Greater(t, len(listViewTables(store)), 1)
	compactKeyspace(t, store, keyspaceLive)
	require.Eventually(t, func() bool { return len(listViewTables(store)) == 1 }, time.Minute, time.Millisecond)
	states.requireState(t, store)
}

func TestLookupsFailAfterAFailedRefresh(t *testing.T) {
	for _, openError := range []error{syscall.EMFILE, os.ErrNotExist} {
		var isFailing atomic.Bool
		states, options := generateHistory(23, 40), newTestOptions(vfs.NewMem())
		options.DatabaseFS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, tableSuffix) {
				return openError
			}
			return nil
		}))
		store := openTestStore(t, options)
		states.applyThrough(t, store, states.getLastIndex())
		// An empty view closes every table, so that the refresh opens them again.
		require.NoError(t, store.database.tables.replaceView(&tableView{}))
		isFailing.Store(true)
		require.ErrorIs(t, store.database.tables.refreshView(), openError)

		_, err := store.GetEntry([]byte("absent"))
		require.ErrorIs(t, err, openError)
		require.Equal(t, errors.Is(openError, os.ErrNotExist), errors.Is(err, ErrDamaged))
	}
}

func TestFiltersOfALargeStoreLoadAfterOpen(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.Deterministic = false
	store := openTestStore(t, options)
	const tableCount, keyCount = 3, maxRefreshFilterBytes * 8 / filterBitsPerKey / 2
	for tableIndex := range tableCount {
		file, err := options.FS.Create("/large.sst", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		writer := deltaWriter{table: sstable.NewWriter(objstorageprovider.NewFileWritable(file), tableOptions.MakeWriterOptions(0, databaseFormat.MaxTableFormat()))}
		for index := range uint32(keyCount) {
			writer.addRow(keyspaceLive, string(binary.BigEndian.AppendUint32([]byte{byte(tableIndex)}, index)), []byte{1})
		}
		require.NoError(t, errors.Join(writer.err, writer.table.Close()))
		require.NoError(t, store.database.Ingest(t.Context(), []string{"/large.sst"}))
	}
	countFilters := func(runs ...[]table) int {
		return len(slices.DeleteFunc(slices.Concat(runs...), func(listed table) bool { return listed.filter == nil }))
	}
	catalog := store.database.tables
	catalog.mutex.Lock()
	runs, _, err := catalog.openRuns()
	catalog.mutex.Unlock()
	require.NoError(t, err)
	require.Equal(t, tableCount-1, countFilters(runs...))
	require.Eventually(t, func() bool { return countFilters(listViewTables(store)) == tableCount }, time.Minute, time.Millisecond)
}
