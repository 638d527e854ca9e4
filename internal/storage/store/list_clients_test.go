package store

import (
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

func TestListClientsFindsActiveAndInactiveClients(t *testing.T) {
	for seed := range uint64(10) {
		states, store := generateHistory(seed, 120), openTestStore(t, newTestOptions(vfs.NewMem()))
		excluded := string(formatClient(0))
		for index := cluster.LogIndex(2); index < states.getLastIndex()-testClientCount; index = store.GetPosition().Log.Index + 1 {
			states.applyThrough(t, store, index)
			expected := slices.DeleteFunc(slices.Collect(maps.Keys(states[index].decisions)), func(name string) bool { return name == excluded })
			var actual []string
			for page, isFirst := (ClientPage{}), true; isFirst || page.NextStart != nil; isFirst = false {
				var err error
				page, err = store.ListClients(page.NextStart, 2, func(name string) bool { return name != excluded })
				require.NoError(t, err)
				actual = append(actual, page.Names...)
				// Clients become active and inactive between the pages.
				states.applyThrough(t, store, store.GetPosition().Log.Index+1)
			}
			require.Subset(t, actual, expected, "seed %d, index %d", seed, index)
			require.NotContains(t, actual, excluded)
		}
	}
}
