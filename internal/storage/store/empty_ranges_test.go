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
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/internal/storage/memtable"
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
		store.scanner.CostDivisor = liverows.MinEmptyRangeCost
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
				// A reverse scan uses and records the same ranges.
				all := state.listItems(string(scan.Prefix), "")
				reversed, err := store.ScanItems(transaction.ScanRange{Prefix: scan.Prefix, IsReverse: true, Limit: random.IntN(5), MaxBytes: 1 << 20})
				require.NoError(t, err)
				require.Equal(t, len(reversed.Items) < len(all), reversed.HasMore)
				for index, item := range reversed.Items {
					require.Equal(t, all[len(all)-1-index], item)
				}
				// Every second entry's scans follow an interrupted one.
				if interrupted := scan; state.position.Log.Index%2 == 0 {
					interrupted.MaxSkippedRows = 1 + int(state.position.Log.Index%3)
					if _, err := store.ScanItems(interrupted); !errors.Is(err, transaction.ErrTooManySkippedRows) {
						require.NoError(t, err)
					}
				}
				page, err := store.ScanItems(scan)
				require.NoError(t, err)
				items := state.listItems(string(scan.Prefix), string(scan.StartAfter))
				expected := append([]transaction.Item(nil), items[:min(scan.Limit, len(items))]...)
				require.Equal(t, transaction.Page{Items: expected, HasMore: len(items) > scan.Limit, ReadAt: state.position.LastID}, page, "seed %d, scan %q", seed, scan)
			}
		}
	}
}

func formatQueueKey(index int) string { return fmt.Sprintf("queue/%05d", index) }

func writeQueueKey(store *Store, index int, isDeleted bool) {
	addVisibleWrite(store, memtable.Write{Key: formatQueueKey(index), Entry: transaction.Entry{ID: ledger.GenesisID, Deleted: isDeleted}})
}

func TestScansPassDeletedRowsOnce(t *testing.T) {
	const keyCount = 5000
	store, states := openTestStore(t, newTestOptions(vfs.NewMem())), generateHistory(0, 200)
	flushWrites := func() {
		for earlierCount := store.flushCount.Load(); store.flushCount.Load() == earlierCount; {
			states.applyThrough(t, store, store.GetPosition().Log.Index+1)
		}
	}
	requireKeys := func(startAfter string, maxSkippedRows int, indexes ...int) {
		t.Helper()
		page, err := store.ScanItems(transaction.ScanRange{Prefix: []byte("queue/"), StartAfter: []byte(startAfter), Limit: 10, MaxBytes: 1 << 20, MaxSkippedRows: maxSkippedRows})
		require.NoError(t, err)
		require.Len(t, page.Items, len(indexes))
		for position, index := range indexes {
			require.Equal(t, formatQueueKey(index), string(page.Items[position].Key))
		}
	}
	for index := range keyCount {
		writeQueueKey(store, index, index != 1000 && index != 3000)
	}
	requireKeys("", 0, 1000, 3000)
	const costPerRange = 2*liverows.SeekCost + 2
	for range 3 {
		requireKeys("", 3*costPerRange, 1000, 3000)
		requireKeys(formatQueueKey(1234), 2*costPerRange, 3000)
		page, err := store.ScanItems(transaction.ScanRange{Prefix: []byte("queue/"), IsReverse: true, Limit: 10, MaxBytes: 1 << 20, MaxSkippedRows: 3 * costPerRange})
		require.NoError(t, err)
		require.Len(t, page.Items, 2)
		// The ranges outlast flushes between which no scan runs.
		flushWrites()
		flushWrites()
	}
	writeQueueKey(store, 2000, false)
	flushWrites()
	writeQueueKey(store, 7, false)
	writeQueueKey(store, 3000, true)
	requireKeys("", 5*costPerRange, 7, 1000, 2000)
}

func TestRetriedScanContinuesAfterTheRowsThatItSkipped(t *testing.T) {
	const deletedCount = 3500
	for _, isFlushed := range []bool{false, true} {
		for expectedErr, scan := range map[error]transaction.ScanRange{
			cluster.ErrTimeout: {Deadline: time.Unix(1, 0)}, transaction.ErrTooManySkippedRows: {MaxSkippedRows: 1000},
		} {
			store := openTestStore(t, newTestOptions(vfs.NewMem()))
			for index := range deletedCount + 1 {
				addVisibleWrite(store, memtable.Write{Key: fmt.Sprintf("queue/%05d", index), Entry: transaction.Entry{ID: ledger.GenesisID, Deleted: index < deletedCount}})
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

func addVisibleWrite(store *Store, write memtable.Write) {
	store.active.AddWrites(nil, write)
	store.publishStateLocked()
}

func TestScanContinuesPastAWindowOfDeletes(t *testing.T) {
	const keyCount, limit = 4 * memtable.ScanIndexStep, 10
	for _, deletedCount := range []int{0, 1, 5 * limit} {
		store := openTestStore(t, newTestOptions(vfs.NewMem()))
		// The lowest keys come last, so that the scan does not index them.
		for index := keyCount - 1; index >= 0; index-- {
			entry := transaction.Entry{ID: ledger.GenesisID, Deleted: index < deletedCount}
			addVisibleWrite(store, memtable.Write{Key: fmt.Sprintf("%05d", index), Entry: entry})
		}
		page, err := store.ScanItems(transaction.ScanRange{Limit: limit, MaxBytes: 1 << 20})
		require.NoError(t, err)
		require.True(t, page.HasMore)
		require.Len(t, page.Items, limit)
		for index, item := range page.Items {
			require.Equal(t, fmt.Sprintf("%05d", deletedCount+index), string(item.Key))
		}
	}
}
