package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// requireRandomScans compares scans of both orders and with both bounds with the model. Each records its empty range for the later ones.
func (m *modelState) requireRandomScans(t testing.TB, store *Store) {
	t.Helper()
	random := rand.New(rand.NewPCG(uint64(m.position.Log.Index), 1))
	drawBound := func() []byte { return [][]byte{nil, formatKey(random.IntN(testKeyCount))}[random.IntN(2)] }
	snapshot, err := store.OpenReadSnapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	for range 4 {
		scan := transaction.ScanRange{
			Prefix: []byte([]string{"", "b", "b\xff"}[random.IntN(3)]), StartAfter: drawBound(), EndBefore: drawBound(),
			IsReverse: random.IntN(2) == 0, Limit: 1 + random.IntN(12), MaxBytes: 1 << 20,
		}
		items := slices.DeleteFunc(m.listItems("", ""), func(item transaction.Item) bool { return !scan.ContainsKey(item.Key) })
		if scan.IsReverse {
			slices.Reverse(items)
		}
		expected := transaction.Page{Items: append([]transaction.Item(nil), items[:min(scan.Limit, len(items))]...), HasMore: len(items) > scan.Limit, ReadAt: m.position.LastID}
		// Without empty ranges, a scan passes every row.
		costDivisor := store.scanner.CostDivisor
		store.scanner.CostDivisor = 0
		page, err := store.ScanItems(scan)
		store.scanner.CostDivisor = costDivisor
		require.NoError(t, err)
		require.Equal(t, expected, page, "scan %+v", scan)
		page, err = snapshot.ScanItems(scan)
		require.NoError(t, err)
		require.Equal(t, expected, page, "scan %+v of a snapshot", scan)
	}
}
