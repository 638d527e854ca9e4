package liverows

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/ledger"
)

func formatQueueKey(index int) string { return fmt.Sprintf("queue/%05d", index) }

// testSource has one memtable above an engine.
type testSource struct {
	active   *memtable.Table
	database *engine.Engine
}

func (s *testSource) GetState() *State {
	return &State{Stack: memtable.Stack{Tables: []*memtable.Table{s.active}, ActiveWrites: s.active.GetWrites()}}
}

func (s *testSource) AcquireState() (*State, *engine.View) {
	return s.GetState(), s.database.AcquireView()
}

func TestPutDuringAScanLimitsTheRangeThatItRecords(t *testing.T) {
	for _, isOvertakenByFlush := range []bool{false, true} {
		fs := vfs.NewMem()
		database, err := engine.Open(engine.Options{FS: fs, Deterministic: true}, "store")
		require.NoError(t, err)
		source := &testSource{active: memtable.NewTable(0, 0), database: database}
		scanner := NewScanner(source)
		for index := range 1000 {
			source.active.AddWrites(nil, memtable.Write{Key: formatQueueKey(index), Entry: transaction.Entry{ID: ledger.GenesisID, Deleted: true}})
		}
		scan := transaction.ScanRange{Prefix: []byte("queue/"), Limit: 1, MaxBytes: 1 << 20}
		merged, _ := scanner.openMergeIterator(memtable.ScanWindow{Prefix: "queue/", Start: "queue/", KeyCount: 1000})
		put := memtable.Write{Key: formatQueueKey(500), Entry: transaction.Entry{ID: ledger.GenesisID}}
		source.active.AddWrites(nil, put)
		if isOvertakenByFlush {
			table, err := engine.CreateTable(fs, "delta")
			require.NoError(t, err)
			for index := range 1000 {
				var value []byte
				if formatQueueKey(index) == put.Key {
					value = AppendEntry(nil, put.Entry)
				}
				require.NoError(t, table.AddRow(encodeRowKey(formatQueueKey(index)), value))
			}
			require.NoError(t, table.Close())
			require.NoError(t, database.Ingest("delta"))
			scanner.AdvanceEmptyRanges()
			source.active = memtable.NewTable(ledger.GenesisID.Version, 0)
		}
		page, err := merged.readPage(scan)
		require.NoError(t, err)
		merged.view.Release()
		require.Empty(t, page.Items)

		page, err = scanner.ScanItems(scan)
		require.NoError(t, err)
		require.Len(t, page.Items, 1, "a recorded range hides the put")
		require.NoError(t, database.Close())
	}
}

func TestEmptyRangeSetIsBoundedAndKeepsUnsplitRanges(t *testing.T) {
	set := newEmptyRangeSet()
	set.addRange(emptyRange{start: "a", end: "b", rank: 90})
	set.addRange(emptyRange{start: "queue/", end: "queue0", rank: 100})
	for index := range 3 * maxEmptyRangeCount {
		set.removeKey(formatQueueKey(index))
		require.LessOrEqual(t, set.byEnd.Len(), maxEmptyRangeCount)
	}
	_, found := set.findRange("aa")
	require.True(t, found)
}
