package watch

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

func newFilter(prefixes ...string) (filter Filter) {
	for _, prefix := range prefixes {
		filter.Prefixes = append(filter.Prefixes, []byte(prefix))
	}
	return filter
}

func TestWatcherReceivesTheKeysOfItsPrefixesAndPartition(t *testing.T) {
	const recordCount = 400
	random, names := rand.New(rand.NewPCG(1, 2)), []string{"", "a", "a/", "a/1", "b/", "b/2", "c/"}
	hub, source := newTestHub(1, func(*Limits) {})
	expected, isSelected := map[*Watcher][]string{}, map[*Watcher]func(string) bool{}
	for version := 2; version <= recordCount; version++ {
		// Each watcher starts at version 1, so both the live reader and the others serve it.
		if version%5 == 2 {
			prefixes, count := []string{names[random.IntN(len(names))], names[1+random.IntN(len(names)-1)]}, 1+random.IntN(4)
			filter := newFilter(prefixes...)
			filter.Partition = transaction.Partition{Index: random.IntN(count), Count: count}
			w, err := hub.AddWatcher(filter, getID(1), source.getLastVersion())
			require.NoError(t, err)
			defer w.Close(ErrClosed)
			isSelected[w] = func(key string) bool {
				return int(crc32.ChecksumIEEE([]byte(key)))%count == filter.Partition.Index && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
			}
		}
		source.appendRecord(fmt.Sprint("b/", random.IntN(30)), fmt.Sprint("a/", random.IntN(30)), fmt.Sprint("c/", random.IntN(30)))
	}
	for w, selects := range isSelected {
		for index, keys := range source.keys[1:] {
			if keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !selects(key) }); len(keys) > 0 {
				expected[w] = append(expected[w], getID(index+2).String()+" "+strings.Join(keys, " "))
			}
		}
		actual, err := receiveThrough(w, recordCount)
		require.NoError(t, err)
		require.Equal(t, expected[w], actual, "events of %s", w.selector.name)
	}
}

func TestDistinctFiltersOfOnePrefixNeedTheBudget(t *testing.T) {
	b := newBatch()
	for index := range transaction.MaxPartitionCount {
		filter := newFilter("a/")
		filter.Partition = transaction.Partition{Index: index, Count: transaction.MaxPartitionCount}
		b.addWatcher(&Watcher{selector: newSelector(filter)}, false)
	}
	for index := range 100 {
		b.addWatcher(&Watcher{selector: newSelector(newFilter("a/", fmt.Sprint("other/", index)))}, false)
	}
	require.Len(t, b.groups, transaction.MaxPartitionCount+1, "groups that are encoded without a budget")
}
