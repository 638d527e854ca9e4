package store

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func TestScanIndexIsCompleteForItsWindowAndImmutable(t *testing.T) {
	random, table := rand.New(rand.NewPCG(31, 0)), newMemtable(0)
	lastWrites := map[string]uint32{}
	var previous *btree.Map[string, uint32]
	var previousValues []uint32
	for range 100 {
		for range []int{1, scanIndexStep, 4 * scanIndexStep}[random.IntN(3)] {
			key := fmt.Sprintf("%03d", random.IntN(1000))
			lastWrites[key] = table.writes.Load().count
			table.addWrites(hashKey, keyWrite{key: key})
		}
		prefix := "123"[:random.IntN(4)]
		window := scanWindow{prefix: prefix, start: fmt.Sprint(random.IntN(200)), keyCount: []int{1, 20, math.MaxInt}[random.IntN(3)]}
		index, lastKey := table.buildScanIndex(table.writes.Load(), window)

		expected, actual := maps.Clone(lastWrites), maps.Collect(index.Scan)
		isOutsideWindow := func(key string, _ uint32) bool {
			return !strings.HasPrefix(key, prefix) || key < window.start || lastKey != "" && key > lastKey
		}
		maps.DeleteFunc(expected, isOutsideWindow)
		maps.DeleteFunc(actual, isOutsideWindow)
		require.Equal(t, expected, actual, "window %+v", window)
		require.True(t, lastKey == "" || len(actual) >= window.keyCount, "window %+v", window)
		if previous != nil {
			require.Equal(t, previousValues, previous.Values())
		}
		previous, previousValues = index, index.Values()
	}
}

func addVisibleWrite(store *Store, write keyWrite) {
	store.active.addWrites(hashKey, write)
	store.publishStateLocked()
}

func TestScanContinuesPastAWindowOfDeletes(t *testing.T) {
	const keyCount, limit = 4 * scanIndexStep, 10
	for _, deletedCount := range []int{0, 1, 5 * limit} {
		store := openTestStore(t, newTestOptions(vfs.NewMem()))
		// The lowest keys come last, so that the scan does not index them.
		for index := keyCount - 1; index >= 0; index-- {
			entry := transaction.Entry{ID: ledger.GenesisID, Deleted: index < deletedCount}
			addVisibleWrite(store, keyWrite{key: fmt.Sprintf("%05d", index), entry: entry})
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
