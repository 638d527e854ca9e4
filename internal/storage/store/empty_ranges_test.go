package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func TestEmptyRangesChangeNoScan(t *testing.T) {
	seedCount, entryCount := uint64(2), 250
	if testing.Short() {
		seedCount, entryCount = 1, 40
	}
	for seed := range seedCount {
		random, states := rand.New(rand.NewPCG(seed, 1)), generateHistory(seed, entryCount)
		store := openTestStore(t, newTestOptions(vfs.NewMem()))
		var flushes []*Flush
		for _, state := range states[store.GetPosition().Log.Index+1:] {
			flush, err := store.ApplyEntry(state.position.Log, state.batch)
			require.NoError(t, err)
			if flush != nil {
				flushes = append(flushes, flush)
			}
			// Delayed flushes leave ranges in frozen memtables.
			for len(flushes) > 0 && random.IntN(6) == 0 {
				require.NoError(t, writeTestFlush(store, flushes[0]))
				flushes = flushes[1:]
			}
			for range random.IntN(40) {
				key := formatKey(random.IntN(testKeyCount))
				scan := transaction.ScanRange{Prefix: key[:random.IntN(len(key)+1)], Limit: random.IntN(3), MaxBytes: 1 << 20}
				if random.IntN(2) == 0 {
					scan.StartAfter = formatKey(random.IntN(testKeyCount))
				}
				// Every second entry's scans follow an interrupted one.
				if interrupted := scan; state.position.Log.Index%2 == 0 {
					interrupted.MaxSkippedRows = 1 + int(state.position.Log.Index%3)
					if _, err := store.scanItems(interrupted, 0); !errors.Is(err, transaction.ErrTooManySkippedRows) {
						require.NoError(t, err)
					}
				}
				page, err := store.scanItems(scan, 0)
				require.NoError(t, err)
				items := state.listItems(string(scan.Prefix), string(scan.StartAfter))
				expected := append([]transaction.Item(nil), items[:min(scan.Limit, len(items))]...)
				require.Equal(t, transaction.Page{Items: expected, HasMore: len(items) > scan.Limit, ReadAt: state.position.LastID}, page, "seed %d, scan %q", seed, scan)
			}
		}
	}
}

func TestScanSkipsTheDeletedHeadOfAQueueOnce(t *testing.T) {
	const deletedCount = 2 * minEmptyRangeRows
	formatQueueKey := func(index int) string { return fmt.Sprintf("queue/%05d", index) }
	for _, isFlushed := range []bool{false, true} {
		store := openTestStore(t, newTestOptions(vfs.NewMem()))
		for index := range deletedCount + 2 {
			addVisibleWrite(store, keyWrite{key: formatQueueKey(index), entry: transaction.Entry{ID: ledger.GenesisID, Deleted: index < deletedCount}})
		}
		for states := generateHistory(0, 100); isFlushed && store.flushCount.Load() == 0; {
			states.applyThrough(t, store, store.GetPosition().Log.Index+1)
		}
		requireHead := func(index int) {
			t.Helper()
			page, err := store.ScanItems(transaction.ScanRange{Prefix: []byte("queue/"), Limit: 1, MaxBytes: 1 << 20})
			require.NoError(t, err)
			require.Len(t, page.Items, 1)
			require.Equal(t, formatQueueKey(index), string(page.Items[0].Key))
			merged, _ := store.openMergeIterator(scanWindow{prefix: "queue/", start: "queue/", keyCount: 2})
			defer merged.view.Release()
			require.Equal(t, formatQueueKey(index), merged.start, "start of the next scan")
		}
		requireHead(deletedCount)
		addVisibleWrite(store, keyWrite{key: formatQueueKey(deletedCount), entry: transaction.Entry{ID: ledger.GenesisID, Deleted: true}})
		requireHead(deletedCount + 1)
		addVisibleWrite(store, keyWrite{key: formatQueueKey(7), entry: transaction.Entry{ID: ledger.GenesisID}})
		requireHead(7)
	}
}

func TestRetriedScanContinuesAfterTheRowsThatItSkipped(t *testing.T) {
	const deletedCount = 3500
	for _, isFlushed := range []bool{false, true} {
		for expectedErr, scan := range map[error]transaction.ScanRange{
			cluster.ErrTimeout: {Deadline: time.Unix(1, 0)}, transaction.ErrTooManySkippedRows: {MaxSkippedRows: 1000},
		} {
			store := openTestStore(t, newTestOptions(vfs.NewMem()))
			for index := range deletedCount + 1 {
				addVisibleWrite(store, keyWrite{key: fmt.Sprintf("queue/%05d", index), entry: transaction.Entry{ID: ledger.GenesisID, Deleted: index < deletedCount}})
			}
			for states := generateHistory(0, 100); isFlushed && store.flushCount.Load() == 0; {
				states.applyThrough(t, store, store.GetPosition().Log.Index+1)
			}
			scan.Prefix, scan.Limit, scan.MaxBytes = []byte("queue/"), 1, 1<<20
			page, err := store.ScanItems(scan)
			require.ErrorIs(t, err, expectedErr)
			for attempt := 0; attempt < 3 && errors.Is(err, expectedErr); attempt++ {
				page, err = store.ScanItems(scan)
			}
			require.NoError(t, err)
			require.Len(t, page.Items, 1)
			require.Equal(t, fmt.Sprintf("queue/%05d", deletedCount), string(page.Items[0].Key))
		}
	}
}
