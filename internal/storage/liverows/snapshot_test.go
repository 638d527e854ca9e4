package liverows

import (
	"bytes"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/ledger"
)

func TestSnapshotKeepsItsRowsAndFreesTheLogEntries(t *testing.T) {
	checkSnapshotMemory(t, "", []bool{false, true, true})
	checkSnapshotMemory(t, "queue/0001", []bool{true, true})
}

// checkSnapshotMemory reads one page for each element of areFreed, memtableRetention apart.
func checkSnapshotMemory(t *testing.T, prefix string, areFreed []bool) {
	synctest.Test(t, func(t *testing.T) {
		database, err := engine.Open(engine.Options{FS: vfs.NewMem(), Deterministic: true}, "store")
		require.NoError(t, err)
		defer func() { require.NoError(t, database.Close()) }()
		source := &testSource{active: memtable.NewTable(0, 0), database: database}
		var logEntries []weak.Pointer[byte]
		addWrites := func() {
			for range 500 {
				version := len(logEntries) + 1
				logEntry := bytes.Repeat([]byte{byte(version)}, 100)
				entry := transaction.Entry{ID: ledger.TransactionID{Term: 1, Version: ledger.Version(version)}, Value: logEntry[:50], Deleted: version%5 == 0}
				source.active.AddWrites(logEntry, memtable.Write{Key: formatQueueKey(version * 7 % 307), Entry: entry})
				logEntries = append(logEntries, weak.Make(&logEntry[0]))
			}
		}
		addWrites()
		scanner, scan := NewScanner(source), transaction.ScanRange{Prefix: []byte(prefix), Limit: 1000, MaxBytes: 1 << 20}
		expected, err := scanner.ScanItems(scan)
		require.NoError(t, err)
		require.NotEmpty(t, expected.Items)
		for index := range expected.Items {
			expected.Items[index].Value = bytes.Clone(expected.Items[index].Value)
		}
		snapshot := scanner.OpenSnapshot()
		defer snapshot.Close()
		wholeBytes := snapshot.EstimateMemoryBytes()
		snapshot.NarrowRange(scan)
		addWrites()
		source.active = memtable.NewTable(0, 0)

		for _, isFreed := range areFreed {
			actual, err := snapshot.ScanItems(scan)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			runtime.GC()
			require.Equal(t, isFreed, logEntries[0].Value() == nil, "the first log entry is freed")
			require.Equal(t, isFreed, snapshot.EstimateMemoryBytes() < wholeBytes)
			time.Sleep(memtableRetention)
		}
	})
}

func TestPageEndsAmongDeletedRowsAndTheNextContinuesThere(t *testing.T) {
	const keyCount, liveKeyInterval = 6 * costPerClockRead, 2500
	database, err := engine.Open(engine.Options{FS: vfs.NewMem(), Deterministic: true}, "store")
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	source := &testSource{active: memtable.NewTable(0, 0), database: database}
	for index := range keyCount {
		source.active.AddWrites(nil, memtable.Write{Key: formatQueueKey(index), Entry: transaction.Entry{ID: ledger.GenesisID, Deleted: index%liveKeyInterval != 0}})
	}
	snapshot := NewScanner(source).OpenSnapshot()
	defer snapshot.Close()
	for _, isReverse := range []bool{false, true} {
		scan := transaction.ScanRange{IsReverse: isReverse, Limit: 10, MaxBytes: 1 << 20}
		expected, err := snapshot.ScanItems(scan)
		require.NoError(t, err)
		require.Len(t, expected.Items, 3)
		var actual []transaction.Item
		pageCount := 0
		scan.PageEnd, scan.Deadline = time.Unix(1, 0), time.Unix(2, 0)
		for hasMore := true; hasMore; pageCount++ {
			require.Less(t, pageCount, 10)
			page, err := snapshot.ScanItems(scan)
			require.NoError(t, err)
			actual, hasMore, scan.StartAfter = append(actual, page.Items...), page.HasMore, page.NextStartAfter
		}
		require.Equal(t, expected.Items, actual)
		require.Equal(t, keyCount/costPerClockRead, pageCount)
	}
}
