package history

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func TestScanWithoutSnapshotPassesRemovedRowsBesideWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const removedRowCount = 100
		r, limits := newModelReplica(), DefaultScanLimits
		r.commitKeys("yard-%d", 3, []byte("old"))
		limits.SnapshotCount = 0
		earlier, scanner := r.copyState(), r.newScanner(t, limits)
		// Each removed row takes a millisecond, and several blocks commit before each scan of the state.
		scanState := func(state State, scan transaction.ScanRange) (transaction.Page, error) {
			r.commitKeys("yard-%d", 3*ledger.BlockVersions, []byte("new"))
			for index := range removedRowCount {
				if key := fmt.Appendf(nil, "event-%03d", index); isKeyInRange(string(key), scan) {
					if time.Sleep(time.Millisecond); !time.Now().Before(scan.PageEnd) {
						return transaction.Page{ReadAt: r.id, HasMore: true, NextStartAfter: key}, nil
					}
				}
			}
			return state.ScanItems(scan)
		}
		replica := Replica{State: r, OpenSource: r.openSource, ScanState: scanState}
		var actual []transaction.Item
		scan := transaction.ScanRange{Limit: 1 << 20, MaxBytes: 1 << 20}
		for pageCount, hasMore := 0, true; hasMore; pageCount++ {
			require.Less(t, pageCount, removedRowCount, "pages")
			page, err := scanner.ScanItems(t.Context(), replica, scan, earlier.id, time.Now().Add(20*time.Millisecond))
			require.NoError(t, err)
			actual, scan.StartAfter, hasMore = append(actual, page.Items...), page.NextStartAfter, page.HasMore
		}
		require.Equal(t, earlier.listItems(""), actual)
	})
}
